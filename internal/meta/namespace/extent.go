package namespace

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// currentVersion is the lastVersion of an extent that the current version contains.
const currentVersion = 0

// extent is a chunk at one offset in the versions from FirstVersion to lastVersion.
// Versions share extents, so a commit costs in proportion to what it changes.
//
// Invariant: the chunk index lists exactly the extents that name a chunk, and these
// agree on its locations and generation. A chunk is released with its last extent.
type extent struct {
	*pb.StoredExtent
	lastVersion uint64
}

func (e extent) isInVersion(number uint64) bool {
	return e.FirstVersion <= number && (e.lastVersion == currentVersion || number <= e.lastVersion)
}

func (e extent) getBirthVersion() uint64 { return cmp.Or(e.BirthVersion, e.FirstVersion) }

func (e extent) getKey() *pb.StoredExtentKey {
	return &pb.StoredExtentKey{LastVersion: e.lastVersion, Offset: e.Chunk.Offset}
}

func (e extent) hasKey(key *pb.StoredExtentKey) bool {
	return key.LastVersion == e.lastVersion && key.Offset == e.Chunk.Offset
}

// isEmbedded reports whether an extent is stored in its inode, which saves most files a key and a read.
func isEmbedded(lastVersion, offset uint64) bool { return lastVersion == currentVersion && offset == 0 }

func isInline(chunk *pb.Chunk) bool { return core.GetLocations(chunk).Contains(core.LocationInline) }

// copyChunk returns the stored fields of chunk, at the given offset.
func copyChunk(chunk *pb.Chunk, offset uint64) *pb.Chunk {
	return &pb.Chunk{
		Id: chunk.GetId(), Offset: offset, Length: chunk.GetLength(), Checksum: chunk.GetChecksum(),
		Locations: chunk.GetLocations(), Generation: chunk.GetGeneration(), BucketGeneration: chunk.GetBucketGeneration(),
	}
}

// loadExtent returns an extent that another key or an effect refers to. Its absence is a storage error.
func (v *View) loadExtent(node *inode, lastVersion, offset uint64) extent {
	stored := v.findExtent(node, lastVersion, offset)
	if stored.GetChunk() == nil {
		v.recordError(fmt.Errorf("inode %d lacks the extent with last version %d at offset %d", node.id, lastVersion, offset))
		stored = &pb.StoredExtent{Chunk: &pb.Chunk{}}
	}
	return extent{stored, lastVersion}
}

func (v *View) findExtent(node *inode, lastVersion, offset uint64) *pb.StoredExtent {
	if isEmbedded(lastVersion, offset) {
		return node.FirstExtent
	}
	return readMessage[pb.StoredExtent](v, tableExtent.makeKey(node.id, lastVersion, offset))
}

func (v *View) listExtents(start, end []byte) []extent {
	extents := collectPage(v.scanRange(start, end), math.MaxInt, func(key, value []byte) extent {
		return extent{decodeMessage[pb.StoredExtent](v, value), getKeyNumber(key, 1)}
	})
	if v.err != nil {
		return nil
	}
	return extents
}

func (v *View) listCurrentExtents(node *inode) []extent { return v.listCurrentExtentsFrom(node, 0) }

// listCurrentExtentsFrom returns the current extents that start at offset or later, in order.
func (v *View) listCurrentExtentsFrom(node *inode, offset uint64) []extent {
	var extents []extent
	if node.FirstExtent != nil && offset == 0 {
		extents = append(extents, extent{node.FirstExtent, currentVersion})
	}
	if node.OtherExtentCount > 0 {
		start, end := tableExtent.makeKey(node.id, currentVersion, offset), tableExtent.makeKey(node.id, currentVersion+1)
		extents = append(extents, v.listExtents(start, end)...)
	}
	return extents
}

