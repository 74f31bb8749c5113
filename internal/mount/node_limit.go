package mount

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
)

// The kernel forgets a node only when the machine is short of memory, and its own share of a node is smaller than the
// mount's. So above a limit the mount asks it to drop the least recently used. It keeps whatever is in use, and otherwise
// does what it would under memory pressure. See journal/mount-memory.md.

const (
	// maxNodeCount is the number of nodes above which some are pruned. Each costs about 3 KB of resident memory.
	maxNodeCount  = 200_000
	pruneInterval = 250 * time.Millisecond
	// pruneBatchSize nodes are selected at a time, as the oldest of pruneSampleSize. That bounds the time under the mutex.
	pruneBatchSize  = 256
	pruneSampleSize = 4 * pruneBatchSize
)

// limitNodeCount returns once ctx ends, or the kernel refuses a notification. One before Linux 6.18 does.
func (fs *fileSystem) limitNodeCount(ctx context.Context) {
	for core.Sleep(ctx, pruneInterval) == nil {
		if status := cmp.Or(fs.pruneNodes(maxNodeCount, fs.server.PruneNotify), fs.pruneSnapshotNodes()); !status.Ok() {
			slog.Warn("cannot prune nodes; the kernel will forget them when memory is short", "max_node_count", maxNodeCount, "status", status)
			return
		}
	}
}

// pruneNodes passes as many nodes to prune as exceed maxCount. Their FORGET requests follow.
func (fs *fileSystem) pruneNodes(maxCount int, prune func(nodeIDs []uint64) fuse.Status) fuse.Status {
	var excessCount int
	fs.runLocked(func() { excessCount = len(fs.nodes) - maxCount })
	for ; excessCount > 0; excessCount -= pruneBatchSize {
		nodeIDs := fs.selectOldNodes(min(excessCount, pruneBatchSize))
		if len(nodeIDs) == 0 {
			break
		}
		if status := prune(nodeIDs); !status.Ok() {
			return status
		}
	}
	return fuse.OK
}

// selectOldNodes returns up to count nodes of a random sample. They count as used, so those that the kernel keeps do not crowd out the others.
func (fs *fileSystem) selectOldNodes(count int) (nodeIDs []uint64) {
	sample := make([]*node, 0, pruneSampleSize)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, n := range fs.nodes {
		if sample = append(sample, n); len(sample) == pruneSampleSize {
			break
		}
	}
	sample = slices.DeleteFunc(sample, func(n *node) bool { return n.id == fuse.FUSE_ROOT_ID || n.open != nil })
	slices.SortFunc(sample, func(a, b *node) int { return cmp.Compare(a.lastUse, b.lastUse) })
	for _, n := range sample[:min(count, len(sample))] {
		fs.markUsedLocked(n)
		nodeIDs = append(nodeIDs, n.id)
	}
	return nodeIDs
}

func (fs *fileSystem) markUsedLocked(n *node) {
	fs.useCount++
	n.lastUse = fs.useCount
}
