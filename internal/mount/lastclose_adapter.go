package mount

import (
	"iter"

	"github.com/tallowmere/shotfs/internal/mount/lastclose"
)

// This file connects package lastclose to the handles. close.go applies its decisions.

func (fs *fileSystem) countWriteHandleLocked(handle *fileHandle, delta int) {
	inode := handle.open.node.inode
	previous := fs.writersByInode[inode]
	fs.writersByInode[inode] = lastclose.InodeWriters{HandleCount: previous.HandleCount + delta, LatestID: max(previous.LatestID, handle.id)}
	if previous.HandleCount+delta == 0 {
		delete(fs.writersByInode, inode)
	}
}

// closeState implements lastclose.State.
type closeState struct {
	fs     *fileSystem
	handle *fileHandle
}

func (s closeState) TakeSnapshotLocked() lastclose.Snapshot {
	handle, open := s.handle, s.handle.open
	snapshot := lastclose.Snapshot{
		InodeWriters: s.GetInodeWritersLocked(), AwaitsFirstWrite: !open.isWritten.Load() && open.file.IsDirty(),
		IsNewName: open.file.GetEntry().Committed == nil, SavedCount: open.file.GetSavedCount(),
	}
	entry := open.file.GetEntry()
	snapshot.ErasesContent = snapshot.AwaitsFirstWrite && handle.isTruncating && !snapshot.IsNewName && entry.Committed.Inode.GetVersion().GetSize() > 0
	snapshot.HasOnlyAppends = handle.isAppender && !open.file.IsRewritten()
	snapshot.PublishesOverwrite = handle.hasUnsavedOverwrite() && entry.Inode.GetLinkCount() > 0
	for other := range open.handles {
		if other.isWriter && !other.isReleased {
			snapshot.WriteHandles = append(snapshot.WriteHandles, lastclose.WriteHandle{Opener: other.opener, IsReadable: other.isReadable})
		}
	}
	return snapshot
}

func (s closeState) GetInodeWritersLocked() lastclose.InodeWriters {
	return s.fs.writersByInode[s.handle.open.node.inode]
}

func (s closeState) DescribeStoresLocked() lastclose.Stores {
	stores := lastclose.Stores{Count: s.handle.author.storeCount, IsUnsaved: s.handle.isUnsaved(s.handle.author.storeCount)}
	for holder := range s.handle.lockHolders {
		stores.UsesFcntlLock = stores.UsesFcntlLock || !holder.isFlock
	}
	return stores
}

func (s closeState) DescribeChangesLocked() lastclose.Changes {
	handle := s.handle
	return lastclose.Changes{
		IsDirty:             handle.open.hasUnsavedState(),
		IsAppender:          handle.isAppender || handle.author.hasAppended && !handle.isUnsaved(handle.author.overwriteCount),
		IsUnchanged:         !handle.hasUnsavedChange() && !handle.hasUnreportedFailure(),
		HasOtherOpen:        handle.open.hasOtherWriter(handle),
		HasUnsavedOverwrite: handle.hasUnsavedOverwrite(),
		HasFlush:            handle.flushID != 0,
		IsClosed:            handle.isClosed,
	}
}

func (s closeState) IsLiveLocked() bool { return s.fs.isLiveLocked(s.handle.open.node) }

func (s closeState) ListOpenFilesLocked() (own lastclose.OpenFile, all iter.Seq[lastclose.OpenFile]) {
	return s.handle.describeFileLocked(), func(yield func(lastclose.OpenFile) bool) {
		for _, handle := range s.fs.fileHandles {
			if !yield(handle.describeFileLocked()) {
				return
			}
		}
	}
}

func (h *fileHandle) describeFileLocked() lastclose.OpenFile {
	n := h.open.node
	file := lastclose.OpenFile{Writers: &h.open.writers, Name: n.name, Opener: h.opener, IsWriter: h.isWriter, IsClosed: h.isClosed}
	if n.parent != nil {
		file.ParentID = n.parent.id
	}
	for _, request := range h.lockHolders {
		file.UsesRangeLock = file.UsesRangeLock || request.hasRequestedRange
	}
	return file
}

// hasOtherLockUserLocked reports whether the file of handle is a database that another process has open.
func (fs *fileSystem) hasOtherLockUserLocked(handle *fileHandle) bool {
	return lastclose.HasOtherLockUser(closeState{fs, handle}.ListOpenFilesLocked())
}
