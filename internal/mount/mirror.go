package mount

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/mount/pagecache"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Opens of different versions have different nodes and drafts, and a descriptor cannot leave its node. So the open files
// of the holder of an exclusive lock form a group of mirrors, which acts as one draft until it is unlocked and saved:
//
//   - A file that joins gets the content of the others (mirrorjoin.go).
//   - Every change goes to all of them (mirrorchanges.go). The save of one saves the others, and a kill discards all.
//   - If one can be mapped, only one at a time has cached pages (mirrorpages.go).

var wholeFile = content.Range{End: math.MaxInt64}

// mirrorState is a node's part in a group of mirrors.
type mirrorState struct {
	mutex sync.Mutex // Gives the group one order of changes. Taken after sizeMutex, in the order of node IDs.
	// group includes the node's own open file, and is immutable. It is replaced under fileSystem.mutex.
	group atomic.Pointer[[]*openFile]
	pages pageOwnership // Guarded by fileSystem.mutex, like appendCount.
	// appendCount is the number of appends in progress since the node has had mirrors.
	appendCount int
}

// getGroup returns o and its mirrors as of the last listMirrors, or nil.
func (o *openFile) getGroup() []*openFile {
	if group := o.node.mirrorState.group.Load(); group != nil && slices.Contains(*group, o) {
		return *group
	}
	return nil
}

// replaceGroup makes members a group, and leaves the rest of former without mirrors.
func replaceGroup(former, members []*openFile) {
	for _, member := range former {
		if member.getGroup() != nil {
			member.node.mirrorState.group.Store(nil)
		}
	}
	if len(members) < 2 {
		return
	}
	for _, member := range members {
		member.node.mirrorState.group.Store(&members)
	}
}

// listMirrors returns the other members of the group of o. It first removes those that have closed or failed, and ends a group that is unlocked and saved.
func (o *openFile) listMirrors() []*openFile {
	group := o.getGroup()
	members := slices.DeleteFunc(slices.Clone(group), func(member *openFile) bool { return !member.canMirror() })
	if !slices.ContainsFunc(members, func(member *openFile) bool { return member.hasUnsavedContent() || member.hasExclusiveLock() }) {
		members = nil
	}
	if len(members) < len(group) {
		replaceGroup(group, members)
	}
	return slices.DeleteFunc(slices.Clone(o.getGroup()), func(member *openFile) bool { return member == o })
}

// canMirror is false for a read-only file unless it is locked, and no other descriptor of it keeps the opened version.
func (o *openFile) canMirror() bool {
	return o.node.open == o && o.failure == nil && o.file.CanMirror() && (o.isDraft || o.countHandles((*fileHandle).isUnlockedReader) == 0 && o.hasExclusiveLock())
}

func (o *openFile) hasUnsavedContent() bool { return o.file.GetChangeState() != fsclient.Unchanged }

// joinMirrors unites the groups of o and other. Unless isEqual, their saves change only the bytes that were written.
func (o *openFile) joinMirrors(other *openFile, isEqual bool) {
	own, others := append(o.listMirrors(), o), append(other.listMirrors(), other)
	members := own
	if !slices.Contains(own, other) {
		members = slices.Concat(own, others)
	}
	if !slices.ContainsFunc(members, func(member *openFile) bool { return member.file.HasUncommittedTruncation() }) { // An earlier member may differ from both.
		isEqual = isEqual && !slices.ContainsFunc(members, func(member *openFile) bool { return member.file.IsMergeEnabled() })
	}
	for _, member := range members {
		if member.getGroup() == nil {
			member.node.mirrorState.pages.mayBeCached = true
		}
		if !isEqual {
			member.file.EnableMerge()
		}
	}
	replaceGroup(nil, members)
}

// listExclusiveHolders returns the processes that have requested or opened an exclusive lock on a part of byteRange through o.
func (o *openFile) listExclusiveHolders(byteRange content.Range) (processes []uint32) {
	for handle := range o.handles {
		for holder, request := range handle.lockHolders {
			isHeld := func(granted content.Range) bool {
				return o.file.HasExclusiveLock(holder.owner, holder.isFlock, granted)
			}
			if !handle.isReleased && slices.ContainsFunc(request.exclusive.Intersect(byteRange), isHeld) {
				processes = append(processes, request.process, cmp.Or(handle.opener, handle.openerThread))
			}
		}
	}
	return processes
}

func (o *openFile) hasExclusiveLock() bool { return len(o.listExclusiveHolders(wholeFile)) > 0 }

// isLockedBy reports whether one of processes has an exclusive lock on a part of byteRange through o.
func (o *openFile) isLockedBy(processes []uint32, byteRange content.Range) bool {
	return slices.ContainsFunc(o.listExclusiveHolders(byteRange), func(holder uint32) bool { return holder != 0 && slices.Contains(processes, holder) })
}

// listOtherOpenFilesLocked returns the other open files of the file of open that could mirror it.
func (fs *fileSystem) listOtherOpenFilesLocked(open *openFile) []*openFile {
	others := fs.listDraftsLocked(open.node)
	for _, n := range fs.nodesByInode[open.node.inode] {
		if n.open != nil && !n.open.isDraft && n.open.lockFile != nil {
			others = append(others, n.open)
		}
	}
	return slices.DeleteFunc(others, func(other *openFile) bool { return other == open || !other.canMirror() })
}

