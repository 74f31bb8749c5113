package lastclose

import (
	"errors"
	"maps"
	"slices"

	"golang.org/x/sys/unix"
)

// minPruneCount is the number of participants below which those that have exited are kept.
const minPruneCount = 64

// participant is a process that has, or may have, a write descriptor of a draft.
type participant struct {
	hasWritten       bool
	hasOverwritten   bool // Other than by appending.
	isDeferralTarget bool // A FLUSH deferred because of its descriptor.
	hasOutput        bool // It was given the file to write it. See inspectionResult.outputHolders.
	isFinished       bool // It has closed all its descriptors of the draft.
	isKillCanceled   bool // It is a terminated helper of a job that has succeeded.
	exitFlushCount   int  // The FLUSH requests of its exit, while the file is unwritten.
	// writeCallCount is proc.ReadWriteCallCount at the end of its last change. It is zero unless it is a worker of a pool.
	writeCallCount uint64
	// hasAwaitedTask means that watchWorker has seen it idle since its last change. isWatched means that watchWorker is running.
	hasAwaitedTask, isWatched bool
	// hasWrittenResults means that it is a worker, and has changed the file other than through its standard error.
	hasWrittenResults bool
	// overwriteCount is that of its last O_TRUNC, and storeCount that of the last store that may be its own. See State.
	overwriteCount, storeCount uint64
}

// Writers records the processes that write to a draft, in order to tell a killed
// writer from a killed process that merely inherited the descriptor. The zero value is ready.
type Writers struct {
	participants map[uint32]participant
	pruneCount   int // The number of participants at which those that have exited are removed.
	// terminatedHelpers has the parent of each helper that has written, and whose kill is undecided. See jobs.go.
	terminatedHelpers map[uint32]uint32
}

func (w *Writers) updateParticipant(process uint32, update func(*participant)) {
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

// RecordOpenLocked follows a write open.
func (w *Writers) RecordOpenLocked(opener uint32) {
	w.updateParticipant(opener, func(state *participant) {
		if state.isFinished {
			*state = participant{}
		}
	})
}

func (w *Writers) recordInspection(closer uint32, result inspectionResult) {
	for _, process := range result.descendants {
		w.updateParticipant(process, func(*participant) {})
	}
	for _, process := range result.holders {
		w.updateParticipant(process, func(state *participant) {
			state.isDeferralTarget, state.hasOutput = true, state.hasOutput || slices.Contains(result.outputHolders, process)
		})
	}
	if result.isJobStart {
		w.updateParticipant(closer, func(state *participant) { state.hasOutput = true })
	}
	if result.isCloserFinished {
		w.updateParticipant(closer, func(state *participant) { state.isFinished = true })
	}
}

// RecordTruncationLocked follows an open with O_TRUNC, which leaves no bytes of earlier writers.
func (w *Writers) RecordTruncationLocked() {
	clear(w.terminatedHelpers)
	for process, state := range w.participants {
		state.hasOverwritten = false
		w.participants[process] = state
	}
}

// RecordOverwriteLocked records a change with count that process did not make by a write, such as its O_TRUNC.
func (w *Writers) RecordOverwriteLocked(process uint32, count uint64) {
	w.updateParticipant(process, func(state *participant) { state.overwriteCount = count })
}

// RecordStoreLocked records a store to a mapping, with count, that may be that of process.
func (w *Writers) RecordStoreLocked(process uint32, count uint64) {
	w.updateParticipant(process, func(state *participant) { state.storeCount = count })
}

func (w *Writers) recordWrite(author Author, isOverwrite bool) {
	w.updateParticipant(author.process, func(state *participant) {
		state.writeCallCount = author.writeCallCount
		state.isKillCanceled = state.isKillCanceled && !state.isFinished // The process ID may have been reused.
		state.hasWritten, state.hasOverwritten, state.isFinished = true, state.hasOverwritten || isOverwrite, false
	})
}
