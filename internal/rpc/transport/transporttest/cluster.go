// Package transporttest provides the configuration, certificates and loopback
// addresses of a cluster whose nodes run inside a test's process.
package transporttest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// Options is the shape of a test cluster.
type Options struct {
	Sites          []string            // Their IDs count from 1. The default is one site, "lon".
	MetaCount      int                 // Per site, named SITE-meta-1 and so on.
	VolumeCount    int                 // Per site, named SITE-volume-1 and so on, each on its own machine.
	InitialVersion core.ClusterVersion // The default is core.MaxClusterVersion.
}

// Cluster has certificates for its nodes, for "admin" and for one mount per
// site, named SITE-mount. A node keeps its address across restarts.
type Cluster struct {
	Source *config.Source

	t         testing.TB
	directory string
	host      string
	nextPort  int
}

// NewCluster creates a cluster in a temporary directory. It starts no server.
func NewCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := &Cluster{t: t, directory: t.TempDir(), host: transport.ChooseLoopbackHost(), nextPort: transport.FirstLoopbackPort}
	configuration := &config.Cluster{
		Version:              config.FormatVersion,
		Path:                 filepath.Join(cluster.directory, "shotfs.yaml"), // It locates the state directories.
		CertificateDirectory: filepath.Join(cluster.directory, config.DefaultCertificateDirectory),
		Administrator:        config.AdminName,
		SaveTimeout:          config.DefaultSaveTimeout,
		RepairDelay:          config.DefaultRepairDelay,
		AuditInterval:        config.DefaultAuditInterval,
		Bandwidth:            config.DefaultBandwidth,
	}
	if len(options.Sites) == 0 {
		options.Sites = []string{"lon"}
	}
	var mounts []transport.Identity
	for index, name := range options.Sites {
		site := config.Site{ID: core.SiteID(index + 1), Name: name}
		for number := 1; number <= options.MetaCount; number++ {
			site.Nodes = append(site.Nodes, cluster.NewNode(site.ID, config.RoleMeta, fmt.Sprintf("%s-meta-%d", name, number)))
		}
		for number := 1; number <= options.VolumeCount; number++ {
			site.Nodes = append(site.Nodes, cluster.NewNode(site.ID, config.RoleVolume, fmt.Sprintf("%s-volume-%d", name, number)))
		}
		configuration.Sites = append(configuration.Sites, site)
		mounts = append(mounts, transport.Identity{Name: name + "-mount", Role: config.RoleMount, Site: site.ID})
	}
	_, err := pki.CreateAuthorityAtVersion(configuration.CertificateDirectory, cmp.Or(options.InitialVersion, core.MaxClusterVersion))
	require.NoError(t, err)
	_, err = pki.IssueMissing(configuration, mounts...)
	require.NoError(t, err)
	cluster.Source = config.NewStaticSource(configuration)
	return cluster
}

// Config returns the current configuration.
func (c *Cluster) Config() *config.Cluster { return c.Source.Get() }

// AllocateAddress returns an unused loopback address.
func (c *Cluster) AllocateAddress() string {
	c.nextPort++
	return net.JoinHostPort(c.host, strconv.Itoa(c.nextPort))
}

// NewNode returns a node with its own address, machine and data directory, for Update to add.
func (c *Cluster) NewNode(site core.SiteID, role config.Role, name string) config.Node {
	return config.Node{Site: site, Name: name, Role: role, Address: c.AllocateAddress(), Machine: name, DataDirectory: filepath.Join(c.directory, name)}
}

// Update publishes an edited copy of the configuration, and issues certificates to new nodes.
func (c *Cluster) Update(edit func(*config.Cluster)) {
	c.t.Helper()
	edited := *c.Config()
	edited.Links = slices.Clone(edited.Links)
	edited.Sites = slices.Clone(edited.Sites)
	for index := range edited.Sites {
		edited.Sites[index].Nodes = slices.Clone(edited.Sites[index].Nodes)
	}
	edit(&edited)
	_, err := pki.IssueMissing(&edited)
	require.NoError(c.t, err)
	c.Source.Set(&edited)
}

// GetNode returns the node called name.
func (c *Cluster) GetNode(name string) config.Node {
	c.t.Helper()
	node, err := c.Config().FindNode(name)
	require.NoError(c.t, err)
	return node
}

// NewEndpoint returns an endpoint with the certificate called name. It is closed when the test ends.
func (c *Cluster) NewEndpoint(name string) *transport.Endpoint {
	c.t.Helper()
	endpoint, err := transport.NewEndpoint(c.Source, name)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, endpoint.Close()) })
	return endpoint
}

// IssueEndpoint issues a certificate for identity and returns an endpoint that uses it.
func (c *Cluster) IssueEndpoint(identity transport.Identity) *transport.Endpoint {
	c.t.Helper()
	authority, err := pki.OpenAuthority(c.Config().CertificateDirectory)
	require.NoError(c.t, err)
	require.NoError(c.t, authority.Issue(identity, pki.DefaultValidity))
	return c.NewEndpoint(identity.Name)
}

// Serve runs server at the address of endpoint's node until stop is called or
// the test ends. The address accepts connections when Serve returns.
func (c *Cluster) Serve(endpoint *transport.Endpoint, server *grpc.Server) (stop func()) {
	c.t.Helper()
	listener, err := endpoint.Listen()
	require.NoError(c.t, err)
	return c.Start(func(ctx context.Context) error {
		context.AfterFunc(ctx, server.Stop)
		return server.Serve(listener)
	})
}

// Start calls run in a goroutine. Calling stop, or the end of the test, cancels
// its context and waits for it. An error before the cancellation fails the test.
func (c *Cluster) Start(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := run(ctx); ctx.Err() == nil {
			assert.NoError(c.t, err)
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}
