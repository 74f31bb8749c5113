package mount

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Opens of different versions have different drafts, and a descriptor cannot leave its draft. So what the holder of an exclusive lock
// overwrites through another open is mirrored: it is also applied to the locked draft. Until they are saved, the two act as one draft.
// Later changes go to both, so their saves agree in either order. The save of one saves the other, and a kill discards both.

var wholeFile = content.Range{End: math.MaxInt64}

// mirrorState is what a node needs to mirror its draft.
type mirrorState struct {
	mutex       sync.Mutex   // Gives the drafts one order of changes. Taken after sizeMutex, in the order of node IDs.
	activeCount atomic.Int32 // The requests of the node that are being mirrored.
	mirrors     []mirror     // Guarded by fileSystem.mutex.
}

// mirror is another draft of the same file, which receives a draft's changes.
type mirror struct {
	handle    *fileHandle // The author of the changes in the other draft.
	processes []uint32    // Those of the lock's holder.
	// changeCount is that of the other draft after the last shared change, and shared has the bytes of those changes. It is immutable.
	changeCount uint64
	shared      content.RangeSet
}

func (m mirror) isHolder(handle *fileHandle, process uint32) bool {
	return process != 0 && (slices.Contains(m.processes, process) || slices.Contains(m.processes, handle.opener))
}

func findMirror(mirrors []mirror, draft *openFile) int {
	return slices.IndexFunc(mirrors, func(m mirror) bool { return m.handle.open == draft })
}

// listUnsavedMirrors returns the drafts that have yet to save a change which they share with o.
func (o *openFile) listUnsavedMirrors() []mirror {
	state := &o.node.mirrorState
	state.mirrors = slices.DeleteFunc(state.mirrors, func(m mirror) bool { return m.handle.isReleased || !m.handle.isUnsaved(m.changeCount) })
	return slices.Clone(state.mirrors)
}

// recordMirror follows a change of byteRange in both o and the draft of handle.
func (o *openFile) recordMirror(handle *fileHandle, processes []uint32, byteRange content.Range) {
	mirrors := o.listUnsavedMirrors()
	if findMirror(mirrors, handle.open) < 0 {
		mirrors = append(mirrors, mirror{handle: handle, processes: processes})
	}
	m := &mirrors[findMirror(mirrors, handle.open)]
	m.changeCount, m.shared = handle.open.file.GetChangeCount(), slices.Clone(m.shared).Add(byteRange)
	o.node.mirrorState.mirrors = mirrors
}

// findLocker returns a handle of o through which process, or the opener of writer, has an exclusive lock on a part of byteRange.
func (o *openFile) findLocker(writer *fileHandle, process uint32, byteRange content.Range) (locker mirror, isFound bool) {
	for handle := range o.handles {
		for holder, request := range handle.lockHolders {
			locker = mirror{handle: handle, processes: []uint32{request.process, handle.opener}}
			isHeld := func(granted content.Range) bool {
				return o.file.HasExclusiveLock(holder.owner, holder.isFlock, granted)
			}
			if handle.isActiveWriter() && locker.isHolder(writer, process) && slices.ContainsFunc(request.exclusive.Intersect(byteRange), isHeld) {
				return locker, true
			}
		}
	}
	return mirror{}, false
}

// selectMirrorsLocked returns the drafts that may need a change of byteRange, which process makes through handle.
func (fs *fileSystem) selectMirrorsLocked(handle *fileHandle, process uint32, byteRange content.Range) []mirror {
	open := handle.open
	if !handle.canMirror() {
		return nil
	}
	if _, hasOwnLock := open.findLocker(handle, process, wholeFile); !hasOwnLock { // A lock on any byte may guard the change.
		byteRange = wholeFile
	}
	mirrors := open.listUnsavedMirrors()
	for _, draft := range fs.listDraftsLocked(open.node) {
		if locker, isFound := draft.findLocker(handle, process, byteRange); isFound && draft != open && findMirror(mirrors, draft) < 0 {
			mirrors = append(mirrors, locker)
		}
	}
	for _, m := range slices.Clone(mirrors) {
		for _, indirect := range m.handle.open.listUnsavedMirrors() { // Their saves would undo the change too.
			if indirect.handle.open != open && findMirror(mirrors, indirect.handle.open) < 0 {
				mirrors = append(mirrors, indirect)
			}
		}
	}
	return slices.DeleteFunc(mirrors, func(m mirror) bool { return !m.handle.canMirror() })
}

