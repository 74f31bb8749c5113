package mount

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

const nobodyID = 65534

var nobody = core.Credentials{UID: nobodyID, GIDs: []uint32{nobodyID}}

func (fs *fileSystem) isSquashed(caller fuse.Caller) bool {
	return caller.Uid == nobodyID && fs.endpoint.Identity().RootSquash
}

// getCredentials returns the user and the groups of a request that has passed any rootSquasher.
func (fs *fileSystem) getCredentials(caller fuse.Caller) core.Credentials {
	if fs.isSquashed(caller) {
		return nobody
	}
	return core.Credentials{UID: caller.Uid, GIDs: append(proc.ReadGroups(caller.Pid), caller.Gid)}
}

// rootSquasher treats root as the user nobody. The kernel lets root pass every permission check, so it repeats them.
type rootSquasher struct{ intentFilter }

func (fs *fileSystem) newRequestHandler() fuse.RawFileSystem {
	if fs.endpoint.Identity().RootSquash {
		return rootSquasher{intentFilter{fs}}
	}
	return intentFilter{fs}
}

// squashCaller reports whether header came from root, other than from the mount itself, and makes it nobody's.
func squashCaller(header *fuse.InHeader) bool {
	if header.Uid != 0 || int(proc.GetProcessID(header.Pid)) == os.Getpid() {
		return false
	}
	header.Owner = fuse.Owner{Uid: nobodyID, Gid: nobodyID}
	return true
}

func (s rootSquasher) getInode(nodeID uint64) (inode *pb.Inode) {
	n := s.getNode(nodeID)
	s.runLocked(func() { inode = n.getAttributes() })
	return inode
}

func (s rootSquasher) hasAccess(nodeID uint64, access uint32) bool {
	n := s.getNode(nodeID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return n.allowsNobody(access)
}

// needsSquashedLookupLocked reports whether each walk to child, which is nil for a missing name, must reach rootSquasher.Lookup.
// Root passes any cached entry, and allowsNobody checks only the name of a file that was looked up last.
func (fs *fileSystem) needsSquashedLookupLocked(parent, child *node) bool {
	isHardLinked := child != nil && child.directory == nil && child.attributes.GetLinkCount() > 1
	return fs.endpoint.Identity().RootSquash && (isHardLinked || !parent.allowsNobody(unix.X_OK))
}

// allowsNobody also checks the ancestors, whose entries the kernel may have cached for another user.
func (n *node) allowsNobody(access uint32) bool {
	for depth := 0; n != nil && depth <= core.MaxDirectoryDepth; n, access, depth = n.parent, unix.X_OK, depth+1 {
		if !nobody.HasAccess(n.getAttributes(), access) {
			return false
		}
	}
	return true
}

// runIfAllowed calls operation unless header is root's and nobody lacks access to its node.
func (s rootSquasher) runIfAllowed(header *fuse.InHeader, access uint32, operation func() fuse.Status) fuse.Status {
	if squashCaller(header) && !s.hasAccess(header.NodeId, access) {
		return fuse.EACCES
	}
	return operation()
}

// checkRemovable applies the rules for removing or replacing a name.
func (s rootSquasher) checkRemovable(directoryID uint64, name string) fuse.Status {
	if !s.hasAccess(directoryID, unix.W_OK|unix.X_OK) {
		return fuse.EACCES
	}
	if directory := s.getInode(directoryID); directory.GetMode()&syscall.S_ISVTX == 0 || nobody.IsOwner(directory) {
		return fuse.OK
	}
	entry, err := s.client.Lookup(s.ctx, s.getNode(directoryID).getChildLink(name))
	if core.IsNotFound(err) || err == nil && nobody.IsOwner(entry.Inode) {
		return fuse.OK
	}
	return fuse.EPERM
}

func (s rootSquasher) removeIfAllowed(header *fuse.InHeader, name string, remove func() fuse.Status) fuse.Status {
	if squashCaller(header) {
		if status := s.checkRemovable(header.NodeId, name); !status.Ok() {
			return status
		}
	}
	return remove()
}

func (s rootSquasher) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return s.runIfAllowed(header, unix.X_OK, func() fuse.Status { return s.intentFilter.Lookup(cancel, header, name, out) })
}

func (s rootSquasher) Open(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return s.runIfAllowed(&input.InHeader, getOpenAccess(input.Flags), func() fuse.Status { return s.intentFilter.Open(cancel, input, out) })
}

func (s rootSquasher) OpenDir(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return s.runIfAllowed(&input.InHeader, unix.R_OK, func() fuse.Status { return s.intentFilter.OpenDir(cancel, input, out) })
}

func (s rootSquasher) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return s.runIfAllowed(&input.InHeader, unix.W_OK|unix.X_OK, func() fuse.Status { return s.intentFilter.Create(cancel, input, name, out) })
}

func (s rootSquasher) Mkdir(cancel <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return s.runIfAllowed(&input.InHeader, unix.W_OK|unix.X_OK, func() fuse.Status { return s.intentFilter.Mkdir(cancel, input, name, out) })
}

func (s rootSquasher) Mknod(cancel <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return s.runIfAllowed(&input.InHeader, unix.W_OK|unix.X_OK, func() fuse.Status { return s.intentFilter.Mknod(cancel, input, name, out) })
}

