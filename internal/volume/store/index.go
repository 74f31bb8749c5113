package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
)

type indexEntry struct {
	Info   Info
	Extent extent
}

// storedEntry is the value of a prefixChunk key.
type storedEntry struct {
	Info   storedInfo
	Extent extent
}

func encodeCopyKey(key Key) []byte {
	encoded := append([]byte{prefixChunk}, key.ID[:]...)
	if key.Fragment.IsCoded() {
		return encodeFixed(encoded, key.Fragment)
	}
	return encoded
}

// encodeChunkLimit returns a key between those of the chunk with id and those of the next chunk.
func encodeChunkLimit(id []byte) []byte { return slices.Concat([]byte{prefixChunk}, id, []byte{0xff}) }

func newCopyIterator(reader pebble.Reader) (*pebble.Iterator, error) {
	return reader.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixChunk}, UpperBound: []byte{prefixChunk + 1}})
}

func getEntry(reader pebble.Reader, key Key) (indexEntry, error) {
	var stored storedEntry
	found, err := getValue(reader, encodeCopyKey(key), &stored)
	if err == nil && !found {
		return indexEntry{}, core.Errorf(core.KindChunkMissing, "no %v", key)
	}
	return indexEntry{stored.Info.addFragment(key.Fragment), stored.Extent}, err
}

func decodeEntry(iterator *pebble.Iterator) (indexEntry, error) {
	var stored storedEntry
	var fragment stripe.Fragment
	err := decodeFixed(iterator.Value(), &stored)
	if suffix := iterator.Key()[1+len(core.ChunkID{}):]; err == nil && len(suffix) > 0 {
		err = decodeFixed(suffix, &fragment)
	}
	return indexEntry{stored.Info.addFragment(fragment), stored.Extent}, err
}

// visitEntries calls visit for each copy of each of ids, with the ID's index. It moves one
// iterator, which costs a fraction of a point read when the IDs ascend and are close.
func visitEntries(reader pebble.Reader, ids []core.ChunkID, visit func(int, indexEntry)) error {
	iterator, err := newCopyIterator(reader)
	if err != nil {
		return err
	}
	for index := 0; index < len(ids) && iterator.Error() == nil; index++ {
		// The limit keeps the search for a missing copy from stepping over a run of deleted ones.
		limit := encodeChunkLimit(ids[index][:])
		prefix := limit[:len(limit)-1]
		for state := iterator.SeekGEWithLimit(prefix, limit); state == pebble.IterValid && bytes.HasPrefix(iterator.Key(), prefix); state = iterator.NextWithLimit(limit) {
			entry, err := decodeEntry(iterator)
			if err != nil {
				return errors.Join(err, iterator.Close())
			}
			visit(index, entry)
		}
	}
	return errors.Join(iterator.Error(), iterator.Close())
}

// GetInfos describes all the copies of each of ids.
func (s *Store) GetInfos(ids ...core.ChunkID) ([][]Info, error) {
	if !s.closeMutex.TryRLock() {
		return nil, errClosed
	}
	defer s.closeMutex.RUnlock()
	infos := make([][]Info, len(ids))
	return infos, visitEntries(s.index, ids, func(index int, entry indexEntry) { infos[index] = append(infos[index], entry.Info) })
}

// GetInfo describes one copy, or fails with KindChunkMissing.
func (s *Store) GetInfo(key Key) (Info, error) {
	if !s.closeMutex.TryRLock() {
		return Info{}, errClosed
	}
	defer s.closeMutex.RUnlock()
	entry, err := getEntry(s.index, key)
	return entry.Info, err
}

// List returns, in order, at most limit copies whose IDs sort after the given one, which may be empty.
// It returns all the copies of a chunk or none, even if those of the first exceed limit.
func (s *Store) List(after []byte, limit int) ([]Info, error) {
	if !s.closeMutex.TryRLock() {
		return nil, errClosed
	}
	defer s.closeMutex.RUnlock()
	start := []byte{prefixChunk}
	if len(after) > 0 {
		start = encodeChunkLimit(after)
	}
	infos, _, err := listInfos(s.index, start, limit)
	return infos, err
}

// listInfos is List from the key start on.
func listInfos(reader pebble.Reader, start []byte, limit int) (infos []Info, hasMore bool, err error) {
	iterator, err := newCopyIterator(reader)
	if err != nil {
		return nil, false, err
	}
	completeCount := 0 // The copies before those of the latest chunk.
	for valid := iterator.SeekGE(start); valid && err == nil; valid = iterator.Next() {
		var entry indexEntry
		entry, err = decodeEntry(iterator)
		if len(infos) > 0 && infos[len(infos)-1].ID != entry.Info.ID {
			completeCount = len(infos)
		}
		if len(infos) >= limit && completeCount > 0 {
			infos, hasMore = infos[:completeCount], true
			break
		}
		infos = append(infos, entry.Info)
	}
	return infos, hasMore, errors.Join(err, iterator.Close())
}

var fragmentUsageSize = binary.Size(FragmentUsage{})

// encode omits the final field while it is zero, which gives the value of format version 2.
func (s storeState) encode() []byte {
	return bytes.TrimSuffix(encodeFixed(nil, s), make([]byte, fragmentUsageSize))
}

func loadState(reader pebble.Reader) (state storeState, err error) {
	encoded, closer, err := reader.Get([]byte{prefixState})
	if errors.Is(err, pebble.ErrNotFound) {
		return state, nil
	} else if err != nil {
		return state, err
	}
	err = decodeFixed(slices.Concat(encoded, make([]byte, fragmentUsageSize)), &state)
	return state, errors.Join(err, closer.Close())
}
