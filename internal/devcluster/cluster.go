// Package devcluster runs a whole cluster on one machine, with every node a
// process on loopback, and injects faults into it.
//
// There is no supervisor process. All state is in the cluster's directory:
//
//	shotfs.yaml    the configuration, with the administrator's credentials
//	dev.yaml       the topology, loopback address and number of mounts
//	data/NAME      each process's data directory
//	logs/NAME.log  its output
//	run/NAME.pid   its process ID and start time
//	run/NAME.slow  its share of the time, while it is slow
//	mnt/SITE       a site's first mount; the others are SITE-2, SITE-3 and so on
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

const (
	configFileName   = "shotfs.yaml"
	manifestFileName = "dev.yaml"
	manifestVersion  = 1
)

// NoMounts is the Options.MountCount of a cluster without kernel mounts.
const NoMounts = -1

// Options configures Up. Open uses only the first three fields.
type Options struct {
	Directory string
	Binary    string // The shotfs executable. The default is the running one.
	// Detached processes outlive the caller. Otherwise they get SIGTERM when it exits.
	Detached bool

	// Topology defaults to NewThreeSiteTopology, or to that of an existing cluster, which it must equal if set.
	Topology Topology
	// MountCount is per site. It defaults to 1, or to that of an existing cluster, which it can only raise.
	MountCount int
	// Configure edits the configuration of a new cluster before anything starts.
	Configure func(*config.Cluster)
	// CacheSize bounds the cache of each volume and mount of a new cluster. The default is 2 GiB.
	CacheSize config.Size
	// ProductBinary, if set, is another build that creates a new cluster at its own cluster version, and runs
	// its nodes and mounts. Binary still runs the emulator and the bucket.
	ProductBinary string
	// Monitor also runs the status page.
	Monitor bool
}

// manifest is what a dev cluster stores in addition to its configuration.
type manifest struct {
	Version    int         `yaml:"version"`
	Host       string      `yaml:"host"`
	MountCount int         `yaml:"mounts"`
	Monitor    bool        `yaml:"monitor"`
	CacheSize  config.Size `yaml:"cache_size,omitempty"`
	Topology   Topology    `yaml:"topology"` // At creation: it lacks added sites and nodes.
}

// Cluster controls the dev cluster in one directory. It is safe for concurrent use.
type Cluster struct {
	directory     string
	binary        string
	productBinary string // For nodes and mounts.
	detached      bool
	manifest      manifest
	source        *config.Source

	updateMutex sync.Mutex // Serializes UpdateConfig.
}

func newCluster(options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	if err != nil {
		return nil, core.Errorf(core.KindInvalid, "no dev cluster in %s: %w", options.Directory, err)
	}
	if options.Binary == "" {
		options.Binary, err = os.Executable()
	} else {
		options.Binary, err = filepath.Abs(options.Binary)
	}
	productBinary, pathErr := filepath.Abs(cmp.Or(options.ProductBinary, options.Binary))
	err = errors.Join(err, pathErr)
	return &Cluster{directory: directory, binary: options.Binary, productBinary: productBinary, detached: options.Detached, source: &config.Source{}}, err
}

// Open returns the existing cluster in options.Directory, running or not. It starts nothing.
func Open(options Options) (*Cluster, error) {
	cluster, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	content, err := config.ReadFile(cluster.getPath(manifestFileName), config.MaxFileSize)
	if err != nil {
		return nil, fmt.Errorf("no dev cluster in %s: %w", options.Directory, err)
	}
	_, err = config.DecodeYAML(content, &cluster.manifest)
	if version := cluster.manifest.Version; version > manifestVersion {
		err = core.Errorf(core.KindInvalid, "version is %d, but this program reads at most version %d", version, manifestVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", cluster.getPath(manifestFileName), err)
	}
	configuration, err := config.Load(cluster.ConfigPath())
	if err != nil {
		return nil, err
	}
	cluster.source.Set(configuration)
	return cluster, nil
}

// Up creates a cluster, or resumes the one in options.Directory. It starts every
// process that is not running and returns once the cluster is ready. After an
// error it stops the processes that it started.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	if options.MountCount > maxProcessCountPerRole {
		return nil, core.Errorf(core.KindInvalid, "%d mounts per site exceed the limit of %d", options.MountCount, maxProcessCountPerRole)
	}
	cluster, err := openOrCreate(options)
	if err != nil {
		return nil, err
	}
	if err := cluster.applyToTarget(AllProcesses, func(process Process) error { return process.waitForPendingKill(ctx) }); err != nil {
		return nil, err
	}
	stopped := filterProcesses(cluster.ListProcesses(), func(process Process) bool { return process.State == StateStopped })
	err = cluster.Resume(ctx, AllProcesses)
	if err == nil {
		err = cluster.startProcesses(ctx, stopped)
	}
	if err == nil {
		err = cluster.WaitUntilReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.stopProcesses(context.WithoutCancel(ctx), stopped))
	}
	return cluster, nil
}

