// Package inprocess runs the meta and volume nodes of a cluster inside a test's
// process, where the race detector sees them. It has no bucket and no link emulator.
package inprocess

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/internal/volume"
	"github.com/tallowmere/shotfs/test/harness"
)

// loopbackRoundTrip is the configured round trip of each link. Without one, a volume takes the scheduling
// delay of a busy test process for a WAN's round trip, and adds connections and padding to the load.
const loopbackRoundTrip = config.Duration(time.Millisecond)

// Cluster is a running cluster that belongs to one test. Only that test's goroutine may start and stop nodes.
type Cluster struct {
	*transporttest.Cluster
	stopByNode map[string]func()
}

// StartCluster returns once every site serves. Each has metaCount meta nodes and two volumes.
func StartCluster(t testing.TB, metaCount int, sites ...string) *Cluster {
	var links []config.Link
	for index, first := range sites {
		for _, second := range sites[:index] {
			links = append(links, config.Link{Between: []string{first, second}, RoundTrip: loopbackRoundTrip})
		}
	}
	return StartClusterWithLinks(t, metaCount, links, sites...)
}

// StartClusterWithLinks is StartCluster with exactly links in the configuration. The volumes measure the round trip of any other link.
func StartClusterWithLinks(t testing.TB, metaCount int, links []config.Link, sites ...string) *Cluster {
	options := transporttest.Options{Sites: sites, MetaCount: metaCount, VolumeCount: 2}
	cluster := &Cluster{Cluster: transporttest.NewCluster(t, options), stopByNode: map[string]func(){}}
	cluster.Update(func(edited *config.Cluster) { edited.Links = links })
	for _, site := range cluster.Config().Sites {
		for _, node := range site.Nodes {
			cluster.StartNodes(node.Name)
		}
	}
	administrator := cluster.NewEndpoint(config.AdminName)
	for _, site := range cluster.Config().Sites {
		client := metaclient.New(administrator, site.ID, metaclient.Options{})
		harness.WaitUntil(t, func() error { return client.Sync(t.Context(), core.RootInode) })
		client.Close()
	}
	return cluster
}

// StartNodes starts nodes that are not running, with the data that they had.
func (c *Cluster) StartNodes(names ...string) {
	for _, name := range names {
		endpoint, role := c.NewEndpoint(name), c.GetNode(name).Role
		c.stopByNode[name] = c.Start(func(ctx context.Context) error {
			if role == config.RoleMeta {
				return meta.Run(ctx, endpoint, meta.Options{})
			}
			return volume.Run(ctx, endpoint)
		})
	}
}

// StopNodes stops nodes and waits until they have ended.
func (c *Cluster) StopNodes(names ...string) {
	for _, name := range names {
		c.stopByNode[name]()
	}
}

// WriteConfig writes the configuration to a temporary file and returns its path.
func (c *Cluster) WriteConfig(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "shotfs.yaml")
	require.NoError(t, config.WriteYAML(path, c.Config(), 0o600))
	return path
}
