package devcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// Ports on the cluster's private loopback address.
const (
	monitorPort = transport.FirstLoopbackPort + iota
	proxyPort
	controlPort
	bucketPort
	firstNodePort // Each node takes two ports: service and metrics.

	firstMountPort = transport.FirstLoopbackPort + 7000 // Each mount takes one, for metrics.
)

// defaultCacheSize bounds the cache of each volume and mount, since they all share one disk.
const defaultCacheSize = config.Size(2 << 30)

func (c *Cluster) getCacheSize() config.Size { return cmp.Or(c.manifest.CacheSize, defaultCacheSize) }

func (c *Cluster) formatAddress(port int) string {
	return net.JoinHostPort(c.manifest.Host, strconv.Itoa(port))
}

// createCluster writes the configuration last: its presence means that creation is complete.
func createCluster(options Options) (*Cluster, error) {
	cluster, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	topology := options.Topology
	if len(topology.Sites) == 0 {
		topology = NewThreeSiteTopology()
	}
	cluster.manifest = manifest{
		Version:    manifestVersion,
		Host:       transport.ChooseLoopbackHost(),
		MountCount: max(cmp.Or(options.MountCount, 1), 0),
		Monitor:    options.Monitor,
		CacheSize:  options.CacheSize,
		Topology:   topology,
	}
	if err := cluster.writeManifest(); err != nil {
		return nil, err
	}
	draft := cluster.newConfig()
	credentials := config.BucketCredentials{AccessKey: rand.Text(), SecretKey: rand.Text()}
	if err := config.WriteYAML(cluster.getPath(draft.Bucket.CredentialsFile), credentials, 0o600); err != nil {
		return nil, err
	}
	if options.Configure != nil {
		options.Configure(draft)
	}
	if options.ProductBinary != "" {
		if err := cluster.createProductAuthority(draft); err != nil {
			return nil, err
		}
	}
	return cluster, cluster.writeConfig(draft)
}

func (c *Cluster) createProductAuthority(draft *config.Cluster) error {
	path := c.getPath("draft.yaml")
	if err := config.WriteYAML(path, draft, 0o644); err != nil {
		return err
	}
	defer os.Remove(path)
	return CreateAuthority(c.productBinary, path)
}

// CreateAuthority lets another build create the certificate authority, which records the cluster's initial version.
func CreateAuthority(binary, configPath string) error {
	if output, err := exec.Command(binary, "init", "--config", configPath).CombinedOutput(); err != nil {
		return fmt.Errorf("%s init: %w: %s", binary, err, output)
	}
	return nil
}

func (c *Cluster) newConfig() *config.Cluster {
	topology := c.manifest.Topology
	draft := &config.Cluster{
		Version:   config.FormatVersion,
		Bandwidth: topology.Bandwidth,
		Links:     topology.ListLinks(),
		Proxy:     &config.Proxy{Address: c.formatAddress(proxyPort), IntraSite: topology.IntraSite || topology.LANRoundTrip > 0, LANRoundTrip: topology.LANRoundTrip},
		Bucket: &config.Bucket{
			Endpoint:        "https://" + c.formatAddress(bucketPort),
			Name:            "shotfs",
			CredentialsFile: "bucket-credentials.yaml",
			MutualTLS:       true,
		},
	}
	for _, name := range topology.Sites {
		c.appendSite(draft, config.Site{Name: name})
	}
	return draft
}

// RemoveBucket is an Options.Configure for a cluster without a bucket.
func RemoveBucket(draft *config.Cluster) {
	draft.Bucket = nil
	draft.Links = slices.DeleteFunc(draft.Links, func(link config.Link) bool { return slices.Contains(link.Between, config.BucketName) })
}

func (c *Cluster) appendSite(draft *config.Cluster, site config.Site) {
	index, topology := len(draft.Sites), c.manifest.Topology
	site.ID = core.SiteID(index + 1)
	draft.Sites = append(draft.Sites, site)
	for range cmp.Or(topology.MetaCount, defaultNodeCount) {
		c.appendNode(draft, index, config.Node{Role: config.RoleMeta})
	}
	for range topology.ReadReplicaCount {
		c.appendNode(draft, index, config.Node{Role: config.RoleMeta, ReadReplica: true})
	}
	for range cmp.Or(topology.VolumeCountsBySite[site.Name], topology.VolumeCount, defaultNodeCount) {
		c.appendNode(draft, index, config.Node{Role: config.RoleVolume})
	}
}

