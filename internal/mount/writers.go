package mount

import (
	"errors"
	"maps"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// minPruneCount is the number of participants below which those that have exited are kept.
const minPruneCount = 64

// participant is a process that has, or may have, a write descriptor of a draft.
type participant struct {
	hasWritten       bool
	hasOverwritten   bool // Other than by appending.
	isDeferralTarget bool // A FLUSH deferred because of its descriptor.
	isFinished       bool // It has closed all its descriptors of the draft.
}

// writerSet records the processes that write to a draft, in order to tell a killed
// writer from a killed process that merely inherited the descriptor.
//
// A WRITE from the page cache names no process. But write(2) reads security.capability in the
// writer's context: every time without HANDLE_KILLPRIV_V2, and with it only after a refresh
// of the file's attributes. So the mount negotiates that capability only if it has a
// writeWatcher, and then lets the kernel cache no attributes of a draft until it is watched.
type writerSet struct {
	participants map[uint32]participant
	pruneCount   int // The number of participants at which those that have exited are removed.
	watch        watchState
	// lastNewWriterID is the ID of the latest handle when a process last wrote for the first time, other than the opener of a truncation.
	lastNewWriterID uint64
}

func (w *writerSet) updateParticipant(process uint32, update func(*participant)) {
	if w.participants == nil {
		w.participants = map[uint32]participant{}
	}
	if len(w.participants) >= max(minPruneCount, w.pruneCount) {
		maps.DeleteFunc(w.participants, func(other uint32, _ participant) bool {
			return other != 0 && errors.Is(unix.Kill(int(other), 0), unix.ESRCH)
		})
		w.pruneCount = 2 * len(w.participants)
	}
	state := w.participants[process]
	update(&state)
	w.participants[process] = state
}

func (w *writerSet) recordOpen(opener uint32) {
	w.updateParticipant(opener, func(state *participant) {
		if state.isFinished {
			*state = participant{}
		}
	})
}

func (w *writerSet) recordInspection(closer uint32, result inspectionResult) {
	for _, process := range result.descendants {
		w.updateParticipant(process, func(*participant) {})
	}
	for _, process := range result.holders {
		w.updateParticipant(process, func(state *participant) { state.isDeferralTarget = true })
	}
	if result.isCloserFinished {
		w.updateParticipant(closer, func(state *participant) { state.isFinished = true })
	}
}

// recordTruncation follows an open with O_TRUNC, which leaves no bytes of earlier writers.
func (w *writerSet) recordTruncation() {
	for process, state := range w.participants {
		state.hasOverwritten = false
		w.participants[process] = state
	}
}

func (w *writerSet) getAttributeTimeout() time.Duration {
	if w.watch.isNeeded {
		return 0
	}
	return cacheTimeout
}

// isUnrelatedToOverwrite reports whether h was opened during another process's overwrite, and neither process nor any
// that started writing since can have a share in it. Its close or unlock must not publish half of that file.
func (h *fileHandle) isUnrelatedToOverwrite(process uint32) bool {
	isOverwriting := func(other *fileHandle) bool {
		return other.id < h.id && other.isTruncating && other.isActiveWriter() && other.opener != process
	}
	writers := &h.open.writers
	return process != 0 && !h.isTruncating && writers.lastNewWriterID < h.id && !writers.participants[process].hasWritten && h.open.countHandles(isOverwriting) > 0
}

// recordWriter notes that thread changes n, if n is a draft.
func (fs *fileSystem) recordWriter(n *node, thread uint32) {
	n.truncation.Load().markApplied()
	fs.addWriter(n.id, proc.GetProcessID(thread))
}

func (fs *fileSystem) addWriter(nodeID uint64, process uint32) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	n := fs.nodes[nodeID]
	if n == nil || n.getDraft() == nil {
		return
	}
	draft := n.open
	// A child may write to a descriptor that no FLUSH has found.
	isReopened := !draft.hasOtherWriter(nil)
	mayOverwrite, isNewWriter, latestID := false, !draft.writers.participants[process].hasWritten || process == 0, uint64(0)
	for handle := range draft.handles {
		handle.isClosed = handle.isClosed && (!isReopened || handle.isReleased)
		mayOverwrite = mayOverwrite || handle.canOverwrite()
		isNewWriter, latestID = isNewWriter && (!handle.isTruncating || handle.opener != process), max(latestID, handle.id)
	}
	if isNewWriter {
		draft.writers.lastNewWriterID = max(draft.writers.lastNewWriterID, latestID)
	}
	draft.writers.updateParticipant(process, func(state *participant) {
		state.hasWritten, state.hasOverwritten, state.isFinished = true, state.hasOverwritten || mayOverwrite, false
	})
}
