package namespace

import (
	"bytes"
	"cmp"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// authorizeCommit checks request.Writers against what the commit changes, and returns
// the part of request.Attributes that these users may apply to an existing file.
func (p *planner) authorizeCommit(request *pb.CommitFile, target entry) (*pb.AttributeChange, error) {
	if len(request.Writers) == 0 || !p.hasClusterVersion(core.ClusterVersion4) {
		return request.Attributes, nil
	}
	if target.child == nil {
		return request.Attributes, p.authorizeCreation(request.Writers, target)
	}
	node, change := target.child, cmp.Or(proto.CloneOf(request.Attributes), &pb.AttributeChange{})
	permissions := node.getPermissions()
	changesContent := request.Mode == pb.CommitMode_COMMIT_MODE_REPLACE || request.Version.Size > 0
	mode := node.Mode
	for _, writer := range request.Writers {
		user, hasOpened := p.decodeCredentials(writer.GetCredentials()), writer.GetAccess() != 0
		switch {
		case user.IsOwner(permissions), hasOpened && node.id == cmp.Or(writer.GetCheckedInode(), request.Inode):
		case !user.HasAccess(permissions, writer.GetAccess()):
			return nil, newEntryError(core.KindPermission, target.link, "is now another user's file, which the writer has no permission to open")
		case user.HasAccess(permissions, unix.W_OK):
			change = selectNonOwnerAttributes(change)
		default:
			change = &pb.AttributeChange{}
		}
		// An intermediate save may have carried the owner's chmod, and the close repeats its content.
		mayFollowOwnChmod := node.FirstDisposableVersion != 0 && user.IsOwner(permissions)
		// The mount clears only the bits that it knows of, and another client may have set them since the open.
		if changesContent && hasOpened && user.UID != 0 && !mayFollowOwnChmod {
			mode &= user.RemovePrivileges(permissions)
		}
	}
	if change.Mode == nil && mode != node.Mode {
		change.Mode = &mode
	}
	if proto.Size(change) == 0 {
		change = nil
	}
	return change, nil
}

// authorizeCreation needs one writer who may create the name. The file gets the permissions of the one that they all opened.
func (p *planner) authorizeCreation(writers []*pb.Writer, target entry) error {
	for _, writer := range writers {
		if writer.GetAccess() != 0 && p.decodeCredentials(writer.GetCredentials()).HasAccess(target.parent.getPermissions(), writer.GetDirectoryAccess()) {
			return nil
		}
	}
	return newEntryError(core.KindPermission, target.link, "was removed, and the writer has no permission to create it")
}

// selectNonOwnerAttributes keeps the user xattrs of change, which need only write access.
func selectNonOwnerAttributes(change *pb.AttributeChange) *pb.AttributeChange {
	requiresOwner := func(name []byte) bool { return !bytes.HasPrefix(name, []byte("user.")) }
	return &pb.AttributeChange{
		SetXattrs:    slices.DeleteFunc(change.SetXattrs, func(xattr *pb.Xattr) bool { return requiresOwner(xattr.Name) }),
		RemoveXattrs: slices.DeleteFunc(change.RemoveXattrs, requiresOwner),
	}
}