// appendNode gives node the first unused name and ports, and returns the name.
func (c *Cluster) appendNode(draft *config.Cluster, siteIndex int, node config.Node) string {
	used := map[string]bool{"": true}
	for _, site := range draft.Sites {
		for _, existing := range site.Nodes {
			used[existing.Name], used[existing.Address] = true, true
		}
	}
	site := &draft.Sites[siteIndex]
	for number := 1; used[node.Name]; number++ {
		node.Name = FormatName(site.Name, node.Role, number)
	}
	for port := firstNodePort; used[node.Address]; port += 2 {
		node.Address, node.MetricsAddress = c.formatAddress(port), c.formatAddress(port+1)
	}
	node.Machine = node.Name
	node.DataDirectory = filepath.Join("data", node.Name)
	if node.Role == config.RoleVolume {
		node.CacheSize = cmp.Or(node.CacheSize, c.getCacheSize())
	}
	site.Nodes = append(site.Nodes, node)
	return node.Name
}

// writeConfig validates draft, issues the certificates that it needs and only then publishes it.
func (c *Cluster) writeConfig(draft *config.Cluster) error {
	content, err := config.EncodeYAML(draft)
	if err != nil {
		return err
	}
	configuration, err := config.Parse(content, c.ConfigPath())
	if err != nil {
		return err
	}
	if err := c.issueCertificates(configuration); err != nil {
		return err
	}
	c.source.Set(configuration)
	return renameio.WriteFile(c.ConfigPath(), content, 0o644)
}

func (c *Cluster) issueCertificates(configuration *config.Cluster) error {
	var mounts []pki.Identity
	for _, site := range configuration.Sites {
		mounts = append(mounts, pki.Identity{Name: formatClientName(site.Name), Role: config.RoleMount, Site: site.ID})
		for number := 1; number <= c.CountSiteMounts(site.Name); number++ {
			mounts = append(mounts, pki.Identity{Name: FormatName(site.Name, config.RoleMount, number), Role: config.RoleMount, Site: site.ID})
		}
	}
	_, err := pki.IssueMissing(configuration, mounts...)
	return err
}

// UpdateConfig edits the configuration file. The callback sees it as written,
// without defaults. Running processes apply it within about config.ReloadInterval.
func (c *Cluster) UpdateConfig(edit func(*config.Cluster)) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	content, err := os.ReadFile(c.ConfigPath())
	if err != nil {
		return err
	}
	var draft config.Cluster
	if _, err := config.DecodeYAML(content, &draft); err != nil {
		return err
	}
	edit(&draft)
	return c.writeConfig(&draft)
}

// AddNode adds a node to a site, starts it and returns its name. Of template,
// set Role and optionally ReadReplica, Capacity and CacheSize.
func (c *Cluster) AddNode(ctx context.Context, siteName string, template config.Node) (name string, err error) {
	site, err := c.Config().FindSite(siteName)
	if err != nil {
		return "", err
	}
	err = c.UpdateConfig(func(draft *config.Cluster) {
		siteIndex := slices.IndexFunc(draft.Sites, func(candidate config.Site) bool { return candidate.ID == site.ID })
		name = c.appendNode(draft, siteIndex, template)
	})
	if err != nil {
		return "", err
	}
	return name, c.Start(ctx, name)
}

// AddSite adds a site at roundTrip from every other location and starts its meta
// and volume nodes. The caller then runs `shotfs site add`, and Start(name) for its mounts.
func (c *Cluster) AddSite(ctx context.Context, name string, roundTrip time.Duration) error {
	err := c.UpdateConfig(func(draft *config.Cluster) {
		for location := range draft.GetLocations().All() {
			draft.Links = append(draft.Links, config.Link{Between: []string{draft.GetLocationName(location), name}, RoundTrip: config.Duration(roundTrip)})
		}
		c.appendSite(draft, config.Site{Name: name, Joined: true})
	})
	if err != nil {
		return err
	}
	processes, err := c.FindProcesses(name)
	if err != nil {
		return err
	}
	return c.startProcesses(ctx, filterProcesses(processes, Process.isNode))
}
