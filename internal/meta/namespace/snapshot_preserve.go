package namespace

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A record that ends a state or name which a snapshot shows first preserves a copy of it. A preserved state has
// extents of its own in the chunk index. So versions expire as if there were no snapshot, a chunk is released
// with its last extent, and placement treats the preserved chunks like those of retained versions.
//
// The records that change one state or name are ordered causally, so their epochs never decrease. A directory's change time,
// link count and name are also written by other sites than its owner, and are therefore not part of its state.

// The kinds of a key of tablePreserved.
const (
	preservedState = iota
	preservedLink
)

// preservedExtentBit, combined with the sequence of a preserved state, is the lastVersion of its extents.
const preservedExtentBit = 1 << 62

// isPreserved reports whether the inode has a preserved state or name, and so must not be removed.
func (n *inode) isPreserved() bool { return n.PreservedStateCount+n.PreservedLinkCount > 0 }

// isExpiredButPreserved reports whether the inode is deleted and expired, and exists only for snapshots.
func (n *inode) isExpiredButPreserved() bool { return n != nil && n.Deletion.GetExpired() }

func makePreservedKey(id *pb.PreservedId) []byte {
	if link := id.GetLink(); link != nil {
		return append(tablePreserved.makeKey(id.Inode, preservedLink, id.Sequence, link.Parent), link.Name...)
	}
	return tablePreserved.makeKey(id.GetInode(), preservedState, id.GetSequence())
}

func decodePreservedKey(key []byte) *pb.PreservedId {
	id := &pb.PreservedId{Inode: getKeyNumber(key, 0), Sequence: getKeyNumber(key, 2)}
	if getKeyNumber(key, 1) == preservedLink {
		id.Link = &pb.Link{Parent: getKeyNumber(key, 3), Name: getKeySuffix(key, 4)}
	}
	return id
}

func makePreservedEntryKey(id *pb.PreservedId) []byte {
	return binary.BigEndian.AppendUint64(tablePreservedEntry.makeLinkPrefix(id.GetLink()), id.GetSequence())
}

func makeHoldKey(holder uint64, id *pb.PreservedId) []byte {
	return append(tableHold.makeKey(holder), makePreservedKey(id)...)
}

func (v *View) findPreserved(id *pb.PreservedId) *pb.StoredPreserved {
	return readMessage[pb.StoredPreserved](v, makePreservedKey(id))
}

// loadPreserved returns a state or name that another key or an effect refers to. Its absence is a storage error.
func (v *View) loadPreserved(id *pb.PreservedId) *pb.StoredPreserved {
	if preserved := v.findPreserved(id); preserved != nil {
		return preserved
	}
	v.recordError(fmt.Errorf("inode %d lacks the preserved state or name with sequence %d", id.GetInode(), id.GetSequence()))
	return &pb.StoredPreserved{}
}

// listPreservedExtents returns the extents of a preserved state, in order.
func (v *View) listPreservedExtents(node *inode, sequence uint64) []extent {
	return v.listSupersededExtents(node, preservedExtentBit|sequence, preservedExtentBit|sequence)
}

func (v *View) listAllPreservedExtents(node *inode) []extent {
	if node.PreservedStateCount == 0 {
		return nil
	}
	return v.listSupersededExtents(node, preservedExtentBit, math.MaxUint64-1)
}

// listChangedStates returns the inodes whose state effect changes. For a change of names, node is the inode of effect, or nil if the record creates it.
func listChangedStates(effect *pb.Effect, node *inode) (ids []uint64) {
	var link *pb.Link
	switch change := effect.GetChange().(type) {
	case *pb.Effect_SetAttributes, *pb.Effect_AddVersion, *pb.Effect_SettleDeparture:
		return []uint64{effect.Inode}
	case *pb.Effect_AddLink:
		link = change.AddLink
	case *pb.Effect_RemoveLink:
		link = change.RemoveLink
	default:
		return nil
	}
	if !node.isDirectory() {
		ids = append(ids, effect.Inode)
	}
	if !effect.HasForeignParent {
		ids = append(ids, link.GetParent())
	}
	return ids
}