// listSupersededExtents returns the extents whose last version is from first to last.
func (v *View) listSupersededExtents(node *inode, first, last uint64) []extent {
	return v.listExtents(tableExtent.makeKey(node.id, first), tableExtent.makeKey(node.id, last+1))
}

// listExtentsSince returns the extents of all versions from firstNumber, which is at least 1, on.
func (v *View) listExtentsSince(node *inode, firstNumber uint64) []extent {
	return append(v.listCurrentExtents(node), v.listSupersededExtents(node, firstNumber, node.VersionNumber-1)...)
}

// selectExtents returns those of extents that a version contains, in order.
func selectExtents(extents []extent, versionNumber uint64) []extent {
	var selected []extent
	for _, candidate := range extents {
		if candidate.isInVersion(versionNumber) {
			selected = append(selected, candidate)
		}
	}
	slices.SortFunc(selected, func(a, b extent) int { return cmp.Compare(a.Chunk.Offset, b.Chunk.Offset) })
	return selected
}

func (v *View) findChunk(chunkID []byte) *pb.StoredChunk {
	return readMessage[pb.StoredChunk](v, makeChunkKey(chunkID))
}

// listChunkExtents returns the extents that name a chunk: none if it was released or belongs to another inode.
func (v *View) listChunkExtents(node *inode, chunkID []byte) []extent {
	// An embedded extent without BirthVersion is its chunk's only one, unless a snapshot has a copy. This spares a random read of the chunk index.
	if first := node.FirstExtent; first != nil && first.BirthVersion == 0 && node.PreservedStateCount == 0 && bytes.Equal(first.Chunk.GetId(), chunkID) {
		return []extent{v.loadExtent(node, 0, 0)}
	}
	var extents []extent
	if indexed := v.findChunk(chunkID); indexed.GetInode() == node.id {
		for _, key := range indexed.GetExtents() {
			extents = append(extents, v.loadExtent(node, key.LastVersion, key.Offset))
		}
	}
	return extents
}

// exportChunk omits retired sites from the locations, so that a retirement rewrites no extent.
func (v *View) exportChunk(stored *pb.Chunk) *pb.Chunk {
	chunk := copyChunk(stored, stored.GetOffset())
	chunk.Locations &= uint64(v.getActiveLocations())
	chunk.Archived = isArchived(core.GetLocations(stored))
	return chunk
}

func (v *View) exportChunks(node *inode, extents []extent) []*pb.Chunk {
	chunks := make([]*pb.Chunk, len(extents))
	for index, source := range extents {
		chunks[index] = v.exportChunk(source.Chunk)
		if isInline(source.Chunk) {
			chunks[index].InlineData = v.readBytes(makeInlineKey(node.id, source.Chunk.Id))
		}
	}
	return chunks
}

// countExtent adds sign, 1 or -1, times the contribution of e to the inode's totals.
func (n *inode) countExtent(e extent, sign int) {
	if e.lastVersion != currentVersion {
		return
	}
	if e.Chunk.Offset != 0 {
		n.OtherExtentCount += uint32(sign)
	}
	if isInline(e.Chunk) {
		n.InlineSize += uint64(sign * int(e.Chunk.Length))
	}
	if !isProtected(core.GetLocations(e.Chunk)) {
		n.UnprotectedExtentCount += uint32(sign)
	}
}

// writeExtent adds an extent to node, which must be dirty. It leaves the chunk index to the caller.
func (t *transaction) writeExtent(node *inode, e extent) {
	node.countExtent(e, 1)
	if isEmbedded(e.lastVersion, e.Chunk.Offset) {
		node.FirstExtent = e.StoredExtent
	} else {
		t.writeMessage(tableExtent.makeKey(node.id, e.lastVersion, e.Chunk.Offset), e.StoredExtent)
	}
}

// deleteExtent is the inverse of writeExtent.
func (t *transaction) deleteExtent(node *inode, e extent) {
	node.countExtent(e, -1)
	if isEmbedded(e.lastVersion, e.Chunk.Offset) {
		node.FirstExtent = nil
	} else {
		t.deleteKey(tableExtent.makeKey(node.id, e.lastVersion, e.Chunk.Offset))
	}
}

