package mount

import (
	"bytes"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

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
	return replyWithXattr(inode, name, destination)
}

func replyWithXattr(inode *pb.Inode, name string, destination []byte) (uint32, fuse.Status) {
	value, exists := core.GetXattrValue(inode, name)
	if !exists {
		return 0, fuse.ENODATA
	}
	return copyXattrReply(destination, value)
}

func (fs *fileSystem) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, destination []byte) (uint32, fuse.Status) {
	n := fs.getNode(header.NodeId)
	inode, err := fs.refreshAttributes(header.Pid, n, n.getMaxAttributeAge())
	if err != nil {
		return 0, fs.reportError(header.Pid, "listxattr", n, err)
	}
	var names []byte
	for _, xattr := range inode.GetXattrs() {
		if header.Uid == 0 || !bytes.HasPrefix(xattr.GetName(), []byte("trusted.")) {
			names = append(append(names, xattr.GetName()...), 0)
		}
	}
	return copyXattrReply(destination, names)
}

func copyXattrReply(destination, value []byte) (uint32, fuse.Status) {
	if copy(destination, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}

func (fs *fileSystem) SetXAttr(_ <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return fs.changeAttributes(input.Caller, fs.getNode(input.NodeId), func(inode *pb.Inode) (*pb.AttributeChange, error) {
		if name == core.AccessACLName {
			return permission.NewAccessACLChange(inode, value, input.SetXAttrFlags&fuse.SETXATTR_ACL_KILL_SGID != 0)
		}
		change := &pb.AttributeChange{SetXattrs: []*pb.Xattr{{Name: []byte(name), Value: bytes.Clone(value)}}}
		switch {
		case input.Flags&unix.XATTR_CREATE != 0:
			change.XattrCondition = pb.XattrCondition_XATTR_CONDITION_ABSENT
		case input.Flags&unix.XATTR_REPLACE != 0:
			change.XattrCondition = pb.XattrCondition_XATTR_CONDITION_PRESENT
		}
		return change, nil
	})
}

func (fs *fileSystem) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.changeAttributes(header.Caller, fs.getNode(header.NodeId), func(inode *pb.Inode) (*pb.AttributeChange, error) {
		change := &pb.AttributeChange{RemoveXattrs: [][]byte{[]byte(name)}}
		if !core.IsACLName(name) {
			change.XattrCondition = pb.XattrCondition_XATTR_CONDITION_PRESENT
		} else if _, exists := core.GetXattrValue(inode, name); !exists {
			change.RemoveXattrs = nil
		}
		return change, nil
	})
}
