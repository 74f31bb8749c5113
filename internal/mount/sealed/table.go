// Package sealed decides how long the kernel may cache the names, attributes and listings of sealed trees, and caches their listings.
//
// A barrier that shows an active seal gives the mount a lease of the seal's cache timeout, counted from before that
// barrier. No kernel timeout exceeds the lease. Unsealing waits for that long once no barrier can show the seal, so
// it needs no answer from any mount. The name and the attributes of a tree's top directory are not covered.
package sealed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Meta is the part of metaclient.Client that this package uses.
type Meta interface {
	Query(ctx context.Context, queries ...*pb.Query) ([]*pb.Answer, uint64, error)
	FindSealedTree(ctx context.Context, id core.InodeID) (*pb.Inode, error)
}

// Kernel is the part of fuse.Server that this package uses.
type Kernel interface {
	InodeNotify(nodeID uint64, offset, length int64) fuse.Status
	EntryNotify(parentID uint64, name string) fuse.Status
}

// Table has the sealed trees that a mount uses. It is safe for concurrent use, and calls nothing of the mount.
type Table struct {
	ctx      context.Context
	meta     Meta
	fetcher  Fetcher
	kernel   Kernel
	listings *listingCache

	mutex sync.Mutex
	trees map[*Tree]struct{} // Those that the kernel may be caching.
	// latestTrees has the newest of trees for each top directory.
	latestTrees map[core.InodeID]*Tree
	// stallRecovery is closed once the kernel has dropped what the latest stall may have left outdated.
	stallRecovery chan struct{}
}

// NewTable returns an empty Table, whose background work ends with ctx.
func NewTable(ctx context.Context, meta Meta, fetcher Fetcher, kernel Kernel) *Table {
	return &Table{ctx: ctx, meta: meta, fetcher: fetcher, kernel: kernel, listings: newListingCache(), trees: map[*Tree]struct{}{}, latestTrees: map[core.InodeID]*Tree{}}
}

// FindTree passes a barrier, and returns the nearest tree at or above directory if its seal is active, and otherwise nil.
func (t *Table) FindTree(ctx context.Context, directory core.InodeID) (*Tree, error) {
	startTime := time.Now()
	top, err := t.meta.FindSealedTree(ctx, directory)
	if top.GetSeal().GetState() != pb.SealState_SEAL_STATE_ACTIVE {
		return nil, err
	}
	t.mutex.Lock()
	tree := t.latestTrees[core.InodeID(top.GetId())]
	if tree == nil || tree.hasEnded.Load() || !proto.Equal(tree.seal, top.GetSeal()) {
		tree = newTree(t, top)
		t.latestTrees[tree.top] = tree
	}
	t.mutex.Unlock()
	tree.extendLease(startTime)
	return tree, nil
}

func (t *Table) addTree(tree *Tree) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.trees[tree] = struct{}{}
}

func (t *Table) listTrees() []*Tree {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.trees))
}

// Maintain must be called several times a second, each time after the check that may call RecoverFromStall. It does not block.
func (t *Table) Maintain() {
	for _, tree := range t.listTrees() {
		isInUse := tree.maintain()
		t.mutex.Lock()
		if !isInUse && tree.GetRemainingDuration() <= 0 {
			delete(t.trees, tree)
			if t.latestTrees[tree.top] == tree {
				delete(t.latestTrees, tree.top)
			}
		}
		t.mutex.Unlock()
	}
	t.listings.evictExpired()
}
