package consensus

import (
	"bytes"
	"hash/maphash"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	readCacheSlotCount = 4096
	maxCachedValueSize = 4096
)

var readCacheSeed = maphash.MakeSeed()

// readCache is a direct-mapped cache of point reads. The requests that one barrier
// releases share a snapshot, and mostly read the same keys from it.
type readCache [readCacheSlotCount]atomic.Pointer[cachedValue]

// cachedValue is valid for one immutable snapshot only, so nothing is ever invalidated.
type cachedValue struct {
	snapshot *pebble.Snapshot
	key      string
	value    []byte
}

func (*cachedValue) Close() error { return nil }

// cachingReader is a snapshot whose Get uses cache. It is safe for concurrent use.
type cachingReader struct {
	*pebble.Snapshot
	cache *readCache
}

func (r *cachingReader) Get(key []byte) ([]byte, io.Closer, error) {
	slot := &r.cache[maphash.Bytes(readCacheSeed, key)%readCacheSlotCount]
	if cached := slot.Load(); cached != nil && cached.snapshot == r.Snapshot && cached.key == string(key) {
		return cached.value, cached, nil
	}
	value, closer, err := r.Snapshot.Get(key)
	if err == nil && len(value) <= maxCachedValueSize {
		slot.Store(&cachedValue{snapshot: r.Snapshot, key: string(key), value: bytes.Clone(value)})
	}
	return value, closer, err
}
