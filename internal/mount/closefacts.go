package mount

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

const (
	// maxComparedAppenderCount bounds the cost of a close by one of many appenders. Above it, whole appends are saved without a proof.
	maxComparedAppenderCount = 16
	maxDescendantCount       = 256
	maxInspectionCount       = 8
)

// inodeWriters has the write handles of all nodes of one inode.
type inodeWriters struct {
	handleCount int
	latestID    uint64 // Of the handle that was opened last.
}

func (fs *fileSystem) countWriteHandleLocked(handle *fileHandle, delta int) {
	inode := handle.open.node.inode
	previous := fs.writersByInode[inode]
	fs.writersByInode[inode] = inodeWriters{handleCount: previous.handleCount + delta, latestID: max(previous.latestID, handle.id)}
	if previous.handleCount+delta == 0 {
		delete(fs.writersByInode, inode)
	}
}

func (fs *fileSystem) getTarget(n *node) proc.Target {
	return proc.Target{FileID: proc.FileID{Device: fs.device, Inode: uint64(n.inode)}, NodeID: n.id}
}

// closeInspection is an immutable snapshot, with which one FLUSH inspects processes without the mutex.
//
// /proc tells a descriptor's node and access mode, but not its handle. So the handle is still
// open only if there are as many open file descriptions as unreleased handles of that kind.
type closeInspection struct {
	scanner      *proc.Scanner
	handle       *fileHandle
	closer       proc.Status
	target       proc.Target
	writers      inodeWriters
	savedCount   uint64
	openers      []uint32 // One for each handle of that kind.
	participants map[uint32]participant
	mappers      map[uint32]bool // The processes that have opened a handle which can be mapped.
	// awaitsFirstWrite means that a save would publish only the open's own creation or truncation.
	awaitsFirstWrite bool
	isNewName        bool
	erasesContent    bool // The save would only replace a version that has bytes with an empty one.
	hasOnlyAppends   bool // The draft has no other unsaved change.
	// publishesOverwrite means that a save would show other mounts what the handle has overwritten.
	publishesOverwrite bool
}

// inspectionResult is what the descriptor tables showed. The zero value proves nothing.
type inspectionResult struct {
	holders          []uint32 // The processes whose descriptors prove that the handle is still open.
	descendants      []uint32 // Of the closer. They cannot be listed once it has exited.
	outputHolders    []uint32 // The holders that were given the file to write it: as a standard output or error, or over a socket.
	isCloserFinished bool
	isComplete       bool // The inspection did not time out.
	isJobStart       bool // The closer is a child of the opener, and has the unwritten file as its output.
	exit             jobExit
}

func (fs *fileSystem) startInspection(handle *fileHandle, closer proc.Status) *closeInspection {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	open := handle.open
	writers := fs.writersByInode[open.node.inode]
	inspection := &closeInspection{
		scanner: &fs.scanner, handle: handle, closer: closer, target: fs.getTarget(open.node), writers: writers,
		participants: maps.Clone(open.writers.participants), awaitsFirstWrite: !open.isWritten.Load() && open.file.IsDirty(),
		isNewName: open.file.GetEntry().Committed == nil, savedCount: open.file.GetSavedCount(), mappers: map[uint32]bool{},
	}
	entry := open.file.GetEntry()
	inspection.erasesContent = inspection.awaitsFirstWrite && handle.isTruncating && !inspection.isNewName && entry.Committed.Inode.GetVersion().GetSize() > 0
	inspection.hasOnlyAppends = handle.isAppender && !open.file.IsRewritten()
	inspection.publishesOverwrite = handle.hasUnsavedOverwrite() && entry.Inode.GetLinkCount() > 0
	handleCount := 0
	for other := range open.handles {
		if !other.isWriter || other.isReleased {
			continue
		}
		handleCount++
		if other.mayBeMapped() {
			inspection.mappers[other.opener] = true
		}
		if other.isReadable == handle.isReadable {
			inspection.openers = append(inspection.openers, other.opener)
		}
	}
	if handleCount == writers.handleCount {
		inspection.target.NodeID = 0 // No other node has a write descriptor, and this check can block in execve.
	}
	return inspection
}

func (i *closeInspection) readStatus(process uint32) proc.Status {
	if process == i.closer.Process && !i.closer.IsExiting { // Otherwise it may be a thread with a table of its own.
		return i.closer
	}
	return proc.ReadProcessStatus(process)
}

