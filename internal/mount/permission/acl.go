// Package permission has the POSIX rules that the kernel leaves to a FUSE file system. It keeps no state.
//
// The kernel checks permissions, against every group of the caller. The file
// system inherits groups and ACLs, and keeps the mode and the access ACL in step.
package permission

import (
	"bytes"
	"encoding/binary"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Bits masks the permissions of the owner, the group and others in a mode.
const Bits = 0o777

// acl is a POSIX ACL.
type acl struct {
	encoded []byte
	// classes point into encoded, at the permissions that correspond to the
	// other, group and owner bits of the mode, in that order.
	classes [3]*byte
	hasMask bool // Otherwise the mode alone expresses the ACL.
}

// parseACL decodes a copy of encoded.
func parseACL(encoded []byte) (*acl, error) {
	if len(encoded)%core.ACLEntrySize != core.ACLHeaderSize || binary.LittleEndian.Uint32(encoded) != core.ACLVersion {
		return nil, core.Errorf(core.KindInvalid, "value of %d bytes is not a version %d ACL", len(encoded), core.ACLVersion)
	}
	parsed := &acl{encoded: bytes.Clone(encoded)}
	for entry := range slices.Chunk(parsed.encoded[core.ACLHeaderSize:], core.ACLEntrySize) {
		switch tag := binary.LittleEndian.Uint16(entry); {
		case tag == core.ACLTagOther:
			parsed.classes[0] = &entry[core.ACLPermissionOffset]
		case tag == core.ACLTagMask || tag == core.ACLTagGroup && !parsed.hasMask:
			parsed.classes[1], parsed.hasMask = &entry[core.ACLPermissionOffset], tag == core.ACLTagMask
		case tag == core.ACLTagOwner:
			parsed.classes[2] = &entry[core.ACLPermissionOffset]
		}
	}
	if slices.Contains(parsed.classes[:], nil) {
		return nil, core.Errorf(core.KindInvalid, "ACL %x lacks an entry for the owner, the group or others", encoded)
	}
	return parsed, nil
}

func (a *acl) getPermissions() uint32 {
	var mode uint32
	for index, class := range a.classes {
		mode |= uint32(*class&7) << (3 * index)
	}
	return mode
}

// addToChange makes change set mode, and a as the access ACL with mode's permissions.
func (a *acl) addToChange(change *pb.AttributeChange, mode uint32) {
	change.Mode = &mode
	for index, class := range a.classes {
		*class = byte(mode >> (3 * index) & 7)
	}
	if a.hasMask {
		change.SetXattrs = append(change.SetXattrs, &pb.Xattr{Name: []byte(core.AccessACLName), Value: a.encoded})
	}
}

// AddModeChange makes change implement chmod on inode.
func AddModeChange(change *pb.AttributeChange, inode *pb.Inode, mode uint32) error {
	change.Mode = &mode
	encoded, exists := core.GetXattrValue(inode, core.AccessACLName)
	if !exists {
		return nil
	}
	accessACL, err := parseACL(encoded)
	if err == nil {
		accessACL.addToChange(change, mode)
	}
	return err
}

// NewAccessACLChange returns the change that sets the access ACL of inode.
func NewAccessACLChange(inode *pb.Inode, encoded []byte, clearSetgid bool) (*pb.AttributeChange, error) {
	accessACL, err := parseACL(encoded)
	if err != nil {
		return nil, err
	}
	mode := inode.GetMode()&^Bits | accessACL.getPermissions()
	if clearSetgid {
		mode &^= syscall.S_ISGID
	}
	change := &pb.AttributeChange{}
	if !accessACL.hasMask {
		change.RemoveXattrs = [][]byte{[]byte(core.AccessACLName)}
	}
	accessACL.addToChange(change, mode)
	return change, nil
}

// NewInitialAttributes returns the attributes of an inode that creator makes in
// parent. mode includes the file type.
func NewInitialAttributes(parent *pb.Inode, creator fuse.Owner, mode, umask uint32) (*pb.AttributeChange, error) {
	fileType := mode & syscall.S_IFMT
	mode &= core.ModeMask
	if parent.GetMode()&syscall.S_ISGID != 0 {
		creator.Gid = parent.GetGid()
		if fileType == syscall.S_IFDIR {
			mode |= syscall.S_ISGID
		}
	}
	change := &pb.AttributeChange{Uid: &creator.Uid, Gid: &creator.Gid, Mode: new(mode &^ umask)}
	encoded, exists := core.GetXattrValue(parent, core.DefaultACLName)
	if !exists || fileType == syscall.S_IFLNK {
		return change, nil
	}
	inherited, err := parseACL(encoded)
	if err != nil {
		return nil, err
	}
	// A default ACL replaces the umask.
	inherited.addToChange(change, mode&^Bits|mode&inherited.getPermissions())
	if fileType == syscall.S_IFDIR {
		change.SetXattrs = append(change.SetXattrs, &pb.Xattr{Name: []byte(core.DefaultACLName), Value: encoded})
	}
	return change, nil
}

// ModeByFileType has the S_IFMT bits of each type.
var ModeByFileType = map[pb.FileType]uint32{
	pb.FileType_FILE_TYPE_REGULAR:   syscall.S_IFREG,
	pb.FileType_FILE_TYPE_DIRECTORY: syscall.S_IFDIR,
	pb.FileType_FILE_TYPE_SYMLINK:   syscall.S_IFLNK,
	pb.FileType_FILE_TYPE_FIFO:      syscall.S_IFIFO,
	pb.FileType_FILE_TYPE_SOCKET:    syscall.S_IFSOCK,
}
