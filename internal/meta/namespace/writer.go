package namespace

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// authorizeCommit checks request.Writer against what a commit by name changes, and returns
// the part of request.Attributes that this user may apply to an existing file.
func (p *planner) authorizeCommit(request *pb.CommitFile, target entry) (*pb.AttributeChange, error) {
	user, node := core.DecodeCredentials(request.Writer.GetCredentials()), target.child
	change := cmp.Or(proto.CloneOf(request.Attributes), &pb.AttributeChange{})
	switch {
	case user.UID == 0 || !p.hasClusterVersion(core.ClusterVersion4):
		return request.Attributes, nil
	case node == nil:
		if !user.HasAccess(target.parent.getPermissions(), request.Writer.DirectoryAccess) {
			return nil, newEntryError(core.KindPermission, target.link, "was removed, and the writer has no permission to create it")
		}
		return request.Attributes, nil
	case node.id == request.Inode || user.IsOwner(node.getPermissions()):
	case !user.HasAccess(node.getPermissions(), request.Writer.Access):
		return nil, newEntryError(core.KindPermission, target.link, "is now another user's file, which the writer has no permission to open")
	default:
		change = selectNonOwnerAttributes(change)
	}
	// The mount clears only the bits that it knows of, and another client may have set them since the open.
	changesContent := request.Mode == pb.CommitMode_COMMIT_MODE_REPLACE || request.Version.Size > 0
	// An intermediate save may have carried the owner's chmod, and the close repeats its content.
	mayFollowOwnChmod := node.FirstDisposableVersion != 0 && user.IsOwner(node.getPermissions())
	if mode := user.RemovePrivileges(node.getPermissions()); changesContent && !mayFollowOwnChmod && change.Mode == nil && mode != node.Mode {
		change.Mode = &mode
	}
	if proto.Size(change) == 0 {
		change = nil
	}
	return change, nil
}

// selectNonOwnerAttributes keeps the user xattrs of change, which need only write access.
func selectNonOwnerAttributes(change *pb.AttributeChange) *pb.AttributeChange {
	requiresOwner := func(name []byte) bool { return !bytes.HasPrefix(name, []byte("user.")) }
	return &pb.AttributeChange{
		SetXattrs:    slices.DeleteFunc(change.SetXattrs, func(xattr *pb.Xattr) bool { return requiresOwner(xattr.Name) }),
		RemoveXattrs: slices.DeleteFunc(change.RemoveXattrs, requiresOwner),
	}
}