// listFinishers returns the processes that are expected to close the file once it is complete.
// A process that merely inherited a descriptor is not: it may keep it for days.
func (i *closeInspection) listFinishers() []uint32 {
	finishers := append(slices.Clone(i.openers), i.closer.Process)
	if i.closer.Process != i.handle.opener || len(i.openers) > 1 {
		finishers = append(finishers, i.closer.Parent) // Such as a shell that runs several commands.
	}
	for process, state := range i.participants {
		if state.hasWritten && !state.isFinished && !state.isKillCanceled && (!i.closer.IsExiting || !i.isTerminatedHelper(process)) {
			finishers = append(finishers, process)
		}
	}
	return finishers
}

// descriptorSearch accumulates descriptors until they prove that a handle is still open.
type descriptorSearch struct {
	*closeInspection
	descriptorsByProcess map[uint32][]proc.Descriptor // Of the draft, with any access mode.
	evidence             []proc.Descriptor
	holders              []uint32
	outputHolders        []uint32
	ignoresIndexes       bool // See proc.Scanner.
	requiresOutput       bool // Only a standard output or error counts.
}

// searchProcesses reports whether the proof is complete.
func (s *descriptorSearch) searchProcesses(processes []uint32) bool {
	for _, process := range processes {
		if _, isSearched := s.descriptorsByProcess[process]; isSearched {
			continue
		}
		owner, previousCount := s.readStatus(process), len(s.evidence)
		isStartingProgram := process != s.closer.Process && owner.IsStartingProgram()
		oldestTime := s.handle.openTime
		if s.ignoresIndexes {
			oldestTime = time.Now()
		}
		s.descriptorsByProcess[process] = s.scanner.FindWriteDescriptors(owner, s.target, oldestTime)
		for _, descriptor := range s.descriptorsByProcess[process] {
			isLeaked := descriptor.IsCloseOnExec && isStartingProgram || s.requiresOutput && !descriptor.IsOutput()
			if descriptor.IsReadable == s.handle.isReadable && !isLeaked {
				s.evidence = append(s.evidence, descriptor)
			}
		}
		if len(s.evidence) == previousCount {
			continue
		}
		s.holders = append(s.holders, process)
		if slices.ContainsFunc(s.evidence[previousCount:], proc.Descriptor.IsOutput) {
			s.outputHolders = append(s.outputHolders, process)
		}
		if proc.HaveDescriptions(s.evidence, len(s.openers)) {
			return true
		}
	}
	return false
}

// searchReceivers looks in every process for a descriptor that the closer has passed over a socket.
func (s *descriptorSearch) searchReceivers() bool {
	if !s.erasesContent || !proc.HasSocket(s.closer.Thread, "UNIX") {
		return false
	}
	isProven := s.searchProcesses(s.scanner.FindHolders(s.target, slices.Collect(maps.Keys(s.descriptorsByProcess)), len(s.openers)))
	s.outputHolders = s.holders
	return isProven
}

// inspectDescriptors may block.
func (i *closeInspection) inspectDescriptors() inspectionResult {
	result := inspectionResult{isComplete: true}
	search := descriptorSearch{closeInspection: i, descriptorsByProcess: map[uint32][]proc.Descriptor{}, ignoresIndexes: i.publishesOverwrite}
	isProvable := !i.hasOnlyAppends || len(i.openers) <= maxComparedAppenderCount
	isProven := isProvable && search.searchProcesses(i.listFinishers())
	if isProvable && i.awaitsFirstWrite && (!isProven || i.closer.IsExiting) {
		// The opener may have passed the file to a child that has yet to write it. An empty new file
		// replaces nothing and may be a placeholder, so it waits only for a child that has it as its output.
		search.requiresOutput = i.isNewName
		if i.closer.MayHaveForkedSince(i.handle.forkMark) {
			result.descendants = proc.ListDescendants(i.closer.Process, maxDescendantCount)
		}
		isProven = isProven || search.searchProcesses(slices.AppendSeq(slices.Clone(result.descendants), maps.Keys(i.participants))) || search.searchReceivers()
	}
	if isProven {
		result.holders, result.outputHolders = search.holders, search.outputHolders
	}
	if _, isParticipant := i.participants[i.closer.Process]; isParticipant {
		descriptors, isSearched := search.descriptorsByProcess[i.closer.Process]
		if !isSearched && isProvable {
			descriptors = i.scanner.FindWriteDescriptors(i.closer, i.target, i.handle.openTime)
		}
		result.isCloserFinished = len(descriptors) == 0 && (isProvable || i.closer.IsExiting)
	}
	i.inspectJob(&result)
	return result
}

