package namespace

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxVersionInlineSize bounds the inline bytes that appends accumulate in one
	// version, because every lookup returns them all.
	maxVersionInlineSize = 1 << 20
	// An inline suffix is merged into the last chunk of a file that has at least
	// minMergeChunkCount chunks, up to maxMergedChunkSize. A merge discards the
	// superseded version, so a file with few appends keeps its whole history.
	minMergeChunkCount = 8
	maxMergedChunkSize = 16 << 10
)

// versionPlan accumulates the difference between a file's current version and the next.
type versionPlan struct {
	*planner
	node      *inode
	objective policy.Objective
	effect    *pb.VersionEffect
	// inlineSize is the total of the next version's inline chunks so far.
	inlineSize uint64
	// abandoning has the new chunks, as requested, that have abandoned locations.
	abandoning []*pb.Chunk
}

func (p *planner) startVersion(node *inode, id, size uint64) *versionPlan {
	version := &pb.Version{Id: id, Number: node.VersionNumber + 1, Size: size, Origin: uint32(p.origin)}
	plan := &versionPlan{planner: p, node: node, objective: p.getObjective(node, p.now), effect: &pb.VersionEffect{Version: version}}
	if node.VersionNumber > 0 {
		plan.effect.ExpiryTime = getExpiryTime(p.now, plan.objective.KeepVersions)
	}
	return plan
}

// planReplace makes version, which is valid, the content of node. isRewrite means that it has the bytes of the current one.
func (p *planner) planReplace(node *inode, link *pb.Link, version *pb.Version, isRewrite bool) error {
	plan := p.startVersion(node, version.Id, version.Size)
	plan.effect.Version.Rewrite = isRewrite
	plan.markIntermediate(version, cmp.Or(node.FirstDisposableVersion, node.VersionNumber+1))
	remaining := p.listCurrentExtents(node)
	removeExtentsBefore := func(offset uint64) {
		for ; len(remaining) > 0 && remaining[0].Chunk.Offset < offset; remaining = remaining[1:] {
			plan.effect.RemovedOffsets = append(plan.effect.RemovedOffsets, remaining[0].Chunk.Offset)
		}
	}
	for _, chunk := range version.Chunks {
		removeExtentsBefore(chunk.Offset)
		var err error
		if len(remaining) > 0 && isSameExtent(remaining[0].Chunk, chunk) {
			err, remaining = plan.countChunk(remaining[0].Chunk), remaining[1:]
		} else {
			err = plan.addChunk(chunk, chunk.Offset)
		}
		if err != nil {
			return err
		}
	}
	removeExtentsBefore(core.MaxFileSize)
	return plan.finishVersion(link)
}

func isSameExtent(a, b *pb.Chunk) bool { return a.Offset == b.Offset && isSameChunk(a, b) }

func isSameChunk(a, b *pb.Chunk) bool {
	return bytes.Equal(a.Id, b.Id) && a.Length == b.Length && a.Checksum == b.Checksum
}

// planAppend appends suffix, which is valid, without reading the file's other extents.
func (p *planner) planAppend(node *inode, link *pb.Link, merge *pb.ChunkMerge, suffix *pb.Version) error {
	size := node.Size + suffix.Size
	plan := p.startVersion(node, suffix.Id, size)
	eliminatedCount := plan.mergeChunks(merge, suffix)
	if err := checkVersionLimits(size, 1+int(node.OtherExtentCount)+len(suffix.Chunks)-eliminatedCount); err != nil {
		return err
	}
	plan.inlineSize = node.InlineSize
	// No extent is disposable: an appender goes on reading the chunks that it knows, but pins only its latest version.
	plan.markIntermediate(suffix, node.VersionNumber+2)
	for _, chunk := range suffix.Chunks {
		if err := plan.addChunk(chunk, node.Size+chunk.Offset); err != nil {
			return err
		}
	}
	if plan.effect.FirstDisposableVersion == 0 { // An intermediate version must not discard one that a close saved.
		plan.mergeTail()
	}
	return plan.finishVersion(link)
}