func (h *fileHandle) canMirror() bool {
	return h.failure == nil && h.open.failure == nil && h.open.file.CanMirror()
}

func getChangedRange(change content.Change) content.Range {
	if change.Kind == content.KindTruncate || change.Kind == content.KindAppend {
		return content.Range{Start: change.Offset, End: math.MaxInt64}
	}
	return content.Range{Start: change.Offset, End: change.Offset + change.Length + int64(len(change.Data))}
}

// selectMirrors is selectMirrorsLocked for a request of thread.
func (fs *fileSystem) selectMirrors(handle *fileHandle, thread uint32, change content.Change) (mirrors []mirror, process uint32) {
	if len(fs.client.ListDraftIDs(handle.open.file.GetEntry().ID())) < 2 {
		return nil, 0
	}
	if !change.IsMapped { // A store names no process.
		process = proc.GetProcessID(thread)
	}
	fs.runLocked(func() { mirrors = fs.selectMirrorsLocked(handle, process, getChangedRange(change)) })
	return mirrors, process
}

// changeDrafts is changeDraft for a change that can be mirrored.
func (fs *fileSystem) changeDrafts(handle *fileHandle, thread uint32, change content.Change, apply func() error) error {
	kind := changeOverwrite
	if change.Kind == content.KindAppend {
		kind = changeAppend
	}
	return fs.changeWithMirrors(handle, thread, change, func() error { return fs.changeDraft(handle, thread, kind, apply) })
}

// changeWithMirrors calls apply, by which thread makes change through handle, and mirrors it.
func (fs *fileSystem) changeWithMirrors(handle *fileHandle, thread uint32, change content.Change, apply func() error) error {
	mirrors, process := fs.selectMirrors(handle, thread, change)
	if len(mirrors) == 0 {
		return apply()
	}
	return fs.mirrorChange(handle, process, change, mirrors, apply)
}

// mirrorChange calls apply, and then gives change to mirrors and to the kernel's cache of each.
func (fs *fileSystem) mirrorChange(handle *fileHandle, process uint32, change content.Change, mirrors []mirror, apply func() error) error {
	nodes := []*node{handle.open.node}
	nodes[0].mirrorState.activeCount.Add(1)
	defer nodes[0].mirrorState.activeCount.Add(-1)
	handle.open.file.EnableMerge()
	for _, m := range mirrors {
		n, file := m.handle.open.node, m.handle.open.file
		nodes = append(nodes, n)
		file.EnableMerge()
		notifyMirror(n, func() { fs.evictDirtyPages(n) }) // Their writeback would undo change.
		previousSize := getFileSize(file)
		defer notifyMirror(n, func() {
			fs.invalidatePages(n)
			if size := getFileSize(file); size > previousSize {
				fs.growKernelFile(n, file, size)
				fs.invalidatePages(n)
			}
		})
	}
	slices.SortFunc(nodes, func(a, b *node) int { return cmp.Compare(a.id, b.id) })
	for _, n := range nodes {
		n.mirrorState.mutex.Lock()
		defer n.mirrorState.mutex.Unlock()
	}
	err := apply()
	for _, m := range mirrors {
		if err == nil {
			err = fs.updateMirror(handle, process, change, m)
		}
	}
	return err
}

// notifyMirror calls notify, which waits for the pages of n. A request of n may have locked one, and be waiting for a page of the caller.
func notifyMirror(n *node, notify func()) {
	timeout := olderDraftTimeout
	if n.mirrorState.activeCount.Load() > 0 {
		timeout = lockedPageTimeout
	}
	runWithTimeout(timeout, notify)
}

// runWithTimeout calls run, which continues in the background after timeout.
func runWithTimeout(timeout time.Duration, run func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		run()
	}()
	select {
	case <-done:
	case <-time.After(timeout):
	}
}

// updateMirror follows a change that process has made through handle.
func (fs *fileSystem) updateMirror(handle *fileHandle, process uint32, change content.Change, m mirror) error {
	source, target := handle.open, m.handle.open
	if change.Kind == content.KindAppend {
		if !source.file.IsInReplacement() { // Each draft would append it. The source has saved its overwrites, whose copies must not follow the append.
			return fs.saveMirrors(fs.ctx, source)
		}
		change = content.Change{Offset: getFileSize(source.file) - int64(len(change.Data)), Data: change.Data}
	}
	for _, part := range m.selectParts(handle, process, change) {
		err := fs.countChange(target, func(count uint64) {
			m.handle.recordChange(m.handle.opener, changeOverwrite, count)
			target.writers.updateParticipant(m.handle.opener, func(state *participant) { state.overwriteCount = count })
			target.isWritten.Store(true)
		}, func() error { return target.file.MirrorChange(fs.ctx, part) })
		if err != nil && !errors.Is(err, os.ErrClosed) {
			return err
		}
		target.node.truncation.Load().markApplied()
		fs.runLocked(func() {
			source.recordMirror(m.handle, m.processes, getChangedRange(part))
			target.recordMirror(handle, m.processes, getChangedRange(part))
		})
	}
	return nil
}

