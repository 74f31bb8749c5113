package mount

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/shotfs/internal/mount/pagecache"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// This file connects package pagecache to the handles.

// getPages allocates the Pages of n at their first use. Most nodes are only looked up.
func (fs *fileSystem) getPages(n *node) *pagecache.Pages {
	if n.pages.Load() == nil {
		n.pages.CompareAndSwap(nil, pagecache.NewPages(n.id, fs.server, fs.accessor, pageHandles{fs, n}))
	}
	return n.pages.Load()
}

// findMappableDraft returns the draft of n if a handle of it can be mapped for writing, or else nil.
func (fs *fileSystem) findMappableDraft(n *node) *openFile {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if draft := n.getDraft(); draft != nil && draft.countHandles((*fileHandle).mayBeMapped) > 0 {
		return draft
	}
	return nil
}

// writeInodePages is Pages.WriteDirty for every draft of the file of n, which may be nil. It returns those drafts.
func (fs *fileSystem) writeInodePages(n *node) (drafts []*openFile) {
	if n != nil {
		fs.runLocked(func() { drafts = fs.listDraftsLocked(n) })
	}
	for _, draft := range drafts {
		fs.getPages(draft.node).WriteDirty()
	}
	return drafts
}

// pageHandles implements pagecache.Handles.
type pageHandles struct {
	fs   *fileSystem
	node *node
}

func (h pageHandles) FindMappableDraft() *pagecache.SizeMutex {
	if draft := h.fs.findMappableDraft(h.node); draft != nil {
		return &draft.sizeMutex
	}
	return nil
}

func (h pageHandles) MayHaveWriteLease() bool { return h.fs.mayHaveWriteLease(h.node) }

func (h pageHandles) ListRebasedReaders() (threads []uint32) {
	fs, n := h.fs, h.node
	var readers []*fileHandle
	fs.runLocked(func() {
		if n.open != nil && n.open.file.GetRebaseCount() != n.open.droppedRebaseCount.Load() {
			readers = slices.DeleteFunc(slices.Collect(maps.Keys(n.open.handles)), func(handle *fileHandle) bool { return !handle.canRead() })
		}
	})
	slices.SortFunc(readers, func(a, b *fileHandle) int { return cmp.Compare(a.id, b.id) })
	isListed := map[uint32]bool{0: true}
	for _, handle := range readers {
		if opener := cmp.Or(handle.opener, proc.GetProcessID(handle.openerThread)); !isListed[opener] {
			isListed[opener] = true
			threads = append(threads, proc.ListUserThreads(opener, handle.forkMark, fs.getTarget(n).FileID)...)
		}
	}
	return threads
}
