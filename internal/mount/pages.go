package mount

import (
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

const (
	// lockedPageTimeout is how long a WRITE waits for a notification, which may be waiting for a page of that WRITE.
	lockedPageTimeout = 100 * time.Millisecond
	// maxReadRangeCount is the number of ranges above which an invalidationState merges them into one.
	maxReadRangeCount = 64
)

// invalidationState finds the pages that an invalidation has made outdated.
//
// write(2) copies its bytes into a cached page and unlocks it before it sends the WRITE. If the page is then dropped,
// and read again before the WRITE is applied, the kernel keeps it without those bytes. It runs one write of a node at a time.
type invalidationState struct {
	mutex       sync.Mutex
	activeCount int
	// mayOverlapWrite is set from the start of an invalidation until the first WRITE after its end.
	mayOverlapWrite bool
	// hadDirectReader means that the kernel can drop the pages unasked, as it does for each mmap of such a handle.
	hadDirectReader bool
	// read has the READs while either is set, and earlierRead those whose pages an active invalidation will drop.
	read, earlierRead content.RangeSet
	// writeOffset and writeData are those of the WRITE in progress, unless it appends.
	writeOffset int64
	writeData   []byte
}

func (s *invalidationState) startInvalidation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.activeCount == 0 {
		s.read, s.earlierRead = nil, s.read
	}
	s.activeCount++
	s.mayOverlapWrite = true
}

func (s *invalidationState) finishInvalidation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeCount--
	s.earlierRead = nil
}

func (s *invalidationState) recordDirectReader() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hadDirectReader = true
}

func (s *invalidationState) isActive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.activeCount > 0
}

// startWrite precedes the application of a WRITE. data must stay valid until finishWrite.
func (s *invalidationState) startWrite(offset int64, data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeOffset, s.writeData = offset, data
}

// addMissingBytes copies the WRITE in progress into those of pages that may lack it.
// A store to a mapping can have made such a page dirty, and its writeback would undo the WRITE.
func (s *invalidationState) addMissingBytes(offset int64, pages []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	overlap := content.Range{Start: max(offset, s.writeOffset), End: min(offset+int64(len(pages)), s.writeOffset+int64(len(s.writeData)))}
	if overlap.Start >= overlap.End {
		return
	}
	for _, missing := range slices.Concat(s.read.Intersect(overlap), s.earlierRead.Intersect(overlap)) {
		copy(pages[missing.Start-offset:missing.End-offset], s.writeData[missing.Start-s.writeOffset:])
	}
}

// recordRead precedes a READ that fills the page cache.
func (s *invalidationState) recordRead(read content.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.mayOverlapWrite || s.hadDirectReader {
		s.read = s.read.Add(read)
	}
	if len(s.read) > maxReadRangeCount {
		s.read = content.RangeSet{{Start: s.read[0].Start, End: s.read[len(s.read)-1].End}}
	}
}

// mayLackWrite reports whether the kernel may have pages without the bytes of a WRITE that was just applied.
func (s *invalidationState) mayLackWrite(written content.Range) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.read.Intersect(written))+len(s.earlierRead.Intersect(written)) > 0
}

func (s *invalidationState) finishWrite() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mayOverlapWrite, s.read, s.earlierRead, s.writeData = s.activeCount > 0, nil, nil, nil
}

// invalidatePages makes the kernel write the dirty pages of n and drop all its
// pages. It waits for WRITE and READ requests, so the caller must not block those.
func (fs *fileSystem) invalidatePages(n *node) {
	n.invalidation.startInvalidation()
	defer n.invalidation.finishInvalidation()
	fs.dropPages(n)
}

// dropPages is the part of an invalidation after which n may grow.
func (fs *fileSystem) dropPages(n *node) {
	fs.server.InodeNotify(n.id, 0, 0)
	fs.waitForReads(n)
}

// dropOutdatedPages precedes the reply to the WRITE of written.
func (fs *fileSystem) dropOutdatedPages(n *node, written content.Range) {
	if n.invalidation.mayLackWrite(written) {
		fs.invalidateDuringWrite(n, func() {})
	}
	if n.invalidation.isActive() { // The reply may raise the size.
		fs.waitForReads(n)
	}
	n.invalidation.finishWrite()
}

// invalidateDuringWrite calls prepare and drops the pages of n. Both finish after the reply if the WRITE has locked a page.
func (fs *fileSystem) invalidateDuringWrite(n *node, prepare func()) {
	n.invalidation.startInvalidation()
	runWithTimeout(lockedPageTimeout, func() {
		defer n.invalidation.finishInvalidation()
		prepare()
		fs.dropPages(n)
	})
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

// writeDirtyPages returns once the client has all that applications stored to shared mappings of n.
// Every kernel writes them back and waits for that when a descriptor is closed, and keeps the pages.
func (fs *fileSystem) writeDirtyPages(n *node) {
	if fs.findMappableDraft(n) != nil && fs.runNodeAccess(n, fs.openAndClose) != nil {
		fs.evictDirtyPages(n)
	}
}

// evictDirtyPages is writeDirtyPages for a caller that may hold the kernel's lock of n or of the root.
func (fs *fileSystem) evictDirtyPages(n *node) {
	draft := fs.findMappableDraft(n)
	if draft == nil {
		return
	}
	fs.invalidatePages(n)
	// Older kernels write back copies of pages, and do not wait for those that were already in flight.
	for range maxBackgroundRequests {
		previousCount := draft.writebackCount.Load()
		draft.sizeMutex.Lock()
		isIdle := draft.writebackCount.Load() == previousCount
		draft.sizeMutex.Unlock()
		if isIdle {
			return
		}
	}
}

// writeInodePages is writeDirtyPages for every draft of the file of n, which may be nil. It returns those drafts.
func (fs *fileSystem) writeInodePages(n *node) (drafts []*openFile) {
	if n != nil {
		fs.runLocked(func() { drafts = fs.listDraftsLocked(n) })
	}
	for _, draft := range drafts {
		fs.writeDirtyPages(draft.node)
	}
	return drafts
}
