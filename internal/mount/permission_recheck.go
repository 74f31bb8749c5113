package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The kernel checks permissions against the attributes that it has cached for a node. They may be outdated, and
// a save by name can put another inode behind the node. The owner or the mount then checks the caller again.

// describeCaller returns credentials for a check that repeats the kernel's, and so must allow what a capability allows.
// isComplete is false if the groups and capabilities of caller are unknown.
func (fs *fileSystem) describeCaller(caller fuse.Caller) (credentials *pb.Credentials, isComplete bool) {
	switch {
	case caller.Uid == 0:
		return nil, true
	case fs.isSquashed(caller):
		return nobody.Encode(), true
	}
	return proc.ReadCredentials(caller.Pid, caller.Uid, caller.Gid)
}

// getMutationCaller returns Mutation.caller, while caller waits for its reply. If it cannot be inspected, only the kernel checks it.
func (fs *fileSystem) getMutationCaller(caller fuse.Caller) *pb.Credentials {
	if credentials, isComplete := fs.describeCaller(caller); isComplete {
		return credentials
	}
	return nil
}

// describeWriter returns the pb.Writer of an open with flags.
func (fs *fileSystem) describeWriter(caller fuse.Caller, flags uint32) *pb.Writer {
	credentials, _ := fs.describeCaller(caller)
	return &pb.Writer{Credentials: credentials, Access: getOpenAccess(flags)}
}

// setCheckedInodeLocked records that the opener of h has permission for the inode with id.
func (h *fileHandle) setCheckedInodeLocked(id uint64) {
	h.checkedInode = id
	if h.writer != nil {
		h.writer = &pb.Writer{Credentials: h.writer.GetCredentials(), Access: h.writer.GetAccess(), CheckedInode: id}
	}
}

// checkOpener fails if inode is not the one that handle opened, and its opener has no permission to open it.
func (fs *fileSystem) checkOpener(handle *fileHandle, inode *pb.Inode) error {
	fs.mutex.Lock()
	opener, isChecked := handle.writer, handle.checkedInode == inode.GetId()
	fs.mutex.Unlock()
	if isChecked {
		return nil
	}
	if opener == nil {
		opener = fs.describeWriter(handle.caller, unix.O_RDONLY)
	}
	if user := core.DecodeCredentials(opener.GetCredentials()); !user.IsOwner(inode) && !user.HasAccess(inode, opener.GetAccess()) {
		return core.Errorf(core.KindPermission, "a file of uid %d has taken the name, and uid %d has no permission to open it", inode.GetUid(), user.UID)
	}
	fs.runLocked(func() { handle.setCheckedInodeLocked(inode.GetId()) })
	return nil
}

// checkReaders precedes a rebase of file onto the content of inode. All its handles share one page cache.
func (fs *fileSystem) checkReaders(file *fsclient.File, inode *pb.Inode) error {
	var readers []*fileHandle
	fs.runLocked(func() {
		for _, handle := range fs.fileHandles {
			if handle.open.file == file && !handle.isReleased && handle.checkedInode != inode.GetId() && handle.writer.GetAccess() != unix.W_OK {
				readers = append(readers, handle)
			}
		}
	})
	for _, reader := range readers {
		if err := fs.checkOpener(reader, inode); err != nil {
			return err
		}
	}
	return nil
}
