package pebbleio

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// minConcurrentSortCount is the number of keys with one first byte from which a goroutine of their own sorts them.
const minConcurrentSortCount = 1024

// sortedWrite has the bytes that follow the first of a key as numbers, which decide most comparisons without a read of the log.
type sortedWrite struct {
	high, low uint64
	index     int
}

// sortWrites returns the last write of each key in key order, in one group for each first byte.
func (l *WriteLog) sortWrites() (groups [math.MaxUint8 + 1][]sortedWrite) {
	var counts [len(groups)]int
	for _, write := range l.writes {
		counts[write.firstByte]++
	}
	unused := make([]sortedWrite, len(l.writes))
	for firstByte, count := range counts {
		groups[firstByte], unused = unused[:0:count], unused[count:]
	}
	for index, write := range l.writes {
		groups[write.firstByte] = append(groups[write.firstByte], sortedWrite{index: index})
	}
	var sorters sync.WaitGroup
	for firstByte, count := range counts {
		if group := &groups[firstByte]; count >= minConcurrentSortCount {
			sorters.Go(func() { *group = l.sortGroup(*group) })
		} else if count > 1 {
			*group = l.sortGroup(*group)
		}
	}
	sorters.Wait()
	return groups
}

func (l *WriteLog) sortGroup(group []sortedWrite) []sortedWrite {
	for index := range group {
		var prefix [16]byte
		copy(prefix[:], l.getKey(l.writes[group[index].index])[1:])
		group[index].high, group[index].low = binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:])
	}
	compareKeys := func(first, second sortedWrite) int {
		if first.high != second.high {
			return cmp.Compare(first.high, second.high)
		} else if first.low != second.low {
			return cmp.Compare(first.low, second.low)
		}
		return bytes.Compare(l.getKey(l.writes[first.index]), l.getKey(l.writes[second.index]))
	}
	slices.SortFunc(group, compareKeys)
	distinct := group[:1]
	for _, write := range group[1:] {
		if last := &distinct[len(distinct)-1]; compareKeys(*last, write) == 0 {
			last.index = max(last.index, write.index)
		} else {
			distinct = append(distinct, write)
		}
	}
	return distinct
}

// WriteTo gives batch the last write of each key, in key order: Pebble
// inserts adjacent keys without searching its skiplists from the top.
func (l *WriteLog) WriteTo(batch *pebble.Batch) error {
	for _, group := range l.sortWrites() {
		for _, write := range group {
			if err := l.copyWrite(l.writes[write.index], batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// BuildBatch returns the writes as a batch of database, for CommitBatch.
func (l *WriteLog) BuildBatch(database *pebble.DB) (*pebble.Batch, error) {
	const batchHeaderSize, maxWriteOverhead = 64, 11 // In Pebble's encoding.
	batch := database.NewBatchWithSize(batchHeaderSize+len(l.data)+len(l.writes)*maxWriteOverhead, pebble.WithMaxRetainedSizeBytes(maxRetainedLogSize))
	if err := l.WriteTo(batch); err != nil {
		return nil, errors.Join(err, batch.Close())
	}
	return batch, nil
}

// CommitBatch applies batch atomically, without a sync, and closes it.
func CommitBatch(batch *pebble.Batch) error {
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

// CommitTo is BuildBatch and CommitBatch.
func (l *WriteLog) CommitTo(database *pebble.DB) error {
	batch, err := l.BuildBatch(database)
	if err != nil {
		return err
	}
	return CommitBatch(batch)
}
