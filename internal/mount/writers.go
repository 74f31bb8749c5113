package mount

import "time"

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
// writer's context. So the attribute timeout sets the rate of samples.
type writerSet struct {
	processes            map[uint32]bool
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

// recordWriter notes that thread changes n, if n is a draft.
func (fs *fileSystem) recordWriter(n *node, thread uint32) {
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
	fs.runLocked(func() {
		if writers.processes == nil || len(writers.processes) == maxWriterCount {
			writers.processes = map[uint32]bool{}
		}
		writers.processes[process], writers.lastThread = true, thread
	})
}
