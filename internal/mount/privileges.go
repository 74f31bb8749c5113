package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// newPrivilegeRemoval returns the change that clears setuid and setgid after a
// write or a change of owner.
func (fs *fileSystem) newPrivilegeRemoval(caller fuse.Caller, inode *pb.Inode) *pb.AttributeChange {
	if inode.GetMode()&(syscall.S_ISUID|syscall.S_ISGID) != 0 {
		if mode := fs.getCredentials(caller).RemovePrivileges(inode); mode != inode.GetMode() {
			return &pb.AttributeChange{Mode: &mode}
		}
	}
	return &pb.AttributeChange{}
}

func (fs *fileSystem) removePrivileges(caller fuse.Caller, n *node) error {
	var mode uint32
	if fs.runLocked(func() { mode = n.getAttributes().GetMode() }); mode&(syscall.S_ISUID|syscall.S_ISGID) == 0 {
		return nil
	}
	err := fs.applyAttributeChange(fs.ctx, caller, n, func(inode *pb.Inode) (*pb.AttributeChange, error) { return fs.newPrivilegeRemoval(caller, inode), nil })
	if core.GetKind(err) == core.KindNotPermitted { // Another client has changed the mode. The commit clears the present bits.
		return nil
	}
	return err
}

// removePrivilegesUnlessRoot precedes the changes whose requests have no flag that says whether to remove them.
func (fs *fileSystem) removePrivilegesUnlessRoot(caller fuse.Caller, n *node) error {
	if caller.Uid == 0 && !fs.endpoint.Identity().RootSquash {
		return nil
	}
	return fs.removePrivileges(caller, n)
}
