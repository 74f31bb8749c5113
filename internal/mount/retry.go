package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// retryTimeout ends a retry whose system call never sent an OPEN. It counts only
// while the thread has no LOOKUP in progress, waits for no directory lock and is not seen in open.
const retryTimeout = 10 * time.Second

// maxRetryLookupCount ends such a retry if its thread goes on to poll the file. One
// walk looks the file up twice, and again whenever another thread replaces the entry.
const maxRetryLookupCount = 64

// maxOpenLookupCount applies instead while the thread is in an open with the retry's access. Each
// concurrent open with O_TRUNC has a node of its own, so such opens replace each other's entry many times.
const maxOpenLookupCount = 1 << 16

// accessMode is how a thread is going to use the file that it looks up.
type accessMode int

const (
	accessUnknown accessMode = iota
	accessRead
	accessWrite
	accessTruncate
)

// retry is the state of a thread that was given ESTALE. The kernel then repeats
// the path walk without its caches, but only once: a second ESTALE reaches the
// application. So the repeated LOOKUP selects a node that suits the OPEN which
// follows, and keeps that node's file open until then.
type retry struct {
	access          accessMode
	timer           *time.Timer
	isInLookup      bool
	name            string // Of the first regular file that the thread looked up since.
	node            *node  // The answer to its latest lookup of name.
	fileLookupCount int
	held            *openFile // Has one reference for this retry.
	holderDraft     *openFile // The result of prepareHolderDraft.

	// isOpening means that the latest LOOKUP is known to belong to an open with access. It may
	// otherwise belong to a stat after that open failed, which must not see the size of a truncated file.
	isOpening bool

	// missingNameCount counts the ENOENT replies to the repeated walk of an open with O_CREAT. After a revalidation,
	// of which one precedes the directory lock and one follows, the kernel looks the name up again and may find a new file.
	missingNameCount int

	probe *restartProbe
	// isRestartUncertain means that the walk has restarted unless it is that of an
	// open with O_CREAT. So a CREATE or a write open gets ESTALE again.
	isRestartUncertain bool
}

// startRetryLocked returns ESTALE and prepares for the thread's repeated walk.
func (fs *fileSystem) startRetryLocked(thread uint32, access accessMode) fuse.Status {
	fs.endRetryLocked(thread)
	fs.intents.EndEarlyLookupLocked(thread)
	if thread == 0 && access == accessTruncate {
		// All threads outside the mount's PID namespace have ID 0. The first
		// open of another must not pass for this repeated one.
		access = accessUnknown
	}
	if access == accessUnknown {
		fs.intents.MarkRetrySpentLocked(thread)
	}
	r := &retry{access: access}
	r.timer = time.AfterFunc(retryTimeout, func() { fs.expireRetry(thread, r) })
	fs.retriesByThread[thread] = r
	repeatedWalks.Inc()
	return statusStale
}

func (fs *fileSystem) expireRetry(thread uint32, r *retry) {
	_, isInOpenCall := proc.ReadOpenFlags(thread)
	isBlocked := proc.ReadStatus(thread).IsInUninterruptibleWait || isInOpenCall
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	switch {
	case fs.retriesByThread[thread] != r:
	case isBlocked || r.isInLookup:
		r.timer.Reset(retryTimeout)
	default:
		fs.endRetryLocked(thread)
	}
}

// startLookup returns ESTALE if the kernel ignored the thread's last one.
func (fs *fileSystem) startLookup(request entryRequest) fuse.Status {
	fs.identifyOpenCall(request.thread)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if r := fs.retriesByThread[request.thread]; r != nil {
		if r.evaluateProbe(request) {
			return statusStale
		}
		r.isInLookup = true
	}
	return fuse.OK
}

func (fs *fileSystem) identifyOpenCall(thread uint32) {
	var r *retry
	var needsCall bool
	fs.runLocked(func() {
		r = fs.retriesByThread[thread]
		needsCall = r != nil && (r.access == accessTruncate || r.fileLookupCount >= maxRetryLookupCount)
	})
	if needsCall {
		flags, isInOpenCall := proc.ReadOpenFlags(thread)
		fs.runLocked(func() {
			r.isOpening = isInOpenCall && flags&unix.O_PATH == 0 && getAccessMode(uint32(flags)) == r.access
		})
	}
}

