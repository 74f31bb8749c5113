package core

import (
	"bytes"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/proto/pb"
)

// The xattrs that hold POSIX ACLs.
const (
	AccessACLName  = "system.posix_acl_access"
	DefaultACLName = "system.posix_acl_default"
)

// The layout of an ACL, from <linux/posix_acl_xattr.h>: a version, then entries
// of a 16-bit tag, 16-bit permissions and a 32-bit ID, all little-endian.
const (
	ACLVersion          = 2
	ACLHeaderSize       = 4
	ACLEntrySize        = 8
	ACLPermissionOffset = 2
	aclIDOffset         = 4

	ACLTagOwner      = 0x01
	ACLTagNamedUser  = 0x02
	ACLTagGroup      = 0x04
	ACLTagNamedGroup = 0x08
	ACLTagMask       = 0x10
	ACLTagOther      = 0x20
)

// IsACLName reports whether the xattr called name holds an ACL.
func IsACLName(name string) bool { return name == AccessACLName || name == DefaultACLName }

// GetXattrValue returns the value of the xattr called name.
func GetXattrValue(inode *pb.Inode, name string) (value []byte, exists bool) {
	if index, exists := findXattr(inode.GetXattrs(), []byte(name)); exists {
		return inode.Xattrs[index].GetValue(), true
	}
	return nil, false
}

// HaveEqualPermissions compares the mode, owner, group and ACLs.
func HaveEqualPermissions(a, b *pb.Inode) bool {
	for _, name := range []string{AccessACLName, DefaultACLName} {
		aclOfA, _ := GetXattrValue(a, name)
		aclOfB, _ := GetXattrValue(b, name)
		if !bytes.Equal(aclOfA, aclOfB) {
			return false
		}
	}
	return a.GetMode() == b.GetMode() && a.GetUid() == b.GetUid() && a.GetGid() == b.GetGid()
}

// Credentials identify a user, for the permission checks that no kernel can make, such as those of deleted files.
// The zero value is root.
type Credentials struct {
	UID  uint32
	GIDs []uint32
	// PrivilegedUIDs are the owners whose files this user may treat as root does, by a capability.
	PrivilegedUIDs []*pb.UidRange
	// AppliesEmptyACLMask selects the check of an owner site below cluster version 5. Linux ignores an ACL with an empty mask.
	AppliesEmptyACLMask bool
}

// Encode returns the wire form of c.
func (c Credentials) Encode() *pb.Credentials {
	return &pb.Credentials{Uid: c.UID, Gids: c.GIDs, PrivilegedUids: c.PrivilegedUIDs}
}

// DecodeCredentials is the inverse of Credentials.Encode. It returns root for nil.
func DecodeCredentials(encoded *pb.Credentials) Credentials {
	return Credentials{UID: encoded.GetUid(), GIDs: encoded.GetGids(), PrivilegedUIDs: encoded.GetPrivilegedUids()}
}

// CanLink reports whether the kernel lets c link inode, even under fs.protected_hardlinks.
func (c Credentials) CanLink(inode *pb.Inode) bool {
	isPlainFile := inode.GetType() == pb.FileType_FILE_TYPE_REGULAR && inode.GetMode()&(unix.S_ISUID|unix.S_ISGID) == 0
	return inode.GetLinkCount() > 0 && (c.IsOwner(inode) || isPlainFile && c.HasAccess(inode, unix.R_OK|unix.W_OK))
}

// RemovePrivileges returns the mode of inode without the setuid and setgid bits that a write or a change of owner by c clears.
func (c Credentials) RemovePrivileges(inode *pb.Inode) uint32 {
	mode := inode.GetMode() &^ unix.S_ISUID
	if mode&unix.S_IXGRP != 0 || (c.UID != 0 && !slices.Contains(c.GIDs, inode.GetGid())) {
		mode &^= unix.S_ISGID
	}
	return mode
}

func (c Credentials) isPrivileged(inode *pb.Inode) bool {
	return c.UID == 0 || slices.ContainsFunc(c.PrivilegedUIDs, func(uids *pb.UidRange) bool {
		return inode.GetUid() >= uids.GetFirst() && inode.GetUid()-uids.GetFirst() < uids.GetCount()
	})
}

// IsOwner reports whether c is privileged or the owner of inode.
func (c Credentials) IsOwner(inode *pb.Inode) bool {
	return c.UID == inode.GetUid() || c.isPrivileged(inode)
}

// IsDeniedByStickyBit reports whether directory is sticky, and c therefore may not remove or rename child.
func (c Credentials) IsDeniedByStickyBit(directory, child *pb.Inode) bool {
	return directory.GetMode()&unix.S_ISVTX != 0 && !c.IsOwner(directory) && !c.IsOwner(child)
}

// HasAccess reports whether the mode and the ACL of inode grant c all of access, a mask as in access(2).
func (c Credentials) HasAccess(inode *pb.Inode, access uint32) bool {
	isGranted := func(permissions uint32) bool { return permissions&access == access }
	if c.IsOwner(inode) {
		return c.isPrivileged(inode) || isGranted(inode.GetMode()>>6)
	}
	groupBits := inode.GetMode() >> 3 // With an ACL, these are its mask.
	acl, _ := GetXattrValue(inode, AccessACLName)
	if len(acl)%ACLEntrySize != ACLHeaderSize || inode.GetMode()&unix.S_IRWXG == 0 && !c.AppliesEmptyACLMask {
		if slices.Contains(c.GIDs, inode.GetGid()) {
			return isGranted(groupBits)
		}
		return isGranted(inode.GetMode())
	}
	isInAnyGroup := false
	for entry := range slices.Chunk(acl[ACLHeaderSize:], ACLEntrySize) { // Users precede groups.
		tag, id := binary.LittleEndian.Uint16(entry), binary.LittleEndian.Uint32(entry[aclIDOffset:])
		permissions := uint32(entry[ACLPermissionOffset]) & groupBits
		switch {
		case tag == ACLTagNamedUser && id == c.UID:
			return isGranted(permissions)
		case tag == ACLTagGroup && slices.Contains(c.GIDs, inode.GetGid()), tag == ACLTagNamedGroup && slices.Contains(c.GIDs, id):
			if isGranted(permissions) {
				return true
			}
			isInAnyGroup = true
		}
	}
	return !isInAnyGroup && isGranted(inode.GetMode())
}

// NewPermissionChange returns the change that gives any inode the mode, owner, group and ACLs of source.
func NewPermissionChange(source *pb.Inode) *pb.AttributeChange {
	change := &pb.AttributeChange{Mode: new(source.GetMode()), Uid: new(source.GetUid()), Gid: new(source.GetGid())}
	for _, name := range []string{AccessACLName, DefaultACLName} {
		if value, exists := GetXattrValue(source, name); exists {
			change.SetXattrs = append(change.SetXattrs, &pb.Xattr{Name: []byte(name), Value: value})
		} else {
			change.RemoveXattrs = append(change.RemoveXattrs, []byte(name))
		}
	}
	return change
}