func openOrCreate(options Options) (*Cluster, error) {
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, err
	}
	unlock, err := core.LockPath(options.Directory)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, err := os.Stat(filepath.Join(options.Directory, configFileName)); errors.Is(err, os.ErrNotExist) {
		return createCluster(options)
	}
	cluster, err := Open(options)
	if err != nil {
		return nil, err
	}
	if len(options.Topology.Sites) > 0 && !reflect.DeepEqual(options.Topology, cluster.manifest.Topology) {
		return nil, core.Errorf(core.KindInvalid, "the cluster in %s has another topology: omit the topology to resume it, or use a new directory", options.Directory)
	}
	cluster.manifest.MountCount = max(cluster.manifest.MountCount, options.MountCount)
	cluster.manifest.Monitor = cmp.Or(cluster.manifest.Monitor, options.Monitor)
	return cluster, errors.Join(cluster.writeManifest(), cluster.issueCertificates(cluster.Config()))
}

// Down unmounts and stops everything, even if ctx has ended. It keeps the data.
func (c *Cluster) Down(ctx context.Context) error {
	return c.stopProcesses(context.WithoutCancel(ctx), c.ListProcesses())
}

func (c *Cluster) writeManifest() error {
	return config.WriteYAML(c.getPath(manifestFileName), c.manifest, 0o644)
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

// Directory returns the absolute path of the cluster's directory.
func (c *Cluster) Directory() string { return c.directory }

// Binary returns the path of the executable that the cluster starts.
func (c *Cluster) Binary() string { return c.binary }

// ConfigPath returns the path of the administrator's configuration file.
func (c *Cluster) ConfigPath() string { return c.getPath(configFileName) }

// Config returns the configuration, which the caller must not modify.
func (c *Cluster) Config() *config.Cluster { return c.source.Get() }

// MountCount returns the number of mounts of each site that has none of its own in the topology.
func (c *Cluster) MountCount() int { return c.manifest.MountCount }

// CountSiteMounts returns the number of mounts of site.
func (c *Cluster) CountSiteMounts(site string) int {
	if count, exists := c.manifest.Topology.MountCountsBySite[site]; exists {
		return count
	}
	return c.manifest.MountCount
}

// GetMountPoint returns the path of a mount of site. Numbers start at 1.
func (c *Cluster) GetMountPoint(site string, number int) string {
	if number == 1 {
		return c.getPath("mnt", site)
	}
	return c.getPath("mnt", fmt.Sprintf("%s-%d", site, number))
}

// FormatName returns the name of a node or mount, such as "lon-meta-1". Numbers start at 1.
func FormatName(site string, role config.Role, number int) string {
	return fmt.Sprintf("%s-%s-%d", site, role, number)
}

// OpenAdminEndpoint returns an endpoint that reaches every node without the
// emulator. The caller closes it.
func (c *Cluster) OpenAdminEndpoint() (*transport.Endpoint, error) {
	return transport.NewEndpoint(c.source, c.Config().Administrator)
}

// OpenClientEndpoint returns an endpoint with the role of a mount at site, for a
// Go client. The caller closes it.
func (c *Cluster) OpenClientEndpoint(site string) (*transport.Endpoint, error) {
	return transport.NewEndpoint(c.source, formatClientName(site))
}

func formatClientName(site string) string { return site + "-client" }
