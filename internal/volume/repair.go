package volume

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxRepairCount bounds the queue. The next read or scrub finds a dropped chunk again.
	maxRepairCount   = 16384
	repairRetryPause = 10 * time.Second

	// scrubRate reads 10 TB in four days.
	scrubRate        = 32 << 20
	scrubPauseFactor = 3
	minScrubPause    = time.Minute

	segmentCheckPause = 15 * time.Second
)

// repairTask is a corrupt copy on this volume, or a chunk that the site should hold and does not.
type repairTask struct {
	key       store.Key
	source    chunkRange
	isCorrupt bool
}

// repairQueue is the set of chunks that wait for repair. The zero value is ready to use.
type repairQueue struct {
	mutex     sync.Mutex
	taskByKey map[store.Key]repairTask
	added     core.Signal

	missedFragments missedFragmentSet
	readMutex       sync.Mutex // See acquireReadTurn.
}

// addCopy schedules the repair of what r could not read. cause has KindCorrupt or KindChunkMissing.
func (q *repairQueue) addCopy(r chunkRange, cause error) {
	task := repairTask{store.Key{ID: r.getID(), Fragment: r.fragment}, newChunkRange(r.chunk, r.allowed, classRepair), core.GetKind(cause) == core.KindCorrupt}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if _, exists := q.taskByKey[task.key]; exists || len(q.taskByKey) == maxRepairCount {
		return
	}
	if q.taskByKey == nil {
		q.taskByKey = map[store.Key]repairTask{}
	}
	slog.Warn("a chunk needs repair", "chunk", task.key.ID.String(), "cause", cause)
	q.taskByKey[task.key] = task
	q.added.Broadcast()
}

// isCorrupt reports whether this volume's copy with key is known to be corrupt.
func (q *repairQueue) isCorrupt(key store.Key) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.taskByKey[key].isCorrupt
}

func (q *repairQueue) removeTask(key store.Key) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.taskByKey, key)
}

func (q *repairQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.taskByKey)
}

func (q *repairQueue) listTasks() []repairTask {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Collect(maps.Values(q.taskByKey))
}

// acquireReadTurn lets a volume with saves read one copy at a time for repairs, moves and scrubs. Every rebuild reads eight disks, so
// each disk would otherwise queue about eight reads ahead of a save's write, and again ahead of its sync (journal/repair-and-saves.md).
func (s *server) acquireReadTurn(class pb.TrafficClass) (release func()) {
	if class != classRepair || time.Since(s.activeTime.GetTime()) >= loadLifetime {
		return func() {}
	}
	s.repairs.readMutex.Lock()
	return s.repairs.readMutex.Unlock
}

func (s *server) runRepairs(ctx context.Context) {
	var rebuilds sync.WaitGroup // They may wait for another volume's disk, which must not delay these repairs.
	defer rebuilds.Wait()
	rebuilds.Go(func() { s.runMissedFragmentRebuilds(ctx) })
	rebuilds.Go(func() { s.runSegmentChecks(ctx) })
	core.RunPeriodically(ctx, 0, func() {
		added := s.repairs.added.Next()
		var repairs errgroup.Group
		repairs.SetLimit(maxConcurrentMoves)
		for _, task := range s.repairs.listTasks() {
			repairs.Go(func() error {
				err := s.repairChunk(ctx, task)
				// A lost chunk may have been released meanwhile, so only its next read retries it.
				if err == nil || !task.isCorrupt {
					s.repairs.removeTask(task.key)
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

// runSegmentChecks schedules the repair of the copies whose segment file is missing, at the start and then periodically.
func (s *server) runSegmentChecks(ctx context.Context) {
	for pause := time.Duration(0); core.Sleep(ctx, pause) == nil; {
		start := time.Now()
		infos, err := s.disk.store.ListCopiesWithoutFile(maxRepairCount)
		for _, info := range infos {
			if r := newCopyRange(info.DescribeChunk(), info.Fragment); ctx.Err() == nil && !s.repairs.isCorrupt(info.GetKey()) {
				_, _ = s.readDurableCopy(r) // Its failure schedules the repair.
			}
		}
		reportPass(ctx, "segment_check", err)
		pause = max(scrubPauseFactor*time.Since(start), segmentCheckPause)
	}
}

// repairChunk replaces a corrupt copy only once it has all the right bytes: the
// copy's intact blocks may be the last ones.
func (s *server) repairChunk(ctx context.Context, task repairTask) error {
	if !task.isCorrupt {
		return s.replicateChunk(ctx, task.source, s.location)
	}
	info, err := s.disk.findCopy(task.source.chunk, task.key.Fragment)
	if core.GetKind(err) == core.KindChunkMissing {
		return nil
	} else if err != nil {
		return err
	}
	data, err := s.salvageChunk(ctx, task.source)
	if err != nil {
		return err
	}
	fragments, err := recreateFragments(task.source.chunk, info.Stamp, data, info.Fragment.Layout)
	if err != nil {
		return err
	}
	maintainedChunks.WithLabelValues("repaired").Inc()
	return s.disk.putCopies(fragments[info.Fragment.Index])
}

// salvageChunk reads all of a chunk inside the site. If that fails it reads one block at a
// time from any location, since different copies may be corrupt in different blocks.
func (s *server) salvageChunk(ctx context.Context, source chunkRange) (data []byte, err error) {
	if s.mayBeCoded(source.chunk) {
		if blocks, err := s.readWholeInSite(ctx, source); err == nil {
			return blocks.Data, nil
		}
	}
	for r := source; r.length > 0 && err == nil; r = r.skipBytes(core.BlockSize) {
		err = s.readRange(ctx, r.limitLength(core.BlockSize), func(blocks core.Blocks) error {
			data = append(data, blocks.Data...)
			return nil
		})
	}
	return data, err
}

// newCopyRange returns the background request for all of one fragment of chunk.
func newCopyRange(chunk *pb.Chunk, fragment stripe.Fragment) chunkRange {
	return chunkRange{chunk: chunk, fragment: fragment, length: fragment.GetFragmentLength(int(chunk.GetLength())), class: classRepair}
}

func (s *server) runScrubs(ctx context.Context) {
	for pause := minScrubPause; core.Sleep(ctx, pause) == nil; {
		start := time.Now()
		reportPass(ctx, "scrub", s.scrubDisk(ctx))
		pause = max(scrubPauseFactor*time.Since(start), minScrubPause)
	}
}

// scrubDisk reads every copy, which schedules the repair of corrupt ones. It resumes after a restart.
func (s *server) scrubDisk(ctx context.Context) error {
	cursorPath := filepath.Join(s.node.DataDirectory, "scrub-cursor")
	cursor, err := os.ReadFile(cursorPath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	limiter := rate.NewLimiter(scrubRate, core.MaxChunkSize)
	err = s.scanInventory(ctx, cursor, func(infos []store.Info) error {
		for _, info := range infos {
			if err := limiter.WaitN(ctx, max(info.GetDataLength(), core.BlockSize)); err != nil {
				return err
			}
			_, _ = s.readDurableCopy(newCopyRange(info.DescribeChunk(), info.Fragment))
		}
		return os.WriteFile(cursorPath, infos[len(infos)-1].ID[:], 0o600)
	})
	if err != nil {
		return err
	}
	return os.RemoveAll(cursorPath)
}