// selectParts returns what m needs of change. Of another process's write, or of mapped pages, that is only the bytes which its save would undo.
func (m mirror) selectParts(handle *fileHandle, process uint32, change content.Change) (parts []content.Change) {
	if change.IsExtension && change.Offset <= getFileSize(m.handle.open.file) {
		return nil
	}
	overlaps := m.shared.Intersect(getChangedRange(change))
	if m.isHolder(handle, process) || change.Kind == content.KindTruncate && len(overlaps) > 0 {
		return []content.Change{change}
	}
	for _, overlap := range overlaps {
		part := content.Change{Kind: change.Kind, Offset: overlap.Start, Length: overlap.End - overlap.Start}
		if change.Kind == content.KindWrite {
			part.Data, part.Length = change.Data[overlap.Start-change.Offset:][:part.Length], 0
		}
		parts = append(parts, part)
	}
	return parts
}

// mirrorEarlierChanges follows the grant of an exclusive lock on byteRange to process. It mirrors the unsaved overwrites of each draft that
// only process has changed. If the locked draft has unsaved changes too, their order is unknown, and it does nothing.
func (fs *fileSystem) mirrorEarlierChanges(locker *fileHandle, process uint32, byteRange content.Range) (err error) {
	var drafts []*openFile
	fs.runLocked(func() {
		if locker.isWriter && locker.canMirror() && !locker.open.hasUnsavedState() {
			drafts = fs.listDraftsLocked(locker.open.node)
		}
	})
	for _, draft := range drafts {
		var author *fileHandle
		fs.runLocked(func() {
			_, hasLock := draft.findLocker(locker, process, wholeFile)
			if _, hasSameRange := draft.findLocker(locker, process, byteRange); draft == locker.open || hasLock && !hasSameRange {
				return
			}
			for handle := range draft.handles {
				if !handle.isReleased && handle.canMirror() && handle.hasUnsavedOverwrite() && handle.isUsedBy(process) {
					author = handle
				}
			}
		})
		if author == nil || slices.ContainsFunc(fs.listAuthors(draft), func(other uint32) bool { return other != process }) {
			continue
		}
		err = errors.Join(err, draft.file.ReplayChanges(fs.ctx, func(change content.Change) error {
			return fs.changeWithMirrors(author, process, change, func() error { return nil })
		}))
	}
	return err
}

// mirrorModifyTime follows a change of the attributes of open. The save of a mirror would otherwise set the time of its last write.
func (fs *fileSystem) mirrorModifyTime(ctx context.Context, open *openFile, change *pb.AttributeChange) (err error) {
	var mirrors []mirror
	if change.ModifyTime != nil {
		fs.runLocked(func() { mirrors = open.listUnsavedMirrors() })
	}
	for _, m := range mirrors {
		err = errors.Join(err, m.handle.open.file.SetAttributes(ctx, proto.CloneOf(change)))
	}
	return err
}

// saveMirrors saves each draft that has yet to save a change which it shares with open.
func (fs *fileSystem) saveMirrors(ctx context.Context, open *openFile) (err error) {
	var mirrors []mirror
	fs.runLocked(func() { mirrors = open.listUnsavedMirrors() })
	for _, m := range mirrors {
		err = errors.Join(err, m.handle.open.file.Sync(ctx))
	}
	return err
}

// abandonMirrors follows the discard of open. A database that another process has open recovers by itself.
func (fs *fileSystem) abandonMirrors(open *openFile, cause error) {
	var mirrors []mirror
	fs.runLocked(func() {
		mirrors = slices.DeleteFunc(open.listUnsavedMirrors(), func(m mirror) bool {
			return m.handle.open.failure != nil || fs.hasOtherLockUserLocked(m.handle)
		})
	})
	for _, m := range mirrors {
		fs.abandonDraft(m.handle, cause)
	}
}
