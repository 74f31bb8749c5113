package namespace

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (p *planner) planRevertEntry(request *pb.RevertEntry) error {
	if err := p.requireClusterVersion("restore --at", core.ClusterVersion3); err != nil {
		return err
	}
	node := p.findInode(request.GetInode())
	if node == nil {
		return newInodeNotFoundError(request.GetInode())
	}
	target, targetErr := p.findEntry(request.Link)
	source, sourceErr := p.findEntry(cmp.Or(request.Source, request.Link))
	if err := cmp.Or(targetErr, sourceErr); err != nil {
		return err
	}
	reverted := p.getObject(node)
	if !node.isDirectory() {
		reverted = p.getRight(node, pb.Right_RIGHT_NAME)
	}
	p.required = append(p.required, reverted)
	ownershipErr := p.requireOwnership(target.parent, target.child)
	if err := cmp.Or(ownershipErr, checkLinked(target.parent), target.checkChildID(request.ExpectedInode)); err != nil {
		return err
	}
	p.outcome.Inode = node.id
	if err := p.planRevertedName(request, node, source, target); err != nil {
		return err
	}
	if request.VersionNumber != 0 {
		if err := p.planRevertedVersion(request, node); err != nil {
			return err
		}
	}
	return p.planAttributes(node, request.Attributes)
}

// checkChildID requires that the name refers to inode expectedID or, if that is zero, to none.
func (e entry) checkChildID(expectedID uint64) error {
	if (e.child == nil && expectedID == 0) || (e.child != nil && e.child.id == expectedID) {
		return nil
	}
	return newEntryError(core.KindConflict, e.link, "was changed by another client")
}

func (p *planner) planRevertedName(request *pb.RevertEntry, node *inode, source, target entry) error {
	if request.ExpectedInode == node.id {
		return nil
	}
	if err := checkLinkable(node); err != nil && node.isLinked() {
		return err
	}
	if request.Source != nil {
		if err := source.checkChildID(node.id); err != nil {
			return err
		}
		return p.planRenameEntry(&pb.RenameEntry{Source: source.link, Destination: target.link})
	}
	if target.child != nil {
		if err := p.planRemoval(target, false); err != nil {
			return err
		}
	}
	if node.isLinked() {
		return p.planHardLink(node, target)
	}
	if err := p.checkContentExists(node); err != nil && request.VersionNumber == 0 {
		return err
	}
	return p.planUndeletion(node, target)
}

func (p *planner) planRevertedVersion(request *pb.RevertEntry, node *inode) error {
	if request.NewVersionId == 0 {
		return errNoNewVersionID
	}
	version, err := p.findVersion(node, request.VersionNumber)
	if err != nil {
		return err
	}
	version.Id = request.NewVersionId
	// The rules of the new name apply, and watchers learn only of the new version.
	renamed := &inode{id: node.id, StoredInode: proto.CloneOf(node.StoredInode)}
	renamed.Parent, renamed.Name, renamed.Deletion = request.Link.Parent, request.Link.Name, nil
	renamed.HardLinked = node.HardLinkCount > 1
	p.record.Events = slices.DeleteFunc(p.record.Events, func(event *pb.RecordEvent) bool { return event.Type == pb.WatchEventType_WATCH_EVENT_TYPE_SAVED })
	return p.planReplace(renamed, request.Link, version, false)
}
