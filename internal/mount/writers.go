package mount

import (
	"errors"
	"maps"
	"sync"
	"time"
)

const (
	writerSampleInterval = 20 * time.Millisecond
	// exactSampleCount is the number of writes that are all sampled once a
	// descriptor is known to have been copied.
	exactSampleCount = 16
	maxWriterCount   = 1024
	unknownByteCount = -1
)

// writerSet records the processes that write to a draft, in order to tell a killed
// writer from a killed process that merely inherited the descriptor.
//
// A WRITE from the page cache names no process. But in the first write(2) after it
// refreshed a file's attributes, the kernel reads security.capability in the
// writer's context. That samples the first write, and the writeWatcher reports the others.
//
// Without a writeWatcher, the attribute timeout sets the rate of samples. A process
// that wrote only between two samples shows in the count of bytes instead.
type writerSet struct {
	startWatch                  sync.Once
	isWatchAttempted, isWatched bool
	expectsTruncation           bool // The next sample is that of O_TRUNC, and the first write has its own.

	// initialByteCounts has, for each known writer, its readWrittenByteCount at the first sample, or unknownByteCount.
	initialByteCounts    map[uint32]int64
	addedByteCount       int64 // How many bytes from the page cache have extended the file.
	countedEnd           int64 // The end of the last of them.
	lastThread           uint32
	remainingSampleCount int
}

func (w *writerSet) addProcess(process uint32, byteCount int64) {
	if _, isKnown := w.initialByteCounts[process]; isKnown {
		return
	}
	if w.initialByteCounts == nil || len(w.initialByteCounts) == maxWriterCount {
		w.initialByteCounts, w.addedByteCount = map[uint32]int64{}, 0
	}
	w.initialByteCounts[process] = byteCount
}

// expectNewWriter follows the close of a copied descriptor.
func (fs *fileSystem) expectNewWriter(open *openFile) {
	fs.collectWriters()
	fs.runLocked(func() { open.writers.remainingSampleCount = exactSampleCount })
	fs.invalidateAttributes(open.node)
}

// watchWriters takes a GETATTR that precedes a read or write of thread. A file that is
// saved by a single write, as small ones are, sends none and so costs no watch.
func (fs *fileSystem) watchWriters(n *node, thread uint32) {
	fs.mutex.Lock()
	watcher, draft := fs.writeWatcher.Load(), n.getDraft()
	isWritten := draft != nil && len(draft.writers.initialByteCounts) > 0
	fs.mutex.Unlock()
	if !isWritten {
		return
	}
	draft.writers.startWatch.Do(func() {
		isWatched := watcher != nil && fs.tryWatchNode(watcher, n, thread)
		fs.runLocked(func() { draft.writers.isWatchAttempted, draft.writers.isWatched = true, isWatched })
	})
}

// tryWatchNode reaches n through the descriptors of thread, which needs no directory lock.
func (fs *fileSystem) tryWatchNode(watcher *writeWatcher, n *node, thread uint32) bool {
	fs.collectWriters() // This bounds the kernel's queue.
	descriptors, _ := listWriteDescriptors(thread, fs.getNodeFileID(n))
	if len(descriptors) == 0 {
		return false
	}
	err := <-fs.startSelfAccess(func() (err error) {
		for _, name := range descriptors {
			err = errors.Join(err, watcher.watchPath(getProcPath(thread, "fd/"+name)))
		}
		return err
	})
	return err == nil
}

// collectWriters records the writes that the writeWatcher has seen.
func (fs *fileSystem) collectWriters() {
	watcher := fs.writeWatcher.Load()
	if watcher == nil {
		return
	}
	watcher.readEvents(func(nodeID uint64, process uint32) {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		if n := fs.nodes[nodeID]; n != nil && n.getDraft() != nil {
			n.open.writers.addProcess(process, unknownByteCount)
		}
	})
}

func (w *writerSet) getAttributeTimeout() time.Duration {
	if w.isWatched {
		return cacheTimeout
	}
	if w.remainingSampleCount > 0 {
		return 0
	}
	return writerSampleInterval
}

// countAddedBytes counts no byte twice, and no hole.
func (w *writerSet) countAddedBytes(previousSize, offset, length int64) {
	if start, end := max(previousSize, w.countedEnd, offset), offset+length; end > start {
		w.addedByteCount += end - start
		w.countedEnd = end
	}
}

// recordWriter notes that thread changes n, if n is a draft.
func (fs *fileSystem) recordWriter(n *node, thread uint32) {
	n.truncation.Load().markApplied()
	var writers *writerSet
	var awaitsWatch bool
	fs.runLocked(func() {
		if draft := n.getDraft(); draft != nil {
			draft.writers.remainingSampleCount--
			if awaitsWatch = !draft.writers.isWatchAttempted && !draft.writers.expectsTruncation; awaitsWatch {
				draft.writers.remainingSampleCount = exactSampleCount
			}
			draft.writers.expectsTruncation = false
			if draft.writers.lastThread != thread {
				writers = &draft.writers
			}
		}
	})
	if awaitsWatch {
		fs.invalidateAttributes(n) // The next write then reaches watchWriters.
	}
	if writers == nil {
		return
	}
	process := getProcessID(thread)
	byteCount := int64(unknownByteCount)
	if fs.writeWatcher.Load() == nil {
		byteCount, _ = readWrittenByteCount(process)
	}
	fs.runLocked(func() {
		writers.addProcess(process, byteCount)
		writers.lastThread = thread
	})
}

// hasWritten reports whether process is a known writer, or whether the file has grown by
// more than all sampled processes have written and process has written to something.
// The caller is a FLUSH, so the kernel has sent every dirty page.
func (fs *fileSystem) hasWritten(writers *writerSet, process uint32) bool {
	fs.collectWriters()
	fs.mutex.Lock()
	initialByteCounts, unattributedCount := maps.Clone(writers.initialByteCounts), writers.addedByteCount
	fs.mutex.Unlock()
	if _, isSampled := initialByteCounts[process]; isSampled {
		return true
	}
	for sampled, initialCount := range initialByteCounts {
		count, isKnown := readWrittenByteCount(sampled)
		if !isKnown || initialCount == unknownByteCount {
			return false // The later writes were all watched or, after the FLUSH of its exit, sampled.
		}
		unattributedCount -= count - initialCount
	}
	count, isKnown := readWrittenByteCount(process) // Only root can read that of an exiting process.
	return unattributedCount > 0 && (count > 0 || !isKnown)
}
