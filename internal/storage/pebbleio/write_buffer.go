package pebbleio

import (
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// Reader is the part of pebble.Reader that a WriteBuffer implements.
type Reader interface {
	Get(key []byte) ([]byte, io.Closer, error)
	NewIter(options *pebble.IterOptions) (*pebble.Iterator, error)
}

// WriteBuffer collects the writes of one batch after another, and reads a database as if they were
// committed. It also shows the previous batch, which another goroutine can therefore commit meanwhile.
// No key may be empty. The zero value is ready for StartBatch. It is not safe for concurrent use.
type WriteBuffer struct {
	current, previous *WriteLog
	readSet           *ReadSet
	base              *pebble.Batch
	// copiedCounts has, for each first byte of a key, how many writes of previous and then current base reflects.
	copiedCounts [math.MaxUint8 + 1]int
}

// StartBatch begins a batch that reads through base, an indexed batch to which iterators copy the writes that
// they need. With showsPrevious, the database may still lack the previous batch. It must have all earlier ones.
func (b *WriteBuffer) StartBatch(base *pebble.Batch, showsPrevious bool) {
	if b.current == nil {
		b.current, b.previous = &WriteLog{}, &WriteLog{}
	}
	*b = WriteBuffer{current: b.previous, previous: b.current, base: base}
	b.current.clearWrites()
	if !showsPrevious {
		b.previous.clearWrites()
	}
}

// GetWrites returns the writes of the batch. They are valid for as long as the WriteBuffer shows them.
func (b *WriteBuffer) GetWrites() *WriteLog { return b.current }

// Set copies key and value.
func (b *WriteBuffer) Set(key, value []byte) { b.current.Set(key, value) }

// Delete copies key.
func (b *WriteBuffer) Delete(key []byte) { b.current.Delete(key) }

// UseReadSet makes Get consult readSet, which may be nil, before the database. It must have
// been read since StartBatch: a key that has changed in the database since then is in the previous batch.
func (b *WriteBuffer) UseReadSet(readSet *ReadSet) { b.readSet = readSet }

type noopCloser struct{}

func (noopCloser) Close() error { return nil }

// Get implements Reader.
func (b *WriteBuffer) Get(key []byte) ([]byte, io.Closer, error) {
	hash := hashKey(key)
	for _, log := range [...]*WriteLog{b.current, b.previous, (*WriteLog)(b.readSet)} {
		if log == nil {
			break
		}
		if write, isFound := log.findWrite(key, hash); isFound && write.isDeletion {
			return nil, nil, pebble.ErrNotFound
		} else if isFound {
			return log.getValue(write), noopCloser{}, nil
		}
	}
	return b.base.Get(key)
}

// NewIter implements Reader. The iterator does not observe later writes.
func (b *WriteBuffer) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	first, last := 0, math.MaxUint8
	if lower := options.GetLowerBound(); len(lower) > 0 {
		first = int(lower[0])
	}
	if upper := options.GetUpperBound(); len(upper) == 1 {
		last = int(upper[0]) - 1
	} else if len(upper) > 1 {
		last = int(upper[0])
	}
	for firstByte := first; firstByte <= last; firstByte++ {
		if err := b.copyWrites(byte(firstByte)); err != nil {
			return nil, err
		}
	}
	return b.base.NewIter(options)
}

// copyWrites brings the keys of base that start with firstByte up to date.
func (b *WriteBuffer) copyWrites(firstByte byte) error {
	skipCount := b.copiedCounts[firstByte]
	b.copiedCounts[firstByte] = len(b.previous.writes) + len(b.current.writes)
	for _, log := range [...]*WriteLog{b.previous, b.current} {
		for _, write := range log.writes[min(skipCount, len(log.writes)):] {
			if write.firstByte != firstByte {
				continue
			}
			if err := log.copyWrite(write, b.base); err != nil {
				return err
			}
		}
		skipCount = max(skipCount-len(log.writes), 0)
	}
	return nil
}