func (t *transaction) writeChunkIndex(node *inode, chunkID []byte, keys []*pb.StoredExtentKey) {
	t.writeMessage(makeChunkKey(chunkID), &pb.StoredChunk{Inode: node.id, Extents: keys})
}

// listOtherExtentKeys returns the index entries of the chunk of e, except that of e.
func (t *transaction) listOtherExtentKeys(e extent) []*pb.StoredExtentKey {
	return slices.DeleteFunc(t.findChunk(e.Chunk.Id).GetExtents(), e.hasKey)
}

// addExtent puts chunk into the current version, whose number node already has.
func (t *transaction) addExtent(node *inode, chunk *pb.Chunk) {
	added := extent{&pb.StoredExtent{FirstVersion: node.VersionNumber, Chunk: copyChunk(chunk, chunk.GetOffset())}, currentVersion}
	var keys []*pb.StoredExtentKey
	if !chunk.GetNew() {
		for _, existing := range t.listChunkExtents(node, chunk.GetId()) {
			added.BirthVersion = existing.getBirthVersion()
			added.Chunk.Locations = existing.Chunk.Locations // The record may predate a deferred copy.
			keys = append(keys, existing.getKey())
		}
		// An append can repeat the embedded extent's chunk, which listChunkExtents must then look up. Earlier releases omit this.
		if first := node.FirstExtent; first != nil && bytes.Equal(first.Chunk.GetId(), chunk.GetId()) && t.record.Format >= core.ClusterVersion5 {
			first.BirthVersion = added.BirthVersion
		}
	}
	t.writeExtent(node, added)
	node.countChunkExtent(added, keys, 1)
	t.writeChunkIndex(node, chunk.GetId(), append(keys, added.getKey()))
}

// supersedeExtent makes the current version the last that contains e.
func (t *transaction) supersedeExtent(node *inode, e extent) {
	superseded := extent{e.StoredExtent, node.VersionNumber}
	t.deleteExtent(node, e)
	t.writeExtent(node, superseded)
	keys := t.listOtherExtentKeys(e)
	node.countChunkExtent(e, keys, -1)
	node.countChunkExtent(superseded, keys, 1)
	t.writeChunkIndex(node, e.Chunk.Id, append(keys, superseded.getKey()))
}

// expireExtent removes e, and releases its chunk unless another extent names it.
func (t *transaction) expireExtent(node *inode, e extent) {
	t.deleteExtent(node, e)
	keys := t.listOtherExtentKeys(e)
	node.countChunkExtent(e, keys, -1)
	if len(keys) > 0 {
		t.writeChunkIndex(node, e.Chunk.Id, keys)
		return
	}
	t.deleteKey(makeChunkKey(e.Chunk.Id))
	t.addGarbage(makeChunkSubject(e.Chunk.Id, everyLocation), &pb.StoredGarbage{
		Deletion:  &pb.ChunkDeletion{Id: e.Chunk.Id, BucketGeneration: e.Chunk.BucketGeneration},
		Locations: e.Chunk.Locations,
		Inode:     node.id, FirstVersion: e.getBirthVersion(), LastVersion: cmp.Or(e.lastVersion, node.VersionNumber),
	})
}

// loadChunk returns the chunk of an index entry, at the offset of one of its extents.
func (v *View) loadChunk(indexed *pb.StoredChunk) *pb.Chunk {
	if len(indexed.Extents) == 0 {
		v.recordError(fmt.Errorf("a chunk index entry of inode %d has no extent", indexed.Inode))
		return &pb.Chunk{}
	}
	return v.loadExtent(v.loadInode(indexed.Inode), indexed.Extents[0].LastVersion, indexed.Extents[0].Offset).Chunk
}
