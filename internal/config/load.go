package config

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/tallowmere/shotfs/internal/core"
)

// FormatVersion is the newest version of the configuration file that this program reads.
const FormatVersion = 1

// Defaults of optional keys.
const (
	DefaultCertificateDirectory = "certificates"
	DefaultSaveTimeout          = Duration(30 * time.Second)
	DefaultRepairDelay          = Duration(10 * time.Minute)
	DefaultAuditInterval        = Duration(7 * 24 * time.Hour)
	DefaultBandwidth            = Rate(1e9 / 8)
	DefaultRegion               = "us-east-1"
)

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// NormalizeName returns the lower-case form of the name of a site, node or certificate.
func NormalizeName(name string) (string, error) {
	normalized := strings.ToLower(strings.TrimSpace(name))
	if !namePattern.MatchString(normalized) {
		return "", core.Errorf(core.KindInvalid, "invalid name %q: expected 1 to 63 letters, digits, '-', '_' or '.', starting with a letter or digit", name)
	}
	return normalized, nil
}

// NormalizeSiteName is NormalizeName that also refuses the names of other locations.
func NormalizeSiteName(name string) (string, error) {
	normalized, err := NormalizeName(name)
	if normalized == BucketName || normalized == InlineName {
		return "", core.Errorf(core.KindInvalid, "site name %q is reserved", name)
	}
	return normalized, err
}

// Load reads and validates the configuration file at path. Errors have core.KindInvalid.
func Load(path string) (*Cluster, error) {
	content, err := ReadFile(path, MaxFileSize)
	if err != nil {
		return nil, err
	}
	return Parse(content, path)
}

// Parse validates content as the configuration file at path, and fills in defaults.
func Parse(content []byte, path string) (*Cluster, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Path: absolutePath}
	document, err := DecodeYAML(content, cluster)
	if cluster.Version > FormatVersion { // Before err: a newer version may have unknown keys.
		return nil, core.Errorf(core.KindInvalid, "%s has version %d, but this program reads at most version %d", path, cluster.Version, FormatVersion)
	}
	if err == nil {
		err = (&normalizer{cluster: cluster, document: document, pathByValue: map[string]Path{}}).normalizeCluster()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return cluster, nil
}

// normalizer validates a decoded Cluster and fills in defaults. It keeps the first error.
type normalizer struct {
	cluster     *Cluster
	document    *Document
	pathByValue map[string]Path
	err         error
}

func (n *normalizer) requiref(condition bool, path Path, format string, arguments ...any) {
	if !condition && n.err == nil {
		n.err = n.document.Errorf(path, format, arguments...)
	}
}

func (n *normalizer) requireNoError(err error, path Path) { n.requiref(err == nil, path, "%v", err) }

func (n *normalizer) requireUnique(description string, path Path) {
	if firstPath, exists := n.pathByValue[description]; exists && n.err == nil {
		n.err = n.document.Errorf(path, "%s is already used on line %d", description, n.document.FindLine(firstPath))
	}
	n.pathByValue[description] = path
}

func (n *normalizer) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(filepath.Dir(n.cluster.Path), path)
}

func (n *normalizer) normalizeCluster() error {
	cluster := n.cluster
	cluster.Version = FormatVersion
	cluster.CertificateDirectory = n.resolvePath(cmp.Or(cluster.CertificateDirectory, DefaultCertificateDirectory))
	cluster.SaveTimeout = cmp.Or(cluster.SaveTimeout, DefaultSaveTimeout)
	cluster.RepairDelay = cmp.Or(cluster.RepairDelay, DefaultRepairDelay)
	cluster.AuditInterval = cmp.Or(cluster.AuditInterval, DefaultAuditInterval)
	cluster.Bandwidth = cmp.Or(cluster.Bandwidth, DefaultBandwidth)
	var err error
	cluster.Administrator, err = NormalizeName(cmp.Or(cluster.Administrator, AdminName))
	n.requireNoError(err, Path{"administrator"})
	hasFounder := slices.ContainsFunc(cluster.Sites, func(site Site) bool { return !site.Joined })
	n.requiref(hasFounder, Path{"sites"}, "sites must list at least one site without joined: true")
	for index := range cluster.Sites {
		n.normalizeSite(&cluster.Sites[index], Path{"sites", index})
	}
	if cluster.Bucket != nil {
		n.normalizeBucket(cluster.Bucket, Path{"bucket"})
	}
	for index := range cluster.Links {
		n.normalizeLink(&cluster.Links[index], Path{"links", index, "between"})
	}
	if cluster.Proxy != nil {
		n.validateAddress(cluster.Proxy.Address, Path{"proxy", "address"})
	}
	return n.err
}

