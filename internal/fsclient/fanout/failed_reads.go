package fanout

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
)

const (
	// A read that fails after minFailedReadWait has waited for the detection of an outage.
	minFailedReadWait  = core.OutageTimeout / 2
	failedReadLifetime = 500 * time.Millisecond
)

// failedRead is the range of a chunk that a read did not get.
type failedRead struct {
	start, end int
	err        error
}

// failedReads has the reads that an outage has just ended. The kernel repeats such a read at once, within the
// same system call. A slow volume takes seconds to refuse it again, which the call's time bound does not allow.
type failedReads struct {
	mutex     sync.RWMutex
	byChunkID map[string][]failedRead // Oldest first. A read and its read-ahead fail together.
}

// recordOutcome takes the result of a read that has not received missing.
func (f *failedReads) recordOutcome(missing chunkcache.Range, startTime time.Time, err error) {
	if core.GetKind(err) != core.KindUnreachable || errors.Is(err, core.ErrDetectedOutage) || time.Since(startTime) < minFailedReadWait {
		return
	}
	id := string(missing.Chunk.GetId())
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byChunkID == nil {
		f.byChunkID = map[string][]failedRead{}
	}
	f.byChunkID[id] = append(f.byChunkID[id], failedRead{missing.Offset, missing.Offset + missing.Length, err})
	time.AfterFunc(failedReadLifetime, func() { f.removeOldest(id) })
}

func (f *failedReads) removeOldest(id string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byChunkID[id] = f.byChunkID[id][1:]; len(f.byChunkID[id]) == 0 {
		delete(f.byChunkID, id)
	}
}

// findError returns the error of the read that one of byteRange repeats, or nil.
func (f *failedReads) findError(byteRange chunkcache.Range) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	for _, failure := range f.byChunkID[string(byteRange.Chunk.GetId())] {
		if failure.start <= byteRange.Offset && byteRange.Offset < failure.end {
			return failure.err
		}
	}
	return nil
}

// ReadRange implements chunkcache.Source.
func (r *Reader) ReadRange(ctx context.Context, byteRange chunkcache.Range, consume func(core.Blocks)) error {
	if err := r.failedReads.findError(byteRange); err != nil {
		return err
	}
	missing, startTime := byteRange, time.Now()
	err := r.readFragments(ctx, byteRange, func(piece core.Blocks) {
		missing = missing.SkipBytes(len(piece.Data))
		consume(piece)
	})
	r.failedReads.recordOutcome(missing, startTime, err)
	return err
}
