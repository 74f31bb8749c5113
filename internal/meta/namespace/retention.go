package namespace

import (
	"cmp"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxVersionListSize bounds the approximate encoded size of the result of ListVersions.
	maxVersionListSize = core.MaxMessageSize / 4
	encodedChunkSize   = 48
)

var errNoNewVersionID = core.Errorf(core.KindInvalid, "new_version_id is zero")

func (v *View) findRetainedVersion(node *inode, number uint64) *pb.StoredVersion {
	return readMessage[pb.StoredVersion](v, tableVersion.makeKey(node.id, number))
}

// findVersion returns the current or a retained version with its chunks, or KindNotFound.
func (v *View) findVersion(node *inode, number uint64) (*pb.Version, error) {
	version := node.getVersion()
	if number != node.VersionNumber {
		version = v.findRetainedVersion(node, number).GetVersion()
	}
	if version == nil || version.Intermediate || !node.isRegular() {
		return nil, core.Errorf(core.KindNotFound, "version %d of inode %d is not retained", number, node.id)
	}
	version.Chunks = v.exportChunks(node, selectExtents(v.listExtentsSince(node, number), number))
	return version, nil
}

// GetVersion returns the current or a retained version of a file with its chunks, or KindNotFound.
func (v *View) GetVersion(id core.InodeID, number uint64) (*pb.Version, error) {
	node := v.findInode(uint64(id))
	if node == nil {
		return finishRead[*pb.Version](v, nil, newInodeNotFoundError(uint64(id)))
	}
	version, err := v.findVersion(node, number)
	return finishRead(v, version, err)
}

// ListVersions returns the current and retained versions of a file, newest first. It
// considers the last core.MaxListCount version numbers and, with chunks, stops after
// about 16 MiB. ListChunks has no such limit.
func (v *View) ListVersions(id core.InodeID, withChunks bool) ([]*pb.Version, error) {
	return readFromInode(v, id, func(node *inode) []*pb.Version {
		if !node.isRegular() {
			return nil
		}
		after := tableVersion.makeKey(node.id, node.VersionNumber-min(node.VersionNumber, core.MaxListCount))
		versions := collectPage(v.scanAfter(tableVersion.makeKey(node.id), after), core.MaxListCount, func(_, value []byte) *pb.Version {
			return decodeMessage[pb.StoredVersion](v, value).Version
		})
		versions = append(slices.DeleteFunc(versions, (*pb.Version).GetIntermediate), node.getAuthoredVersion())
		slices.Reverse(versions)
		if withChunks && v.err == nil {
			return v.attachChunks(node, versions)
		}
		return versions
	})
}

// attachChunks returns the prefix of versions, newest first, that it has given their chunks.
func (v *View) attachChunks(node *inode, versions []*pb.Version) []*pb.Version {
	extents := v.listExtentsSince(node, versions[len(versions)-1].Number)
	size := 0
	for index, version := range versions {
		if size > maxVersionListSize {
			return versions[:index]
		}
		version.Chunks = v.exportChunks(node, selectExtents(extents, version.Number))
		for _, chunk := range version.Chunks {
			size += encodedChunkSize + len(chunk.InlineData)
		}
	}
	return versions
}

// ListChunks returns the chunks of a file's current version, and, once each, those
// that only retained versions or snapshots name.
func (v *View) ListChunks(id core.InodeID) (current, retained []*pb.Chunk, err error) {
	current, err = readFromInode(v, id, func(node *inode) []*pb.Chunk {
		extents := v.listCurrentExtents(node)
		currentCount := len(extents)
		seenIDs := map[string]bool{}
		extents = slices.DeleteFunc(slices.Concat(extents, v.listSupersededExtents(node, 1, node.VersionNumber-1), v.listAllPreservedExtents(node)), func(e extent) bool {
			isDuplicate := seenIDs[string(e.Chunk.Id)] && e.lastVersion != currentVersion
			seenIDs[string(e.Chunk.Id)] = true
			return isDuplicate
		})
		retained = v.exportChunks(node, extents[currentCount:])
		return v.exportChunks(node, extents[:currentCount])
	})
	return current, retained, err
}

