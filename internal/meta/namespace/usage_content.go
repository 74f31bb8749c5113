package namespace

import (
	"cmp"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// contentUsage summarizes the extents and retained versions of one file, so that a change costs the same
// whatever their number. It is stored in the inode once a record of format 5 has changed that,
// which every site applies alike, unless the inode alone determines it. For an older file it is recounted.
type contentUsage struct {
	// versionCount is the number of superseded versions that can be read.
	versionCount int64
	// groups are ordered by locations. None is empty.
	groups []chunkGroup
	// isStored tells whether StoredInode.content_usage is maintained.
	isStored bool
	// firstGroup spares most files an allocation.
	firstGroup [1]chunkGroup
}

// chunkGroup is the chunks of a file that have the same locations. Each counts once, however many extents name it.
type chunkGroup struct {
	locations                   core.LocationSet
	currentBytes, retainedBytes int64
}

// StoredInode.content_usage is versionCount, followed by the fields of each group.
const numbersPerGroup = 3

func (c *contentUsage) addChunk(chunk *pb.Chunk, isCurrent bool, sign int64) {
	locations := core.GetLocations(chunk)
	index, exists := slices.BinarySearchFunc(c.groups, locations, func(group chunkGroup, target core.LocationSet) int { return cmp.Compare(group.locations, target) })
	if c.groups == nil {
		c.groups = c.firstGroup[:0]
	}
	if !exists {
		c.groups = slices.Insert(c.groups, index, chunkGroup{locations: locations})
	}
	group := &c.groups[index]
	if isCurrent {
		group.currentBytes += sign * int64(chunk.GetLength())
	} else {
		group.retainedBytes += sign * int64(chunk.GetLength())
	}
	if group.currentBytes == 0 && group.retainedBytes == 0 {
		c.groups = slices.Delete(c.groups, index, index+1)
	}
}

func (c *contentUsage) encodeNumbers() []uint64 {
	numbers := append(make([]uint64, 0, 1+numbersPerGroup*len(c.groups)), uint64(c.versionCount))
	for _, group := range c.groups {
		numbers = append(numbers, uint64(group.locations), uint64(group.currentBytes), uint64(group.retainedBytes))
	}
	return numbers
}

// hasOnlyEmbeddedContent reports whether the file has no key in tableExtent or tableVersion.
func (n *inode) hasOnlyEmbeddedContent() bool {
	return n.OtherExtentCount == 0 && n.VersionNumber <= n.ExpiredVersionNumber+1 && n.PreservedStateCount == 0
}

// getContentUsage returns nil unless node is a regular file. The result must not be modified.
func (v *View) getContentUsage(node *inode) *contentUsage {
	if node.content != nil || !node.isRegular() {
		return node.content
	}
	if len(node.ContentUsage) == 0 {
		return v.recountContent(node)
	}
	content := &contentUsage{versionCount: int64(node.ContentUsage[0]), isStored: true}
	for numbers := node.ContentUsage[1:]; len(numbers) >= numbersPerGroup; numbers = numbers[numbersPerGroup:] {
		content.groups = append(content.groups, chunkGroup{core.LocationSet(numbers[0]), int64(numbers[1]), int64(numbers[2])})
	}
	return content
}

// recountContent reads every extent and retained version of a regular file.
func (v *View) recountContent(node *inode) *contentUsage {
	content := &contentUsage{}
	if node.hasOnlyEmbeddedContent() {
		if node.FirstExtent != nil {
			content.addChunk(node.FirstExtent.Chunk, true, 1)
		}
		return content
	}
	isCounted, firstRetained := map[string]bool{}, node.ExpiredVersionNumber+1
	for _, e := range append(v.listExtentsSince(node, firstRetained), v.listAllPreservedExtents(node)...) { // The current extents come first.
		if !isCounted[string(e.Chunk.Id)] {
			isCounted[string(e.Chunk.Id)] = true
			content.addChunk(e.Chunk, e.lastVersion == currentVersion, 1)
		}
	}
	for _, value := range v.scanRange(tableVersion.makeKey(node.id, firstRetained), tableVersion.makeKey(node.id, node.VersionNumber)) {
		if !decodeMessage[pb.StoredVersion](v, value).GetVersion().GetIntermediate() {
			content.versionCount++
		}
	}
	return content
}

// countChunk adds sign, 1 or -1, times a chunk whose extents are keys.
func (n *inode) countChunk(chunk *pb.Chunk, keys []*pb.StoredExtentKey, sign int64) {
	if n.content != nil && len(keys) > 0 {
		n.content.addChunk(chunk, slices.ContainsFunc(keys, func(key *pb.StoredExtentKey) bool { return key.LastVersion == currentVersion }), sign)
	}
}

// countChunkExtents is countChunk for the result of listChunkExtents.
func (n *inode) countChunkExtents(extents []extent, sign int64) {
	if n.content != nil && len(extents) > 0 {
		n.content.addChunk(extents[0].Chunk, slices.ContainsFunc(extents, func(e extent) bool { return e.lastVersion == currentVersion }), sign)
	}
}

// countChunkExtent adds sign, 1 or -1, times the difference that e makes to a chunk whose other extents are otherKeys.
func (n *inode) countChunkExtent(e extent, otherKeys []*pb.StoredExtentKey, sign int64) {
	if n.content == nil {
		return
	}
	if len(otherKeys) == 0 {
		n.content.addChunk(e.Chunk, e.lastVersion == currentVersion, sign)
		return
	}
	n.countChunk(e.Chunk, otherKeys, -sign)
	n.countChunk(e.Chunk, append(slices.Clip(otherKeys), e.getKey()), sign)
}

// countVersion adds sign, 1 or -1, times an entry of tableVersion.
func (n *inode) countVersion(stored *pb.StoredVersion, sign int64) {
	if n.content != nil && !stored.GetVersion().GetIntermediate() {
		n.content.versionCount += sign
	}
}

// encodeContentUsage precedes the write of the inode.
func (n *inode) encodeContentUsage() {
	if n.content == nil {
		return
	}
	n.ContentUsage = nil
	if n.content.isStored && !n.hasOnlyEmbeddedContent() {
		n.ContentUsage = n.content.encodeNumbers()
	}
}
