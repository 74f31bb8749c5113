package lastclose

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// A job is the process tree to which a file was redirected. Two kinds of kill in it do not show that the file is
// incomplete: one before the first write, and SIGTERM to a worker that is between two tasks. The exit status of the parent decides those.
// Status 0 cancels the kill, any other status confirms it, and a close that must save before that exit discards.

// jobExit describes the closer's exit. It is the zero value for any other close.
type jobExit struct {
	isSuccess bool // The status is 0.
	// isProducer means that the file is unwritten, and that the closer was given it to write it.
	isProducer bool
	isOutput   bool // The producer has the file as its standard output or error.
	// isRedirected means that the file is not the output of the producer's parent, whose status 0 then proves nothing.
	isRedirected bool
}

// killedProducer is the latest producer of a handle that was killed, or that failed after such a kill of its child.
type killedProducer struct {
	process, parent uint32
	exit            jobExit
	forkMark        proc.ForkMark // Of its exit.
	isSuperseded    bool          // The parent has since run another producer to its end.
}

// hasOutput reports whether the file is a standard output or error of process. If that shows no descriptor, earlier inspections of it and its ancestors decide. It may block.
func (i *closeInspection) hasOutput(process uint32) bool {
	if descriptors := i.findDescriptors(process); len(descriptors) > 0 {
		return slices.ContainsFunc(descriptors, proc.Descriptor.IsOutput)
	}
	for process != 0 && !i.participants[process].hasOutput {
		process = proc.ReadStatus(process).Parent
	}
	return process != 0
}

func (i *closeInspection) findDescriptors(process uint32) []proc.Descriptor {
	return i.scanner.FindWriteDescriptors(i.readStatus(process), i.target, i.handle.open.Time)
}

// inspectJob may block.
func (i *closeInspection) inspectJob(result *inspectionResult) {
	closer, isOpenerChild := i.closer, i.closer.Parent == i.handle.open.Opener
	if !closer.IsExiting {
		result.isJobStart = i.AwaitsFirstWrite && isOpenerChild && slices.ContainsFunc(i.findDescriptors(closer.Process), proc.Descriptor.IsOutput)
		return
	}
	result.exit.isSuccess = closer.HasSucceeded()
	if !i.AwaitsFirstWrite || closer.Process == i.handle.open.Opener || closer.HasBrokenPipe() {
		return
	}
	if i.hasOutput(closer.Parent) {
		result.exit.isProducer, result.exit.isOutput = true, true
		return
	}
	// The closer no longer shows its descriptors, but sends a FLUSH for each. `job >&3` has one more than its shell.
	state, parentCount := i.participants[closer.Process], len(i.findDescriptors(closer.Parent))
	isCommand := isOpenerChild && i.ErasesContent && !closer.IsExitingFork()
	result.exit.isRedirected = state.hasOutput || isCommand && parentCount > 0 && state.exitFlushCount >= parentCount
	result.exit.isOutput = result.exit.isRedirected
	result.exit.isProducer = result.exit.isOutput || isCommand && parentCount > 0 && !closer.IsInBackground // As in `job 3>f`.
}

// recordProducerExit follows each FLUSH that closer sends for the unwritten file of h while it exits.
func (h *Handle) recordProducerExit(closer proc.Status, exit jobExit, isKilled bool) {
	previous := h.killedProducer
	isParent := previous != nil && previous.parent == closer.Process
	isConfirmed := isParent && !exit.isSuccess || previous != nil && previous.process == closer.Process
	if isConfirmed && previous.exit.isOutput && !exit.isOutput { // It has closed its output before its exit.
		exit.isOutput, exit.isRedirected = true, true
	}
	switch {
	case isKilled && exit.isProducer, isConfirmed:
		h.killedProducer = &killedProducer{process: closer.Process, parent: closer.Parent, exit: exit, forkMark: proc.ReadForkMark()}
	case isParent && !previous.exit.isRedirected:
		h.killedProducer = nil
	case previous != nil && previous.parent == closer.Parent && exit.isProducer && (exit.isOutput || !previous.exit.isOutput):
		previous.isSuperseded = previous.isSuperseded || previous.forkMark.Precedes(closer.Process)
	}
}

// recordParentClose follows any other FLUSH of closer. dash runs `job >&3` by redirecting its own output until the job has ended.
func (h *Handle) recordParentClose(closer uint32, hasOutput bool) {
	if producer := h.killedProducer; producer != nil && producer.parent == closer {
		producer.exit.isRedirected = producer.exit.isOutput && !hasOutput
	}
}

// recordTerminatedHelpers takes the parent of each helper.
func (w *Writers) recordTerminatedHelpers(parents map[uint32]uint32) {
	for helper, parent := range parents {
		if w.terminatedHelpers == nil {
			w.terminatedHelpers = map[uint32]uint32{}
		}
		if _, isKnown := w.terminatedHelpers[helper]; !isKnown && !w.participants[helper].isKillCanceled {
			w.terminatedHelpers[helper] = parent
		}
	}
}

// recordParentExit applies the exit of closer to the terminated helpers, and reports whether it confirms a kill.
// That also covers those whose parent is a descendant that still runs, such as Python's fork server.
func (w *Writers) recordParentExit(closer uint32, isSuccess bool) (isConfirmed bool) {
	for helper, parent := range w.terminatedHelpers {
		if parent != closer && !proc.HasAncestor(parent, closer) {
			continue
		}
		if !isSuccess {
			return true
		}
		delete(w.terminatedHelpers, helper)
		w.updateParticipant(helper, func(state *participant) { state.isKillCanceled = true })
	}
	return false
}
