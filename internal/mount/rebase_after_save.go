package mount

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/pagecache"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// Some descriptors follow a save of their own mount without a lock on their file, as they would on a local disk.

// olderDraftTimeout ends the wait for a rebase, which needs the lock of the root. Its holder may wait for the file that an fsync has locked.
const olderDraftTimeout = 9 * time.Second

// rebaseFunction is a method of File that may rebase it onto the current version.
type rebaseFunction func(*fsclient.File, context.Context) (hasRebased bool, err error)

// rebaseOpenFiles applies rebase to each file that has a handle for which isSelected, which runs with the mutex, is true.
func (fs *fileSystem) rebaseOpenFiles(rebase rebaseFunction, isSelected func(*fileHandle) bool) (err error) {
	references := map[*openFile]*retry{} // Each keeps its file open.
	fs.runLocked(func() {
		for _, handle := range fs.fileHandles {
			if !handle.isReleased && references[handle.open] == nil && isSelected(handle) {
				references[handle.open] = &retry{}
				fs.holdFileLocked(references[handle.open], handle.open)
			}
		}
	})
	for open := range references {
		err = errors.Join(err, fs.rebaseOpenFile(open, rebase))
		fs.runLocked(func() { fs.holdFileLocked(references[open], nil) })
	}
	return err
}

func (fs *fileSystem) rebaseOpenFile(open *openFile, rebase rebaseFunction) error {
	open.lockMutex.Lock()
	defer open.lockMutex.Unlock()
	contentFile, lockFile, err := fs.prepareLockFile(open)
	if err != nil {
		return err
	}
	fs.getPages(open.node).WriteDirty()
	previous := contentFile.GetEntry().Inode.GetVersion()
	rebased, err := rebase(lockFile, fs.ctx)
	if err != nil {
		return err
	}
	return fs.finishRebase(open, contentFile, lockFile, previous, rebased)
}

// rebaseOlderDrafts follows a save through saver. An open with O_TRUNC has a draft of its own, and a later write
// through an earlier open must not restore the old bytes. A draft with a reader keeps its content.
func (fs *fileSystem) rebaseOlderDrafts(saver *fileHandle) {
	fs.rebaseWithTimeout(saver.open.node, (*fsclient.File).RebaseIfUnchanged, saver.replacesContentOf)
}

// rebaseDraftsAfterCommand is rebaseOlderDrafts for an inode that a command has saved below directory.
// Unless link is nil, it also rebases the drafts that have that name and were never saved.
func (fs *fileSystem) rebaseDraftsAfterCommand(directory *node, inode core.InodeID, link *fsclient.Link) {
	fs.rebaseWithTimeout(directory, (*fsclient.File).RebaseIfUnchanged, func(older *fileHandle) bool {
		if !older.canOverwrite() {
			return false
		}
		entry := older.open.file.GetEntry()
		return (entry.Committed != nil && entry.ID() == inode || entry.Committed == nil && link != nil && entry.Link == *link) && !older.open.hasLiveReader()
	})
}

// rebaseWithTimeout is rebaseOpenFiles that records a failure for n.
func (fs *fileSystem) rebaseWithTimeout(n *node, rebase rebaseFunction, isSelected func(*fileHandle) bool) {
	pagecache.RunWithTimeout(olderDraftTimeout, func() { fs.recordFailure(nil, "refresh", n, "", fs.rebaseOpenFiles(rebase, isSelected)) })
}

func (h *fileHandle) replacesContentOf(older *fileHandle) bool {
	open, n := older.open, h.open.node
	if !older.canOverwrite() || open == h.open {
		return false
	}
	entry := open.file.GetEntry()
	return (entry.ID() == h.open.file.GetEntry().ID() || entry.Committed == nil && open.node.parent == n.parent && open.node.name == n.name) &&
		!open.hasLiveReader()
}

func (o *openFile) hasLiveReader() bool {
	return o.countHandles(func(handle *fileHandle) bool { return handle.isReader() && !handle.isReleased }) > 0
}

// rebaseDatabaseReaders follows a lock through locker. In SQLite's WAL mode the locks
// on db-shm guard db, which a read-only connection must then read as checkpoints have left it.
func (fs *fileSystem) rebaseDatabaseReaders(locker *fileHandle, process uint32) error {
	var parent *node
	var name string
	fs.runLocked(func() { parent, name = locker.open.node.parent, locker.open.node.name })
	name, isIndex := strings.CutSuffix(name, "-shm")
	if !isIndex {
		return nil
	}
	return fs.rebaseOpenFiles((*fsclient.File).RebaseIfUnchanged, func(handle *fileHandle) bool {
		n := handle.open.node
		return !handle.open.isDraft && handle.lockHolders != nil && n.parent == parent && n.name == name && proc.IsThreadOf(process, handle.openerThread)
	})
}