func (t *transaction) writeRetainedVersion(node *inode, stored *pb.StoredVersion) {
	t.writeMessage(tableVersion.makeKey(node.id, stored.GetVersion().GetNumber()), stored)
	t.writeBytes(makeExpiryKey(stored.ExpiryTime, node.id, stored.GetVersion().GetNumber()), nil)
}

func (p *planner) planRestoreVersion(request *pb.RestoreVersion) error {
	if request.GetNewVersionId() == 0 {
		return errNoNewVersionID
	}
	node, err := p.requireInode(request.Inode)
	if err != nil {
		return err
	}
	version, err := p.findVersion(node, request.VersionNumber)
	if err := cmp.Or(checkLinked(node), err); err != nil {
		return err
	}
	version.Id = request.NewVersionId
	return p.planReplace(node, node.getLink(), version, false)
}

// planDeletion retains node, which is losing its only name. It becomes an object of
// its own, because its directory may be deleted and expire before it does.
func (p *planner) planDeletion(node *inode) {
	p.planSettlement(node)
	path := p.getPath(node.getLink())
	effect := &pb.DeleteEffect{Path: []byte(path), ExpiryTime: getExpiryTime(p.now, p.getRetentionAtPaths([]string{path}, node, p.now))}
	if node.Owner == 0 {
		effect.Owner = p.getFirstOwner(node)
	}
	p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_Delete{Delete: effect}})
}

func (t *transaction) deleteInode(node *inode, effect *pb.DeleteEffect) {
	t.endLoans(node)
	node.Owner = cmp.Or(effect.GetOwner(), node.Owner)
	node.Deletion = &pb.StoredDeletion{Time: t.record.Time, ExpiryTime: effect.GetExpiryTime(), Path: effect.GetPath()}
	t.setDeletionKeys(node, true)
	t.deleteHeight(node)
}

func (t *transaction) setDeletionKeys(node *inode, present bool) {
	t.setIndexKey(makeDeletedEntryKey(node), present && !node.isExpiredButPreserved())
	t.setIndexKey(makeExpiryKey(node.Deletion.GetExpiryTime(), node.id, node.VersionNumber), present)
}

func (p *planner) planRestoreEntry(request *pb.RestoreEntry) error {
	node := p.findInode(request.GetInode())
	if node == nil {
		return newInodeNotFoundError(request.GetInode())
	}
	target, err := p.requireFreeEntry(request.Link, node)
	if err != nil {
		return err
	}
	if node.isLinked() {
		return core.Errorf(core.KindExists, "inode %d is not deleted", node.id)
	}
	if err := p.checkContentExists(node); err != nil {
		return err
	}
	return p.planUndeletion(node, target)
}

// checkContentExists fails if the current version of node has a chunk that only retired sites held.
func (p *planner) checkContentExists(node *inode) error {
	if !node.isRegular() || !p.hasClusterVersion(core.ClusterVersion4) {
		return nil
	}
	for _, current := range p.listCurrentExtents(node) {
		if core.GetLocations(current.Chunk)&p.getActiveLocations() == 0 {
			return core.Errorf(core.KindUnprotected, "no active location holds the chunk at offset %d of %q", current.Chunk.Offset, node.Name)
		}
	}
	return nil
}

func (p *planner) planUndeletion(node *inode, target entry) (err error) {
	if node.isExpiredButPreserved() {
		return newInodeNotFoundError(node.id)
	}
	if node.isDirectory() {
		err = p.checkDepth(target.parent)
	}
	if err := cmp.Or(err, p.checkMove(node, p.getRulePath(node), p.getPath(target.link))); err != nil {
		return err
	}
	p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_Undelete{Undelete: true}})
	p.planNewName(node, target.link)
	return nil
}

func (t *transaction) undeleteInode(node *inode) {
	t.setDeletionKeys(node, false)
	t.unlinks = append(t.unlinks, unlink{inode: node.id, parent: node.Parent, time: node.Deletion.GetTime()})
	node.Deletion = nil
	if !node.isDirectory() && !node.HardLinked {
		t.setOwner(node, nil)
	}
}
