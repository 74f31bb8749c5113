package mount

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/mount/pagecache"
)

// The kernel reports a store to a mapping only at its writeback, and no read of a cached page. But the first access to a page is a
// READ or WRITE. So before either, the mount evicts the pages of the node's mirrors, which writes back their stores.

// maxEvictionCount bounds the evictions of a mirror whose pages read-ahead or another thread keeps reading.
const maxEvictionCount = 4

// pageOwnership describes the cached pages of a node that has mirrors.
type pageOwnership struct {
	mayBeCached   bool
	requestCount  int // The requests of the node that may have locked a page.
	acquireCount  int // Those of them that are evicting the pages of mirrors.
	evictionCount int // The evictions of its pages that are in progress.
	// updates are those whose changes a cached page may lack.
	updates []*mirrorUpdate
}

// mirrorUpdate is the application of another member's changes to open.
type mirrorUpdate struct {
	open         *openFile
	file         *fsclient.File // Nil until startUpdate.
	previousSize int64
	changes      []content.Change
	isApplied    bool
	// current has the bytes that the node has read or written since the changes were applied.
	current content.RangeSet
}

// startMirroredRead precedes a read of the content of handle, which fills the pages of byteRange. The caller must call finish.
func (fs *fileSystem) startMirroredRead(handle *fileHandle, byteRange content.Range) (finish func()) {
	if handle.open.getGroup() == nil {
		return func() {}
	}
	return fs.acquirePages(handle.open, byteRange, false)
}

// acquirePages evicts the pages of the mirrors of open, before a read or change of byteRange. For a read it spares those that cannot be mapped, unless open can be.
// The caller must call finish at the end of its request.
func (fs *fileSystem) acquirePages(open *openFile, byteRange content.Range, isChange bool) (finish func()) {
	own := &open.node.mirrorState.pages
	fs.runLocked(func() {
		own.requestCount++
		own.acquireCount++
	})
	for range maxEvictionCount {
		var evicted []*node
		fs.runLocked(func() { evicted = open.startEvictions(isChange) })
		if len(evicted) == 0 {
			break
		}
		for _, n := range evicted {
			pagecache.RunWithTimeout(olderDraftTimeout, func() {
				defer fs.runLocked(func() { n.mirrorState.pages.evictionCount-- })
				if fs.findMappableDraft(n) != nil {
					fs.getPages(n).EvictDirty()
				} else {
					fs.getPages(n).Invalidate()
				}
			})
		}
	}
	fs.runLocked(func() {
		own.acquireCount--
		own.mayBeCached = true
		for _, update := range own.updates {
			if update.isApplied {
				update.current = update.current.Add(byteRange)
			}
		}
	})
	return func() { fs.runLocked(func() { own.requestCount-- }) }
}

// startEvictions returns the nodes for acquirePages. A request whose own node is being evicted gets none, because that eviction waits for its page.
func (o *openFile) startEvictions(isChange bool) (evicted []*node) {
	if o.node.mirrorState.pages.evictionCount > 0 {
		return nil
	}
	isMappable := func(open *openFile) bool { return open.countHandles((*fileHandle).mayBeMapped) > 0 }
	for _, mirror := range o.listMirrors() {
		pages := &mirror.node.mirrorState.pages
		if (pages.mayBeCached || pages.acquireCount > 0 || pages.evictionCount > 0) && (isChange || isMappable(mirror) || isMappable(o)) {
			pages.mayBeCached, evicted = false, append(evicted, mirror.node)
			pages.evictionCount++
		}
	}
	return evicted
}

// startUpdate precedes the application of changes. It needs the mutexes of the group.
func (fs *fileSystem) startUpdate(update *mirrorUpdate, changes []content.Change) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	update.file = update.open.file
	update.previousSize = getFileSize(update.file)
	if update.open.countHandles((*fileHandle).mayBeMapped) == 0 {
		return
	}
	for _, change := range changes {
		if change.Kind == content.KindAppend {
			change.Offset = update.previousSize
		}
		change.Data = slices.Clone(change.Data) // finishUpdate can outlast the request.
		update.changes = append(update.changes, change)
	}
	pages := &update.open.node.mirrorState.pages
	pages.updates = append(pages.updates, update)
}

// finishUpdate gives the kernel the size of the mirror, and drops the pages that were read since acquirePages.
func (fs *fileSystem) finishUpdate(update *mirrorUpdate) {
	if update.file == nil {
		return
	}
	n, size := update.open.node, getFileSize(update.file)
	pages := &n.mirrorState.pages
	forgetUpdate := func() {
		fs.runLocked(func() {
			pages.updates = slices.DeleteFunc(pages.updates, func(other *mirrorUpdate) bool { return other == update })
		})
	}
	var mayBeOutdated bool
	timeout := olderDraftTimeout
	fs.runLocked(func() {
		update.isApplied, mayBeOutdated = true, pages.mayBeCached || pages.requestCount > pages.acquireCount
		if pages.requestCount > 0 { // It may have locked a page, and be waiting for one of the caller.
			timeout = pagecache.LockedPageTimeout
		}
	})
	if !mayBeOutdated && size == update.previousSize {
		forgetUpdate()
		fs.invalidateAttributes(n)
		return
	}
	pagecache.RunWithTimeout(timeout, func() {
		defer forgetUpdate()
		fs.getPages(n).Invalidate()
		if size > update.previousSize {
			fs.getPages(n).Grow(fs.ctx, update.file, size)
			fs.getPages(n).Invalidate()
		} else if size < update.previousSize {
			_, _ = fs.getPages(n).GetKernelSize() // Its LOOKUP sets the size, for which an append or a page fault would not ask.
		}
	})
}

// addMissingBytes copies the writes of mirrors into pages that were read before them. Their writeback would undo those writes.
func (p *pageOwnership) addMissingBytes(pages content.Change) {
	for _, update := range p.updates {
		for _, change := range update.changes {
			changed := update.current.ListGaps(content.Range{Start: change.Offset, End: change.Offset + change.Length + int64(len(change.Data))})
			for _, overlap := range changed.Intersect(getChangedRange(pages)) {
				missing := pages.Data[overlap.Start-pages.Offset : overlap.End-pages.Offset]
				if clear(missing); change.Kind != content.KindPunchHole {
					copy(missing, change.Data[overlap.Start-change.Offset:])
				}
			}
		}
	}
}
