package mount

import (
	"maps"
	"slices"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

const (
	// maxComparedHandleCount bounds the cost of a proof. Above it, every close of a draft saves.
	maxComparedHandleCount = 16
	maxDescendantCount     = 256
	maxInspectionCount     = 3
)

// inodeWriters has the write handles of all nodes of one inode.
type inodeWriters struct {
	handleCount int
	generation  uint64 // Rises with each open and release.
}

func (fs *fileSystem) countWriteHandleLocked(handle *fileHandle, delta int) {
	inode := handle.open.node.inode
	previous := fs.writersByInode[inode]
	fs.writersByInode[inode] = inodeWriters{handleCount: previous.handleCount + delta, generation: previous.generation + 1}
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
	generation   uint64
	savedCount   uint64
	openers      []uint32 // One for each handle of that kind.
	participants map[uint32]participant
	// awaitsFirstWrite means that a save would publish only the open's own creation or truncation.
	awaitsFirstWrite bool
	isNewName        bool
}

// inspectionResult is what the descriptor tables showed. The zero value proves nothing.
type inspectionResult struct {
	holders          []uint32 // The processes whose descriptors prove that the handle is still open.
	descendants      []uint32 // Of the closer. They cannot be listed once it has exited.
	isCloserFinished bool
}

func (fs *fileSystem) startInspection(handle *fileHandle, closer proc.Status) *closeInspection {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	open := handle.open
	writers := fs.writersByInode[open.node.inode]
	inspection := &closeInspection{
		scanner: &fs.scanner, handle: handle, closer: closer, target: fs.getTarget(open.node), generation: writers.generation,
		participants: maps.Clone(open.writers.participants), awaitsFirstWrite: !open.isWritten.Load() && open.file.IsDirty(),
		isNewName: open.file.GetEntry().Committed == nil, savedCount: open.file.GetSavedCount(),
	}
	handleCount := 0
	for other := range open.handles {
		if !other.isWriter || other.isReleased {
			continue
		}
		handleCount++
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
	if process == i.closer.Process {
		return i.closer
	}
	return proc.ReadStatus(process)
}

// listFinishers returns the processes that are expected to close the file once it is complete.
// A process that merely inherited a descriptor is not: it may keep it for days.
func (i *closeInspection) listFinishers() []uint32 {
	finishers := append(slices.Clone(i.openers), i.closer.Process)
	if i.closer.Process != i.handle.opener || len(i.openers) > 1 {
		finishers = append(finishers, i.closer.Parent) // Such as a shell that runs several commands.
	}
	for process, state := range i.participants {
		if state.hasWritten && !state.isFinished {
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
		s.descriptorsByProcess[process] = s.scanner.FindWriteDescriptors(owner, s.target, s.handle.openTime)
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
		if proc.HaveDescriptions(s.evidence, len(s.openers)) {
			return true
		}
	}
	return false
}

// inspectDescriptors may block.
func (i *closeInspection) inspectDescriptors() (result inspectionResult) {
	search := descriptorSearch{closeInspection: i, descriptorsByProcess: map[uint32][]proc.Descriptor{}}
	isProvable := len(i.openers) <= maxComparedHandleCount
	isProven := isProvable && search.searchProcesses(i.listFinishers())
	if isProvable && i.awaitsFirstWrite && (!isProven || i.closer.IsExiting) {
		// The opener may have passed the file to a child that has yet to write it. An empty new file
		// replaces nothing and may be a placeholder, so it waits only for a child that has it as its output.
		search.requiresOutput = i.isNewName
		if i.closer.MayHaveForkedSince(i.handle.forkMark) {
			result.descendants = proc.ListDescendants(i.closer.Process, maxDescendantCount)
		}
		isProven = isProven || search.searchProcesses(slices.AppendSeq(slices.Clone(result.descendants), maps.Keys(i.participants)))
	}
	if isProven {
		result.holders = search.holders
	}
	if _, isParticipant := i.participants[i.closer.Process]; isParticipant {
		descriptors, isSearched := search.descriptorsByProcess[i.closer.Process]
		if !isSearched && isProvable {
			descriptors = i.scanner.FindWriteDescriptors(i.closer, i.target, i.handle.openTime)
		}
		result.isCloserFinished = isProvable && len(descriptors) == 0 || i.closer.IsExiting
	}
	return result
}

// findKills returns the facts about killed processes. A killed participant that is not
// finished is still in /proc, because it waits for its own FLUSH.
func (i *closeInspection) findKills() closeFacts {
	facts := closeFacts{isCloserKilled: i.closer.IsKilled()}
	for process, state := range i.participants {
		isOpener, isKilled := process == i.handle.opener, facts.isCloserKilled
		hasOverwritten := state.hasOverwritten || state.overwriteCount > i.savedCount
		if process != i.closer.Process {
			isKilled = !state.isFinished && (isOpener || hasOverwritten || state.isDeferralTarget) && proc.ReadStatus(process).IsKilled()
		}
		if isKilled {
			facts.isOpenerKilled = facts.isOpenerKilled || isOpener
			facts.isWriterKilled = facts.isWriterKilled || hasOverwritten
			facts.isDeferralTargetKilled = facts.isDeferralTargetKilled || state.isDeferralTarget
		}
	}
	return facts
}

// inspectClose decides the FLUSH that thread sends for handle, and records the result of the inspection.
func (fs *fileSystem) inspectClose(handle *fileHandle, thread uint32) closeAction {
	open, closer := handle.open, proc.ReadStatus(thread)
	var inspection *closeInspection
	var result inspectionResult
	for range maxInspectionCount {
		inspection = fs.startInspection(handle, closer)
		result = proc.RunProbe(inspection.inspectDescriptors)
		var isCurrent bool
		fs.runLocked(func() { isCurrent = fs.writersByInode[open.node.inode].generation == inspection.generation })
		if isCurrent {
			break
		}
		result.holders = nil // They may be those of a new handle.
	}
	facts := inspection.findKills()
	hasKill := facts != closeFacts{}

	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	state := open.writers.participants[closer.Process]
	facts.isUnusedCopy = closer.IsInExecve && closer.Process != handle.opener && !state.hasWritten && !state.isDeferralTarget
	facts.isStillOpen = len(result.holders) > 0
	handle.isClosed = !facts.isStillOpen && (handle.isClosed || !facts.isUnusedCopy)
	facts.isDirty, facts.isLive = open.file.IsDirty(), hasKill && fs.isLiveLocked(open.node)
	facts.isAppender, facts.isUnchanged = handle.isAppender, !handle.hasUnsavedChange() && !handle.hasUnreportedFailure()
	facts.hasOtherOpen = open.hasOtherWriter(handle)
	facts.isSharedDatabase = facts.isWriterKilled && facts.hasOtherOpen && fs.hasOtherLockUserLocked(handle)
	action := decideClose(facts)
	if action == actionDiscard {
		fs.markAbandonedLocked(open, errWriterKilled) // Before a concurrent FLUSH can see the closer as finished.
	}
	open.writers.recordInspection(closer.Process, result)
	return action
}

// hasOtherLockUserLocked reports whether another process writes the draft of handle, and uses fcntl locks
// on a file of the same directory, where a database keeps its log.
func (fs *fileSystem) hasOtherLockUserLocked(handle *fileHandle) bool {
	usesLocks := map[uint32]bool{}
	for _, other := range fs.fileHandles {
		if other.open != handle.open && other.open.node.parent != handle.open.node.parent {
			continue
		}
		for holder := range other.lockHolders {
			usesLocks[other.opener] = usesLocks[other.opener] || !holder.isFlock
		}
	}
	return handle.open.countHandles(func(other *fileHandle) bool {
		return other.opener != handle.opener && other.isActiveWriter() && usesLocks[other.opener]
	}) > 0
}

// hasInheritedDraft reports whether thread has the dirty draft of n as its output or from its parent.
// Its open with O_TRUNC then joins that draft, which would otherwise replace the result when it is closed.
func (fs *fileSystem) hasInheritedDraft(thread uint32, n *node) bool {
	var handles []*fileHandle
	fs.runLocked(func() {
		if draft := n.getDraft(); draft != nil && draft.file.IsDirty() {
			handles = slices.DeleteFunc(slices.Collect(maps.Keys(draft.handles)), (*fileHandle).isReader)
		}
	})
	return len(handles) > 0 && proc.RunProbe(func() bool {
		caller := proc.ReadStatus(thread)
		isOpener := slices.ContainsFunc(handles, func(handle *fileHandle) bool { return handle.opener == caller.Process })
		return slices.ContainsFunc(fs.scanner.FindWriteDescriptors(caller, fs.getTarget(n), handles[0].openTime),
			func(descriptor proc.Descriptor) bool { return !isOpener || descriptor.IsOutput() })
	})
}
