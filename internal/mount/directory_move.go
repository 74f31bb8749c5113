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
	"github.com/tallowmere/shotfs/internal/mount/selfaccess"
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
	err = selfaccess.WaitForAccess(fs.accessor.StartAccess(func() error {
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

// entryMove is a LOOKUP after which the kernel may have failed to move the entry of a directory.
type entryMove struct {
	directory *node
	former    kernelEntry
	isDropped bool // The former entry was removed.
}

// dropFormerEntry precedes the reply to a LOOKUP. If that moves a directory while the rename mutex may be held, it
// removes the former entry, so that the kernel has none to move unless it is in use. That detaches any mount below it.
// Another thread holds the mutex before its RENAME arrives, which only a repetition of the LOOKUP reveals.
func (fs *fileSystem) dropFormerEntry(request entryRequest) {
	move, isRepeated := fs.findEntryMove(request)
	if move == nil {
		return
	}
	move.isDropped = isRepeated || fs.crossDirectoryRenameCount.Load() > 0 || proc.ReadCall(request.thread).Operation == proc.NameRename
	fs.movedDirectoriesByThread.Store(request.thread, move)
	time.AfterFunc(retryTimeout, func() { fs.movedDirectoriesByThread.CompareAndDelete(request.thread, move) })
	if !move.isDropped {
		return
	}
	request.out.SetEntryTimeout(0) // The reply may be late.
	request.out.SetAttrTimeout(0)
	done := make(chan error)
	go func() {
		defer close(done)
		fs.server.EntryNotify(move.former.parentID, move.former.name)
	}()
	_ = selfaccess.WaitForAccess(done) // If the caller has locked the former parent, the entry goes before the kernel's retry.
}

// findEntryMove returns a new entryMove if the reply to request moves a directory, or repeats a reply that did and dropped no entry.
func (fs *fileSystem) findEntryMove(request entryRequest) (move *entryMove, isRepeated bool) {
	previous := fs.getEntryMove(request.thread)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	switch n := fs.nodes[request.out.NodeId]; {
	case n == nil || n.directory == nil:
	case n.directory.formerEntry != nil:
		move, n.directory.formerEntry = &entryMove{directory: n, former: *n.directory.formerEntry}, nil
	case previous != nil && previous.directory == n && !previous.isDropped:
		if parent := fs.nodes[previous.former.parentID]; parent != nil && parent.directory.children[previous.former.name] == nil {
			return &entryMove{directory: n, former: previous.former}, true
		}
	}
	return move, false
}

// getEntryMove returns the latest entryMove of thread, or nil.
func (fs *fileSystem) getEntryMove(thread uint32) *entryMove {
	stored, _ := fs.movedDirectoriesByThread.Load(thread)
	move, _ := stored.(*entryMove)
	return move
}

// moveEntryInUse precedes a LOOKUP. If the entry that dropFormerEntry removed for its thread is in use, the kernel
// repeats the call. It walks the parents without the rename mutex, so a lookup can move the entry now.
func (fs *fileSystem) moveEntryInUse(request entryRequest) {
	move := fs.getEntryMove(request.thread)
	if move == nil || !move.isDropped {
		return
	}
	if directory := fs.findSubdirectory(request); directory != nil && directory != move.directory {
		fs.movedDirectoriesByThread.Delete(request.thread)
		fs.lookUpCurrentPath(request.thread, move.directory)
	}
}