// planPreservation puts the epoch, and the preservation of what the record ends, before the effects that were planned.
func (p *planner) planPreservation() {
	settings := p.loadSettings()
	if settings.SnapshotCount == 0 { // An older epoch then differs from the true one only by deleted snapshots.
		return
	}
	epoch, sequence := core.Vector(settings.SnapshotEpoch), sumEpoch(settings.SnapshotEpoch)
	effects := []*pb.Effect{wrapSnapshotEffect(&pb.SnapshotEffect{Change: &pb.SnapshotEffect_SetEpoch{SetEpoch: &pb.SnapshotEpoch{Counts: epoch}}})}
	preserveIfShown := func(id *pb.PreservedId, shown *inode, within epochRange) {
		if holder, isNeeded := p.chooseHolder(shown, within); isNeeded {
			effects = append(effects, wrapSnapshotEffect(&pb.SnapshotEffect{Change: &pb.SnapshotEffect_Preserve{Preserve: &pb.PreservedAssignment{Id: id, Holder: holder}}}))
		}
	}
	var changedIDs []uint64
	isCreated := map[uint64]bool{} // Looking for such an inode would search every level of the database.
	for _, effect := range p.record.Effects {
		var node *inode
		if effect.GetCreate() != nil {
			isCreated[effect.Inode] = true
		} else if !isCreated[effect.Inode] && (effect.GetAddLink() != nil || effect.GetRemoveLink() != nil) {
			node = p.findInode(effect.Inode)
		}
		changedIDs = append(changedIDs, listChangedStates(effect, node)...)
		if link := effect.GetRemoveLink(); link != nil {
			preserveIfShown(&pb.PreservedId{Inode: effect.Inode, Sequence: sequence, Link: link}, p.loadDirectory(link.Parent), p.readEntryRange(link, epoch))
		}
	}
	slices.Sort(changedIDs)
	for _, id := range slices.Compact(changedIDs) {
		if isCreated[id] {
			continue
		}
		if node := p.findInode(id); node.isLinked() {
			preserveIfShown(&pb.PreservedId{Inode: id, Sequence: sequence}, node, epochRange{node.SnapshotEpoch, epoch})
		}
	}
	if len(changedIDs) > 0 {
		p.record.Effects = append(effects, p.record.Effects...)
	}
}

// advanceEpochs follows the application of effect to node.
func (t *transaction) advanceEpochs(node *inode, effect *pb.Effect) {
	if t.snapshotEpoch == nil {
		return
	}
	for _, id := range listChangedStates(effect, node) {
		t.modifyInode(id).SnapshotEpoch = t.snapshotEpoch
	}
	if node.id == t.createdInode {
		node.SnapshotEpoch = t.snapshotEpoch
	}
}

// exportSnapshotState returns what a snapshot shows of node, without chunks.
func exportSnapshotState(node *inode) *pb.Inode {
	state := &pb.Inode{
		Id: node.id, Type: node.Type, Mode: node.Mode, Uid: node.Uid, Gid: node.Gid, LinkCount: node.getLinkCount(),
		AccessTime: node.AccessTime, ModifyTime: node.ModifyTime, ChangeTime: node.ChangeTime, Xattrs: node.Xattrs, SymlinkTarget: node.SymlinkTarget,
	}
	if node.isDirectory() {
		state.LinkCount, state.ChangeTime = 1, node.ModifyTime // A link count of one tells programs that it does not count subdirectories.
	} else if node.isRegular() {
		state.Version = node.getVersion()
	}
	return state
}

func (t *transaction) preserve(assignment *pb.PreservedAssignment) {
	id := assignment.GetId()
	node := t.modifyInode(id.GetInode())
	preserved := &pb.StoredPreserved{EndEpoch: t.snapshotEpoch}
	if link := id.GetLink(); link != nil {
		node.PreservedLinkCount++
		preserved.StartEpoch, preserved.Inode = t.readEntryRange(link, nil).start, &pb.Inode{Id: node.id, Type: node.Type}
		t.writeMessage(makePreservedEntryKey(id), preserved)
	} else {
		node.PreservedStateCount++
		preserved.StartEpoch, preserved.Inode = node.SnapshotEpoch, exportSnapshotState(node)
		for _, current := range t.listCurrentExtents(node) {
			copied := extent{current.StoredExtent, preservedExtentBit | id.GetSequence()}
			t.writeExtent(node, copied)
			t.writeChunkIndex(node, copied.Chunk.Id, append(t.findChunk(copied.Chunk.Id).GetExtents(), copied.getKey()))
		}
	}
	t.writePreserved(id, preserved, assignment.GetHolder())
}

func (t *transaction) writePreserved(id *pb.PreservedId, preserved *pb.StoredPreserved, holder uint64) {
	preserved.Holder = holder
	t.writeMessage(makePreservedKey(id), preserved)
	t.writeBytes(makeHoldKey(holder, id), nil)
}

// keepForSnapshots replaces the removal of an inode that has expired. It stays in the expiry queue, where placement finds deleted files.
func (t *transaction) keepForSnapshots(node *inode) {
	t.setDeletionKeys(node, false)
	if node.isRegular() && !node.Deletion.Expired {
		node.VersionNumber, node.VersionId, node.Size = node.VersionNumber+1, 0, 0
	}
	node.Deletion.Expired, node.Deletion.ExpiryTime = true, math.MaxInt64
	t.setDeletionKeys(node, true)
}

// CheckNotExpired fails with KindNotFound for an inode that exists only for snapshots.
func (v *View) CheckNotExpired(id core.InodeID) error {
	if v.findInode(uint64(id)).isExpiredButPreserved() {
		return newInodeNotFoundError(uint64(id))
	}
	return v.err
}
