package mount

import (
	"maps"
	"time"
)

const (
	writerSampleInterval = 20 * time.Millisecond
	// exactSampleCount is the number of writes that are all sampled once a
	// descriptor is known to have been copied.
	exactSampleCount = 16
	maxWriterCount   = 1024
)

// writerSet records the processes that write to a draft, in order to tell a killed
// writer from a killed process that merely inherited the descriptor.
//
// A WRITE from the page cache names no process. But in the first write(2) after it
// refreshed a file's attributes, the kernel reads security.capability in the
// writer's context. So the attribute timeout sets the rate of samples. A process
// that wrote only between two samples shows in the count of bytes instead.
type writerSet struct {
	// initialByteCounts has, for each sampled process, its readWrittenByteCount at the first sample.
	initialByteCounts    map[uint32]int64
	addedByteCount       int64 // How many bytes from the page cache have extended the file.
	countedEnd           int64 // The end of the last of them.
	lastThread           uint32
	remainingSampleCount int
}

func (w *writerSet) expectNewWriter() { w.remainingSampleCount = exactSampleCount }

func (w *writerSet) getAttributeTimeout() time.Duration {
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
	fs.runLocked(func() {
		if draft := n.getDraft(); draft != nil {
			draft.writers.remainingSampleCount--
			if draft.writers.lastThread != thread {
				writers = &draft.writers
			}
		}
	})
	if writers == nil {
		return
	}
	process := getProcessID(thread)
	byteCount, _ := readWrittenByteCount(process)
	fs.runLocked(func() {
		if writers.initialByteCounts == nil || len(writers.initialByteCounts) == maxWriterCount {
			writers.initialByteCounts = map[uint32]int64{}
			writers.addedByteCount = 0
		}
		if _, isSampled := writers.initialByteCounts[process]; !isSampled {
			writers.initialByteCounts[process] = byteCount
		}
		writers.lastThread = thread
	})
}

// hasWritten reports whether process was sampled, or whether the file has grown by
// more than all sampled processes have written and process has written to something.
// The caller is a FLUSH, so the kernel has sent every dirty page.
func (fs *fileSystem) hasWritten(writers *writerSet, process uint32) bool {
	fs.mutex.Lock()
	initialByteCounts, unattributedCount := maps.Clone(writers.initialByteCounts), writers.addedByteCount
	fs.mutex.Unlock()
	if _, isSampled := initialByteCounts[process]; isSampled {
		return true
	}
	for sampled, initialCount := range initialByteCounts {
		count, isKnown := readWrittenByteCount(sampled)
		if !isKnown {
			return false // It has exited, and the writes after its FLUSH were all sampled.
		}
		unattributedCount -= count - initialCount
	}
	count, _ := readWrittenByteCount(process)
	return unattributedCount > 0 && count > 0
}
