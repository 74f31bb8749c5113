// Package config reads the file that describes a whole cluster. It also has the
// YAML decoder and the unit types of every other input file.
package config

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
)

// Role is the job of a node or of a certificate's holder.
type Role string

// Roles. Only meta and volume nodes appear in the configuration.
const (
	RoleMeta   Role = "meta"
	RoleVolume Role = "volume"
	RoleMount  Role = "mount"
	RoleAdmin  Role = "admin"
	RoleBucket Role = "bucket" // An S3 server that uses the cluster's certificate authority.
)

// The names of the locations that are not sites.
const (
	BucketName = "bucket"
	InlineName = "inline"
)

// AdminName is the name of the certificate that administrative commands use by default.
const AdminName = "admin"

// Cluster is a validated configuration. It is immutable once loaded.
type Cluster struct {
	// Path is the absolute path of the file. Relative paths in the file resolve against its directory.
	Path                 string   `yaml:"-"`
	Version              int      `yaml:"version"`
	CertificateDirectory string   `yaml:"certificate_directory,omitempty"`
	Administrator        string   `yaml:"administrator,omitempty"` // The certificate of administrative commands.
	SaveTimeout          Duration `yaml:"save_timeout,omitempty"`
	RepairDelay          Duration `yaml:"repair_delay,omitempty"`   // The silence after which a volume's or location's copies are replaced.
	AuditInterval        Duration `yaml:"audit_interval,omitempty"` // Between checks that every listed instance exists.
	Bandwidth            Rate     `yaml:"bandwidth,omitempty"`      // Of every link without its own, per direction.
	ErasureCoding        *bool    `yaml:"erasure_coding,omitempty"` // See UsesErasureCoding.
	Sites                []Site   `yaml:"sites"`
	Bucket               *Bucket  `yaml:"bucket,omitempty"`
	Links                []Link   `yaml:"links,omitempty"`
	Proxy                *Proxy   `yaml:"proxy,omitempty"`
}

// Site is one failure domain with its own Raft group and volumes.
type Site struct {
	ID     core.SiteID `yaml:"id"`
	Name   string      `yaml:"name"`             // Lower case.
	Joined bool        `yaml:"joined,omitempty"` // Added after the cluster was founded.
	// TransitFor names the nearby site whose second copies this one holds until placement has moved them.
	TransitFor string `yaml:"transit_for,omitempty"`
	Nodes      []Node `yaml:"nodes"`
}

// Node is one server process.
type Node struct {
	Site           core.SiteID `yaml:"-"`
	Name           string      `yaml:"name"` // Lower case and unique in the cluster; also the name of its certificate.
	Role           Role        `yaml:"role"`
	Address        string      `yaml:"address"`
	ListenAddress  string      `yaml:"listen_address,omitempty"` // See transport.Endpoint.Listen.
	Machine        string      `yaml:"machine,omitempty"`        // Defaults to the host of Address.
	DataDirectory  string      `yaml:"data_directory"`
	MetricsAddress string      `yaml:"metrics_address,omitempty"`
	ReadReplica    bool        `yaml:"read_replica,omitempty"` // A meta node that never votes.
	Capacity       Size        `yaml:"capacity,omitempty"`     // Of a volume; zero means its whole file system.
	CacheSize      Size        `yaml:"cache_size,omitempty"`   // Of a volume; zero selects its default.
	MemoryLimit    Size        `yaml:"memory_limit,omitempty"` // Of a meta node; zero means DefaultMemoryLimit.
}

// A meta node's memory_limit must hold its memtables and queues.
const (
	DefaultMemoryLimit Size = 8 << 30
	MinMemoryLimit     Size = 2 << 30
)

// Link describes both directions between two sites, or between a site and the bucket.
type Link struct {
	Between   []string `yaml:"between,flow"`
	Bandwidth Rate     `yaml:"bandwidth,omitempty"`
	RoundTrip Duration `yaml:"round_trip,omitempty"` // Zero if unknown.
}

// Proxy is the SOCKS5 server of a link emulator.
type Proxy struct {
	Address   string `yaml:"address"`
	IntraSite bool   `yaml:"intra_site,omitempty"` // Connections inside a site use it too.
	// LANRoundTrip is the delay that the emulator gives those.
	LANRoundTrip Duration `yaml:"lan_round_trip,omitempty"`
}

