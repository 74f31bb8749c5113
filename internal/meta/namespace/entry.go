package namespace

import (
	"bytes"
	"cmp"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// entry is a name that a mutation refers to.
type entry struct {
	link   *pb.Link
	parent *inode
	// child is nil if the name does not exist.
	child *inode
}

// findEntry fails only for reasons that hold at every site. The parent may be
// deleted, which only its owner can tell for certain: see requireEntry.
func (v *View) findEntry(link *pb.Link) (entry, error) {
	parent := v.findInode(link.GetParent())
	if err := cmp.Or(core.ValidateName(link.GetName()), checkDirectory(link.GetParent(), parent)); err != nil {
		return entry{}, err
	}
	return entry{link: link, parent: parent, child: v.findChild(link)}, nil
}

func checkLinked(node *inode) error {
	if !node.isLinked() {
		return core.Errorf(core.KindNotFound, "inode %d was deleted", node.id)
	}
	return nil
}

// requireEntry requires ownership of the parent of link, the name rights of others, and that the parent is linked.
func (p *planner) requireEntry(link *pb.Link, others ...*inode) (entry, error) {
	target, err := p.findEntry(link)
	if err != nil {
		return entry{}, err
	}
	for _, node := range others {
		p.required = append(p.required, p.getRight(node, pb.Right_RIGHT_NAME))
	}
	return target, cmp.Or(p.requireOwnership(target.parent), checkLinked(target.parent))
}

// requireFreeEntry is requireEntry for a name that is to be created exclusively.
func (p *planner) requireFreeEntry(link *pb.Link, others ...*inode) (entry, error) {
	target, err := p.requireEntry(link, others...)
	if err != nil {
		return entry{}, err
	}
	return target, p.checkNameIsFree(target)
}

// checkNameIsFree refuses a name that exists or that another lease has reserved.
func (p *planner) checkNameIsFree(target entry) error {
	if target.child != nil {
		return newEntryError(core.KindExists, target.link, "exists")
	}
	for key := range p.scanPrefix(tableReservation.makeLinkPrefix(target.link)) {
		if getTrailingNumber(key) != p.getLeaseID() {
			p.blockingPrefix = tableReservation.makeLinkPrefix(target.link)
			return newEntryError(core.KindExists, target.link, "is reserved by another client")
		}
	}
	return nil
}

func (p *planner) planReserveName(request *pb.ReserveName) error {
	if p.lease == nil {
		return errLeaseRequired
	}
	target, err := p.requireEntry(request.GetLink())
	if err != nil {
		return err
	}
	if request.GetCancel() {
		p.planReservation(target.link, false)
		return nil
	}
	if !p.planReservation(target.link, true) {
		return newEntryError(core.KindExists, target.link, "is already reserved by this client")
	}
	return p.checkNameIsFree(target)
}

// planReservation sets whether the request's lease reserves link, and reports whether that is a change.
func (p *planner) planReservation(link *pb.Link, reserved bool) bool {
	if isReserved := p.lease.GetHadLeasedKeys() && p.hasKey(makeReservationKey(link, p.getLeaseID())); isReserved == reserved {
		return false
	}
	effect := &pb.ReservationEffect{Link: link, Lease: p.getLeaseID(), Reserved: reserved}
	p.addEffect(&pb.Effect{Change: &pb.Effect_SetReservation{SetReservation: effect}})
	return true
}

func (t *transaction) setReservation(effect *pb.ReservationEffect) {
	key := makeReservationKey(effect.GetLink(), effect.GetLease())
	if effect.GetReserved() {
		t.writeLeasedKey(effect.GetLease(), key, nil)
	} else {
		t.deleteLeasedKey(effect.GetLease(), key)
	}
}

func validateCreateInode(request *pb.CreateInode) error {
	fileType, target := request.GetType(), request.GetSymlinkTarget()
	switch {
	case fileType < pb.FileType_FILE_TYPE_DIRECTORY || fileType > pb.FileType_FILE_TYPE_SOCKET:
		return core.Errorf(core.KindInvalid, "CreateInode cannot create type %v", fileType)
	case len(target) > core.MaxSymlinkLength:
		return core.Errorf(core.KindNameTooLong, "symlink_target has %d bytes, the limit is %d", len(target), core.MaxSymlinkLength)
	case (fileType == pb.FileType_FILE_TYPE_SYMLINK) != (len(target) > 0) || bytes.IndexByte(target, 0) >= 0:
		return core.Errorf(core.KindInvalid, "invalid symlink_target %q for type %v", target, fileType)
	}
	return nil
}

func (p *planner) planCreateInode(request *pb.CreateInode) error {
	if err := validateCreateInode(request); err != nil {
		return err
	}
	if parent := p.findInode(request.Link.GetParent()); parent.isDirectory() && request.Type == pb.FileType_FILE_TYPE_DIRECTORY {
		p.required = append(p.required, p.listDepthRequirements(parent, nil)...)
	}
	target, err := p.requireFreeEntry(request.Link)
	if err != nil {
		return err
	}
	effect := &pb.CreateEffect{Type: request.Type, SymlinkTarget: request.SymlinkTarget}
	node, err := p.planCreation(request.Inode, target.link, effect)
	if err != nil {
		return err
	}
	if node.isDirectory() {
		if err := p.checkDepth(target.parent); err != nil {
			return err
		}
		effect.Owner = uint32(p.resolveSite(cmp.Or(p.getObjective(node, p.now).Owner, p.origin)))
	}
	if err := p.planAttributes(node, request.Attributes); err != nil {
		return err
	}
	p.planNewName(node, target.link)
	return nil
}

// planCreation returns the inode as it will be once it has the name link.
func (p *planner) planCreation(id uint64, link *pb.Link, effect *pb.CreateEffect) (*inode, error) {
	switch {
	case p.lease == nil:
		return nil, errLeaseRequired
	case !isInLeaseRange(p.lease.Lease, id) && !p.isInExtensionRange(id):
		return nil, core.Errorf(core.KindInvalid, "inode ID %d is outside the range of lease %d", id, p.getLeaseID())
	case (id <= p.lease.HighestInode || !isInLeaseRange(p.lease.Lease, id)) && p.findInode(id) != nil:
		return nil, core.Errorf(core.KindInvalid, "inode ID %d is already in use", id)
	}
	p.addEffect(&pb.Effect{Inode: id, Change: &pb.Effect_Create{Create: effect}})
	return &inode{id: id, StoredInode: &pb.StoredInode{Type: effect.Type, Parent: link.Parent, Name: link.Name, ModifyTime: p.now}}, nil
}

func (p *planner) planAddLink(node *inode, link *pb.Link) *pb.Effect {
	return p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_AddLink{AddLink: link}})
}

