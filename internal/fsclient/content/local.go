package content

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
)

// maxRedundantSpillSize bounds the spill file of a sequential writer. Up to this
// size it also holds chunks that are already uploaded, which lets a save outlive
// its lease; above it those are read back from the volumes when needed.
const maxRedundantSpillSize = 2 << 30

// Pool is the memory budget that all buffers of a client share.
type Pool struct {
	// RunDiskWrite runs each idempotent write to a spill file. The owner may replace it,
	// before the first use, with a function that frees disk space and repeats the write.
	RunDiskWrite func(write func() error) error

	spillDirectory string
	memory         memoryBudget
	backlogs       *semaphore.Weighted
	// Uploads inside the site have their own budget, so that they continue while
	// the site is cut off and the other uploads wait.
	globalUploads, siteUploads *uploadBudget
	lightUploads               lightUploads
}

// NewPool returns a pool that keeps at most memorySize uncommitted bytes in
// memory, half as many in uploads, and a quarter as many each in light uploads and in backlogs.
// An empty spillDirectory selects os.TempDir.
func NewPool(spillDirectory string, memorySize int64) *Pool {
	uploadSize := max(memorySize/2, core.MaxChunkSize)
	return &Pool{
		RunDiskWrite:   func(write func() error) error { return write() },
		spillDirectory: spillDirectory,
		memory:         memoryBudget{size: memorySize},
		backlogs:       semaphore.NewWeighted(memorySize / 4),
		lightUploads:   lightUploads{budget: semaphore.NewWeighted(memorySize / 4), bytesByFlow: map[uint64]int64{}},
		globalUploads:  &uploadBudget{Weighted: semaphore.NewWeighted(uploadSize)},
		siteUploads:    &uploadBudget{Weighted: semaphore.NewWeighted(uploadSize)},
	}
}

// localStorage keeps the bytes of one buffer's segments in memory or, at their
// file offsets, in an unlinked sparse file. It never waits for memory and never
// touches another buffer: when the pool is exhausted it spills its own segments,
// and then writes straight to the file.
type localStorage struct {
	pool         *Pool
	resident     []*segment // The segments in memory, oldest first. Each is charged len(data).
	spillFile    *os.File
	spilledBytes int64
}

func (l *localStorage) readSegment(source *segment, buffer []byte, offset int64) error {
	if source.data != nil {
		copy(buffer, source.data[offset:])
		return nil
	}
	_, err := l.spillFile.ReadAt(buffer, source.offset+offset)
	return err
}

// writeSegment stores data at offset within target, which must be local unless data
// replaces all of it. A gap after the segment's end is filled with zeros.
func (l *localStorage) writeSegment(target *segment, data []byte, offset int64) error {
	end := offset + int64(len(data))
	if !target.isSpilled && end > int64(len(target.data)) {
		if err := l.growSegment(target, end); err != nil {
			return err
		}
	}
	gapStart := min(target.length, offset)
	if target.data != nil {
		if target.isShared {
			target.reallocateData(int64(len(target.data)))
		}
		clear(target.data[gapStart:offset])
		copy(target.data[offset:], data)
	} else {
		if err := errors.Join(l.writeSpillFile(make([]byte, offset-gapStart), target.offset+gapStart), l.writeSpillFile(data, target.offset+offset)); err != nil {
			return err
		}
		target.isSpilled = true
	}
	target.length = max(target.length, end)
	return nil
}

// growSegment gives target at least size bytes of memory or, if the pool has none, no memory at all.
func (l *localStorage) growSegment(target *segment, size int64) error {
	if isSplitPiece := size == splitChunkSize && target.length == splitChunkSize; !isSplitPiece {
		size = max(size, 4*int64(len(target.data)), target.offset/4)
		if size > core.MaxChunkSize/4 || target.offset >= core.MaxChunkSize && target.offset%core.MaxChunkSize == 0 { // Growing again would copy most of it.
			size = core.MaxChunkSize
		}
	}
	for !l.pool.memory.tryAcquire(size-int64(len(target.data)), target.offset) {
		if len(l.resident) == 0 {
			return nil
		}
		oldest := l.resident[0]
		if err := l.evictSegment(oldest, oldest == target); err != nil || oldest == target {
			return err
		}
	}
	if target.data == nil {
		l.resident = append(l.resident, target)
	}
	target.reallocateData(size)
	return nil
}

// reallocateData copies the segment's bytes in memory, if any, to size bytes that no upload reads.
func (s *segment) reallocateData(size int64) {
	moved := core.AcquireBuffer(int(size))
	copy(moved.Data, s.data[:min(s.length, int64(len(s.data)))])
	s.memory.Release()
	s.data, s.memory, s.isShared = moved.Data, moved, false
}

func (l *localStorage) evictSegment(victim *segment, mustStayLocal bool) error {
	needsSpill := mustStayLocal || l.spilledBytes < maxRedundantSpillSize || !victim.upload.hasSucceeded()
	if needsSpill {
		if err := l.writeSpillFile(victim.data[:victim.length], victim.offset); err != nil {
			return err
		}
	}
	l.releaseSegment(victim)
	victim.isSpilled = needsSpill
	return nil
}

func (l *localStorage) writeSpillFile(data []byte, fileOffset int64) error {
	return l.pool.RunDiskWrite(func() error { return l.tryWriteSpillFile(data, fileOffset) })
}

func (l *localStorage) tryWriteSpillFile(data []byte, fileOffset int64) error {
	if l.spillFile == nil {
		file, err := os.CreateTemp(l.pool.spillDirectory, "shotfs-spill-")
		if err != nil {
			return err
		}
		l.spillFile = file
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	count, err := l.spillFile.WriteAt(data, fileOffset)
	l.spilledBytes += int64(count)
	return err
}

// releaseSegment drops the local bytes of a segment.
func (l *localStorage) releaseSegment(target *segment) {
	if target.data != nil {
		l.pool.memory.release(int64(len(target.data)))
		target.memory.Release()
		l.resident = slices.DeleteFunc(l.resident, func(other *segment) bool { return other == target })
	}
	target.data, target.memory, target.isSpilled = nil, nil, false
}

// closeSpillFile frees the disk space. No segment may be spilled.
func (l *localStorage) closeSpillFile() {
	if l.spillFile != nil {
		l.spillFile.Close()
		l.spillFile, l.spilledBytes = nil, 0
	}
}
