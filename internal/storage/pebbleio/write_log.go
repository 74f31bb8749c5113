package pebbleio

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxRetainedLogSize bounds the memory that a WriteLog keeps for its next use.
const maxRetainedLogSize = 4 << 20

var keySeed = maphash.MakeSeed()

// WriteLog is a sequence of writes, of which the last to each key counts. The zero value is empty.
// WriteTo and CommitTo may run concurrently with the lookups of one other goroutine.
type WriteLog struct {
	data   []byte // The key and the value of each write.
	writes []loggedWrite
	// The hash table is built by the lookups, so a log that is never read does not pay for it.
	// Its values are indexes in writes plus 1.
	lastByHash       map[uint64]int
	previousSameHash []int
}

// loggedWrite has offsets in WriteLog.data.
type loggedWrite struct {
	keyStart, valueStart, end int
	isDeletion                bool
}

func (l *WriteLog) addWrite(key, value []byte, isDeletion bool) {
	keyStart := len(l.data)
	l.data = append(append(l.data, key...), value...)
	l.writes = append(l.writes, loggedWrite{keyStart, keyStart + len(key), len(l.data), isDeletion})
}

func (l *WriteLog) getKey(write loggedWrite) []byte { return l.data[write.keyStart:write.valueStart] }

func (l *WriteLog) getValue(write loggedWrite) []byte {
	return l.data[write.valueStart:write.end:write.end]
}

func (l *WriteLog) clearWrites() {
	if cap(l.data) > maxRetainedLogSize {
		*l = WriteLog{}
	}
	l.data, l.writes, l.previousSameHash = l.data[:0], l.writes[:0], l.previousSameHash[:0]
	clear(l.lastByHash)
}

func (l *WriteLog) indexWrites() {
	if l.lastByHash == nil && len(l.writes) > 0 {
		l.lastByHash = make(map[uint64]int, len(l.writes))
	}
	for _, write := range l.writes[len(l.previousSameHash):] {
		hash := maphash.Bytes(keySeed, l.getKey(write))
		l.previousSameHash = append(l.previousSameHash, l.lastByHash[hash])
		l.lastByHash[hash] = len(l.previousSameHash)
	}
}

// findWrite returns the last write of key, whose hash is hash.
func (l *WriteLog) findWrite(key []byte, hash uint64) (write loggedWrite, isFound bool) {
	l.indexWrites()
	for number := l.lastByHash[hash]; number > 0; number = l.previousSameHash[number-1] {
		if write = l.writes[number-1]; bytes.Equal(l.getKey(write), key) {
			return write, true
		}
	}
	return write, false
}

func (l *WriteLog) copyWrite(write loggedWrite, batch *pebble.Batch) error {
	if write.isDeletion {
		return batch.Delete(l.getKey(write), nil)
	}
	return batch.Set(l.getKey(write), l.getValue(write), nil)
}

// sortedWrite has the first bytes of a key as numbers, which decide most comparisons without a read of the log.
type sortedWrite struct {
	high, low uint64
	index     int
}

// WriteTo gives batch the last write of each key, in key order: Pebble
// inserts ascending keys without searching its skiplists from the top.
func (l *WriteLog) WriteTo(batch *pebble.Batch) error {
	sorted := make([]sortedWrite, len(l.writes))
	for index, write := range l.writes {
		var prefix [16]byte
		copy(prefix[:], l.getKey(write))
		sorted[index] = sortedWrite{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), index}
	}
	compareKeys := func(first, second sortedWrite) int {
		if first.high != second.high {
			return cmp.Compare(first.high, second.high)
		} else if first.low != second.low {
			return cmp.Compare(first.low, second.low)
		}
		return bytes.Compare(l.getKey(l.writes[first.index]), l.getKey(l.writes[second.index]))
	}
	slices.SortFunc(sorted, compareKeys)
	for len(sorted) > 0 {
		lastIndex, count := sorted[0].index, 1
		for ; count < len(sorted) && compareKeys(sorted[0], sorted[count]) == 0; count++ {
			lastIndex = max(lastIndex, sorted[count].index)
		}
		if err := l.copyWrite(l.writes[lastIndex], batch); err != nil {
			return err
		}
		sorted = sorted[count:]
	}
	return nil
}

// CommitTo applies the writes to database atomically, without a sync.
func (l *WriteLog) CommitTo(database *pebble.DB) error {
	const batchHeaderSize, maxWriteOverhead = 64, 11 // In Pebble's encoding.
	batch := database.NewBatchWithSize(batchHeaderSize + len(l.data) + len(l.writes)*maxWriteOverhead)
	err := l.WriteTo(batch)
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}
