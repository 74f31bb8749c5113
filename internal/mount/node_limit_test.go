package mount

import (
	"maps"
	"slices"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

func newNodeTable(nodeCount int) *fileSystem {
	fs := &fileSystem{nodes: map[uint64]*node{}, nodesByInode: map[core.InodeID][]*node{}}
	for index := range nodeCount {
		fs.addNodeLocked(&fsclient.Entry{Inode: &pb.Inode{Id: uint64(index)}}).lookupCount++
	}
	return fs
}

// newPruner returns a kernel that forgets the nodes from firstUnusedID on.
func newPruner(fs *fileSystem, firstUnusedID uint64) func([]uint64) fuse.Status {
	return func(nodeIDs []uint64) fuse.Status {
		for _, id := range nodeIDs {
			if id >= firstUnusedID {
				fs.Forget(id, 1)
			}
		}
		return fuse.OK
	}
}

func TestPruningSparesRecentAndOpenNodes(t *testing.T) {
	fs := newNodeTable(8)
	fs.nodes[2].open = &openFile{}
	fs.markUsedLocked(fs.nodes[3])
	for range 2 {
		require.Equal(t, fuse.OK, fs.pruneNodes(5, newPruner(fs, 0)))
		require.Equal(t, []uint64{fuse.FUSE_ROOT_ID, 2, 3, 7, 8}, slices.Sorted(maps.Keys(fs.nodes)))
	}
	require.Equal(t, fuse.ENOSYS, fs.pruneNodes(4, func([]uint64) fuse.Status { return fuse.ENOSYS }))
}

func TestNodesThatTheKernelKeepsDoNotStopPruning(t *testing.T) {
	const keptCount, maxCount = 4 * pruneSampleSize, 8 * pruneSampleSize
	fs := newNodeTable(2 * maxCount)
	for range keptCount + 2 { // A round that forgets nothing marks at least one kept node.
		fs.pruneNodes(maxCount, newPruner(fs, keptCount))
	}
	require.Len(t, fs.nodes, maxCount)
}

func TestNodeLimitFollowsTheSizeOfTheNodes(t *testing.T) {
	var limit nodeLimit
	fs := newNodeTable(2 * pruneSampleSize)
	limit.updateLocked(fs)
	require.Greater(t, limit.maxCount, maxNodeCount/2)

	for _, chunks := range [][]*pb.Chunk{{{InlineData: make([]byte, core.MaxInlineSize)}}, make([]*pb.Chunk, 500)} {
		for _, n := range fs.nodes {
			n.entry.Inode.Version = &pb.Version{Chunks: chunks}
			fs.markUsedLocked(n)
		}
		limit.updateLocked(fs)
		require.InEpsilon(t, maxNodeMemory/core.MaxInlineSize, limit.maxCount, 0.2)
	}
}
