// Several index entries may name one record. Its extent is erased with the last of them, and counts
// once in Usage.Bytes. The record's header keeps the first ID: only replayRecords reads headers, and
// a link is acknowledged after a sync of the index, which puts its record before the replayed part.

package store

import (
	"errors"

	"github.com/tallowmere/shotfs/internal/core"
)

// prefixLinks + extent -> int64, the number of index entries beyond the first that name the record.
const prefixLinks = 'l'

// link is one call of Link.
type link struct {
	sourceID core.ChunkID
	clone    Info
}

// Link durably adds clone, a whole copy, as another name for the record of sourceID. It writes no data,
// and fails with KindChunkMissing unless that record has the length and checksum of clone.
func (s *Store) Link(sourceID core.ChunkID, clone Info) error {
	if s.version.Load() < core.ClusterVersion3 {
		return core.Errorf(core.KindUnsupported, "linking %v needs cluster version %d", clone.GetKey(), core.ClusterVersion3)
	}
	return s.submitRequest(&request{link: &link{sourceID, clone}})
}

// IsShared reports whether the record of the copy with key also has another name. It is false after an error.
func (s *Store) IsShared(key Key) bool {
	if !s.closeMutex.TryRLock() {
		return false
	}
	defer s.closeMutex.RUnlock()
	entry, err := getEntry(s.index, key)
	if err != nil {
		return false
	}
	isShared, _ := getValue(s.index, encodeKey(prefixLinks, entry.Extent), new(int64))
	return isShared
}

func (g *group) addLink(r *request) error {
	clone := r.link.clone
	existing, err := getEntry(g.batch, clone.GetKey())
	if err == nil {
		_, r.err = clone.mergeWith(existing.Info)
	}
	if core.GetKind(err) != core.KindChunkMissing {
		return err
	}
	source, err := getEntry(g.batch, Key{ID: r.link.sourceID})
	if err != nil && core.GetKind(err) != core.KindChunkMissing {
		return err
	}
	if source.Info.ID != r.link.sourceID || source.Info.Length != clone.Length || source.Info.Checksum != clone.Checksum {
		r.err = core.Errorf(core.KindChunkMissing, "no whole copy of chunk %v has the length and checksum of %v", r.link.sourceID, clone.GetKey())
		return nil
	}
	linkCount, err := g.getLinkCount(source.Extent)
	g.state.Usage.ChunkCount++
	return errors.Join(err, g.setLinkCount(source.Extent, linkCount+1), g.setEntry(indexEntry{clone, source.Extent}))
}

// tryUnlink accounts for the removal of one entry of record, unless that entry is its last.
func (g *group) tryUnlink(record extent) (isShared bool, err error) {
	linkCount, err := g.getLinkCount(record)
	if linkCount == 0 || err != nil {
		return false, err
	}
	g.state.Usage.ChunkCount--
	return true, g.setLinkCount(record, linkCount-1)
}

func (g *group) getLinkCount(record extent) (linkCount int64, err error) {
	_, err = getValue(g.batch, encodeKey(prefixLinks, record), &linkCount)
	return linkCount, err
}

func (g *group) setLinkCount(record extent, linkCount int64) error {
	g.needsIndexSync = true
	if linkCount == 0 {
		return g.batch.Delete(encodeKey(prefixLinks, record), nil)
	}
	return g.batch.Set(encodeKey(prefixLinks, record), encodeFixed(nil, linkCount), nil)
}