func (r *retry) hasReachedLookupLimit() bool {
	return r.fileLookupCount >= maxRetryLookupCount && (!r.isOpening || r.fileLookupCount >= maxOpenLookupCount)
}

// finishLookup ends the thread's retry if status ends its system call.
func (fs *fileSystem) finishLookup(thread uint32, status fuse.Status) {
	var mayContinue bool
	if status == fuse.ENOENT {
		fs.runLocked(func() {
			r := fs.retriesByThread[thread]
			mayContinue = r != nil && r.missingNameCount < 2 && (r.access == accessWrite || r.access == accessTruncate)
		})
		mayContinue = mayContinue && proc.MayBeCreatingFile(thread)
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	switch r := fs.retriesByThread[thread]; {
	case r == nil:
	case status.Ok() || status == statusStale || status == fuse.ENOENT && r.isRestartUncertain || mayContinue:
		r.isInLookup = false
		if mayContinue {
			r.missingNameCount++
		}
		r.timer.Reset(retryTimeout)
	default:
		fs.endRetryLocked(thread)
	}
}

// checkCreateWalk returns ESTALE if a CREATE belongs to a walk that had to restart and did not.
// Otherwise it ends the retry of thread.
func (fs *fileSystem) checkCreateWalk(thread uint32, access accessMode) fuse.Status {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if r := fs.retriesByThread[thread]; r != nil && r.isRestartUncertain {
		return fs.startRetryLocked(thread, access)
	}
	fs.endRetryLocked(thread)
	return fuse.OK
}

func (fs *fileSystem) endRetryLocked(thread uint32) {
	if r := fs.retriesByThread[thread]; r != nil {
		r.timer.Stop()
		r.endProbe()
		fs.holdFileLocked(r, nil)
		delete(fs.retriesByThread, thread)
	}
}

// holdFileLocked moves the reference of r to open, which may be nil.
func (fs *fileSystem) holdFileLocked(r *retry, open *openFile) {
	if open != nil {
		open.referenceCount++
	}
	if previous := r.held; previous != nil && fs.dropReferenceLocked(previous) {
		go func() { fs.recordFailure(nil, "save", previous.node, "", previous.closeFiles(fs.ctx)) }()
	}
	r.held = open
}

// shareDraftWithRetriesLocked keeps the new draft of n open for the threads that found n before it had one.
// If it were closed before their OPEN, they would need a second ESTALE.
func (fs *fileSystem) shareDraftWithRetriesLocked(n *node) {
	for _, r := range fs.retriesByThread {
		if r.node == n && r.held == nil && r.access == accessWrite {
			fs.holdFileLocked(r, n.open)
		}
	}
}

// reserveFileNodeLocked returns the node that answers a lookup of a regular file.
func (fs *fileSystem) reserveFileNodeLocked(request entryRequest, entry *fsclient.Entry) *node {
	r := fs.retriesByThread[request.thread]
	if r == nil || r.name != "" && r.name != request.name || r.hasReachedLookupLimit() {
		fs.endRetryLocked(request.thread)
		return fs.selectFileNodeLocked(entry, accessRead, false)
	}
	r.name = request.name
	r.fileLookupCount++
	var n *node
	if draft := r.holderDraft; draft != nil && draft.isDraft && fs.nodes[draft.node.id] != nil && draft.file.GetEntry().ID() == entry.ID() && draft.allowsAccess(r.access) {
		n = draft.node
	} else {
		n = fs.selectFileNodeLocked(entry, r.access, true)
	}
	r.node = n
	if n != nil && n.open == nil && r.access == accessTruncate {
		// A reader can join the draft before the kernel has applied the truncation. See pagecache.Truncation.
		n.awaitsTruncation = r.isOpening
	}
	if n != nil && r.access != accessUnknown {
		fs.holdFileLocked(r, n.open)
	}
	return n
}