// listLockedFilesLocked returns the open files outside the group of open whose lock by one of processes guards a change of byteRange in open.
func (fs *fileSystem) listLockedFilesLocked(open *openFile, processes []uint32, byteRange content.Range) []*openFile {
	if !open.isDraft || !open.canMirror() {
		return nil
	}
	if !open.isLockedBy(processes, wholeFile) { // A lock on any byte may guard the change.
		byteRange = wholeFile
	}
	mirrors := open.listMirrors()
	return slices.DeleteFunc(fs.listOtherOpenFilesLocked(open), func(other *openFile) bool {
		return slices.Contains(mirrors, other) || !other.isLockedBy(processes, byteRange)
	})
}

// selectMirrors returns the mirrors for a change of byteRange that thread makes through handle. If the draft of
// handle could not join its holder's group at the lock or the open, it joins now, with the content that it has.
func (fs *fileSystem) selectMirrors(handle *fileHandle, thread uint32, byteRange content.Range) (mirrors []*openFile) {
	open := handle.open
	var hasOtherLock bool
	fs.runLocked(func() {
		mirrors = open.listMirrors()
		hasOtherLock = handle.failure == nil && slices.ContainsFunc(fs.listOtherOpenFilesLocked(open), func(other *openFile) bool {
			return !slices.Contains(mirrors, other) && other.hasExclusiveLock()
		})
	})
	if !hasOtherLock {
		return mirrors
	}
	processes := []uint32{handle.opener}
	if thread != 0 { // A store names no process.
		processes = append(processes, proc.GetProcessID(thread))
	}
	fs.runLocked(func() {
		for _, locked := range fs.listLockedFilesLocked(open, processes, byteRange) {
			if !open.file.HasUncommittedTruncation() && !locked.file.HasUncommittedTruncation() { // The other lacks that truncation.
				open.joinMirrors(locked, false)
			}
		}
		mirrors = open.listMirrors()
	})
	return mirrors
}

// listUnsavedMirrors returns the mirrors of open that have unsaved content.
func (fs *fileSystem) listUnsavedMirrors(open *openFile) (mirrors []*openFile) {
	if open.getGroup() != nil {
		fs.runLocked(func() {
			mirrors = slices.DeleteFunc(open.listMirrors(), func(mirror *openFile) bool { return !mirror.isDraft || !mirror.hasUnsavedContent() })
		})
	}
	return mirrors
}

// mirrorModifyTime follows a change of the attributes of open. The save of a mirror would otherwise set the time of its last write.
func (fs *fileSystem) mirrorModifyTime(ctx context.Context, open *openFile, change *pb.AttributeChange) (err error) {
	if change.ModifyTime == nil {
		return nil
	}
	for _, mirror := range fs.listUnsavedMirrors(open) {
		err = errors.Join(err, mirror.file.SetAttributes(ctx, proto.CloneOf(change)))
	}
	return err
}

// saveMirrors follows a save of open, whose changes the other unsaved drafts of its group have too.
func (fs *fileSystem) saveMirrors(ctx context.Context, open *openFile) (err error) {
	for _, mirror := range fs.listUnsavedMirrors(open) {
		err = errors.Join(err, mirror.file.Sync(ctx))
	}
	return err
}

// listMirrorWriters is listLaterWriters for the fsync of a draft's handle, whose content its mirrors may have to save.
func (fs *fileSystem) listMirrorWriters(handle *fileHandle) (writers []*fileHandle) {
	if handle.open.getGroup() != nil {
		fs.writeInodePages(handle.open.node)
	}
	for _, mirror := range fs.listUnsavedMirrors(handle.open) {
		writer := &fileHandle{open: mirror}
		writer.failedAppendCount.Store(mirror.file.GetFailedAppendCount())
		writers = append(writers, writer)
	}
	return writers
}

// findAuthor returns a write handle of o, or nil. It prefers one with an unsaved change.
func (o *openFile) findAuthor() (author *fileHandle) {
	for handle := range o.handles {
		if handle.isWriter && (author == nil || handle.author.changeCount > author.author.changeCount) {
			author = handle
		}
	}
	return author
}

// abandonMirrors follows the discard of open, whose changes its mirrors have. A database that another process has open recovers by itself.
func (fs *fileSystem) abandonMirrors(open *openFile, cause error) {
	var authors, unchangedWriters []*fileHandle
	fs.runLocked(func() {
		if open.file.GetChangeCount() <= open.file.GetSavedCount() {
			return
		}
		for _, mirror := range open.getGroup() {
			switch author := mirror.findAuthor(); {
			case author == nil || !mirror.isDraft || mirror.failure != nil || fs.hasOtherLockUserLocked(author):
			case mirror.hasUnsavedContent() || mirror.file.GetChangeCount() > mirror.file.GetSavedCount():
				authors = append(authors, author)
			default:
				unchangedWriters = append(unchangedWriters, author)
			}
		}
		replaceGroup(open.getGroup(), nil)
	})
	for _, author := range authors {
		fs.abandonDraft(author, cause)
	}
	for _, writer := range unchangedWriters {
		fs.dropShownChanges(writer)
	}
}

// dropShownChanges rebases the draft of writer, which only shows the changes of a discarded mirror, onto the current version. If that fails, it abandons the draft.
func (fs *fileSystem) dropShownChanges(writer *fileHandle) {
	pagecache.RunWithTimeout(olderDraftTimeout, func() {
		fs.abandonDraft(writer, fs.rebaseOpenFiles((*fsclient.File).RebaseUnderLock, func(handle *fileHandle) bool { return handle.open == writer.open }))
	})
}
