package mount

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A draft joins its holder's mirrors at the lock or at its open, whichever is later, because a READ or WRITE cannot rebase a node.

// isFixed reports whether a lock through another open must not replace the content of o. It may have
// a reader that keeps its version, or overwrites of a process other than holders, which must not mix with another version.
func (fs *fileSystem) isFixed(o *openFile, holders []uint32) bool {
	return fs.hasLastingReader(o) || fs.hasOtherAuthor(o, holders)
}

// hasLastingReader reports whether o has a reader without a lock. It waits for the RELEASE of one that may have just been closed.
func (fs *fileSystem) hasLastingReader(o *openFile) bool {
	var readers []*fileHandle
	var isOpen bool
	fs.runLocked(func() {
		for handle := range o.handles {
			if handle.isUnlockedReader() {
				readers, isOpen = append(readers, handle), isOpen || handle.flushID == 0
			}
		}
	})
	deadline := time.Now().Add(releaseTimeout)
	return isOpen || slices.ContainsFunc(readers, func(reader *fileHandle) bool { return !fs.waitForRelease(reader, deadline) })
}

func (h *fileHandle) isUnlockedReader() bool {
	return h.isReader() && !h.isReleased && h.lockHolders == nil
}

func (fs *fileSystem) hasOtherAuthor(o *openFile, holders []uint32) bool {
	var isOverwritten bool
	fs.runLocked(func() { isOverwritten = o.file.IsRewritten() })
	return isOverwritten && slices.ContainsFunc(fs.listAuthors(o), func(author uint32) bool { return !slices.Contains(holders, author) })
}

// hasFixedMember reports whether isFixed holds for o or for one of its mirrors.
func (fs *fileSystem) hasFixedMember(o *openFile, holders []uint32) bool {
	var members []*openFile
	fs.runLocked(func() { members = append(o.listMirrors(), o) })
	return slices.ContainsFunc(members, func(member *openFile) bool { return fs.isFixed(member, holders) })
}

// mirrorOpen follows an open. It joins a writer's draft to the files that its opener has locked.
func (fs *fileSystem) mirrorOpen(handle *fileHandle) error {
	if !handle.isWriter {
		return nil
	}
	open, holders := handle.open, []uint32{handle.opener}
	var lockedFiles []*openFile
	fs.runLocked(func() { lockedFiles = fs.listLockedFilesLocked(open, holders, wholeFile) })
	lockedFiles = slices.DeleteFunc(lockedFiles, func(locked *openFile) bool { return fs.hasFixedMember(locked, holders) || fs.isFixed(open, holders) })
	for _, locked := range lockedFiles {
		fs.runLocked(func() { open.joinMirrors(locked, open.willEqual(locked)) })
	}
	switch {
	case handle.isTruncating && open.getGroup() != nil:
		return fs.copyChange(open, content.Change{Kind: content.KindTruncate})
	case len(lockedFiles) > 0:
		return fs.replayChanges(open)
	default:
		return nil
	}
}

// willEqual reports whether o and other have the same content after replayChanges.
func (o *openFile) willEqual(other *openFile) bool {
	return o.file.HasSameBase(other.file) || o.file.HasUncommittedTruncation() || other.file.HasUncommittedTruncation()
}

// mirrorLock follows the grant of lock, which has rebased the file of locker onto the current version. It gives that version, and the unsaved
// changes of each, to its mirrors. For an exclusive lock those include the drafts that the holder has open.
func (fs *fileSystem) mirrorLock(locker *fileHandle, lock *pb.Lock) error {
	open := locker.open
	drafts, candidates := fs.listMirrorCandidates(open, lock)
	if len(drafts)+len(candidates) == 0 {
		return nil
	}
	holders := listHolderProcesses(locker, lockRequest{process: lock.GetPid()})
	for _, candidate := range candidates {
		if fs.isSameFile(candidate, open) && fs.needsJoin(candidate, open, holders, locks.GetRange(lock)) {
			drafts = append(drafts, candidate)
		}
	}
	var isDraft bool
	if fs.runLocked(func() { isDraft = open.isDraft }); len(drafts) == 0 || !isDraft && fs.hasLastingReader(open) {
		return nil
	}
	var rebased []*openFile
	for _, draft := range drafts {
		if fs.getPages(draft.node).WriteDirty(); draft.file.GetChangeState() == fsclient.Appended {
			if err := draft.file.SyncUnlessCutOff(fs.ctx); err != nil {
				return err
			}
			rebased = append(rebased, open)
		}
		if draft.file.GetEntry().Committed != nil && !fs.isFixed(draft, holders) {
			rebased = append(rebased, draft)
		}
	}
	if err := fs.rebaseOpenFiles((*fsclient.File).RebaseUnderLock, func(handle *fileHandle) bool { return slices.Contains(rebased, handle.open) }); err != nil {
		return err
	}
	fs.runLocked(func() {
		for _, draft := range drafts {
			if draft.canMirror() && open.canMirror() {
				open.joinMirrors(draft, open.willEqual(draft))
			}
		}
	})
	return fs.replayChanges(open)
}

