package pebbleio

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Keys form a cluster if minClusterSize of them share clusterPrefixSize bytes. An iterator positions every level once for a
// cluster, and then passes the keys in a gap without a search. A point read searches each time, but can use the filters.
const (
	minClusterSize    = 4
	clusterPrefixSize = 5
)

// ReadSet has the values, or the absence, of keys that were read before they were needed.
type ReadSet WriteLog

// ReadKeys sorts keys and reads them from reader, and also each key that getReferencedKey, unless it returns nil,
// finds in a pair. It leaves out a key whose read fails, so that the reader who needs it gets the error.
func ReadKeys(reader Reader, keys [][]byte, getReferencedKey func(key, value []byte) []byte) *ReadSet {
	const usualPairSize = 48
	log := NewWriteLog(len(keys), len(keys)*usualPairSize)
	for len(keys) > 0 {
		readCount := len(log.writes)
		log.readKeys(reader, keys)
		keys = nil
		for _, read := range log.writes[readCount:] {
			if read.isDeletion {
				continue
			}
			if key := getReferencedKey(log.getKey(read), log.getValue(read)); key != nil {
				keys = append(keys, key)
			}
		}
	}
	log.indexWrites()
	return (*ReadSet)(log)
}

func (l *WriteLog) readKeys(reader Reader, keys [][]byte) {
	slices.SortFunc(keys, bytes.Compare)
	var clustered [][]byte
	for len(keys) > 0 {
		prefix, size := keys[0][:min(len(keys[0]), clusterPrefixSize)], 1
		for size < len(keys) && bytes.HasPrefix(keys[size], prefix) {
			size++
		}
		if size >= minClusterSize {
			clustered = append(clustered, keys[:size]...)
		} else {
			l.getKeys(reader, keys[:size])
		}
		keys = keys[size:]
	}
	if len(clustered) > 0 {
		l.seekKeys(reader, clustered)
	}
}

func (l *WriteLog) getKeys(reader Reader, keys [][]byte) {
	for _, key := range keys {
		if value, closer, err := reader.Get(key); err == nil {
			l.addWrite(key, value, false)
			_ = closer.Close() // Only a failed read has an error to report.
		} else if errors.Is(err, pebble.ErrNotFound) {
			l.addWrite(key, nil, true)
		}
	}
}

func (l *WriteLog) seekKeys(reader Reader, keys [][]byte) {
	iterator, err := reader.NewIter(nil)
	if err != nil {
		return
	}
	defer iterator.Close()
	var limit []byte // It keeps a seek from stepping over the deleted keys that follow.
	for _, key := range keys {
		limit = append(append(limit[:0], key...), 0)
		exists := iterator.SeekGEWithLimit(key, limit) == pebble.IterValid && bytes.Equal(iterator.Key(), key)
		var value []byte
		if exists {
			value, err = iterator.ValueAndErr()
		}
		if err != nil || iterator.Error() != nil {
			return
		}
		l.addWrite(key, value, !exists)
	}
}

// AddReads adds the keys of other.
func (s *ReadSet) AddReads(other *ReadSet) {
	if log := (*WriteLog)(other); log.GetWriteCount() > 0 {
		(*WriteLog)(s).AddRange(log.GetRangeFrom(0))
	}
}
