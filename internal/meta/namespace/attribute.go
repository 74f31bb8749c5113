package namespace

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (p *planner) planSetAttributes(request *pb.SetAttributes) error {
	node, err := p.requireInode(request.GetInode())
	if err != nil {
		return err
	}
	if err := p.authorizeAttributes(node, request.GetAttributes()); err != nil {
		return err
	}
	return p.planAttributes(node, request.GetAttributes())
}

// planAttributes checks and applies each of changes that is not nil, in order.
func (p *planner) planAttributes(node *inode, changes ...*pb.AttributeChange) error {
	xattrs := node.Xattrs
	for _, change := range changes {
		if change == nil {
			continue
		}
		err := core.CheckXattrCount(change, p.loadSettings().Format)
		if err != nil {
			return err
		}
		xattrs, err = core.ChangeXattrs(xattrs, change)
		if err != nil {
			return err
		}
		effect := &pb.Effect{Inode: node.id, Change: &pb.Effect_SetAttributes{SetAttributes: change}}
		if isBeingCreated := node.ChangeTime == 0; !isBeingCreated && changesPermissions(node, change) {
			effect.HistoryExpiryTime = p.getFirstHistoryExpiryTime(node)
		}
		p.addEffect(effect)
	}
	return nil
}

func (t *transaction) setAttributes(node *inode, change *pb.AttributeChange) {
	changed := &pb.Inode{Mode: node.Mode, Uid: node.Uid, Gid: node.Gid, AccessTime: node.AccessTime, ModifyTime: node.ModifyTime, Xattrs: node.Xattrs}
	t.recordError(core.ApplyAttributes(changed, change)) // The owner has checked change against the same xattrs.
	node.Mode, node.Uid, node.Gid, node.Xattrs = changed.Mode, changed.Uid, changed.Gid, changed.Xattrs
	node.AccessTime, node.ModifyTime = changed.AccessTime, changed.ModifyTime
	node.advanceChangeTime(t.record.Time)

	mayChangePermissions := change.Mode != nil || change.Uid != nil || change.Gid != nil || len(change.SetXattrs)+len(change.RemoveXattrs) > 0
	isBeingCreated := node.Parent == 0
	if node.isDirectory() && mayChangePermissions && !isBeingCreated {
		t.result.ChangedDirectories = append(t.result.ChangedDirectories, core.InodeID(node.id))
	}
}
