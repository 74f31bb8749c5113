package consensus

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
)

const (
	readCacheSlotCount = 4096
	maxCachedValueSize = 4096
)

// readCache is a direct-mapped cache of point reads, which the snapshots of one database share. Most
// requests read the same settings and directories, and a snapshot is current for a few milliseconds only.
type readCache [readCacheSlotCount]readCacheSlot

type readCacheSlot struct {
	cached atomic.Pointer[cachedValue]
	// lastWriteIndex is the applied index of the last batch that may have changed a key of this slot.
	lastWriteIndex atomic.Uint64
}

// recordWrites must run before the snapshot at appliedIndex, the first that has writes, is visible to readers.
func (c *readCache) recordWrites(writes *pebbleio.WriteLog, appliedIndex uint64) {
	for hash := range writes.ListKeyHashes() {
		c[hash%readCacheSlotCount].lastWriteIndex.Store(appliedIndex)
	}
}

// recordReplacement is recordWrites for a batch that may have changed any key.
func (c *readCache) recordReplacement(appliedIndex uint64) {
	for index := range c {
		c[index].lastWriteIndex.Store(appliedIndex)
	}
}

// findValue returns nil unless the slot has the result of reading key at appliedIndex.
func (s *readCacheSlot) findValue(key []byte, appliedIndex uint64) *cachedValue {
	cached := s.cached.Load()
	if cached == nil || cached.key != string(key) {
		return nil
	}
	// Loaded after cached, lastWriteIndex covers every batch up to the later of the two indexes.
	if cached.appliedIndex != appliedIndex && s.lastWriteIndex.Load() > min(cached.appliedIndex, appliedIndex) {
		return nil
	}
	return cached
}

// cachedValue is the immutable result of reading key from the snapshot at appliedIndex.
type cachedValue struct {
	appliedIndex uint64
	key          string
	value        []byte
	exists       bool
}

func (*cachedValue) Close() error { return nil }

// cachingReader is the snapshot at appliedIndex, whose Get uses cache. It is safe for concurrent use.
type cachingReader struct {
	*pebble.Snapshot
	appliedIndex uint64
	cache        *readCache
}

func (r *cachingReader) Get(key []byte) ([]byte, io.Closer, error) {
	slot := &r.cache[pebbleio.HashKey(key)%readCacheSlotCount]
	if cached := slot.findValue(key, r.appliedIndex); cached != nil {
		if !cached.exists {
			return nil, nil, pebble.ErrNotFound
		}
		return cached.value, cached, nil
	}
	value, closer, err := r.Snapshot.Get(key)
	if err == nil && len(value) <= maxCachedValueSize || errors.Is(err, pebble.ErrNotFound) {
		slot.cached.Store(&cachedValue{appliedIndex: r.appliedIndex, key: string(key), value: bytes.Clone(value), exists: err == nil})
	}
	return value, closer, err
}
