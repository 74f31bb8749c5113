package lastclose

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

const (
	// maxComparedAppenderCount bounds the cost of a close by one of many appenders. Above it, whole appends are saved without a proof.
	maxComparedAppenderCount = 16
	// MaxDescendantCount bounds the search of the descendants of one process.
	MaxDescendantCount = 256
	maxInspectionCount = 8
)

// closeInspection is an immutable snapshot, with which one FLUSH inspects processes without the lock.
//
// /proc tells a descriptor's node and access mode, but not its handle. So the handle is still
// open only if there are as many open file descriptions as unreleased handles of that kind.
type closeInspection struct {
	Snapshot
	scanner      *proc.Scanner
	handle       *Handle
	closer       proc.Status
	target       proc.Target
	openers      []uint32 // One for each handle of that kind.
	participants map[uint32]participant
	mappers      map[uint32]bool // The processes that have opened a handle which can be mapped.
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

func (in *Inspector) startInspection(handle *Handle, closer proc.Status) *closeInspection {
	in.lock.Lock()
	defer in.lock.Unlock()
	inspection := &closeInspection{
		Snapshot: handle.state.TakeSnapshotLocked(), scanner: in.scanner, handle: handle, closer: closer, target: handle.open.Target,
		participants: maps.Clone(handle.writers.participants), mappers: map[uint32]bool{},
	}
	for _, other := range inspection.WriteHandles {
		if other.IsReadable {
			inspection.mappers[other.Opener] = true
		}
		if other.IsReadable == handle.open.IsReadable {
			inspection.openers = append(inspection.openers, other.Opener)
		}
	}
	if len(inspection.WriteHandles) == inspection.InodeWriters.HandleCount {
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
	if i.closer.Process != i.handle.open.Opener || len(i.openers) > 1 {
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
		oldestTime := s.handle.open.Time
		if s.ignoresIndexes {
			oldestTime = time.Now()
		}
		s.descriptorsByProcess[process] = s.scanner.FindWriteDescriptors(owner, s.target, oldestTime)
		for _, descriptor := range s.descriptorsByProcess[process] {
			isLeaked := descriptor.IsCloseOnExec && isStartingProgram || s.requiresOutput && !descriptor.IsOutput()
			if descriptor.IsReadable == s.handle.open.IsReadable && !isLeaked {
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
	if !s.ErasesContent || !proc.HasSocket(s.closer.Thread, "UNIX") {
		return false
	}
	isProven := s.searchProcesses(s.scanner.FindHolders(s.target, slices.Collect(maps.Keys(s.descriptorsByProcess)), len(s.openers)))
	s.outputHolders = s.holders
	return isProven
}

// inspectDescriptors may block.
func (i *closeInspection) inspectDescriptors() inspectionResult {
	result := inspectionResult{isComplete: true}
	search := descriptorSearch{closeInspection: i, descriptorsByProcess: map[uint32][]proc.Descriptor{}, ignoresIndexes: i.PublishesOverwrite}
	isProvable := !i.HasOnlyAppends || len(i.openers) <= maxComparedAppenderCount
	isProven := isProvable && search.searchProcesses(i.listFinishers())
	if isProvable && i.AwaitsFirstWrite && (!isProven || i.closer.IsExiting) {
		// The opener may have passed the file to a child that has yet to write it. An empty new file
		// replaces nothing and may be a placeholder, so it waits only for a child that has it as its output.
		search.requiresOutput = i.IsNewName
		if i.closer.MayHaveForkedSince(i.handle.open.ForkMark) {
			result.descendants = proc.ListDescendants(i.closer.Process, MaxDescendantCount)
		}
		isProven = isProven || search.searchProcesses(slices.AppendSeq(slices.Clone(result.descendants), maps.Keys(i.participants))) || search.searchReceivers()
	}
	if isProven {
		result.holders, result.outputHolders = search.holders, search.outputHolders
	}
	if _, isParticipant := i.participants[i.closer.Process]; isParticipant {
		descriptors, isSearched := search.descriptorsByProcess[i.closer.Process]
		if !isSearched && isProvable {
			descriptors = i.scanner.FindWriteDescriptors(i.closer, i.target, i.handle.open.Time)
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
	return state.hasOverwritten || max(state.overwriteCount, state.storeCount) > i.SavedCount
}

// findKills reads /proc. A killed participant that is not finished is still there, because it waits for its own FLUSH.
func (i *closeInspection) findKills() killList {
	kills := killList{isCloserKilled: i.handle.IsEndedAbnormallyBy(i.closer), helperParents: map[uint32]uint32{}}
	for process, state := range i.participants {
		isKilled := kills.isCloserKilled
		if process != i.closer.Process {
			if state.isFinished || process != i.handle.open.Opener && !i.hasOverwritten(state) && !state.isDeferralTarget {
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
	handle, writers := i.handle, i.handle.writers
	facts := closeFacts{isCloserKilled: kills.isCloserKilled}
	writers.recordTerminatedHelpers(kills.helperParents)
	handle.hasForeignStores = handle.hasForeignStores || slices.Contains(kills.idleMappers, handle.open.Opener)
	if i.closer.IsExiting {
		facts.isWriterKilled = writers.recordParentExit(i.closer.Process, exit.isSuccess)
	}
	if i.closer.IsExiting && i.AwaitsFirstWrite {
		handle.recordProducerExit(i.closer, exit, kills.isCloserKilled)
		writers.updateParticipant(i.closer.Process, func(state *participant) { state.exitFlushCount++ })
	}
	facts.isJobKilled = len(writers.terminatedHelpers) > 0 || i.AwaitsFirstWrite && handle.killedProducer != nil && !handle.killedProducer.isSuperseded
	for _, process := range kills.processes {
		if _, isUndecided := writers.terminatedHelpers[process]; isUndecided || writers.participants[process].isKillCanceled {
			continue
		}
		state := i.participants[process]
		facts.isOpenerKilled = facts.isOpenerKilled || process == handle.open.Opener
		facts.isWriterKilled = facts.isWriterKilled || i.hasOverwritten(state)
		facts.isDeferralTargetKilled = facts.isDeferralTargetKilled || state.isDeferralTarget && (state.hasOutput || !i.AwaitsFirstWrite)
	}
	return facts
}

// inspectProcesses repeats an inspection whose result a concurrent open or release may have changed.
func (in *Inspector) inspectProcesses(handle *Handle, closer proc.Status) (inspection *closeInspection, result inspectionResult) {
	for range maxInspectionCount {
		inspection = in.startInspection(handle, closer)
		result = proc.RunProbeFor(closer, inspection.inspectDescriptors)
		var writers InodeWriters
		in.runLocked(func() { writers = handle.state.GetInodeWritersLocked() })
		switch isProven := len(result.holders) > 0; {
		case isProven && writers.LatestID != inspection.InodeWriters.LatestID:
			result.holders = nil // They may be those of a new handle.
		case isProven || !result.isComplete || writers == inspection.InodeWriters || inspection.HasOnlyAppends:
			return inspection, result
		}
	}
	return inspection, result
}

// isUnusedCopy is that field of closeFacts. mayHaveStored means that the handle has an unsaved store to a mapping.
func (i *closeInspection) isUnusedCopy(isKilled, mayHaveStored bool) bool {
	state := i.participants[i.closer.Process]
	return i.closer.Process != i.handle.open.Opener && !state.hasWritten && !state.isDeferralTarget &&
		(i.closer.IsClosingToStartProgram() || !isKilled && !mayHaveStored && i.closer.IsExitingFork())
}
