package store

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
)

// isSegmentMissing reports whether the file of segment is known not to exist.
func (s *Store) isSegmentMissing(segment uint64) bool {
	_, err := s.fileSystem.Stat(s.getSegmentPath(segment))
	return errors.Is(err, fs.ErrNotExist)
}

// findMissingSegments returns the segments that have records and no file. One whose last record was just deleted may be among them.
func (s *Store) findMissingSegments(iterator *pebble.Iterator) (map[uint64]bool, error) {
	names, err := s.fileSystem.List(s.directory)
	isListed, isMissing := map[string]bool{}, map[uint64]bool{}
	for _, name := range names {
		isListed[name] = true
	}
	iterator.SetBounds([]byte{prefixSegment}, []byte{prefixSegment + 1})
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		var segment uint64
		if err = decodeFixed(iterator.Key()[1:], &segment); !isListed[s.fileSystem.PathBase(s.getSegmentPath(segment))] {
			isMissing[segment] = true
		}
	}
	return isMissing, err
}

// ListCopiesWithoutFile returns at most limit copies whose segment file does not exist.
// It lists the directory, and reads the entries of all copies only if a segment is missing.
func (s *Store) ListCopiesWithoutFile(limit int) (infos []Info, err error) {
	err = s.readSnapshot(func(_ pebble.Reader, iterator *pebble.Iterator) error {
		isMissing, err := s.findMissingSegments(iterator)
		iterator.SetBounds([]byte{prefixChunk}, []byte{prefixChunk + 1})
		for valid := len(isMissing) > 0 && iterator.First(); valid && err == nil && len(infos) < limit; valid = iterator.Next() {
			var entry indexEntry
			if entry, err = decodeEntry(iterator); isMissing[entry.Extent.Segment] {
				infos = append(infos, entry.Info)
			}
		}
		return err
	})
	return infos, err
}