// markIntermediate makes the next version intermediate if requested is.
func (p *versionPlan) markIntermediate(requested *pb.Version, firstDisposableVersion uint64) {
	if requested.Intermediate && p.hasClusterVersion(core.ClusterVersion3) {
		p.effect.FirstDisposableVersion = firstDisposableVersion
	}
}

// addChunk adds a new chunk, or one that some retained version of the file names, at offset.
func (p *versionPlan) addChunk(requested *pb.Chunk, offset uint64) error {
	chunk, err := p.resolveChunk(requested, offset)
	if err != nil {
		return err
	}
	if forbidden := core.GetLocations(chunk) &^ p.objective.Allowed; chunk.New && forbidden.Contains(core.LocationInline) {
		return core.Errorf(core.KindInlineRefused, "a residency rule forbids inline bytes in %q", p.node.Name)
	} else if chunk.New && forbidden != 0 {
		return core.Errorf(core.KindUnprotected, "a residency rule forbids locations %#x for the chunk at offset %d of %q", forbidden, offset, p.node.Name)
	}
	if chunk.New && isInline(chunk) {
		p.record.InlineData = append(p.record.InlineData, requested.InlineData)
	}
	// In offline mode, the deferred copy of a chunk has the same stamp as an abandoned one.
	if chunk.New && requested.AbandonedLocations != 0 && core.GetLocations(chunk).SurvivesSiteLoss() && p.hasClusterVersion(core.ClusterVersion4) {
		p.abandoning = append(p.abandoning, requested)
	}
	p.effect.Version.Chunks = append(p.effect.Version.Chunks, chunk)
	return p.countChunk(chunk)
}

// resolveChunk takes the locations of a reused chunk from the namespace, since the client's may be stale.
func (p *versionPlan) resolveChunk(requested *pb.Chunk, offset uint64) (*pb.Chunk, error) {
	indexed := p.findChunk(requested.Id)
	if indexed == nil && requested.New && !p.isGarbagePending(makeChunkSubject(requested.Id, everyLocation)) {
		chunk := copyChunk(requested, offset)
		chunk.New, chunk.Generation, chunk.BucketGeneration = true, 0, 0
		return chunk, nil
	}
	if indexed.GetInode() != p.node.id {
		return nil, core.Errorf(core.KindChunkReleased, "no retained version of %q names the chunk at offset %d", p.node.Name, offset)
	}
	stored := p.loadChunk(indexed)
	if !isSameChunk(stored, requested) {
		return nil, core.Errorf(core.KindInvalid, "the chunk at offset %d of %q was committed with another length or checksum", offset, p.node.Name)
	}
	return copyChunk(stored, offset), nil
}

// countChunk checks the durability of a chunk of the next version, and adds it to inlineSize.
func (p *versionPlan) countChunk(chunk *pb.Chunk) error {
	locations := core.GetLocations(chunk) & p.getActiveLocations()
	isSufficient := locations.SurvivesSiteLoss() || !chunk.New && isArchived(core.GetLocations(chunk))
	if locations == 0 || (!isSufficient && !p.objective.SiteDurability && !p.deferSecondCopy(chunk)) {
		return core.Errorf(core.KindUnprotected, "the chunk at offset %d of %q is in %d failure domains, too few for its path", chunk.Offset, p.node.Name, locations.Len())
	}
	if isInline(chunk) {
		p.inlineSize += uint64(chunk.Length)
	}
	return nil
}

