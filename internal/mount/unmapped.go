package mount

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/lastclose"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// RELEASE saves the stores to a file that was closed before it was unmapped, but neither munmap nor an exit waits for
// that request. A lock file may guard such a file, so the end of an exclusive lock completes the save.

// saveUnmappedDrafts precedes the release or downgrade of the exclusive lock of request, which was taken through locker.
func (fs *fileSystem) saveUnmappedDrafts(locker *fileHandle, request lockRequest) (err error) {
	closed := fs.listClosedMappableHandles(locker.open.node)
	if len(closed) == 0 {
		return nil
	}
	holders, openers, mapped := listHolderProcesses(locker, request), map[uint32]openerState{}, proc.MappedFiles{}
	getDeadline := sync.OnceValue(func() time.Time { return time.Now().Add(releaseTimeout) })
	for _, handle := range closed {
		opener, isInspected := openers[handle.opener]
		if !isInspected {
			opener = inspectOpener(handle.opener, holders)
			openers[handle.opener] = opener
		}
		switch {
		case opener.isGuarded && !opener.hasGone && !opener.isKilled:
			// Stores that may be another process's are saved only if RELEASE saves them too.
			if fs.isReleased(handle) || fs.hasFinishedStores(handle, mapped) && (!fs.hasOtherMapper(handle) || fs.waitForRelease(handle, getDeadline())) {
				err = cmp.Or(err, fs.saveStores(handle))
			}
		case opener.isGuarded || handle.id > request.grantID && opener.hasGone:
			// RELEASE applies the rule for killed writers. A process that has gone shows no ancestors, so a failure may be unrelated to the holder.
			if fs.isReleased(handle) || !opener.isKilled && fs.waitForRelease(handle, getDeadline()) {
				_ = fs.saveStores(handle)
			}
		}
	}
	return err
}

type openerState struct {
	isGuarded         bool // It holds the lock, or descends from a holder.
	isKilled, hasGone bool
}

func inspectOpener(opener uint32, holders []uint32) (state openerState) {
	state.isKilled = proc.ReadProcessStatus(opener).IsKilled()
	state.isGuarded = slices.Contains(holders, opener) || proc.HasAncestor(opener, holders...)
	state.hasGone = proc.ReadStatus(opener).Process == 0
	return state
}

// hasOtherMapper reports whether another process has opened a handle of the same draft that can be mapped.
func (fs *fileSystem) hasOtherMapper(handle *fileHandle) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return handle.open.countHandles(func(other *fileHandle) bool { return other.opener != handle.opener && other.mayBeMapped() }) > 0
}

// listClosedMappableHandles returns the handles that only a mapping may keep open, or whose RELEASE is in progress. It omits the file of excluded.
func (fs *fileSystem) listClosedMappableHandles(excluded *node) (closed []*fileHandle) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for draft := range fs.drafts {
		for handle := range draft.handles {
			if draft.node.inode != excluded.inode && handle.isReadable && handle.isClosed && handle.mayStillSave() {
				closed = append(closed, handle)
			}
		}
	}
	return closed
}

func (fs *fileSystem) isReleased(handle *fileHandle) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return handle.isReleased
}

// waitForRelease reports whether the RELEASE of handle has arrived. It times out at most once for a handle.
func (fs *fileSystem) waitForRelease(handle *fileHandle, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(fs.ctx, deadline)
	defer cancel()
	if fs.waitForHandles(ctx, func() bool { return handle.isReleased || handle.outlivesClose }) != nil {
		fs.runLocked(func() { handle.outlivesClose = handle.outlivesClose || !handle.isReleased })
	}
	return fs.isReleased(handle)
}

// hasFinishedStores reports whether handle has unsaved stores, and neither its opener nor a descendant can add to them.
func (fs *fileSystem) hasFinishedStores(handle *fileHandle, mapped proc.MappedFiles) (hasStores bool) {
	file := fs.getTarget(handle.open.node).FileID
	if !mapped.HaveUnmapped(file, handle.opener) {
		return false
	}
	fs.getPages(handle.open.node).WriteDirty() // On older kernels munmap does not wait for its writeback.
	fs.runLocked(func() { hasStores = handle.isUnsaved(handle.author.storeCount) })
	return hasStores && mapped.HaveUnmapped(file, proc.ListDescendants(handle.opener, lastclose.MaxDescendantCount)...)
}

// saveStores makes the save of the RELEASE of handle, or waits for it.
func (fs *fileSystem) saveStores(handle *fileHandle) error {
	open, ctx := handle.open, fs.ctx
	fs.mutex.Lock()
	file, needsSave := open.file, open.isDraft && open.failure == nil && handle.isUnsaved(handle.author.storeCount)
	if open.countHandles((*fileHandle).awaitsSaveByClose) == 0 {
		ctx = fsclient.WithoutCaller(ctx)
	}
	fs.mutex.Unlock()
	if !needsSave {
		return nil
	}
	return file.SyncNewChanges(ctx)
}