// UsesErasureCoding reports whether sites with enough machines turn whole chunks into stripes.
func (c *Cluster) UsesErasureCoding() bool { return c.ErasureCoding == nil || *c.ErasureCoding }

// StateDirectoryVariable names the environment variable with the parent of the nodes' state directories.
const StateDirectoryVariable = "SHOTFS_STATE_DIRECTORY"

// GetStateDirectory returns the directory for what a node must know even if its data directory is not mounted.
func (c *Cluster) GetStateDirectory(nodeName string) string {
	return filepath.Join(cmp.Or(os.Getenv(StateDirectoryVariable), filepath.Join(filepath.Dir(c.Path), "state")), nodeName)
}

// GetSite returns the site with the given ID.
func (c *Cluster) GetSite(id core.SiteID) (Site, bool) {
	for _, site := range c.Sites {
		if site.ID == id {
			return site, true
		}
	}
	return Site{}, false
}

// FindSite returns the site with the given name, ignoring case, or an error of core.KindInvalid.
func (c *Cluster) FindSite(name string) (Site, error) {
	var names []string
	for _, site := range c.Sites {
		if strings.EqualFold(site.Name, name) {
			return site, nil
		}
		names = append(names, site.Name)
	}
	return Site{}, core.Errorf(core.KindInvalid, "unknown site %q: the sites are %s", name, strings.Join(names, ", "))
}

// FindNode returns the node with the given name, ignoring case, or an error of core.KindInvalid.
func (c *Cluster) FindNode(name string) (Node, error) {
	for _, site := range c.Sites {
		for _, node := range site.Nodes {
			if strings.EqualFold(node.Name, name) {
				return node, nil
			}
		}
	}
	return Node{}, core.Errorf(core.KindInvalid, "unknown node %q", name)
}

// ListNodes returns a new slice of the nodes of a site that have the given role, in file order.
func (c *Cluster) ListNodes(id core.SiteID, role Role) []Node {
	site, _ := c.GetSite(id)
	var nodes []Node
	for _, node := range site.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListVoters returns a new slice of the meta nodes of a site that are not read replicas, in file order.
func (c *Cluster) ListVoters(id core.SiteID) []Node {
	return slices.DeleteFunc(c.ListNodes(id, RoleMeta), func(node Node) bool { return node.ReadReplica })
}

// GetLocations returns every site, and the bucket if there is one.
func (c *Cluster) GetLocations() core.LocationSet {
	var locations core.LocationSet
	for _, site := range c.Sites {
		locations = locations.With(site.ID.Location())
	}
	if c.Bucket != nil {
		locations = locations.With(core.LocationBucket)
	}
	return locations
}

// ListLocationNames returns the names of locations, never as nil.
func (c *Cluster) ListLocationNames(locations core.LocationSet) []string {
	names := []string{}
	for location := range locations.All() {
		names = append(names, c.GetLocationName(location))
	}
	return names
}

// GetLocationName returns a site's name, "bucket" or "inline".
func (c *Cluster) GetLocationName(location core.Location) string {
	switch location {
	case core.LocationBucket:
		return BucketName
	case core.LocationInline:
		return InlineName
	}
	if site, ok := c.GetSite(core.SiteID(location)); ok {
		return site.Name
	}
	return fmt.Sprintf("site-%d", location)
}

// FindLocation returns the site or the bucket with the given name, ignoring case.
func (c *Cluster) FindLocation(name string) (core.Location, error) {
	if c.Bucket != nil && strings.EqualFold(name, BucketName) {
		return core.LocationBucket, nil
	}
	site, err := c.FindSite(name)
	return site.ID.Location(), err
}

// GetLink returns the link between two locations, in either order. Its
// Bandwidth defaults to the cluster's.
func (c *Cluster) GetLink(from, to core.Location) Link {
	fromName, toName := c.GetLocationName(from), c.GetLocationName(to)
	for _, link := range c.Links {
		if ends := [2]string(link.Between); ends == [2]string{fromName, toName} || ends == [2]string{toName, fromName} {
			link.Bandwidth = cmp.Or(link.Bandwidth, c.Bandwidth)
			return link
		}
	}
	return Link{Between: []string{fromName, toName}, Bandwidth: c.Bandwidth}
}
