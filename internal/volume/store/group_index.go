// From cluster version 5 a store also indexes its copies by placement group, and keeps a digest of each CopySet. Both change in
// the batch that changes the copy's own entry. They select the copies that maintenance visits, and the deletions that the volume receives.
// No read uses them, and they cause no deletion.

package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
)

const (
	prefixDigest = 'd' // + CopySet -> Digest, unless the set is empty
	prefixMember = 'g' // + CopySet + core.ChunkID -> storedMember

	// migrationBatchSize bounds the time for which one step of the migration delays a save.
	migrationBatchSize = 256
	// maxMigrationSublevels is half of Pebble's default L0StopWritesThreshold.
	maxMigrationSublevels = 6
)

var errNoGroupIndex = core.Errorf(core.KindUnsupported, "the store's index by placement group is incomplete")

// CopySet names the copies that belong on the same volumes: one fragment of each chunk of a group, or their whole copies.
type CopySet struct {
	Group    core.PlacementGroup
	Fragment stripe.Fragment
}

// GetSet returns the set of the copy.
func (k Key) GetSet() CopySet { return CopySet{k.ID.GetGroup(), k.Fragment} }

func (c CopySet) encodeKey(prefix byte, suffix ...byte) []byte {
	return append([]byte{prefix, c.Group[0], c.Group[1], c.Fragment.DataCount, c.Fragment.ParityCount, c.Fragment.Index}, suffix...)
}

// getBounds returns the range of the prefixMember keys whose IDs do not sort before start.
func (c CopySet) getBounds(start []byte) (lower, upper []byte) {
	return c.encodeKey(prefixMember, start...), c.encodeKey(prefixMember, bytes.Repeat([]byte{0xff}, len(core.ChunkID{})+1)...)
}

// Digest summarizes a set. It is equal for two sets of the same chunks whose stamps cover each other, whatever their fragment.
type Digest struct {
	Count      int64
	LargeCount int64 // Of the copies whose chunks have at least stripe.MinChunkLength bytes.
	Hash       uint64
}

// addCopy adds (delta 1) or subtracts (delta -1) a copy.
func (d Digest) addCopy(info Info, delta int64) Digest {
	var buffer [48]byte
	info.Stamp.Lease = min(info.Stamp.Lease, 1) // All leases cover each other.
	change := Digest{Count: delta, Hash: uint64(delta) * xxhash.Sum64(appendMember(append(buffer[:0], info.ID[:]...), info))}
	if info.Length >= stripe.MinChunkLength {
		change.LargeCount = delta
	}
	return d.addDigest(change)
}

func (d Digest) addDigest(other Digest) Digest {
	return Digest{d.Count + other.Count, d.LargeCount + other.LargeCount, d.Hash + other.Hash}
}

// storedMemberSize is the length of a storedMember: the chunk's length and checksum, and the stamp's lease and generation.
const storedMemberSize = 4 + 8 + 8 + 4

func appendMember(encoded []byte, info Info) []byte {
	encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(encoded, info.Length), info.Checksum)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, uint64(info.Stamp.Lease)), info.Stamp.Generation)
}

func decodeMember(set CopySet, iterator *pebble.Iterator) (Info, error) {
	key, value := iterator.Key(), iterator.Value()
	if len(key) < len(core.ChunkID{}) || len(value) != storedMemberSize {
		return Info{}, core.Errorf(core.KindCorrupt, "index key %x has a value of %d bytes, expected %d", key, len(value), storedMemberSize)
	}
	stamp := Stamp{core.LeaseID(binary.BigEndian.Uint64(value[12:])), binary.BigEndian.Uint32(value[20:])}
	return Info{core.ChunkID(key[len(key)-len(core.ChunkID{}):]), binary.BigEndian.Uint32(value), binary.BigEndian.Uint64(value[4:]), stamp, set.Fragment}, nil
}

// changeMember adds (delta 1) or removes (delta -1) a copy in the index by group.
func (g *group) changeMember(info Info, delta int64) error {
	set := info.GetKey().GetSet()
	g.digestChanges[set] = g.digestChanges[set].addCopy(info, delta)
	if delta < 0 {
		return g.batch.Delete(set.encodeKey(prefixMember, info.ID[:]...), nil)
	}
	return g.batch.Set(set.encodeKey(prefixMember, info.ID[:]...), appendMember(nil, info), nil)
}