func (p *planner) planRemoveLink(node *inode, link *pb.Link) *pb.Effect {
	expiryTime := p.getFirstHistoryExpiryTime(p.loadDirectory(link.GetParent()))
	return p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_RemoveLink{RemoveLink: link}, HistoryExpiryTime: expiryTime})
}

// planNewName gives node the name link and makes it the mutation's result.
func (p *planner) planNewName(node *inode, link *pb.Link) {
	p.planAddLink(node, link)
	p.addEvent(pb.WatchEventType_WATCH_EVENT_TYPE_SAVED, node, link)
	p.outcome.Inode = node.id
}

func (p *planner) planLinkEntry(request *pb.LinkEntry) error {
	node := p.findInode(request.GetInode())
	if node == nil {
		return newInodeNotFoundError(request.GetInode())
	}
	if err := checkLinkable(node); err != nil {
		return err
	}
	target, err := p.requireFreeEntry(request.Link, node)
	if err := cmp.Or(err, checkLinked(node)); err != nil {
		return err
	}
	return p.planHardLink(node, target)
}

func checkLinkable(node *inode) error {
	if node.isDirectory() {
		return core.Errorf(core.KindNotPermitted, "inode %d is a directory and cannot be hard-linked", node.id)
	}
	return nil
}

// planHardLink gives node, which is linked, a further name.
func (p *planner) planHardLink(node *inode, target entry) error {
	if node.getLinkCount() >= core.MaxLinkCount {
		return core.Errorf(core.KindTooManyLinks, "inode %d has reached the limit of %d links", node.id, core.MaxLinkCount)
	}
	if err := p.checkMove(node, p.getPath(node.getLink()), p.getPath(target.link)); err != nil {
		return err
	}
	if !node.HardLinked {
		owner := &pb.OwnerEffect{Owner: p.getFirstOwner(node)}
		p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_MarkHardLinked{MarkHardLinked: owner}})
	}
	p.planNewName(node, target.link)
	return nil
}

