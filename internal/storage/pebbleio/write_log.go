package pebbleio

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxRetainedLogSize bounds the memory that a WriteLog keeps for its next use.
const maxRetainedLogSize = 8 << 20

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) }

// WriteLog is a sequence of writes, of which the last to each key counts. No key may be empty. The zero value is empty.
// WriteTo, BuildBatch and CommitTo may run concurrently with the lookups of one other goroutine.
type WriteLog struct {
	data   []byte // The key and the value of each write.
	writes []loggedWrite
	// slots is a hash table with linear probing, of the first indexedCount writes.
	// The lookups build it, so a log that is never read does not pay for it.
	slots        []hashSlot
	indexedCount int
}

// hashSlot is empty if number, an index in WriteLog.writes plus 1, is zero.
type hashSlot struct{ hash, number uint32 }

// loggedWrite has offsets in WriteLog.data.
type loggedWrite struct {
	keyStart, valueStart, end int
	keyHash                   uint32
	firstByte                 byte
	isDeletion                bool
}

// NewWriteLog returns an empty log with room for writeCount writes of byteCount bytes in all.
func NewWriteLog(writeCount, byteCount int) *WriteLog {
	return &WriteLog{data: make([]byte, 0, byteCount), writes: make([]loggedWrite, 0, writeCount)}
}

// Set copies key and value.
func (l *WriteLog) Set(key, value []byte) { l.addWrite(key, value, false) }

// Delete copies key.
func (l *WriteLog) Delete(key []byte) { l.addWrite(key, nil, true) }

func (l *WriteLog) addWrite(key, value []byte, isDeletion bool) {
	keyStart := len(l.data)
	l.data = append(append(l.data, key...), value...)
	l.writes = append(l.writes, loggedWrite{keyStart, keyStart + len(key), len(l.data), hashKey(key), key[0], isDeletion})
}

// WriteRange is a run of consecutive writes of a WriteLog.
type WriteRange struct {
	data   []byte
	writes []loggedWrite
}

// GetSize returns the length of the keys and values.
func (r WriteRange) GetSize() int { return len(r.data) }

// GetWriteCount returns the index of the next write.
func (l *WriteLog) GetWriteCount() int { return len(l.writes) }

// GetRangeFrom returns the writes from firstIndex on, of which there must be one.
func (l *WriteLog) GetRangeFrom(firstIndex int) WriteRange {
	return WriteRange{l.data[l.writes[firstIndex].keyStart:], l.writes[firstIndex:]}
}

// AddRange copies the writes of added.
func (l *WriteLog) AddRange(added WriteRange) {
	offset := len(l.data) - added.writes[0].keyStart
	l.data = append(l.data, added.data...)
	for _, write := range added.writes {
		write.keyStart, write.valueStart, write.end = write.keyStart+offset, write.valueStart+offset, write.end+offset
		l.writes = append(l.writes, write)
	}
}

func (l *WriteLog) getKey(write loggedWrite) []byte { return l.data[write.keyStart:write.valueStart] }

func (l *WriteLog) getValue(write loggedWrite) []byte {
	return l.data[write.valueStart:write.end:write.end]
}

func (l *WriteLog) clearWrites() {
	if cap(l.data) > maxRetainedLogSize {
		*l = WriteLog{}
	}
	l.data, l.writes, l.slots, l.indexedCount = l.data[:0], l.writes[:0], l.slots[:0], 0
}

// indexWrites keeps the hash table at most half full.
func (l *WriteLog) indexWrites() {
	if len(l.slots) <= 2*len(l.writes) {
		slotCount := 4 << bits.Len(uint(len(l.writes)))
		l.slots, l.indexedCount = slices.Grow(l.slots[:0], slotCount)[:slotCount], 0
		clear(l.slots)
	}
	for _, write := range l.writes[l.indexedCount:] {
		l.indexedCount++
		*l.findSlot(l.getKey(write), write.keyHash) = hashSlot{write.keyHash, uint32(l.indexedCount)}
	}
}

// findSlot returns the slot of key, or the empty one for it.
func (l *WriteLog) findSlot(key []byte, hash uint32) *hashSlot {
	for index := int(hash); ; index++ {
		slot := &l.slots[index&(len(l.slots)-1)]
		if slot.number == 0 || slot.hash == hash && bytes.Equal(l.getKey(l.writes[slot.number-1]), key) {
			return slot
		}
	}
}

// findWrite returns the last write of key, whose hash is hash.
func (l *WriteLog) findWrite(key []byte, hash uint32) (write loggedWrite, isFound bool) {
	l.indexWrites()
	if number := l.findSlot(key, hash).number; number > 0 {
		return l.writes[number-1], true
	}
	return write, false
}

func (l *WriteLog) copyWrite(write loggedWrite, batch *pebble.Batch) error {
	if write.isDeletion {
		return batch.Delete(l.getKey(write), nil)
	}
	return batch.Set(l.getKey(write), l.getValue(write), nil)
}
