package lastclose

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// Inspector inspects the processes that close the files of one mount. It is safe for concurrent use.
type Inspector struct {
	ctx     context.Context
	lock    sync.Locker
	scanner *proc.Scanner
}

// NewInspector takes the lock that guards each State. The watches of workers end with ctx.
func NewInspector(ctx context.Context, lock sync.Locker, scanner *proc.Scanner) *Inspector {
	return &Inspector{ctx: ctx, lock: lock, scanner: scanner}
}

// runLocked calls action with the lock held.
func (in *Inspector) runLocked(action func()) {
	in.lock.Lock()
	defer in.lock.Unlock()
	action()
}

// Decision is the result for one FLUSH.
type Decision struct {
	Action   Action
	IsClosed bool // No other descriptor of the handle was found.
	IsDirty  bool // The draft had unsaved changes.
	// SavesDatabaseLogs means that an unlock will save the pages of a killed process. The files for which IsLogOf holds must be saved first.
	SavesDatabaseLogs bool
}

// DecideClose decides the FLUSH that thread sends for handle. It calls applyLocked before any other FLUSH can see the closer as finished.
func (in *Inspector) DecideClose(handle *Handle, thread uint32, applyLocked func(Decision)) Decision {
	closer, writers, state := proc.ReadStatus(thread), handle.writers, handle.state
	in.recordStoresOfKilledFork(handle, closer)
	inspection, result := in.inspectProcesses(handle, closer)
	kills := inspection.findKills()
	var mayHaveStored bool
	in.runLocked(func() { mayHaveStored = state.DescribeStoresLocked().IsUnsaved })
	isUnusedCopy := inspection.isUnusedCopy(kills.isCloserKilled, mayHaveStored)

	in.lock.Lock()
	defer in.lock.Unlock()
	facts := inspection.recordKillsLocked(kills, result.exit)
	facts.isTimedOut = !result.isComplete
	if mayBeUnfinished := (facts != closeFacts{}); mayBeUnfinished {
		facts.isLive, facts.isDatabaseLog = state.IsLiveLocked(), facts.isOpenerKilled && isSharedDatabaseLog(state.ListOpenFilesLocked())
	}
	changes := state.DescribeChangesLocked()
	facts.isUnusedCopy, facts.isStillOpen = isUnusedCopy, len(result.holders) > 0
	facts.isDirty, facts.isAppender, facts.isUnchanged, facts.hasOtherOpen = changes.IsDirty, changes.IsAppender, changes.IsUnchanged, changes.HasOtherOpen
	facts.isSharedDatabase = facts.isWriterKilled && facts.hasOtherOpen && HasOtherLockUser(state.ListOpenFilesLocked())
	if len(writers.terminatedHelpers) > 0 && decideClose(facts) == ActionSave { // A save through another open cannot wait for the job's exit.
		facts.isWriterKilled = true
	}
	decision := Decision{
		Action:            decideClose(facts),
		IsClosed:          !facts.isStillOpen && (changes.IsClosed || !facts.isUnusedCopy && !facts.isTimedOut),
		IsDirty:           facts.isDirty,
		SavesDatabaseLogs: facts.isSharedDatabase && facts.isCloserKilled,
	}
	applyLocked(decision)
	hasOutput := slices.Contains(result.outputHolders, closer.Process)
	if !closer.IsExiting && slices.Contains(result.holders, closer.Process) {
		handle.recordParentClose(closer.Process, hasOutput)
	}
	if isUnusedCopy && !hasOutput { // No save depends on its other copies either.
		result.holders = slices.DeleteFunc(slices.Clone(result.holders), func(process uint32) bool { return process == closer.Process })
	}
	writers.recordInspection(closer.Process, result)
	return decision
}

// DecideUnlock applies the rule for killed writers to the draft of author, which an unlock would save.
// isLockerKilledLocked reports whether the last FLUSH of the lock's handle was that of a killed process.
func (in *Inspector) DecideUnlock(author *Handle, isLockerKilledLocked func() bool) Action {
	inspection := in.startInspection(author, proc.Status{})
	kills := inspection.findKills()
	in.lock.Lock()
	defer in.lock.Unlock()
	facts, state := inspection.recordKillsLocked(kills, jobExit{}), author.state
	switch {
	case !facts.isWriterKilled && !facts.isJobKilled && (!isLockerKilledLocked() || !state.DescribeChangesLocked().HasUnsavedOverwrite),
		state.IsLiveLocked(), HasOtherLockUser(state.ListOpenFilesLocked()):
		return ActionSave
	case facts.isWriterKilled:
		return ActionDiscard
	default: // The holder was killed and its child is still writing, or a later close decides the kill in a job.
		return ActionDefer
	}
}

// DecideRelease reports whether the RELEASE of handle must discard its draft, and closes handle. It applies the rule for killed writers to a
// handle that got no FLUSH, such as a direct descriptor of io_uring, and to a draft whose last FLUSH left the kill of a helper undecided.
func (in *Inspector) DecideRelease(handle *Handle) (mustDiscard bool) {
	defer handle.Close()
	var mayBePartial, hasUndecidedKill bool
	in.runLocked(func() {
		if hasUndecidedKill = len(handle.writers.terminatedHelpers) > 0; hasUndecidedKill || !handle.ExpectsFlush() {
			changes := handle.state.DescribeChangesLocked()
			mayBePartial = (hasUndecidedKill || !changes.HasFlush) && changes.HasUnsavedOverwrite && !handle.state.IsLiveLocked()
		}
	})
	return mayBePartial && (hasUndecidedKill || handle.openerExit.WasKilled())
}
