package maintenance

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxRepairCount bounds the queue. The next read or scrub finds a dropped chunk again.
	maxRepairCount   = 16384
	repairRetryPause = 10 * time.Second
)

// repairTask is a corrupt copy on this volume, or a chunk that the site should hold and does not.
type repairTask struct {
	key       store.Key
	chunk     *pb.Chunk
	allowed   core.LocationSet
	isCorrupt bool
}

// Restorer executes the repairs that a Repairer has scheduled. allowed has the locations through which the bytes of chunk may pass.
type Restorer interface {
	CopyReader
	// RestoreChunk stores chunk in this site, from any of its other locations.
	RestoreChunk(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet) error
	// ReplaceCorruptCopy rewrites this volume's copy of fragment. It returns nil if that no longer exists.
	ReplaceCorruptCopy(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet, fragment stripe.Fragment) error
	// RebuildFragments computes targets from this site's other fragments of chunk, and stores them with stamp.
	RebuildFragments(ctx context.Context, chunk *pb.Chunk, stamp store.Stamp, targets []holding.Copy) error
}

// Repairer finds a volume's corrupt copies, and queues them with the lost chunks and the fragments that saves have missed.
type Repairer struct {
	*Volume
	restorer Restorer

	mutex     sync.Mutex
	taskByKey map[store.Key]repairTask
	added     core.Signal

	missedFragments missedFragmentSet
}

// NewRepairer starts no repair.
func NewRepairer(volume *Volume, restorer Restorer) *Repairer {
	return &Repairer{Volume: volume, restorer: restorer}
}

// AddCopy schedules the repair of the fragment of chunk that a read could not get. cause has KindCorrupt or KindChunkMissing.
func (r *Repairer) AddCopy(chunk *pb.Chunk, allowed core.LocationSet, fragment stripe.Fragment, cause error) {
	task := repairTask{store.Key{ID: core.ChunkID(chunk.GetId()), Fragment: fragment}, chunk, allowed, core.GetKind(cause) == core.KindCorrupt}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, exists := r.taskByKey[task.key]; exists || len(r.taskByKey) == maxRepairCount {
		return
	}
	if r.taskByKey == nil {
		r.taskByKey = map[store.Key]repairTask{}
	}
	slog.Warn("a chunk needs repair", "chunk", task.key.ID.String(), "cause", cause)
	r.taskByKey[task.key] = task
	r.added.Broadcast()
}

// IsCorrupt reports whether this volume's copy with key is known to be corrupt.
func (r *Repairer) IsCorrupt(key store.Key) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.taskByKey[key].isCorrupt
}

func (r *Repairer) removeTask(key store.Key) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.taskByKey, key)
}

// CountTasks returns the number of corrupt copies and lost chunks that wait for repair.
func (r *Repairer) CountTasks() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.taskByKey)
}

func (r *Repairer) listTasks() []repairTask {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.taskByKey))
}

// RunRepairs executes the queued repairs until ctx ends.
func (r *Repairer) RunRepairs(ctx context.Context) {
	var rebuilds sync.WaitGroup // They may wait for another volume's disk, which must not delay these repairs.
	defer rebuilds.Wait()
	rebuilds.Go(func() { r.runMissedFragmentRebuilds(ctx) })
	rebuilds.Go(func() { r.runSegmentChecks(ctx) })
	core.RunPeriodically(ctx, 0, func() {
		added := r.added.Next()
		var repairs errgroup.Group
		repairs.SetLimit(MaxConcurrentMoves)
		for _, task := range r.listTasks() {
			repairs.Go(func() error {
				err := r.repairChunk(ctx, task)
				// A lost chunk may have been released meanwhile, so only its next read retries it.
				if err == nil || !task.isCorrupt {
					r.removeTask(task.key)
				}
				return err
			})
		}
		reportPass(ctx, "repair", repairs.Wait())
		select {
		case <-added:
		case <-time.After(repairRetryPause):
		case <-ctx.Done():
		}
	})
}

func (r *Repairer) repairChunk(ctx context.Context, task repairTask) error {
	if task.isCorrupt {
		return r.restorer.ReplaceCorruptCopy(ctx, task.chunk, task.allowed, task.key.Fragment)
	}
	return r.restorer.RestoreChunk(ctx, task.chunk, task.allowed)
}