// listMirrorCandidates returns the drafts that mirror open, and the others that may after lock. A draft whose save has failed cannot be rebased, so it leaves the group.
func (fs *fileSystem) listMirrorCandidates(open *openFile, lock *pb.Lock) (mirrors, candidates []*openFile) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if group := open.getGroup(); group != nil {
		replaceGroup(group, slices.DeleteFunc(slices.Clone(group), func(member *openFile) bool { return member != open && member.file.HasFailedSave() }))
	}
	mirrors = slices.DeleteFunc(open.listMirrors(), func(mirror *openFile) bool { return !mirror.isDraft })
	if lock.GetType() != pb.LockType_LOCK_TYPE_EXCLUSIVE {
		return mirrors, nil
	}
	candidates = fs.listDraftsLocked(open.node)
	for _, draftID := range fs.client.ListUnnamedDraftIDs(open.file.GetEntry().Link) {
		if n := fs.nodesByKey[nodeKey{draftID: draftID}]; n != nil && n.getDraft() != nil {
			candidates = append(candidates, n.open)
		}
	}
	return mirrors, slices.DeleteFunc(candidates, func(draft *openFile) bool {
		return draft == open || slices.Contains(mirrors, draft) || !draft.canMirror() || draft.file.HasFailedSave()
	})
}

// needsJoin reports whether draft joins locked, through which holders have just locked byteRange.
func (fs *fileSystem) needsJoin(draft, locked *openFile, holders []uint32, byteRange content.Range) bool {
	var isUsed, isTruncated bool
	fs.runLocked(func() {
		hasOtherRange := draft.hasExclusiveLock() && !draft.isLockedBy(holders, byteRange)
		isUsed = !hasOtherRange && draft.countHandles(func(handle *fileHandle) bool {
			return handle.isWriter && !handle.isReleased && handle.failure == nil && slices.ContainsFunc(holders, handle.isUsedBy)
		}) > 0
		isTruncated = draft.file.HasUncommittedTruncation() || locked.file.HasUncommittedTruncation()
	})
	if !isUsed {
		return false
	}
	fs.getPages(draft.node).WriteDirty()
	if isTruncated {
		return !fs.isFixed(draft, holders) && !fs.hasFixedMember(locked, holders)
	}
	return !fs.isFixed(draft, holders) || draft.hasUnsavedContent() && !fs.hasOtherAuthor(draft, holders)
}

// replayChanges gives the unsaved overwrites of each member of the group of open to the others. Where they overlap, the draft that was changed last wins.
func (fs *fileSystem) replayChanges(open *openFile) (err error) {
	var sources []*openFile
	fs.runLocked(func() {
		if mirrors := open.listMirrors(); len(mirrors) > 0 {
			sources = slices.DeleteFunc(append(mirrors, open), func(member *openFile) bool { return !member.isDraft || !member.hasUnsavedContent() })
		}
	})
	slices.SortFunc(sources, func(a, b *openFile) int {
		return cmp.Compare(b.file.GetEntry().Inode.GetModifyTime(), a.file.GetEntry().Inode.GetModifyTime())
	})
	for _, source := range sources {
		err = errors.Join(err, source.file.ReplayChanges(fs.ctx, func(change content.Change) error { return fs.copyChange(source, change) }))
	}
	return err
}

// isSameFile reports whether the save of draft goes to the file of locked. An unnamed draft is saved to whatever has its name.
func (fs *fileSystem) isSameFile(draft, locked *openFile) bool {
	entry := draft.file.GetEntry()
	if entry.Committed == nil {
		var err error
		if entry, err = fs.client.Lookup(fs.ctx, entry.Link); err != nil {
			return false
		}
		if entry.DraftID != 0 {
			entry = entry.Committed
		}
	}
	return entry != nil && entry.ID() == locked.file.GetEntry().ID()
}