func (g *group) stageDigests() error {
	for set, change := range g.digestChanges {
		var digest Digest
		key := set.encodeKey(prefixDigest)
		_, err := getValue(g.store.index, key, &digest)
		if digest = digest.addDigest(change); err == nil && digest.Count == 0 {
			err = g.batch.Delete(key, nil)
		} else if err == nil {
			err = g.batch.Set(key, encodeFixed(nil, digest), nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// HasGroupIndex reports whether the index by group has every copy.
func (s *Store) HasGroupIndex() bool { return s.tracking.Load().HasGroupIndex }

// ExtendGroupIndex adds a batch of the copies from before cluster version 5 to the index by group. Its cursor
// is stored with each batch. Call it until HasGroupIndex. Below that version it fails with KindUnsupported.
func (s *Store) ExtendGroupIndex() error {
	if !s.TracksChanges() {
		return core.Errorf(core.KindUnsupported, "the index by placement group needs cluster version %d", core.ClusterVersion5)
	}
	return s.submitRequest(&request{stage: (*group).migrateBatch})
}

// IsCompactionBehind reports whether a bulk change should wait. Pebble would otherwise come to stall all writes, those of saves too.
func (s *Store) IsCompactionBehind() bool {
	if !s.closeMutex.TryRLock() {
		return false
	}
	defer s.closeMutex.RUnlock()
	return s.index.Metrics().Levels[0].Sublevels >= maxMigrationSublevels
}

func (g *group) migrateBatch() error {
	if g.tracking.HasGroupIndex || !g.tracksChanges { // A group that began before the raise would not index its later requests.
		return nil
	}
	infos, hasMore, err := listInfos(g.batch, encodeCopyKey(Key{ID: g.tracking.MigrationCursor}), migrationBatchSize)
	if g.tracking.HasGroupIndex = !hasMore; hasMore {
		g.tracking.MigrationCursor = getNextID(infos[len(infos)-1].ID)
	}
	for _, info := range infos {
		err = errors.Join(err, g.changeMember(info, 1))
	}
	return err
}

// getNextID requires that id is not the highest.
func getNextID(id core.ChunkID) core.ChunkID {
	for position := len(id) - 1; position >= 0; position-- {
		if id[position]++; id[position] != 0 {
			break
		}
	}
	return id
}

// readGroupIndex calls read with a snapshot, and an iterator of it.
func (s *Store) readGroupIndex(read func(pebble.Reader, *pebble.Iterator) error) error {
	if !s.HasGroupIndex() {
		return errNoGroupIndex
	}
	return s.readSnapshot(read)
}

// SetDigest is a set that is not empty.
type SetDigest struct {
	CopySet
	Digest
}

// ListDigests returns all sets that are not empty. Like the other readers of sets, it fails with KindUnsupported until HasGroupIndex.
func (s *Store) ListDigests() ([]SetDigest, error) {
	if !s.HasGroupIndex() {
		return nil, errNoGroupIndex
	}
	return s.listStoredDigests()
}

func (s *Store) listStoredDigests() (digests []SetDigest, err error) {
	err = s.readSnapshot(func(_ pebble.Reader, iterator *pebble.Iterator) (err error) {
		iterator.SetBounds([]byte{prefixDigest}, []byte{prefixDigest + 1})
		for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
			var entry SetDigest
			err = errors.Join(decodeFixed(iterator.Key()[1:], &entry.CopySet), decodeFixed(iterator.Value(), &entry.Digest))
			digests = append(digests, entry)
		}
		return err
	})
	return digests, err
}

// GetDigests returns the digest of each of sets. Unless end is empty, it leaves out the copies whose
// IDs do not sort before end, and its cost is proportional to their number.
func (s *Store) GetDigests(sets []CopySet, end []byte) ([]Digest, error) {
	digests := make([]Digest, len(sets))
	return digests, s.readGroupIndex(func(snapshot pebble.Reader, iterator *pebble.Iterator) error {
		for index, set := range sets {
			isStored, err := getValue(snapshot, set.encodeKey(prefixDigest), &digests[index])
			if isStored && err == nil && len(end) > 0 {
				err = visitMembers(iterator, set, end, func(info Info) bool {
					digests[index] = digests[index].addCopy(info, -1)
					return true
				})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// ListSet returns, in order, at most limit copies of set whose IDs do not sort before start.
func (s *Store) ListSet(set CopySet, start []byte, limit int) (infos []Info, err error) {
	err = s.readGroupIndex(func(_ pebble.Reader, iterator *pebble.Iterator) error {
		return visitMembers(iterator, set, start, func(info Info) bool {
			infos = append(infos, info)
			return len(infos) < limit
		})
	})
	return infos, err
}

// visitMembers calls visit for the copies of set from start on, until it returns false.
func visitMembers(iterator *pebble.Iterator, set CopySet, start []byte, visit func(Info) bool) error {
	iterator.SetBounds(set.getBounds(start))
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if info, err := decodeMember(set, iterator); err != nil || !visit(info) {
			return err
		}
	}
	return iterator.Error()
}
