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
)

// repairTask is a corrupt copy on this volume, or a chunk that the site should hold and does not.
type repairTask struct {
	source    chunkRange
	isCorrupt bool
}

// repairQueue is the set of chunks that wait for repair. The zero value is ready to use.
type repairQueue struct {
	mutex    sync.Mutex
	taskByID map[core.ChunkID]repairTask
	added    core.Signal
}

// addChunk schedules a repair. cause has KindCorrupt or KindChunkMissing; relays may be used at allowed.
func (q *repairQueue) addChunk(chunk *pb.Chunk, allowed core.LocationSet, cause error) {
	task := repairTask{newChunkRange(chunk, allowed, classRepair), core.GetKind(cause) == core.KindCorrupt}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if _, exists := q.taskByID[task.source.getID()]; exists || len(q.taskByID) == maxRepairCount {
		return
	}
	if q.taskByID == nil {
		q.taskByID = map[core.ChunkID]repairTask{}
	}
	slog.Warn("a chunk needs repair", "chunk", task.source.getID().String(), "cause", cause)
	q.taskByID[task.source.getID()] = task
	q.added.Broadcast()
}

// isCorrupt reports whether this volume's copy of id is known to be corrupt.
func (q *repairQueue) isCorrupt(id core.ChunkID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.taskByID[id].isCorrupt
}

func (q *repairQueue) removeChunk(id core.ChunkID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.taskByID, id)
}

func (q *repairQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.taskByID)
}

func (q *repairQueue) listTasks() []repairTask {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Collect(maps.Values(q.taskByID))
}

func (s *server) runRepairs(ctx context.Context) {
	core.RunPeriodically(ctx, 0, func() {
		added := s.repairs.added.Next()
		var repairs errgroup.Group
		repairs.SetLimit(maxConcurrentMoves)
		for _, task := range s.repairs.listTasks() {
			repairs.Go(func() error {
				err := s.repairChunk(ctx, task)
				// A lost chunk may have been released meanwhile, so only its next read retries it.
				if err == nil || !task.isCorrupt {
					s.repairs.removeChunk(task.source.getID())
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

// repairChunk replaces a corrupt copy only once it has all the right bytes: the
// copy's intact blocks may be the last ones.
func (s *server) repairChunk(ctx context.Context, task repairTask) error {
	if !task.isCorrupt {
		return s.replicateChunk(ctx, task.source, s.location)
	}
	info, err := s.disk.findCopy(task.source.chunk, task.source.fragment)
	if core.GetKind(err) == core.KindChunkMissing {
		return nil
	} else if err != nil {
		return err
	}
	// One block at a time, since other copies may be corrupt in other blocks.
	var data []byte
	for r := task.source; r.length > 0 && err == nil; r = r.skipBytes(core.BlockSize) {
		err = s.readRange(ctx, r.limitLength(core.BlockSize), func(blocks core.Blocks) error {
			data = append(data, blocks.Data...)
			return nil
		})
	}
	if err != nil {
		return err
	}
	content, err := newChunkCopy(task.source.chunk, info.Stamp, data)
	if err != nil {
		return err
	}
	maintainedChunks.WithLabelValues("repaired").Inc()
	return s.disk.putCopies(content)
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
			if err := limiter.WaitN(ctx, max(int(info.Length), core.BlockSize)); err != nil {
				return err
			}
			_, _ = s.readDurableCopy(newChunkRange(info.DescribeChunk(), 0, classRepair))
		}
		return os.WriteFile(cursorPath, infos[len(infos)-1].ID[:], 0o600)
	})
	if err != nil {
		return err
	}
	return os.RemoveAll(cursorPath)
}
