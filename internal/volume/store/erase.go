package store

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
)

// eraseUncommitted erases what an interrupted or failed group wrote.
func (s *Store) eraseUncommitted() error {
	state := s.state.Load()
	fileInfo, err := s.fileSystem.Stat(s.getSegmentPath(state.ActiveSegment))
	if err != nil {
		return ignoreNotExist(err)
	}
	tail := extent{state.ActiveSegment, state.ActiveSize, fileInfo.Size() - state.ActiveSize}
	return errors.Join(
		s.punchHoles(state.ActiveSegment, []extent{tail}),
		ignoreNotExist(s.fileSystem.Remove(s.getSegmentPath(state.ActiveSegment+1))),
	)
}

// resumeErasure erases the extents that were freed just before a crash.
func (s *Store) resumeErasure() error {
	iterator, err := s.index.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixFree}, UpperBound: []byte{prefixFree + 1}})
	if err != nil {
		return err
	}
	var extents []extent
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		var freed extent
		err = decodeFixed(iterator.Key()[1:], &freed)
		extents = append(extents, freed)
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return err
	}
	return s.eraseFreed(extents)
}

// eraseFreed returns the space of freed extents to the file system, then deletes their prefixFree keys.
func (s *Store) eraseFreed(extents []extent) error {
	if len(extents) == 0 {
		return nil
	}
	batch := s.index.NewBatch()
	defer batch.Close()
	extentsBySegment := map[uint64][]extent{}
	for _, freed := range extents {
		extentsBySegment[freed.Segment] = append(extentsBySegment[freed.Segment], freed)
		if err := batch.Delete(encodeKey(prefixFree, freed), nil); err != nil {
			return err
		}
	}
	for segment, segmentExtents := range extentsBySegment {
		if err := s.eraseInSegment(segment, segmentExtents); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

func (s *Store) eraseInSegment(segment uint64, extents []extent) error {
	if err := s.punchHoles(segment, extents); err != nil {
		return err
	}
	// The state is read before the count: once a segment is inactive, its count can only fall.
	if segment >= s.state.Load().ActiveSegment {
		return nil
	}
	if hasRecords, err := getValue(s.index, encodeKey(prefixSegment, segment), new(int64)); hasRecords || err != nil {
		return err
	}
	return ignoreNotExist(s.fileSystem.Remove(s.getSegmentPath(segment)))
}

func (s *Store) punchHoles(segment uint64, extents []extent) error {
	if s.isSegmentMissing(segment) { // Opening it would create it.
		return nil
	}
	file, err := s.fileSystem.OpenReadWrite(s.getSegmentPath(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for _, hole := range mergeExtents(extents) {
		s.holeMutex.Lock()
		err = errors.Join(err, punchHole(file, extendOverZeros(file, hole)))
		s.holeMutex.Unlock()
	}
	return errors.Join(err, file.SyncData(), file.Close())
}

// mergeExtents joins the adjacent extents of one segment and omits empty ones. It reorders extents.
func mergeExtents(extents []extent) (merged []extent) {
	slices.SortFunc(extents, func(a, b extent) int { return cmp.Compare(a.Position, b.Position) })
	for _, next := range extents {
		if last := len(merged) - 1; last >= 0 && merged[last].Position+merged[last].Size == next.Position {
			merged[last].Size += next.Size
		} else if next.Size > 0 {
			merged = append(merged, next)
		}
	}
	return merged
}

// extendOverZeros extends each end of hole to its block's boundary if only zeros are in between,
// so that the last record of a shared block frees it. A record starts with recordMagic, which is not zero.
func extendOverZeros(file vfs.File, hole extent) extent {
	isZero := func(start, end int64) bool {
		data := make([]byte, end-start)
		_, err := file.ReadAt(data, start)
		return err == nil && bytes.Count(data, []byte{0}) == len(data)
	}
	start, end := hole.Position, hole.Position+hole.Size
	if blockStart := start - start%recordAlignment; blockStart < start && isZero(blockStart, start) {
		start = blockStart
	}
	if blockEnd := roundUpToBlock(end); end < blockEnd && isZero(end, blockEnd) {
		end = blockEnd
	}
	return extent{hole.Segment, start, end - start}
}

// punchHole zeroes an extent and deallocates its whole blocks. A file system without holes gets zeros instead,
// because residency rules require the bytes to be gone; it frees whole segments only.
func punchHole(file vfs.File, hole extent) error {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		err := unix.Fallocate(int(descriptor), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, hole.Position, hole.Size)
		if !errors.Is(err, unix.EOPNOTSUPP) {
			return err
		}
	}
	for offset := int64(0); offset < hole.Size; offset += core.BlockSize {
		if _, err := file.WriteAt(make([]byte, min(hole.Size-offset, core.BlockSize)), hole.Position+offset); err != nil {
			return err
		}
	}
	return nil
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
