package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/bench/studio"
	"github.com/tallowmere/shotfs/internal/meta"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume"
	"github.com/tallowmere/shotfs/proto/pb"
)

// treeLoader writes a tree directly into the stores of a new dev cluster.
type treeLoader struct {
	target  Target
	cluster *devcluster.Cluster
	tree    *studio.Tree
	meta    *metaclient.Client // Of the tree's first site.

	diskBytes uint64 // Of one meta node, after loadMetaNodes.
}

// loadMetaNodes leaves the cluster stopped.
func (l *treeLoader) loadMetaNodes(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp(l.cluster.Directory(), "tables-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if err := l.reserveInodes(ctx); err != nil {
		return err
	}
	paths, err := l.tree.WriteTables(ctx, directory)
	if err := errors.Join(err, l.cluster.WaitUntilReady(ctx), l.cluster.Down(ctx)); err != nil {
		return err
	}
	for _, site := range l.cluster.Config().Sites {
		for _, node := range l.cluster.Config().ListNodes(site.ID, config.RoleMeta) {
			if err := l.ingestTables(ctx, node, paths); err != nil {
				return fmt.Errorf("%s: %w", node.Name, err)
			}
		}
	}
	return nil
}

func (l *treeLoader) startCluster(ctx context.Context) error {
	if err := l.cluster.Start(ctx, devcluster.AllProcesses); err != nil {
		return err
	}
	return l.cluster.WaitUntilReady(ctx)
}

// reserveInodes takes the tree's inode IDs from leases, so that no client is given them, and creates its root.
func (l *treeLoader) reserveInodes(ctx context.Context) error {
	for index := range l.tree.GetLeaseCount() {
		lease, err := l.meta.AcquireLease(ctx, nil)
		if err != nil {
			return err
		}
		first, err := lease.AllocateInode()
		l.tree.FirstInodes = append(l.tree.FirstInodes, uint64(first))
		if err == nil && index == 0 {
			link := &pb.Link{Parent: uint64(core.RootInode), Name: []byte(studio.RootName)}
			root := &pb.CreateInode{Link: link, Inode: uint64(first), Type: pb.FileType_FILE_TYPE_DIRECTORY}
			_, err = lease.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_CreateInode{CreateInode: root}})
		}
		if err := errors.Join(err, lease.End(ctx)); err != nil {
			return err
		}
	}
	return l.target.waitUntilVisible(ctx, studio.RootName)
}

func (l *treeLoader) ingestTables(ctx context.Context, node config.Node, paths []string) error {
	return consensus.EditStoppedState(meta.GetRaftDirectory(node), func(database *pebble.DB) error {
		err := l.tree.IngestTables(ctx, database, paths)
		l.diskBytes = uint64(database.Metrics().Total().TablesSize)
		return err
	})
}

// loadVolumes stores the chunks of an imported tree on the stopped volumes of its locations.
func (l *treeLoader) loadVolumes(ctx context.Context, directory *peers.Directory) error {
	loads, ctx := errgroup.WithContext(ctx)
	for location := range l.tree.Locations.All() {
		for _, peer := range directory.List(core.SiteID(location)) {
			loads.Go(func() error { return l.loadVolume(ctx, directory, peer) })
		}
	}
	return loads.Wait()
}

func (l *treeLoader) loadVolume(ctx context.Context, directory *peers.Directory, peer *peers.Peer) error {
	err := volume.LoadStoppedVolume(peer.Node, func(yield func(core.ChunkID, core.Blocks) bool) {
		for index := range l.tree.GetFileCount() {
			id := l.tree.GetChunkID(index, 0)
			isHolder := slices.Index(directory.Rank(peer.Node.Site, id), peer) < core.SiteCopyCount
			if ctx.Err() != nil || isHolder && !yield(core.ChunkID(id), l.tree.GenerateContent(index)) {
				return
			}
		}
	})
	return errors.Join(err, ctx.Err())
}
