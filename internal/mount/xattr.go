package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (fs *fileSystem) GetXAttr(_ <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	n := fs.getNode(header.NodeId)
	maxAge := n.getMaxAttributeAge()
	if name == core.AccessACLName {
		maxAge = cacheTimeout // Path walks ask for it, and validateAncestors checks it.
	}
	inode, err := fs.refreshAttributes(header.Pid, n, maxAge)
	if err != nil {
		return 0, fs.reportError(header.Pid, "getxattr", n, err)
	}
	return permission.ReplyWithXattr(inode, name, destination)
}

func (fs *fileSystem) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, destination []byte) (uint32, fuse.Status) {
	n := fs.getNode(header.NodeId)
	inode, err := fs.refreshAttributes(header.Pid, n, n.getMaxAttributeAge())
	if err != nil {
		return 0, fs.reportError(header.Pid, "listxattr", n, err)
	}
	return permission.ReplyWithXattrNames(inode, header.Uid, destination)
}

func (fs *fileSystem) SetXAttr(_ <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return fs.changeAttributes(input.Caller, fs.getNode(input.NodeId), func(inode *pb.Inode) (*pb.AttributeChange, error) {
		return permission.NewXattrChange(inode, input, name, value)
	})
}

func (fs *fileSystem) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.changeAttributes(header.Caller, fs.getNode(header.NodeId), func(inode *pb.Inode) (*pb.AttributeChange, error) {
		return permission.NewXattrRemoval(inode, name), nil
	})
}
