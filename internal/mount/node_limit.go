package mount

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
)

// The kernel forgets a node only when the machine is short of memory, and its own share of a node is smaller than the
// mount's. So above a limit the mount asks it to drop the least recently used. It keeps whatever is in use, and otherwise
// does what it would under memory pressure. See journal/mount-memory.md.

const (
	// Nodes are pruned above maxNodeCount, and above maxNodeMemory bytes of heap, which take twice as much resident memory.
	maxNodeCount  = 200_000
	maxNodeMemory = 256 << 20
	// nodeOverhead is the heap of a node and of its keys, without its inode.
	nodeOverhead  = 1000
	pruneInterval = 250 * time.Millisecond
	// pruneBatchSize nodes are selected at a time, as the oldest of pruneSampleSize. That bounds the time under the mutex.
	pruneBatchSize  = 256
	pruneSampleSize = 4 * pruneBatchSize
)

// limitNodeCount returns once ctx ends, or the kernel refuses a notification. One before Linux 6.18 does.
func (fs *fileSystem) limitNodeCount(ctx context.Context) {
	var limit nodeLimit
	for core.Sleep(ctx, pruneInterval) == nil {
		fs.runLocked(func() { limit.updateLocked(fs) })
		if status := cmp.Or(fs.pruneNodes(limit.maxCount, fs.server.PruneNotify), fs.pruneSnapshotNodes()); !status.Ok() {
			slog.Warn("cannot prune nodes; the kernel will forget them when memory is short", "max_node_count", maxNodeCount, "status", status)
			return
		}
	}
}

// nodeLimit is the number of nodes that fit into maxNodeMemory, at the mean size of a random sample.
type nodeLimit struct {
	maxCount int
	useCount uint64 // Of the file system at the sample, so that an idle mount takes none.
}

func (l *nodeLimit) updateLocked(fs *fileSystem) {
	if l.maxCount != 0 && l.useCount == fs.useCount {
		return
	}
	sample, byteCount := fs.sampleNodesLocked(), 1
	for _, n := range sample {
		byteCount += nodeOverhead + fsclient.EstimateInodeMemory(n.attributes)
		if n.entry != nil && n.entry.Inode != n.attributes {
			byteCount += fsclient.EstimateInodeMemory(n.entry.Inode)
		}
	}
	l.maxCount, l.useCount = min(maxNodeCount, maxNodeMemory*len(sample)/byteCount), fs.useCount
}

func (fs *fileSystem) sampleNodesLocked() []*node {
	sample := make([]*node, 0, min(len(fs.nodes), pruneSampleSize))
	for _, n := range fs.nodes {
		if sample = append(sample, n); len(sample) == pruneSampleSize {
			break
		}
	}
	return sample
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
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	sample := slices.DeleteFunc(fs.sampleNodesLocked(), func(n *node) bool { return n.id == fuse.FUSE_ROOT_ID || n.open != nil })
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
