package mount

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

const (
	// unwatchedWriteCount is the number of writes that cost as many requests as a watch does.
	unwatchedWriteCount = 6
	// maxEventBatchSize bounds the descriptors that the reader of events has open.
	maxEventBatchSize = 64
	// watcherHandleID is the handle of every file that fanotify opens for an event. No fileHandle has it.
	watcherHandleID = 0
)

// writeWatcher learns the writers of files from fanotify, which needs CAP_SYS_ADMIN. The kernel merges
// the unread events of one process and file, so a write costs no request and wakes nobody.
// Reading an event opens its file, and that OPEN names the node.
type writeWatcher struct {
	descriptor int

	mutex        sync.Mutex // Held until the events that were read are recorded.
	readerThread atomic.Uint32
	openedNodeID atomic.Uint64
}

// watchState is the state of one draft's watch.
type watchState struct {
	isNeeded     bool // The mount has a writeWatcher, which does not watch the draft yet.
	writeCount   int
	firstProcess uint32
	done         chan struct{} // Nil until the watch is requested. Closed once it has started or failed.
	closed       chan struct{} // Closed with the draft.
}

// newWriteWatcher returns nil if this process may not use fanotify.
func newWriteWatcher() *writeWatcher {
	const flags = unix.FAN_UNLIMITED_QUEUE | unix.FAN_UNLIMITED_MARKS | unix.FAN_NONBLOCK | unix.FAN_CLOEXEC
	descriptor, err := unix.FanotifyInit(flags, unix.O_RDONLY|unix.O_LARGEFILE|unix.O_CLOEXEC)
	if err != nil {
		slog.Info("fanotify is unavailable, so each write call costs a request", "error", err)
		return nil
	}
	return &writeWatcher{descriptor: descriptor}
}

// watchWriters takes a GETATTR that may precede a write. Of two processes that refresh the attributes at
// once, only one reads security.capability. So a second process waits until the draft is watched.
func (fs *fileSystem) watchWriters(input *fuse.GetAttrIn) {
	var draft *openFile
	fs.runLocked(func() {
		if handle := fs.fileHandles[input.Fh()]; handle != nil && handle.isWriter && handle.open.writers.watch.isNeeded {
			draft = handle.open
		}
	})
	if draft == nil {
		return
	}
	process, watch := proc.GetProcessID(input.Pid), &draft.writers.watch
	fs.mutex.Lock()
	if watch.writeCount == 0 {
		watch.firstProcess = process
	}
	watch.writeCount++
	isSecondProcess := process != watch.firstProcess
	if watch.done == nil && (isSecondProcess || watch.writeCount > unwatchedWriteCount) {
		watch.done, watch.closed = make(chan struct{}), make(chan struct{})
		go fs.watchDraft(draft)
	}
	fs.mutex.Unlock()
	if isSecondProcess && !proc.RunProbe(func() (isWatched bool) {
		<-watch.done
		fs.runLocked(func() { isWatched = !watch.isNeeded })
		return isWatched
	}) {
		fs.addWriter(draft.node.id, process)
	}
}

// watchDraft marks the node of draft. A mark that is not evictable would keep the node and its pages, so it ends with the draft.
func (fs *fileSystem) watchDraft(draft *openFile) {
	changeMark := func(flags uint) error {
		return <-fs.startNodeAccess(draft.node, func(path string) error {
			return unix.FanotifyMark(fs.writeWatcher.descriptor, flags, unix.FAN_MODIFY, unix.AT_FDCWD, path)
		})
	}
	var err error = unix.EINVAL
	if fs.disabledFeatures&featureEvictableMarks == 0 {
		err = changeMark(unix.FAN_MARK_ADD | unix.FAN_MARK_EVICTABLE)
	}
	needsRemoval := errors.Is(err, unix.EINVAL)
	if needsRemoval {
		err = changeMark(unix.FAN_MARK_ADD)
	}
	watch := &draft.writers.watch
	fs.runLocked(func() { watch.isNeeded = err != nil })
	close(watch.done)
	if err == nil && needsRemoval {
		<-watch.closed
		err = changeMark(unix.FAN_MARK_REMOVE)
	}
	if err != nil {
		slog.Debug("cannot change the fanotify mark", "node", draft.node.id, "error", err)
	}
}

func (w *watchState) stopWatch() {
	if w.closed != nil {
		close(w.closed)
	}
}

// collectWriters records the writes that the writeWatcher has seen, if it watches draft.
func (fs *fileSystem) collectWriters(draft *openFile) {
	var isWatched bool
	fs.runLocked(func() { isWatched = draft.writers.watch.done != nil })
	if !isWatched {
		return
	}
	w := fs.writeWatcher
	w.mutex.Lock()
	defer w.mutex.Unlock()
	queuedLength, _ := unix.IoctlGetInt(w.descriptor, unix.TIOCINQ) // FIONREAD.
	for count := queuedLength / unix.FAN_EVENT_METADATA_LEN; count > 0; count -= maxEventBatchSize {
		recorded := make(chan struct{})
		fs.startSelfAccess(func() error {
			descriptors := w.readEvents(min(count, maxEventBatchSize), fs.addWriter)
			close(recorded) // Closing a file waits for its lock, which an fsync can hold for long.
			for _, descriptor := range descriptors {
				_ = unix.Close(descriptor)
			}
			return nil
		})
		<-recorded
	}
}

// readEvents calls record for count events, and returns their descriptors.
func (w *writeWatcher) readEvents(count int, record func(nodeID uint64, process uint32)) (descriptors []int) {
	w.readerThread.Store(uint32(unix.Gettid()))
	defer w.readerThread.Store(0)
	for range count {
		var buffer [unix.FAN_EVENT_METADATA_LEN]byte
		var event unix.FanotifyEventMetadata
		if _, err := unix.Read(w.descriptor, buffer[:]); err != nil {
			slog.Warn("cannot read a fanotify event, so a killed writer may go unnoticed", "error", err)
			continue
		}
		_, _ = binary.Decode(buffer[:], binary.NativeEndian, &event)
		record(w.openedNodeID.Load(), uint32(event.Pid))
		descriptors = append(descriptors, int(event.Fd))
	}
	return descriptors
}

// answerOpen answers an OPEN that readEvents causes, and reports whether input is one. w may be nil.
func (w *writeWatcher) answerOpen(input *fuse.OpenIn, out *fuse.OpenOut) bool {
	if w == nil || input.Pid == 0 || input.Pid != w.readerThread.Load() {
		return false
	}
	w.openedNodeID.Store(input.NodeId)
	out.Fh, out.OpenFlags = watcherHandleID, fuse.FOPEN_KEEP_CACHE
	return true
}