// killList has the participants that a signal is ending.
type killList struct {
	isCloserKilled bool
	processes      []uint32
	helperParents  map[uint32]uint32 // Of those that have overwritten the file, and satisfy isTerminatedHelper.
	idleMappers    []uint32          // They satisfy isIdleMapper, and are not in processes.
}

func (i *closeInspection) hasOverwritten(state participant) bool {
	return state.hasOverwritten || max(state.overwriteCount, state.storeCount) > i.savedCount
}

// findKills reads /proc. A killed participant that is not finished is still there, because it waits for its own FLUSH.
func (i *closeInspection) findKills() killList {
	kills := killList{isCloserKilled: i.handle.isEndedAbnormallyBy(i.closer), helperParents: map[uint32]uint32{}}
	for process, state := range i.participants {
		isKilled := kills.isCloserKilled
		if process != i.closer.Process {
			if state.isFinished || process != i.handle.opener && !i.hasOverwritten(state) && !state.isDeferralTarget {
				continue
			}
			isKilled = proc.ReadProcessStatus(process).IsKilled()
		}
		if (isKilled || i.closer.IsExiting) && state.hasOverwritten && i.isTerminatedHelper(process) {
			kills.helperParents[process] = proc.ReadStatus(process).Parent
		}
		switch {
		case !isKilled:
		case i.isIdleMapper(process):
			kills.idleMappers = append(kills.idleMappers, process)
		default:
			kills.processes = append(kills.processes, process)
		}
	}
	return kills
}

// recordKillsLocked returns the facts about killed processes.
func (i *closeInspection) recordKillsLocked(kills killList, exit jobExit) closeFacts {
	handle, writers := i.handle, &i.handle.open.writers
	facts := closeFacts{isCloserKilled: kills.isCloserKilled}
	writers.recordTerminatedHelpers(kills.helperParents)
	handle.author.hasForeignStores = handle.author.hasForeignStores || slices.Contains(kills.idleMappers, handle.opener)
	if i.closer.IsExiting {
		facts.isWriterKilled = writers.recordParentExit(i.closer.Process, exit.isSuccess)
	}
	if i.closer.IsExiting && i.awaitsFirstWrite {
		handle.recordProducerExit(i.closer, exit, kills.isCloserKilled)
		writers.updateParticipant(i.closer.Process, func(state *participant) { state.exitFlushCount++ })
	}
	facts.isJobKilled = len(writers.terminatedHelpers) > 0 || i.awaitsFirstWrite && handle.killedProducer != nil && !handle.killedProducer.isSuperseded
	for _, process := range kills.processes {
		if _, isUndecided := writers.terminatedHelpers[process]; isUndecided || writers.participants[process].isKillCanceled {
			continue
		}
		state := i.participants[process]
		facts.isOpenerKilled = facts.isOpenerKilled || process == handle.opener
		facts.isWriterKilled = facts.isWriterKilled || i.hasOverwritten(state)
		facts.isDeferralTargetKilled = facts.isDeferralTargetKilled || state.isDeferralTarget && (state.hasOutput || !i.awaitsFirstWrite)
	}
	return facts
}

// isEndedAbnormallyBy reports whether closer is killed, or is an smbd that closes h because its client or session has gone.
func (h *fileHandle) isEndedAbnormallyBy(closer proc.Status) bool {
	isKilledTask := closer.IsExiting && closer.Process != 0 && closer.Process == h.killedTask.Load()
	return isKilledTask || closer.IsKilled() || len(h.sambaSockets) > 0 && closer.Process == h.opener && proc.RunProbe(func() bool {
		return proc.IsDisconnected(h.opener, h.sambaSockets) || proc.IsEndingSambaSession(closer.Thread)
	})
}

// inspectProcesses repeats an inspection whose result a concurrent open or release may have changed.
func (fs *fileSystem) inspectProcesses(handle *fileHandle, closer proc.Status) (inspection *closeInspection, result inspectionResult) {
	for range maxInspectionCount {
		inspection = fs.startInspection(handle, closer)
		result = proc.RunProbeFor(closer, inspection.inspectDescriptors)
		var writers inodeWriters
		fs.runLocked(func() { writers = fs.writersByInode[handle.open.node.inode] })
		switch isProven := len(result.holders) > 0; {
		case isProven && writers.latestID != inspection.writers.latestID:
			result.holders = nil // They may be those of a new handle.
		case isProven || !result.isComplete || writers == inspection.writers || inspection.hasOnlyAppends:
			return inspection, result
		}
	}
	return inspection, result
}

