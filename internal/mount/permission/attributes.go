package permission

import (
	"bytes"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file converts attributes from FUSE requests, and to their replies.

// FindFileType returns the type in the S_IFMT bits of mode. That of a device is unspecified.
func FindFileType(mode uint32) pb.FileType {
	for fileType, typeMode := range ModeByFileType {
		if typeMode == mode&syscall.S_IFMT {
			return fileType
		}
	}
	return pb.FileType_FILE_TYPE_UNSPECIFIED
}

// ConvertAttributes omits the size of a regular file.
func ConvertAttributes(id core.InodeID, inode *pb.Inode) fuse.Attr {
	converted := fuse.Attr{
		Ino:   uint64(id),
		Size:  uint64(len(inode.GetSymlinkTarget())),
		Mode:  ModeByFileType[inode.GetType()] | inode.GetMode(),
		Nlink: inode.GetLinkCount(),
		Owner: fuse.Owner{Uid: inode.GetUid(), Gid: inode.GetGid()},
	}
	converted.SetTimes(new(time.Unix(0, inode.GetAccessTime())), new(time.Unix(0, inode.GetModifyTime())), new(time.Unix(0, inode.GetChangeTime())))
	return converted
}

// AddRequestedChange makes change set the owner, times and mode that input has.
func AddRequestedChange(change *pb.AttributeChange, inode *pb.Inode, input *fuse.SetAttrIn) error {
	if uid, ok := input.GetUID(); ok {
		change.Uid = &uid
	}
	if gid, ok := input.GetGID(); ok {
		change.Gid = &gid
	}
	if input.Valid&fuse.FATTR_ATIME != 0 {
		change.AccessTime = new(core.ConvertToNanoseconds(int64(input.Atime), int64(input.Atimensec)))
	}
	if input.Valid&fuse.FATTR_MTIME != 0 {
		change.ModifyTime = new(core.ConvertToNanoseconds(int64(input.Mtime), int64(input.Mtimensec)))
	}
	if mode, ok := input.GetMode(); ok {
		return AddModeChange(change, inode, mode)
	}
	return nil
}

// NewXattrChange returns the change that implements a SETXATTR request on inode.
func NewXattrChange(inode *pb.Inode, input *fuse.SetXAttrIn, name string, value []byte) (*pb.AttributeChange, error) {
	if name == core.AccessACLName {
		return NewAccessACLChange(inode, value, input.SetXAttrFlags&fuse.SETXATTR_ACL_KILL_SGID != 0)
	}
	change := &pb.AttributeChange{SetXattrs: []*pb.Xattr{{Name: []byte(name), Value: bytes.Clone(value)}}}
	switch {
	case input.Flags&unix.XATTR_CREATE != 0:
		change.XattrCondition = pb.XattrCondition_XATTR_CONDITION_ABSENT
	case input.Flags&unix.XATTR_REPLACE != 0:
		change.XattrCondition = pb.XattrCondition_XATTR_CONDITION_PRESENT
	}
	return change, nil
}

// NewXattrRemoval returns the change that implements a REMOVEXATTR request on inode.
func NewXattrRemoval(inode *pb.Inode, name string) *pb.AttributeChange {
	change := &pb.AttributeChange{RemoveXattrs: [][]byte{[]byte(name)}}
	if !core.IsACLName(name) {
		change.XattrCondition = pb.XattrCondition_XATTR_CONDITION_PRESENT
	} else if _, exists := core.GetXattrValue(inode, name); !exists {
		change.RemoveXattrs = nil
	}
	return change
}

const selinuxLabelName = "security.selinux"

// ReplyWithXattr answers a GETXATTR request.
func ReplyWithXattr(inode *pb.Inode, name string, destination []byte) (uint32, fuse.Status) {
	value, exists := core.GetXattrValue(inode, name)
	if !exists && name == selinuxLabelName {
		return 0, fuse.ENOTSUP // As from any file system without labels. ls -l then stops asking, which saves two requests per file.
	} else if !exists {
		return 0, fuse.ENODATA
	}
	return copyXattrReply(destination, value)
}

// ReplyWithXattrNames answers a LISTXATTR request of the user uid.
func ReplyWithXattrNames(inode *pb.Inode, uid uint32, destination []byte) (uint32, fuse.Status) {
	var names []byte
	for _, xattr := range inode.GetXattrs() {
		if uid == 0 || !bytes.HasPrefix(xattr.GetName(), []byte("trusted.")) {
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
