package store

import (
	"io"
)

// maxReplaySize bounds the records whose index entries are not yet durable, and so the time to open a store.
const maxReplaySize = 8 << 20

// replayRecords indexes the intact records that follow the indexed part of the active segment.
// Each acknowledged one was synced before the next group began, so they all precede the first torn one.
func (s *Store) replayRecords() error {
	g := s.newGroup()
	defer g.batch.Close()
	file, err := s.fileSystem.Open(s.getSegmentPath(g.state.ActiveSegment))
	if err != nil {
		return ignoreNotExist(err)
	}
	defer file.Close()
	end := g.state.ActiveSize
	for {
		info, position, isIntact := findNextRecord(file, end)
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
		end = position + info.getRecordSize()
	}
	// This also syncs the records, which a killed process may have left in a volatile cache.
	if err := s.punchHoles(g.state.ActiveSegment, []extent{{g.state.ActiveSegment, end, roundUpToBlock(end) - end}}); err != nil {
		return err
	}
	g.needsIndexSync = true
	return g.finishCommit(nil)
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