func (n *normalizer) normalizeSite(site *Site, path Path) {
	var err error
	site.Name, err = NormalizeSiteName(site.Name)
	n.requireNoError(err, path.Append("name"))
	n.requireUnique("name "+site.Name, path.Append("name"))
	n.requiref(site.ID.Location().IsSite(), path.Append("id"), "site %s needs an id from 1 to %d", site.Name, core.MaxSiteID)
	n.requireUnique(fmt.Sprint("site id ", site.ID), path.Append("id"))
	n.normalizeTransitSite(site, path.Append("transit_for"))
	for index := range site.Nodes {
		site.Nodes[index].Site = site.ID
		n.normalizeNode(&site.Nodes[index], path.Append("nodes", index))
	}
}

func (n *normalizer) normalizeNode(node *Node, path Path) {
	var err error
	node.Name, err = NormalizeName(node.Name)
	n.requireNoError(err, path.Append("name"))
	n.requiref(node.Name != BucketName && node.Name != n.cluster.Administrator, path.Append("name"), "node name %q is reserved", node.Name)
	n.requireUnique("name "+node.Name, path.Append("name"))

	node.Role = Role(strings.ToLower(string(node.Role)))
	n.requiref(node.Role == RoleMeta || node.Role == RoleVolume, path.Append("role"), "invalid role %q: expected meta or volume", node.Role)
	n.requiref(node.Role == RoleMeta || !node.ReadReplica, path.Append("read_replica"), "read_replica applies only to meta nodes")
	n.requiref(node.Role == RoleVolume || node.Capacity == 0, path.Append("capacity"), "capacity applies only to volume nodes")
	n.requiref(node.Role == RoleVolume || node.CacheSize == 0, path.Append("cache_size"), "cache_size applies only to volume nodes")
	n.requiref(node.Role == RoleMeta || node.MemoryLimit == 0, path.Append("memory_limit"), "memory_limit applies only to meta nodes")
	n.requiref(node.MemoryLimit == 0 || node.MemoryLimit >= MinMemoryLimit, path.Append("memory_limit"), "memory_limit is %v, expected at least %v", node.MemoryLimit, MinMemoryLimit)

	host := n.validateAddress(node.Address, path.Append("address"))
	n.requiref(host != "", path.Append("address"), "address %q has no host", node.Address)
	n.requireUnique("address "+strings.ToLower(node.Address), path.Append("address"))
	node.Machine = strings.ToLower(cmp.Or(node.Machine, host))
	if node.ListenAddress != "" {
		n.validateAddress(node.ListenAddress, path.Append("listen_address"))
	}
	if node.MetricsAddress != "" {
		n.validateAddress(node.MetricsAddress, path.Append("metrics_address"))
	}

	n.requiref(node.DataDirectory != "", path, "node %s needs a data_directory", node.Name)
	node.DataDirectory = n.resolvePath(node.DataDirectory)
	n.requireUnique(fmt.Sprintf("data_directory %q of machine %s", node.DataDirectory, node.Machine), path.Append("data_directory"))
}

func (n *normalizer) validateAddress(address string, path Path) (host string) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	n.requiref(splitErr == nil && err == nil && port != 0, path, "invalid address %q: expected HOST:PORT", address)
	return host
}

func (n *normalizer) normalizeBucket(bucket *Bucket, path Path) {
	bucket.Endpoint = strings.ToLower(strings.TrimSuffix(bucket.Endpoint, "/"))
	endpoint, err := url.Parse(bucket.Endpoint)
	valid := err == nil && endpoint.Host != "" && (bucket.Endpoint == "https://"+endpoint.Host || bucket.Endpoint == "http://"+endpoint.Host)
	n.requiref(valid, path.Append("endpoint"), "invalid endpoint: expected https://HOST[:PORT] or http://HOST[:PORT]")
	n.requiref(bucket.Name != "", path, "bucket needs a name")
	n.requiref(bucket.CredentialsFile != "", path, "bucket needs a credentials_file")
	bucket.CredentialsFile = n.resolvePath(bucket.CredentialsFile)
	n.normalizeBucketStorage(bucket, path)
	if valid { // An AWS endpoint that names a region accepts no other.
		bucket.Region = cmp.Or(s3utils.GetRegionFromURL(*endpoint), bucket.Region, DefaultRegion)
	}
}

func (n *normalizer) normalizeLink(link *Link, path Path) {
	var ends core.LocationSet
	for index, name := range link.Between {
		location, err := n.cluster.FindLocation(name)
		n.requireNoError(err, path.Append(index))
		link.Between[index] = n.cluster.GetLocationName(location)
		ends = ends.With(location)
	}
	n.requiref(len(link.Between) == 2 && ends.Len() == 2, path, "between must list two different locations")
	n.requireUnique(fmt.Sprint("link ", slices.Sorted(slices.Values(link.Between))), path)
}