// mergeTail turns the append of one small inline chunk into a replacement of the
// last chunk, if only the current version names that one. The record still has only the suffix.
func (p *versionPlan) mergeTail() {
	chunks, inlineOnly := p.effect.Version.Chunks, core.NewLocationSet(core.LocationInline)
	if len(chunks) != 1 || !chunks[0].New || core.GetLocations(chunks[0]) != inlineOnly || p.node.OtherExtentCount+1 < minMergeChunkCount {
		return
	}
	suffix := chunks[0]
	end := suffix.Offset + uint64(suffix.Length)
	candidates := p.listCurrentExtentsFrom(p.node, end-min(end, maxMergedChunkSize))
	if len(candidates) == 0 {
		return
	}
	tail := candidates[len(candidates)-1]
	if core.GetLocations(tail.Chunk) != inlineOnly || tail.getBirthVersion() != p.node.VersionNumber {
		return
	}
	data := slices.Concat(p.readBytes(makeInlineKey(p.node.id, tail.Chunk.Id)), p.record.InlineData[0])
	if tail.Chunk.Offset+uint64(len(data)) != end {
		return // A hole separates the two.
	}
	suffix.Offset, suffix.Length, suffix.Checksum = tail.Chunk.Offset, uint32(len(data)), core.ComputeChecksumTable(data).Digest()
	p.effect.RemovedOffsets = []uint64{tail.Chunk.Offset}
	p.effect.MergedTail = &pb.Chunk{Id: tail.Chunk.Id, Length: tail.Chunk.Length}
}

func (p *versionPlan) finishVersion(link *pb.Link) error {
	if len(p.record.InlineData) > 0 && p.inlineSize > maxVersionInlineSize {
		return core.Errorf(core.KindInlineRefused, "%q would have %d inline bytes, the limit is %d", p.node.Name, p.inlineSize, maxVersionInlineSize)
	}
	p.effect.Version.Origin = p.chooseOrigin()
	p.addEffect(&pb.Effect{Inode: p.node.id, Change: &pb.Effect_AddVersion{AddVersion: p.effect}})
	p.dropAbandonedCopies()
	event := p.addEvent(pb.WatchEventType_WATCH_EVENT_TYPE_SAVED, p.node, link)
	event.VersionNumber, event.Size = p.effect.Version.Number, p.effect.Version.Size
	p.outcome.VersionNumber = event.VersionNumber
	return nil
}

// canDisposeOf reports whether the current version is intermediate, and only such versions name the chunks of extents.
func (n *inode) canDisposeOf(extents []extent) bool {
	return n.FirstDisposableVersion != 0 && !slices.ContainsFunc(extents, func(e extent) bool {
		return e.FirstVersion < n.FirstDisposableVersion || e.BirthVersion != 0
	})
}

func (v *View) loadRemovedExtents(node *inode, effect *pb.VersionEffect) (removed []extent) {
	for _, offset := range effect.GetRemovedOffsets() {
		removed = append(removed, v.loadExtent(node, currentVersion, offset))
	}
	return removed
}

func (t *transaction) addVersion(node *inode, effect *pb.VersionEffect) {
	removed, removeExtent := t.loadRemovedExtents(node, effect), t.expireExtent
	if node.VersionNumber > 0 && effect.GetMergedTail() == nil && !node.canDisposeOf(removed) {
		removeExtent = t.supersedeExtent
		superseded := node.getAuthoredVersion()
		superseded.Intermediate = node.FirstDisposableVersion != 0 // It is then stored only to expire its extents.
		stored := &pb.StoredVersion{Version: superseded, SupersedeTime: t.record.Time, ExpiryTime: effect.GetExpiryTime()}
		if t.record.Format >= core.ClusterVersion4 && node.ModifyTime != node.CommitTime {
			stored.ModifyTime = new(node.ModifyTime)
		}
		t.writeRetainedVersion(node, stored)
		node.countVersion(stored, 1)
	}
	for _, e := range removed {
		removeExtent(node, e)
	}
	node.FirstDisposableVersion = effect.GetFirstDisposableVersion()
	version := effect.GetVersion()
	node.VersionId, node.VersionNumber, node.Size, node.Origin = version.GetId(), version.GetNumber(), version.GetSize(), version.GetOrigin()
	node.CommitTime, node.ModifyTime, node.Rewrite = t.record.Time, t.record.Time, version.GetRewrite()
	if !node.Rewrite {
		node.Author = t.record.Author
	}
	node.advanceChangeTime(t.record.Time)
	for _, chunk := range version.GetChunks() {
		t.addExtent(node, chunk)
	}
}
