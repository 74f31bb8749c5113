package store

import (
	"errors"
	"io"
	"regexp"
)

// maxReplaySize bounds the records whose index entries are not yet durable, and so the time to open a store.
const maxReplaySize = 8 << 20

// replayRecords indexes the intact records that follow the indexed part of the active segment.
// It erases the others and continues after them, because a corrupt record cannot be told from a torn one.
func (s *Store) replayRecords() error {
	g := s.newGroup()
	defer g.batch.Close()
	file, err := s.fileSystem.Open(s.getSegmentPath(g.state.ActiveSegment))
	if err != nil {
		return ignoreNotExist(err)
	}
	defer file.Close()
	end := g.state.ActiveSize
	var skipped []extent
	for {
		info, position, isIntact := findNextRecord(file, end)
		followsDamage := !isIntact
		if followsDamage {
			info, position, isIntact = searchNextRecord(file, position)
		}
		// A group that replaces a copy is acknowledged only after a sync of the index.
		isReplacement, err := getValue(g.batch, encodeCopyKey(info.GetKey()), &storedEntry{})
		if err != nil {
			return err
		}
		if !isIntact || isReplacement {
			break
		}
		if err := g.addEntry(info, position); err != nil {
			return err
		}
		if followsDamage {
			skipped = append(skipped, extent{g.state.ActiveSegment, end, position - end})
		}
		end = position + info.getRecordSize()
	}
	// This also syncs the records, which a killed process may have left in a volatile cache.
	if err := s.punchHoles(g.state.ActiveSegment, append(skipped, extent{g.state.ActiveSegment, end, roundUpToBlock(end) - end})); err != nil {
		return err
	}
	g.needsIndexSync = true
	return g.finishCommit(nil)
}

// magicPattern matches the start of both kinds of recordHeader.
var magicPattern = regexp.MustCompile("shotchk|frag")

// searchNextRecord returns the first intact record after the damaged one at start. It skips the
// data of each record whose header is valid, since a file may contain bytes that look like a record.
func searchNextRecord(file io.ReaderAt, start int64) (info Info, position int64, isIntact bool) {
	block, limit := make([]byte, recordAlignment), start+maxReplaySize
	for blockStart := start - start%recordAlignment; blockStart < limit; blockStart += recordAlignment {
		length, err := file.ReadAt(block, blockStart)
		for _, match := range magicPattern.FindAllIndex(block[:length], -1) {
			if position = blockStart + int64(match[0]); position < start {
				continue
			}
			info, _, isIntact = findNextRecord(file, position)
			if info == (Info{}) || position > blockStart && position+info.getRecordSize() > blockStart+recordAlignment {
				continue
			}
			if isIntact {
				return info, position, true
			}
			start = position + info.getRecordSize()
		}
		if errors.Is(err, io.EOF) {
			break
		}
	}
	return Info{}, 0, false
}

// findNextRecord verifies the record at position, or in the next block if position is in padding.
func findNextRecord(file io.ReaderAt, position int64) (info Info, recordPosition int64, isIntact bool) {
	encoded := make([]byte, recordHeaderSize)
	_, err := file.ReadAt(encoded, position)
	if encoded[0] == 0 && position%recordAlignment != 0 {
		return findNextRecord(file, roundUpToBlock(position))
	}
	var header recordHeader
	if err != nil || decodeFixed(encoded, &header) != nil {
		return Info{}, position, false
	}
	info, isValid := header.decodeInfo()
	if !isValid {
		return Info{}, position, false
	}
	_, err = readRecord(file, position, info, 0, info.GetDataLength(), false)
	return info, position, err == nil
}
