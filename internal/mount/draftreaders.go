package mount

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// read(2) takes its cached pages first and the file's size afterwards, without a lock. If the last page is dropped and the
// file grows in between, it returns that page's padding as data. No notification waits for such a call, so the mount does:
// a read that may cross the end sends a GETATTR unless the size is cached, and a thread between those two steps is runnable.
// splice(2) and sendfile(2) send no GETATTR, so a move also waits for every thread of the processes that have the node open.

const (
	// maxTailReadAge is how long after its GETATTR a read may reach the last page.
	maxTailReadAge = time.Minute
	// minPrunedThreadCount is the size from which recordRead removes expired threads.
	minPrunedThreadCount = 1024
)

// tailReaders has the threads that may be in a read(2) which crosses the end of a node.
type tailReaders struct {
	mutex      sync.Mutex
	startTimes map[uint32]time.Time
	pruneTime  time.Time
}

func (r *tailReaders) recordRead(thread uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.startTimes == nil {
		r.startTimes = map[uint32]time.Time{}
	}
	r.startTimes[thread] = time.Now()
	if len(r.startTimes) >= minPrunedThreadCount && time.Since(r.pruneTime) > maxTailReadAge {
		r.removeExpiredLocked()
	}
}

func (r *tailReaders) removeExpiredLocked() {
	r.pruneTime = time.Now()
	maps.DeleteFunc(r.startTimes, func(_ uint32, startTime time.Time) bool { return r.pruneTime.Sub(startTime) > maxTailReadAge })
}

// waitForReads is fileSystem.waitForReads. It also waits for otherThreads.
func (r *tailReaders) waitForReads(otherThreads []uint32) {
	startTimes := map[uint32]time.Time{}
	for _, thread := range otherThreads {
		startTimes[thread] = time.Time{}
	}
	r.mutex.Lock()
	r.removeExpiredLocked()
	maps.Copy(startTimes, r.startTimes)
	r.mutex.Unlock()
	var group sync.WaitGroup
	for thread, startTime := range startTimes {
		group.Go(func() { r.waitForRead(thread, startTime) })
	}
	group.Wait()
}

func (r *tailReaders) waitForRead(thread uint32, startTime time.Time) {
	isSameRead := func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.startTimes[thread].Equal(startTime)
	}
	if proc.WaitForProgress(thread, func() bool { return !isSameRead() }) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.startTimes[thread].Equal(startTime) {
		delete(r.startTimes, thread)
	}
}

// waitForReads follows a drop of the pages of n. It returns once no thread can copy from one of them beyond the present size.
func (fs *fileSystem) waitForReads(n *node) {
	var readers []*fileHandle
	fs.runLocked(func() {
		if n.open != nil && n.open.file.GetMoveCount() != n.open.droppedMoveCount.Load() {
			readers = slices.DeleteFunc(slices.Collect(maps.Keys(n.open.handles)), func(handle *fileHandle) bool { return !handle.canRead() })
		}
	})
	slices.SortFunc(readers, func(a, b *fileHandle) int { return cmp.Compare(a.id, b.id) })
	var threads []uint32
	isListed := map[uint32]bool{0: true}
	for _, handle := range readers {
		if opener := cmp.Or(handle.opener, proc.GetProcessID(handle.openerThread)); !isListed[opener] {
			isListed[opener] = true
			threads = append(threads, proc.ListUserThreads(opener, handle.forkMark, fs.getTarget(n).FileID)...)
		}
	}
	n.tailReaders.waitForReads(threads)
}

func (h *fileHandle) canRead() bool { return h.isReadable || h.isReader() }

// mayGrowUnderReader reports whether n has a handle that can read, and a write or a lock can change its size.
func (n *node) mayGrowUnderReader() bool {
	if n.open == nil || !n.open.isDraft && n.open.lockFile == nil {
		return false
	}
	for handle := range n.open.handles {
		if handle.canRead() {
			return true
		}
	}
	return false
}

// getFileAttributeTimeout returns how long the kernel may cache the attributes of regular file n.
func (n *node) getFileAttributeTimeout() time.Duration {
	if n.mayGrowUnderReader() {
		return 0
	}
	return cacheTimeout
}

// startTrackingReads follows a change that may have made mayGrowUnderReader true.
func (fs *fileSystem) startTrackingReads(n *node) {
	var mayGrow bool
	if fs.runLocked(func() { mayGrow = n.mayGrowUnderReader() }); mayGrow {
		fs.invalidateAttributes(n)
	}
}

// recordTailRead precedes the reply to input. The GETATTR of a read names its handle, and that of a stat does not.
func (n *node) recordTailRead(input *fuse.GetAttrIn) {
	if input.Flags()&fuse.FUSE_GETATTR_FH != 0 {
		n.tailReaders.recordRead(input.Pid)
	}
}

// selectDirectReads makes the reads of handle bypass the page cache if it is a read-only handle of a draft that cannot be mapped for writing:
// each mmap of a direct handle drops the node's pages. A kernel without CAP_DIRECT_IO_ALLOW_MMAP would refuse its shared mappings.
func (fs *fileSystem) selectDirectReads(out *fuse.OpenOut, handle *fileHandle) {
	var isDraft bool
	fs.runLocked(func() { isDraft = handle.open.isDraft })
	if !isDraft || handle.isWriter || !fs.hasCapability(fuse.CAP_DIRECT_IO_ALLOW_MMAP) || fs.findMappableDraft(handle.open.node) != nil {
		return
	}
	out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	handle.open.node.invalidation.recordDirectReader()
}

// fillsPageCache reports whether the kernel caches the reply to input. It names a lock owner only in a direct read.
func fillsPageCache(input *fuse.ReadIn) bool { return input.ReadFlags&fuse.READ_LOCKOWNER == 0 }
