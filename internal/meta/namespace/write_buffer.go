package namespace

import (
	"bytes"
	"cmp"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// storageReader is the part of pebble.Reader that a View uses.
type storageReader interface {
	Get(key []byte) ([]byte, io.Closer, error)
	NewIter(options *pebble.IterOptions) (*pebble.Iterator, error)
}

// writeBuffer holds writes back until the next read, and then gives the batch only the last write of each
// key, in key order. The records of one import mostly rewrite the same leases, and Pebble inserts
// ascending keys without searching its skiplists from the top.
type writeBuffer struct {
	batch  *pebble.Batch
	data   []byte // The key and the value of each write.
	writes []bufferedWrite
}

// bufferedWrite has offsets in writeBuffer.data.
type bufferedWrite struct {
	keyStart, valueStart, end int
	isDeletion                bool
}

func (b *writeBuffer) addWrite(key, value []byte, isDeletion bool) {
	keyStart := len(b.data)
	b.data = append(append(b.data, key...), value...)
	b.writes = append(b.writes, bufferedWrite{keyStart, keyStart + len(key), len(b.data), isDeletion})
}

func (b *writeBuffer) getKey(write bufferedWrite) []byte {
	return b.data[write.keyStart:write.valueStart]
}

func (b *writeBuffer) flushWrites() (err error) {
	slices.SortFunc(b.writes, func(first, second bufferedWrite) int {
		return cmp.Or(bytes.Compare(b.getKey(first), b.getKey(second)), first.keyStart-second.keyStart)
	})
	for index, write := range b.writes {
		switch key := b.getKey(write); {
		case index+1 < len(b.writes) && bytes.Equal(key, b.getKey(b.writes[index+1])):
		case write.isDeletion:
			err = cmp.Or(err, b.batch.Delete(key, nil))
		default:
			err = cmp.Or(err, b.batch.Set(key, b.data[write.valueStart:write.end], nil))
		}
	}
	b.data, b.writes = b.data[:0], b.writes[:0]
	return err
}

func (b *writeBuffer) Get(key []byte) ([]byte, io.Closer, error) {
	if err := b.flushWrites(); err != nil {
		return nil, nil, err
	}
	return b.batch.Get(key)
}

func (b *writeBuffer) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	if err := b.flushWrites(); err != nil {
		return nil, err
	}
	return b.batch.NewIter(options)
}
