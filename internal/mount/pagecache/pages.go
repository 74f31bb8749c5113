// Package pagecache keeps the pages and the size that the kernel caches for a file equal to the mount's content of it.
//
// Invariants:
//   - A page that the kernel reads again during a write(2) never hides that write, or undoes it by its writeback.
//   - A reader never gets the zeros that pad the last page as data, while the file grows or is truncated.
//   - After WriteDirty or EvictDirty, the mount has every earlier store to a shared mapping.
//
// Locks: each node has its own Pages, whose mutexes are never held during a notification or a call of Handles, and
// none is taken under them. Nothing here changes atomically with the node table. Invalidate and the functions that
// call it wait for READ and WRITE requests, so their caller must hold neither a SizeMutex nor the mount's mutex.
package pagecache

import (
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

const (
	// MaxBackgroundRequests bounds concurrent read-ahead, writeback and RELEASE requests. A reader that waits for the WAN
	// has up to two, and once they are all taken, even a read of cached bytes waits in the kernel for one to end.
	// Writeback of a large mapping can take them all, with 1 MiB of the mount's memory each.
	MaxBackgroundRequests = 512
	// LockedPageTimeout is how long a WRITE waits for a notification, which may be waiting for a page of that WRITE.
	LockedPageTimeout = 100 * time.Millisecond
)

// Notifier sends notifications to the kernel.
type Notifier interface {
	InodeNotify(nodeID uint64, offset, length int64) fuse.Status
	InodeNotifyStoreCache(nodeID uint64, offset int64, data []byte) fuse.Status
}

// Accessor makes system calls on a node, as package selfaccess describes.
type Accessor interface {
	StartNodeAccess(nodeID uint64, access func(path string) error) <-chan error
	RunNodeAccess(nodeID uint64, access func(path string) error) error
	MarkThread() (unmark func())
}

// Handles are the open file descriptions of one node.
type Handles interface {
	// FindMappableDraft returns the mutex of the node's draft if a handle can be mapped for writing, or else nil.
	FindMappableDraft() *SizeMutex
	// ListRebasedReaders returns the threads that may splice from the node, if it has pages of a version that it has left.
	ListRebasedReaders() []uint32
	// MayHaveWriteLease reports whether an open could break a lease of F_SETLEASE.
	MayHaveWriteLease() bool
}

// Pages is the kernel's cache of one node. It is safe for concurrent use.
type Pages struct {
	nodeID   uint64
	notifier Notifier
	accessor Accessor
	handles  Handles

	invalidation invalidationState
	tailReaders  tailReaders
	truncation   atomic.Pointer[Truncation] // The latest that reduced the size, or nil.
}

// NewPages returns the Pages of a node that has had no READ or WRITE.
func NewPages(nodeID uint64, notifier Notifier, accessor Accessor, handles Handles) *Pages {
	return &Pages{nodeID: nodeID, notifier: notifier, accessor: accessor, handles: handles}
}

// RecordRead precedes a READ that fills the page cache.
func (p *Pages) RecordRead(read content.Range) { p.invalidation.recordRead(read) }

// RecordTailRead precedes the reply to the GETATTR of a read(2) that may cross the end of the file.
func (p *Pages) RecordTailRead(thread uint32) { p.tailReaders.recordRead(thread) }

// RecordDirectReader precedes the reply to an open with FOPEN_DIRECT_IO.
func (p *Pages) RecordDirectReader() { p.invalidation.recordDirectReader() }

// StartWrite precedes the application of a WRITE that is no append. data must stay valid until FinishWrite.
func (p *Pages) StartWrite(draft *SizeMutex, offset int64, data []byte) {
	draft.Lock() // A writeback that has not seen data must precede it.
	defer draft.Unlock()
	p.invalidation.startWrite(offset, data)
}

// FinishWrite precedes the reply to the WRITE of written. It drops the pages that lack it.
func (p *Pages) FinishWrite(written content.Range) {
	if p.invalidation.mayLackWrite(written) {
		p.InvalidateDuringWrite(func() {})
	}
	if p.invalidation.isActive() { // The reply may raise the size.
		p.waitForReads()
	}
	p.invalidation.finishWrite()
}

// Invalidate makes the kernel write the dirty pages and drop all pages.
func (p *Pages) Invalidate() {
	p.invalidation.startInvalidation()
	defer p.invalidation.finishInvalidation()
	p.dropPages()
}

// InvalidateDuringWrite calls prepare and drops the pages. Both finish after the reply if the WRITE has locked a page.
func (p *Pages) InvalidateDuringWrite(prepare func()) {
	p.invalidation.startInvalidation()
	RunWithTimeout(LockedPageTimeout, func() {
		defer p.invalidation.finishInvalidation()
		prepare()
		p.dropPages()
	})
}

// dropPages is the part of an invalidation after which the node may grow.
func (p *Pages) dropPages() {
	p.notifier.InodeNotify(p.nodeID, 0, 0)
	p.waitForReads()
}

// waitForReads follows a drop of the pages. It returns once no thread can copy from one of them beyond the present size.
func (p *Pages) waitForReads() { p.tailReaders.waitForReads(p.handles.ListRebasedReaders()) }

// RunWithTimeout calls run, which may wait for a lock of the kernel. It continues in the background after timeout.
func RunWithTimeout(timeout time.Duration, run func()) {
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
