package namespace

import (
	"cmp"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A kernel checks permissions against cached attributes, or against a replica that lags.
// The owner repeats the checks for Mutation.caller, on the objects that the mutation changes.

// getCaller returns root below cluster version 4.
func (p *planner) getCaller() core.Credentials {
	if !p.hasClusterVersion(core.ClusterVersion4) {
		return core.Credentials{}
	}
	return p.decodeCredentials(p.caller)
}

func (p *planner) decodeCredentials(encoded *pb.Credentials) core.Credentials {
	credentials := core.DecodeCredentials(encoded)
	credentials.AppliesEmptyACLMask = !p.hasClusterVersion(core.ClusterVersion5)
	return credentials
}

// authorizeNameChange checks that the caller may add, remove or replace the name of target.
func (p *planner) authorizeNameChange(target entry) error {
	caller, directory := p.getCaller(), target.parent.getPermissions()
	if !caller.HasAccess(directory, unix.W_OK|unix.X_OK) {
		return newEntryError(core.KindPermission, target.link, "is in a directory that the caller has no permission to change")
	}
	if target.child != nil && caller.IsDeniedByStickyBit(directory, target.child.getPermissions()) {
		return newEntryError(core.KindNotPermitted, target.link, "belongs to another user and is in a sticky directory")
	}
	return nil
}

func (p *planner) authorizeMove(m move) error {
	for _, target := range []entry{m.from, m.to} {
		if err := p.authorizeNameChange(target); err != nil {
			return err
		}
	}
	if node := m.from.child; node.isDirectory() && m.changesParent() && !p.getCaller().HasAccess(node.getPermissions(), unix.W_OK) {
		return newEntryError(core.KindPermission, m.from.link, "is a directory that the caller has no permission to move")
	}
	return nil
}

// authorizeAttributes lets any user clear setuid and setgid, as a write through an open descriptor does.
func (p *planner) authorizeAttributes(node *inode, change *pb.AttributeChange) error {
	caller, permissions := p.getCaller(), node.getPermissions()
	changed := &pb.Inode{Mode: node.Mode, Uid: node.Uid, Gid: node.Gid, Xattrs: node.Xattrs}
	if change == nil || caller.IsOwner(permissions) {
		return nil
	}
	if err := cmp.Or(core.CheckXattrCount(change, p.loadSettings().Format), core.ApplyAttributes(changed, change)); err != nil {
		return err
	}
	permissions.Mode &= changed.Mode | ^uint32(unix.S_ISUID|unix.S_ISGID)
	if !core.HaveEqualPermissions(permissions, changed) {
		return core.Errorf(core.KindNotPermitted, "inode %d belongs to uid %d, so uid %d cannot change its permissions", node.id, node.Uid, caller.UID)
	}
	needsWriteAccess := change.AccessTime != nil || change.ModifyTime != nil || proto.Size(selectNonOwnerAttributes(proto.CloneOf(change))) > 0
	if needsWriteAccess && !caller.HasAccess(permissions, unix.W_OK) {
		return core.Errorf(core.KindPermission, "uid %d has no write permission for inode %d", caller.UID, node.id)
	}
	return nil
}