func (p *planner) planRemoveEntry(request *pb.RemoveEntry) error {
	target, err := p.findEntry(request.GetLink())
	if err != nil {
		return err
	}
	if err := p.requireObjects(p.listRemovalRequirements(target)...); err != nil {
		return err
	}
	if target.child == nil {
		return newEntryNotFoundError(target.link)
	}
	if err := cmp.Or(p.checkExpectedInode(target, request.ExpectedInode), p.authorizeNameChange(target)); err != nil {
		return err
	}
	if expectedID := request.ExpectedVersionId; expectedID != 0 && expectedID != target.child.VersionId {
		return newEntryError(core.KindConflict, target.link, "no longer has expected_version_id")
	}
	p.addEvent(pb.WatchEventType_WATCH_EVENT_TYPE_REMOVED, target.child, target.link)
	p.outcome.Inode = target.child.id
	return p.planRemoval(target, request.Directory)
}

// checkExpectedInode accepts any inode if expectedID is zero.
func (p *planner) checkExpectedInode(target entry, expectedID uint64) error {
	if expectedID == 0 || !p.hasClusterVersion(core.ClusterVersion4) {
		return nil
	}
	return target.checkChildID(expectedID)
}

// planRemoval removes an existing name, and deletes its inode if it has no other.
func (p *planner) planRemoval(target entry, expectDirectory bool) error {
	node := target.child
	switch {
	case node.isDirectory() && !expectDirectory:
		return newEntryError(core.KindIsDirectory, target.link, "is a directory")
	case !node.isDirectory() && expectDirectory:
		return newEntryError(core.KindNotDirectory, target.link, "is not a directory")
	case len(node.SnapshotIds) > 0:
		return newEntryError(core.KindNotEmpty, target.link, "has snapshots")
	case node.isDirectory() && !p.isEmpty(node):
		if !p.hasPrefix(tableEntry.makeKey(node.id)) {
			p.blockingPrefix = tableReservation.makeKey(node.id)
		}
		return newEntryError(core.KindNotEmpty, target.link, "is not empty")
	}
	p.planRemoveLink(node, target.link)
	if node.HardLinkCount <= 1 {
		p.planDeletion(node)
	} else {
		p.planHardLinkOwner(node, target.link)
	}
	return nil
}

func (v *View) isEmpty(directory *inode) bool {
	return !v.hasPrefix(tableEntry.makeKey(directory.id)) && !v.hasPrefix(tableReservation.makeKey(directory.id)) &&
		!v.hasPrefix(tableStagedTree.makeKey(directory.id))
}

func (t *transaction) modifyParent(link *pb.Link, isForeign bool) *inode {
	parent := t.modifyInode(link.GetParent())
	if !isForeign {
		parent.ModifyTime = t.record.Time
	}
	parent.advanceChangeTime(t.record.Time)
	return parent
}

func (t *transaction) addLink(node *inode, link *pb.Link, hasForeignParent bool) {
	t.writeBytes(makeEntryKey(link), encodeEntry(node, t.encodeLinkOrigin(node, link)))
	if parent := t.modifyParent(link, hasForeignParent); node.isDirectory() {
		parent.SubdirectoryCount++
	}
	node.Parent, node.Name, node.StagingLease = link.GetParent(), link.GetName(), nil
	if node.isDirectory() {
		t.raiseHeights(node)
	}
	node.advanceChangeTime(t.record.Time)
	if node.HardLinked {
		node.HardLinkCount++
		t.writeBytes(makeHardLinkKey(node.id, link), nil)
	}
}

func (t *transaction) removeLink(node *inode, link *pb.Link, hasForeignParent bool) {
	t.deleteKey(makeEntryKey(link))
	if parent := t.modifyParent(link, hasForeignParent); node.isDirectory() {
		parent.SubdirectoryCount--
		t.result.ChangedDirectories = append(t.result.ChangedDirectories, core.InodeID(node.id))
	}
	node.advanceChangeTime(t.record.Time)
	if node.HardLinked {
		node.HardLinkCount--
		t.deleteKey(makeHardLinkKey(node.id, link))
		for _, remaining := range t.listLinks(node, 1) {
			node.Parent, node.Name = remaining.Parent, remaining.Name
		}
	}
}

func (t *transaction) markHardLinked(node *inode, effect *pb.OwnerEffect) {
	t.endLoans(node)
	node.HardLinked, node.HardLinkCount, node.Owner = true, 1, effect.GetOwner()
	t.writeBytes(makeHardLinkKey(node.id, node.getLink()), nil)
}
