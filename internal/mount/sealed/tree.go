package sealed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A request renews a lease of which more than one part in renewalDivisor has passed.
const renewalDivisor = 8

// Tree is a tree under one active seal, during which nothing in it changes.
type Tree struct {
	table *Table
	top   core.InodeID
	seal  *pb.Seal

	expiryTime atomic.Pointer[time.Time]
	hasEnded   atomic.Bool
	isRenewing atomic.Bool // In the background.

	fetches fetchState

	mutex  sync.Mutex
	cached cachedKeys
	// handleCounts has, by node ID, the open directories that read the kernel's cached listing.
	handleCounts map[uint64]int
}

func newTree(table *Table, top *pb.Inode) *Tree {
	tree := &Tree{
		table: table, top: core.InodeID(top.GetId()), seal: top.GetSeal(),
		cached: cachedKeys{current: map[cachedKey]struct{}{}, rotationTime: time.Now()}, handleCounts: map[uint64]int{},
		fetches: fetchState{isTested: map[core.InodeID]bool{}, isFetched: map[core.InodeID]bool{}, background: semaphore.NewWeighted(maxBackgroundFileCount)},
	}
	tree.expiryTime.Store(&time.Time{})
	return tree
}

// GetTop returns the directory that has the seal.
func (t *Tree) GetTop() core.InodeID { return t.top }

// GetCacheTimeout returns the duration of a new lease.
func (t *Tree) GetCacheTimeout() time.Duration { return core.GetSealCacheTimeout(t.seal) }

// GetRemainingDuration returns how long the tree cannot change, which may be negative. It accepts nil.
func (t *Tree) GetRemainingDuration() time.Duration {
	if t == nil || t.hasEnded.Load() {
		return 0
	}
	// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
	expiryTime, now := t.expiryTime.Load(), time.Now()
	return min(expiryTime.Sub(now), expiryTime.Sub(now.Round(0)))
}

// IsCurrent reports whether ConfirmSeal would succeed without a barrier. It accepts nil.
func (t *Tree) IsCurrent() bool {
	return t != nil && t.GetRemainingDuration() > t.GetCacheTimeout()-t.GetCacheTimeout()/renewalDivisor
}

// ConfirmSeal reports whether the tree still has its seal. It accepts nil.
func (t *Tree) ConfirmSeal(ctx context.Context) (bool, error) {
	if t == nil || t.hasEnded.Load() {
		return false, nil
	}
	if t.IsCurrent() {
		return true, nil
	}
	_, _, err := t.renewLease(ctx)
	return err == nil && !t.hasEnded.Load(), err
}

// renewLease also answers queries. Unless the tree has then ended, they were answered under its seal.
func (t *Tree) renewLease(ctx context.Context, queries ...*pb.Query) (answers []*pb.Answer, index uint64, err error) {
	startTime := time.Now()
	answers, index, err = t.table.meta.Query(ctx, append(queries, metaclient.NewInodeQuery(t.top))...)
	if err != nil {
		return nil, 0, err
	}
	if proto.Equal(answers[len(queries)].GetInode().GetSeal(), t.seal) {
		t.extendLease(startTime)
	} else {
		t.end()
	}
	return answers[:len(queries)], index, nil
}

func (t *Tree) extendLease(barrierStartTime time.Time) {
	t.expiryTime.Store(new(barrierStartTime.Add(t.GetCacheTimeout())))
	t.table.addTree(t)
}

// end stops all further caching, and drops the listings that open directories would otherwise keep.
func (t *Tree) end() {
	t.hasEnded.Store(true)
	t.mutex.Lock()
	nodeIDs := slices.Collect(maps.Keys(t.handleCounts))
	t.mutex.Unlock()
	for _, nodeID := range nodeIDs {
		t.table.DropListing(nodeID)
	}
}

// maintain reports whether the kernel may be caching any of the tree. A cached listing has no timeout, so its lease must not end while it is open.
func (t *Tree) maintain() (isInUse bool) {
	t.mutex.Lock()
	hasKeys, hasHandles := t.cached.forgetExpired(core.GetUnsealDelay(t.seal)), len(t.handleCounts) > 0
	t.mutex.Unlock()
	if remaining := t.GetRemainingDuration(); hasHandles && !t.hasEnded.Load() && remaining < t.GetCacheTimeout()/2 && !t.isRenewing.Swap(true) {
		go func() {
			defer t.isRenewing.Store(false)
			ctx, cancel := context.WithTimeout(t.table.ctx, remaining)
			defer cancel()
			if _, _, err := t.renewLease(ctx); err != nil {
				t.end()
			}
		}()
	}
	return hasKeys || hasHandles
}

// CountHandle adds delta to the open directories of nodeID that read the kernel's cached listing.
func (t *Tree) CountHandle(nodeID uint64, delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.handleCounts[nodeID] += delta; t.handleCounts[nodeID] == 0 {
		delete(t.handleCounts, nodeID)
	}
}

// HasHandles reports whether CountHandle counts any for nodeID.
func (t *Tree) HasHandles(nodeID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.handleCounts[nodeID] > 0
}

// DropListing makes the kernel forget its cached listing of a directory. It takes no lock that a request holds.
func (t *Table) DropListing(nodeID uint64) { t.kernel.InodeNotify(nodeID, 0, 0) }
