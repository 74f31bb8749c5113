package mount

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// The kernel has one entry for a directory, and resolves ".." from it. After another mount has moved the directory,
// only a LOOKUP of the new name moves that entry. That fails with ESTALE, unknown to the mount,
// while a rename between directories holds the kernel's rename mutex.

// kernelEntry is a name under which the kernel may have a directory, even after its timeout.
type kernelEntry struct {
	parentID uint64
	name     string
}

func (n *node) hasOutdatedParent() bool {
	parent := n.directory.kernelParent
	return parent != nil && n.attributes.GetLinkCount() != 0 && n.attributes.GetParent() != 0 && core.InodeID(n.attributes.GetParent()) != parent.inode
}

// hasDotDotPath reports whether a path of the system call of thread is known to contain "..".
func hasDotDotPath(thread uint32) bool {
	call := proc.ReadCall(thread)
	if call == (proc.Call{}) {
		call = proc.WaitForCall(thread)
	}
	paths := call.Paths
	return slices.Contains(strings.Split(paths[0]+"/"+paths[1], "/"), "..")
}

// updateKernelParent runs in a GETATTR of directory n, which the kernel sends to check search permission before it resolves "..".
// It moves the kernel's entry of n to its current parent. If that fails, a call with ".." gets ESTALE.
func (fs *fileSystem) updateKernelParent(thread uint32, n *node) fuse.Status {
	var isOutdated, isUnconfirmed bool
	readState := func() { isOutdated, isUnconfirmed = n.hasOutdatedParent(), n.directory.isMoveUnconfirmed }
	if fs.runLocked(readState); isOutdated { // The attributes may predate this mount's own rename.
		if _, err := fs.refreshAttributes(thread, n, 0); err != nil {
			return fs.reportError(thread, "stat", n, err)
		}
		fs.runLocked(readState)
	}
	if !isOutdated && !isUnconfirmed {
		return fuse.OK
	}
	needsParent := hasDotDotPath(thread)
	if (isOutdated || needsParent) && !fs.lookUpCurrentPath(thread, n) && needsParent {
		return statusStale
	}
	return fuse.OK
}

// lookUpCurrentPath makes the kernel walk the current path of directory n. It reports whether that succeeded or n was removed.
func (fs *fileSystem) lookUpCurrentPath(thread uint32, n *node) bool {
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	paths, err := fs.client.Meta().GetPaths(ctx, n.inode)
	if len(paths) == 0 {
		return err == nil || core.IsNotFound(err)
	}
	relativePath, err := filepath.Rel(fs.getNode(fuse.FUSE_ROOT_ID).name, paths[0])
	if err != nil || !filepath.IsLocal(relativePath) {
		return false
	}
	err = waitForAccess(fs.startSelfAccess(func() error {
		var status unix.Statx_t
		const flags = unix.AT_STATX_DONT_SYNC | unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT
		err := unix.Statx(unix.AT_FDCWD, filepath.Join(fs.mountPoint, relativePath), flags, unix.STATX_INO, &status)
		if err == nil && core.InodeID(status.Ino) != n.inode {
			return unix.ESTALE
		}
		return err
	}))
	fs.runLocked(func() { n.directory.isMoveUnconfirmed = err != nil })
	return err == nil
}

// dropFormerEntry precedes the reply to a LOOKUP. If that moves a directory while the rename mutex may be held, it
// removes the former entry, so that the kernel has none to move unless it is in use. That detaches any mount below it.
func (fs *fileSystem) dropFormerEntry(request entryRequest) {
	var former *kernelEntry
	fs.runLocked(func() {
		if n := fs.nodes[request.out.NodeId]; n != nil && n.directory != nil {
			former, n.directory.formerEntry = n.directory.formerEntry, nil
		}
	})
	if former == nil || fs.crossDirectoryRenameCount.Load() == 0 && proc.ReadCall(request.thread).Operation != proc.NameRename {
		return
	}
	moved := fs.getNode(request.out.NodeId)
	fs.movedDirectoriesByThread.Store(request.thread, moved)
	time.AfterFunc(retryTimeout, func() { fs.movedDirectoriesByThread.CompareAndDelete(request.thread, moved) })
	request.out.SetEntryTimeout(0) // The reply may be late.
	request.out.SetAttrTimeout(0)
	done := make(chan error)
	go func() {
		defer close(done)
		fs.server.EntryNotify(former.parentID, former.name)
	}()
	_ = waitForAccess(done) // If the caller has locked the former parent, the entry goes before the kernel's retry.
}

// moveEntryInUse precedes a LOOKUP. If the entry that dropFormerEntry removed for its thread is in use, the kernel
// repeats the call. It walks the parents without the rename mutex, so a lookup can move the entry now.
func (fs *fileSystem) moveEntryInUse(request entryRequest) {
	moved, isPending := fs.movedDirectoriesByThread.Load(request.thread)
	if !isPending {
		return
	}
	if directory := fs.findSubdirectory(request); directory != nil && directory != moved {
		fs.movedDirectoriesByThread.Delete(request.thread)
		fs.lookUpCurrentPath(request.thread, moved.(*node))
	}
}