// isUnusedCopy is that field of closeFacts. mayHaveStored means that the handle has an unsaved store to a mapping.
func (i *closeInspection) isUnusedCopy(isKilled, mayHaveStored bool) bool {
	state := i.participants[i.closer.Process]
	return i.closer.Process != i.handle.opener && !state.hasWritten && !state.isDeferralTarget &&
		(i.closer.IsClosingToStartProgram() || !isKilled && !mayHaveStored && i.closer.IsExitingFork())
}

// inspectClose decides the FLUSH that thread sends for handle, and records the result of the inspection.
func (fs *fileSystem) inspectClose(handle *fileHandle, thread uint32) (closeAction, closeFacts) {
	open, closer := handle.open, proc.ReadStatus(thread)
	fs.recordStoresOfKilledFork(handle, closer)
	inspection, result := fs.inspectProcesses(handle, closer)
	kills := inspection.findKills()
	var mayHaveStored bool
	fs.runLocked(func() { mayHaveStored = handle.isUnsaved(handle.author.storeCount) })
	isUnusedCopy := inspection.isUnusedCopy(kills.isCloserKilled, mayHaveStored)

	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	facts := inspection.recordKillsLocked(kills, result.exit)
	facts.isTimedOut = !result.isComplete
	if mayBeUnfinished := (facts != closeFacts{}); mayBeUnfinished {
		facts.isLive, facts.isDatabaseLog = fs.isLiveLocked(open.node), facts.isOpenerKilled && fs.isDatabaseLogLocked(handle)
	}
	facts.isUnusedCopy, facts.isStillOpen = isUnusedCopy, len(result.holders) > 0
	handle.isClosed = !facts.isStillOpen && (handle.isClosed || !facts.isUnusedCopy && !facts.isTimedOut)
	facts.isDirty, facts.isAppender = open.hasUnsavedState(), handle.isAppender || handle.author.hasAppended && !handle.isUnsaved(handle.author.overwriteCount)
	facts.isUnchanged = !handle.hasUnsavedChange() && !handle.hasUnreportedFailure()
	facts.hasOtherOpen = open.hasOtherWriter(handle)
	facts.isSharedDatabase = facts.isWriterKilled && facts.hasOtherOpen && fs.hasOtherLockUserLocked(handle)
	if len(open.writers.terminatedHelpers) > 0 && decideClose(facts) == actionSave { // A save through another open cannot wait for the job's exit.
		facts.isWriterKilled = true
	}
	action := decideClose(facts)
	if action == actionDiscard {
		fs.markAbandonedLocked(open, errWriterKilled) // Before a concurrent FLUSH can see the closer as finished.
	}
	hasOutput := slices.Contains(result.outputHolders, closer.Process)
	if !closer.IsExiting && slices.Contains(result.holders, closer.Process) {
		handle.recordParentClose(closer.Process, hasOutput)
	}
	if isUnusedCopy && !hasOutput { // No save depends on its other copies either.
		result.holders = slices.DeleteFunc(slices.Clone(result.holders), func(process uint32) bool { return process == closer.Process })
	}
	open.writers.recordInspection(closer.Process, result)
	return action, facts
}

// hasInheritedDraft reports whether thread has the draft of n as its output or, if it is dirty, from its parent.
// Its open with O_TRUNC then joins that draft, which would otherwise replace the result when it is closed.
func (fs *fileSystem) hasInheritedDraft(thread uint32, n *node) bool {
	var handles []*fileHandle
	var isDirty bool
	fs.runLocked(func() {
		if draft := n.getDraft(); draft != nil {
			isDirty = draft.file.IsDirty()
			handles = slices.DeleteFunc(slices.Collect(maps.Keys(draft.handles)), (*fileHandle).isReader)
		}
	})
	return len(handles) > 0 && proc.RunProbe(func() bool {
		caller := proc.ReadStatus(thread)
		isOpener := slices.ContainsFunc(handles, func(handle *fileHandle) bool { return handle.opener == caller.Process })
		return slices.ContainsFunc(fs.scanner.FindWriteDescriptors(caller, fs.getTarget(n), handles[0].openTime),
			func(descriptor proc.Descriptor) bool { return isDirty && !isOpener || descriptor.IsOutput() })
	})
}
