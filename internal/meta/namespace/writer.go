package namespace

import (
	"bytes"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// authorizeCommit checks request.Writer against what a commit by name changes, and returns
// the part of request.Attributes that this user may apply to an existing file.
func (p *planner) authorizeCommit(request *pb.CommitFile, target entry) (*pb.AttributeChange, error) {
	user, node := core.DecodeCredentials(request.Writer.GetCredentials()), target.child
	switch {
	case user.UID == 0 || request.Link == nil || !p.hasClusterVersion(core.ClusterVersion4):
	case node == nil:
		if !user.HasAccess(target.parent.getPermissions(), request.Writer.DirectoryAccess) {
			return nil, newEntryError(core.KindPermission, target.link, "was removed, and the writer has no permission to create it")
		}
	case node.id == request.Inode || user.IsOwner(node.getPermissions()):
	case !user.HasAccess(node.getPermissions(), request.Writer.Access):
		return nil, newEntryError(core.KindPermission, target.link, "is now another user's file, which the writer has no permission to open")
	default:
		return selectNonOwnerAttributes(request, node), nil
	}
	return request.Attributes, nil
}

// selectNonOwnerAttributes keeps the user xattrs, which need only write access. New content clears setuid and setgid.
func selectNonOwnerAttributes(request *pb.CommitFile, node *inode) *pb.AttributeChange {
	requiresOwner := func(name []byte) bool { return !bytes.HasPrefix(name, []byte("user.")) }
	change := &pb.AttributeChange{
		SetXattrs:    slices.DeleteFunc(slices.Clone(request.Attributes.GetSetXattrs()), func(xattr *pb.Xattr) bool { return requiresOwner(xattr.Name) }),
		RemoveXattrs: slices.DeleteFunc(slices.Clone(request.Attributes.GetRemoveXattrs()), requiresOwner),
	}
	if request.Mode != pb.CommitMode_COMMIT_MODE_CREATE_OR_JOIN {
		change.Mode = new(core.RemovePrivileges(node.Mode))
	}
	return change
}