func (s rootSquasher) Symlink(cancel <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return s.runIfAllowed(header, unix.W_OK|unix.X_OK, func() fuse.Status { return s.intentFilter.Symlink(cancel, header, target, name, out) })
}

// mayLink follows fs.protected_hardlinks.
func (s rootSquasher) mayLink(sourceID uint64) bool {
	source := s.getInode(sourceID)
	return nobody.IsOwner(source) || nobody.CanLink(source) && s.hasAccess(sourceID, unix.F_OK)
}

func (s rootSquasher) Link(cancel <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	if squashCaller(&input.InHeader) && (!s.mayLink(input.Oldnodeid) || !s.hasAccess(input.NodeId, unix.W_OK|unix.X_OK)) {
		return fuse.EACCES
	}
	return s.intentFilter.Link(cancel, input, name, out)
}

func (s rootSquasher) Unlink(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return s.removeIfAllowed(header, name, func() fuse.Status { return s.intentFilter.Unlink(cancel, header, name) })
}

func (s rootSquasher) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return s.removeIfAllowed(header, name, func() fuse.Status { return s.intentFilter.Rmdir(cancel, header, name) })
}

func (s rootSquasher) Rename(cancel <-chan struct{}, input *fuse.RenameIn, name, newName string) fuse.Status {
	if squashCaller(&input.InHeader) {
		if status := cmp.Or(s.checkRemovable(input.NodeId, name), s.checkRemovable(input.Newdir, newName)); !status.Ok() {
			return status
		}
		isExchange := input.Flags&unix.RENAME_EXCHANGE != 0
		if input.NodeId != input.Newdir && (!s.mayChangeParent(input.NodeId, name) || isExchange && !s.mayChangeParent(input.Newdir, newName)) {
			return fuse.EACCES
		}
	}
	return s.intentFilter.Rename(cancel, input, name, newName)
}

// mayChangeParent requires write permission on a subdirectory, because its ".." changes.
func (s rootSquasher) mayChangeParent(directoryID uint64, name string) bool {
	child := s.findSubdirectory(entryRequest{parent: s.getNode(directoryID), name: name})
	return child == nil || s.hasAccess(child.id, unix.W_OK)
}

func (s rootSquasher) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	switch {
	case !squashCaller(&input.InHeader):
	case input.Valid&(fuse.FATTR_SIZE|fuse.FATTR_FH) == fuse.FATTR_SIZE && !s.hasAccess(input.NodeId, unix.W_OK):
		return fuse.EACCES
	case !s.allowsAttributes(input):
		return fuse.EPERM
	}
	return s.intentFilter.SetAttr(cancel, input, out)
}

func (s rootSquasher) allowsAttributes(input *fuse.SetAttrIn) bool {
	inode := s.getInode(input.NodeId)
	const touchFlags = fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME // With the writeback cache, the kernel omits FATTR_MTIME_NOW.
	uid, setsUID := input.GetUID()
	gid, setsGID := input.GetGID()
	switch {
	case setsUID && uid != inode.GetUid(), setsGID && gid != inode.GetGid() && gid != nobodyID:
		return false
	case nobody.IsOwner(inode):
		return true
	case input.Valid&(fuse.FATTR_MODE|fuse.FATTR_UID|fuse.FATTR_GID) != 0:
		return false
	case input.Valid&fuse.FATTR_FH != 0: // The open was checked.
		return true
	case input.Valid&(fuse.FATTR_SIZE|fuse.FATTR_MTIME_NOW) != 0, input.Valid&touchFlags == touchFlags:
		return s.hasAccess(input.NodeId, unix.W_OK)
	}
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", input.Pid)) // A kernel thread writes back the time of another user's write.
	return os.IsNotExist(err)
}

func (s rootSquasher) allowsXattrChange(header *fuse.InHeader, name string) bool {
	switch {
	case !squashCaller(header):
		return true
	case strings.HasPrefix(name, "user."):
		inode := s.getInode(header.NodeId)
		return s.hasAccess(header.NodeId, unix.W_OK) && (!core.IsDirectory(inode) || !nobody.IsDeniedByStickyBit(inode, inode))
	}
	return strings.HasPrefix(name, "system.") && nobody.IsOwner(s.getInode(header.NodeId))
}

func (s rootSquasher) SetXAttr(cancel <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if !s.allowsXattrChange(&input.InHeader, name) {
		return fuse.EPERM
	}
	return s.intentFilter.SetXAttr(cancel, input, name, value)
}

func (s rootSquasher) RemoveXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if !s.allowsXattrChange(header, name) {
		return fuse.EPERM
	}
	return s.intentFilter.RemoveXAttr(cancel, header, name)
}

func (s rootSquasher) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, buffer []byte) (uint32, fuse.Status) {
	if squashCaller(header) && (strings.HasPrefix(name, "trusted.") || strings.HasPrefix(name, "user.") && !s.hasAccess(header.NodeId, unix.R_OK)) {
		return 0, fuse.EACCES
	}
	return s.intentFilter.GetXAttr(cancel, header, name, buffer)
}

func (s rootSquasher) Ioctl(cancel <-chan struct{}, input *fuse.IoctlIn, inputBuffer []byte, out *fuse.IoctlOut, outputBuffer []byte) fuse.Status {
	squashCaller(&input.InHeader)
	return s.intentFilter.Ioctl(cancel, input, inputBuffer, out, outputBuffer)
}
