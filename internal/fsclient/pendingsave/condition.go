package pendingsave

import (
	"fmt"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Observation is the state of a save's target at the client's site.
type Observation struct {
	Version        *pb.Version // Nil if the save's name does not exist.
	Paths          []string    // Of the file, or of the name.
	ClusterVersion core.ClusterVersion
}

// followsCurrentVersion reports whether a conflict moves the save to a newer base. Only a waiting
// caller does that, so a send that is delayed past its timeout never replaces a later save.
func (m *Machine) followsCurrentVersion() bool {
	return (m.trigger == WaitingCaller || m.trigger == WaitingMerge) && !m.isUnverifiable
}

// HandleObservation completes StepReadTarget. core.KindNotFound means that the target inode or directory was deleted.
func (m *Machine) HandleObservation(observed Observation, err error) {
	if core.IsNotFound(err) && !m.followsCurrentVersion() {
		m.stopWithConflict("the file or its directory was deleted after the save began")
		return
	}
	if err != nil {
		m.handleError(err)
		return
	}
	m.recordsOutcome, m.step = observed.ClusterVersion >= core.ClusterVersion3, StepStore
	m.ownerCanRebase = observed.ClusterVersion >= core.ClusterVersion4
	commit, current := m.save.GetCommit(), observed.Version
	m.isCurrentVersion = current.GetId() == commit.GetVersion().GetId()
	switch {
	case m.followsCurrentVersion() && GetOutcome(m.save) == Unknown: // The base of a send in doubt is evidence of its outcome.
	case m.followsCurrentVersion():
		commit.BaseVersionId, m.save.BaseVersionNumber = current.GetId(), current.GetNumber()
	case m.isCurrentVersion, m.save.GetUnresolvedRequest() != nil, m.save.GetRequestId() != nil && !m.isUnverifiable && (m.recordsOutcome || m.hasSamePath(observed)):
		// The save itself may have changed the file. The owner deduplicates before it checks the condition.
	default:
		if conflict := m.findConflict(observed); conflict != "" {
			m.stopWithConflict(conflict)
		}
	}
}

// hasSamePath is true for a save whose absolute path is unknown.
func (m *Machine) hasSamePath(observed Observation) bool {
	path := m.save.GetPath()
	return len(path) == 0 || path[0] != '/' || slices.Contains(observed.Paths, string(path))
}

// findConflict spares the upload of a save that the owner would refuse. It also finds a renamed ancestor.
func (m *Machine) findConflict(observed Observation) string {
	commit := m.save.GetCommit()
	isReplacement := commit.GetMode() == pb.CommitMode_COMMIT_MODE_REPLACE
	switch {
	case !m.hasSamePath(observed):
		return fmt.Sprintf("%q was renamed after the save failed", m.save.GetPath())
	case (isReplacement || m.requiresBaseVersion()) && observed.Version.GetId() != commit.GetBaseVersionId():
		return "the file has changed since the save began"
	case m.isUnverifiable && commit.GetBaseVersionId() == 0 && commit.GetMode() == pb.CommitMode_COMMIT_MODE_APPEND:
		return "it may be in a file that another client created and renamed"
	case m.isUnverifiable && !m.recordsOutcome && (!isReplacement || commit.GetBaseVersionId() == 0):
		return "a retry needs cluster version 3"
	}
	return ""
}

func (m *Machine) requiresBaseVersion() bool {
	return m.isUnverifiable || m.trigger == FixedBase || (m.trigger == AutomaticRetry && m.save.GetCommit().GetLink() != nil)
}

func (m *Machine) addCondition(commit *pb.CommitFile) {
	if m.followsCurrentVersion() {
		commit.ReplacesConcurrentSaves = m.ownerCanRebase && m.trigger == WaitingCaller && commit.GetMode() == pb.CommitMode_COMMIT_MODE_REPLACE
		return
	}
	commit.RetryCondition = &pb.RetryCondition{RequiresBaseVersion: m.requiresBaseVersion(), RequiresNoLock: m.isRetry()}
	if commit.GetLink() != nil {
		commit.RetryCondition.NameTime = m.save.GetNameTime()
		if m.isUnverifiable && commit.GetBaseVersionId() == 0 {
			commit.RetryCondition.UnusedInode = m.save.GetCommit().GetInode()
		}
	} else if m.save.GetLink().GetParent() != 0 {
		commit.RetryCondition.Link = m.save.GetLink()
	}
	if m.isCurrentVersion && m.isUnverifiable { // The owner can only confirm this version, or refuse.
		commit.Mode, commit.BaseVersionId = pb.CommitMode_COMMIT_MODE_REPLACE, commit.GetVersion().GetId()
	}
}

func (m *Machine) stopWithConflict(reason string) {
	if GetOutcome(m.save) == Unknown {
		reason = "the outcome of the save is unknown, and " + reason
	}
	m.Stop(core.Errorf(core.KindConflict, "conflict: %s", reason))
}
