// Package pendingsave is the state machine of one save. It uses no network, disk, clock or
// goroutine: a driver performs each Step and reports what happened. Close, fsync, the retry of a
// failed save and the simulation all drive this machine, and a failed save is its pb.PendingSave on disk.
//
// A save has one ID and one version ID for its whole life. The owner records its outcome under that
// ID, so no send can commit it twice, whatever the lease or the file's name has become.
//
// A send without a conclusive response leaves the save in doubt. Within its request ID it is simply
// repeated. Once that ID is lost, with its lease or its process, the machine first resolves the doubt:
// the owner either returns the recorded outcome, or fences the request so that no delayed send of it
// can commit. Only then does a new request begin. An outcome that has expired is reported as Unknown.
//
// Below cluster version 3 the owner knows only request IDs. If it has forgotten the one in doubt, the
// save can still commit on condition that the file has its base version, and is Unknown otherwise.
package pendingsave

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Outcome is what is known of a save.
type Outcome string

// The outcomes.
const (
	Committed Outcome = "committed"
	Rejected  Outcome = "rejected" // No send has taken effect, and none will.
	Unknown   Outcome = "unknown"
)

// Result ends a run of a Machine. A save that is not committed can be run again.
type Result struct {
	Outcome Outcome
	Commit  *pb.MutationResult // Set if Outcome is Committed.
	Err     error              // Why the run failed. Nil if Outcome is Committed, and if ResolveOnly did all that it can.
}

// Trigger is the reason for a run. It decides what a change of the file means.
type Trigger int

// The triggers.
const (
	// WaitingCaller is a close or fsync, which replaces whatever version is current while it waits.
	WaitingCaller Trigger = iota
	// WaitingMerge is a WaitingCaller whose content is derived from each version that it observes.
	WaitingMerge
	// FixedBase is a first attempt that fails unless the file has the save's base version.
	FixedBase
	// ManualRetry fails if the file was replaced, deleted or renamed.
	ManualRetry
	// AutomaticRetry also fails if another client has created the name.
	AutomaticRetry
	// ResolveOnly ends the doubt of a save that will not be sent again, because a later one covers its content.
	ResolveOnly
)

// Step is the I/O that the driver performs next.
type Step int

// The steps.
const (
	StepReadTarget Step = iota // Read the file's state, then call HandleObservation.
	StepStore                  // Make the content durable under the lease, then call HandleContent.
	StepSend                   // Submit BuildMutation, then call HandleResponse.
	StepResolve                // As StepSend, but the mutation commits nothing.
)

// Lease allocates IDs, without I/O.
type Lease interface {
	ID() core.LeaseID
	BeginRequest() *pb.RequestId
	CompleteRequest(*pb.RequestId)
	OwnsInode(core.InodeID) bool
	AllocateInode() (core.InodeID, error)
}

// Machine is one run of a save.
type Machine struct {
	save            *pb.PendingSave
	trigger         Trigger
	backoff         Backoff
	outageWaitLimit time.Duration

	step    Step
	delay   time.Duration
	result  *Result
	lastErr error // The latest error that the run went on from.

	lease            Lease
	requestID        *pb.RequestId
	newInode         uint64
	version          *pb.Version // The stored content.
	refusal          error       // What the next StepStore must correct.
	ownerCanRebase   bool        // The cluster version was at least 4 at the last observation.
	recordsOutcome   bool        // The cluster version was at least 3 at the last observation.
	wasInDoubt       bool        // Before the send in progress.
	isUnverifiable   bool        // The owner has forgotten save.RequestId.
	isCurrentVersion bool        // The last observation showed the version of this save.
}

// Seal gives commit, whose version has an ID but no content, the identity of a new save.
func Seal(commit *pb.CommitFile, id *pb.SaveId) *pb.PendingSave {
	commit.SaveId = id
	return &pb.PendingSave{Commit: commit}
}

// NewMachine returns a run that updates save in place. It does not wait for an
// outage that has lasted for outageWaitLimit. drawJitter is that of Backoff.
func NewMachine(save *pb.PendingSave, trigger Trigger, outageWaitLimit time.Duration, drawJitter func(time.Duration) time.Duration) *Machine {
	m := &Machine{save: save, trigger: trigger, outageWaitLimit: outageWaitLimit, backoff: Backoff{MaxDelay: maxResendDelay, DrawJitter: drawJitter}}
	m.restart()
	return m
}

// GetOutcome returns the outcome of a save that is not known to be committed.
func GetOutcome(save *pb.PendingSave) Outcome {
	if save.GetUnresolvedRequest() != nil || save.GetRequestId() != nil {
		return Unknown
	}
	return Rejected
}

// GetResult returns nil until the run has ended.
func (m *Machine) GetResult() *Result { return m.result }

// GetLastError returns the latest error after which the run continued, or nil.
func (m *Machine) GetLastError() error { return m.lastErr }

// GetDelay returns how long the driver waits before it calls BeginStep.
func (m *Machine) GetDelay() time.Duration { return m.delay }

// GetRefusal returns the refusal that StepStore must correct by another representation of the content, or nil.
func (m *Machine) GetRefusal() error { return m.refusal }

// IsAcknowledgeable reports whether the owner may forget the save. A failed save may reappear on disk after a power loss.
func (m *Machine) IsAcknowledgeable() bool {
	return m.result.Outcome == Committed && m.recordsOutcome && !m.isRetry()
}

func (m *Machine) isRetry() bool { return m.trigger == ManualRetry || m.trigger == AutomaticRetry }

// BeginStep returns the next step, given the client's current lease.
func (m *Machine) BeginStep(lease Lease) Step {
	if m.lease != nil && m.lease.ID() != lease.ID() {
		m.restart()
	}
	m.lease, m.delay = lease, 0
	return m.step
}

// restart gives up the request ID.
func (m *Machine) restart() {
	m.completeRequest()
	m.step = StepReadTarget
	if m.save.GetUnresolvedRequest() != nil {
		m.step = StepResolve
	} else if m.trigger == ResolveOnly {
		m.Stop(nil)
	}
}

func (m *Machine) completeRequest() {
	if m.requestID != nil && m.requestID.GetLease() == uint64(m.lease.ID()) {
		m.lease.CompleteRequest(m.requestID)
	}
	m.requestID = nil
}

// Stop ends the run with cause, such as a timeout.
func (m *Machine) Stop(cause error) {
	m.completeRequest()
	m.result = &Result{Outcome: GetOutcome(m.save), Err: cause}
}

// handleError repeats the step, restarts or stops, as the table of recoveries says.
func (m *Machine) handleError(err error) {
	switch getRecovery(err) {
	case recoverByRepeating:
		if core.GetOutageDuration(err) >= m.outageWaitLimit {
			m.Stop(err)
		} else {
			m.delayNextStep(err)
		}
	case recoverByNewRequest:
		m.restart()
		m.delayNextStep(err)
	default:
		m.Stop(err)
	}
}

func (m *Machine) delayNextStep(cause error) { m.lastErr, m.delay = cause, m.backoff.DrawDelay() }

// HandleContent completes StepStore with the size and chunks of the content.
func (m *Machine) HandleContent(version *pb.Version, err error) {
	if err == nil {
		err = m.beginRequest()
	}
	if err != nil {
		m.handleError(err)
		return
	}
	m.version, m.refusal, m.step = version, nil, StepSend
}

// beginRequest keeps one request ID for every representation of the content, so
// that a delayed send of a refused one cannot take effect as well.
func (m *Machine) beginRequest() error {
	if m.requestID == nil && !m.isUnverifiable {
		m.requestID = m.save.GetRequestId()
	}
	if m.requestID != nil {
		return nil
	}
	// A later save of the same open file may have used the inode ID of a failed one.
	if commit := m.save.GetCommit(); commit.GetLink() != nil && (m.isRetry() || m.isUnverifiable || !m.lease.OwnsInode(core.InodeID(commit.GetInode()))) {
		id, err := m.lease.AllocateInode()
		if err != nil {
			return err
		}
		m.newInode = uint64(id)
		if !m.isUnverifiable { // Otherwise the previous ID is evidence of the forgotten request.
			commit.Inode = m.newInode
		}
	}
	m.requestID = m.lease.BeginRequest()
	return nil
}

// BuildMutation returns the message of StepSend or StepResolve. The former puts
// the save in doubt, so the driver of a stored save writes it before it sends.
func (m *Machine) BuildMutation() *pb.Mutation {
	commit := proto.CloneOf(m.save.GetCommit())
	if m.step == StepResolve {
		commit = &pb.CommitFile{Inode: commit.GetInode(), Link: commit.GetLink(), SaveId: commit.GetSaveId(), ResolvedRequest: m.save.GetUnresolvedRequest()}
		if m.requestID == nil {
			m.requestID = m.lease.BeginRequest()
		}
	} else {
		commit.Version.Size, commit.Version.Chunks = m.version.GetSize(), m.version.GetChunks()
		m.addCondition(commit)
		if m.isUnverifiable && commit.GetLink() != nil {
			commit.Inode = m.newInode
		}
		if !m.recordsOutcome {
			commit.SaveId = nil
		}
		m.wasInDoubt = m.swapDoubt(true)
	}
	return &pb.Mutation{RequestId: m.requestID, Durable: true, Operation: &pb.Mutation_CommitFile{CommitFile: commit}}
}

// swapDoubt sets whether a send under the current request ID may take effect, and returns the previous value.
func (m *Machine) swapDoubt(isInDoubt bool) (wasInDoubt bool) {
	var doubtfulID *pb.RequestId
	if isInDoubt {
		doubtfulID = m.requestID
	}
	wasInDoubt = m.requestID == m.save.GetRequestId() || m.requestID == m.save.GetUnresolvedRequest()
	if m.recordsOutcome && m.requestID != m.save.GetRequestId() {
		m.save.UnresolvedRequest = doubtfulID
	} else if !m.isUnverifiable { // Otherwise the doubt of the forgotten request remains.
		m.save.RequestId = doubtfulID
	}
	return wasInDoubt
}

// HandleResponse completes StepSend or StepResolve. wasResent means that the driver
// sent the mutation more than once, so err may describe only the last send.
func (m *Machine) HandleResponse(response *pb.MutationResult, err error, wasResent bool) {
	switch {
	case err == nil && (m.step == StepSend || response.GetVersionNumber() != 0):
		m.completeRequest()
		m.result = &Result{Outcome: Committed, Commit: response}
	case err == nil:
		m.save.UnresolvedRequest = nil
		m.restart()
	case m.step == StepResolve:
		m.handleError(err)
	default:
		m.handleSendError(err, wasResent)
	}
}

func (m *Machine) handleSendError(err error, wasResent bool) {
	recovery, isExecuted := getRecovery(err), !core.EncodeError(err).GetNotExecuted()
	// The owner records a conflict under the request ID, so that answers for every send. Other refusals may precede deduplication.
	isOnlySend := !wasResent && !m.wasInDoubt
	if (isExecuted && recovery == recoverByObserving) || (isOnlySend && (!isExecuted || recovery == recoverNever)) {
		m.swapDoubt(false)
	}
	if m.requestID == m.save.GetRequestId() && (recovery == recoverByNewRequest || recovery == recoverByObserving) {
		m.isUnverifiable = true
	}
	switch {
	case recovery == recoverByStoring:
		m.refusal, m.step = err, StepReadTarget
	case m.followsCurrentVersion() && recovery == recoverByObserving:
		m.restart()
		m.delayNextStep(err)
	case recovery == recoverByObserving:
		m.stopWithConflict(err.Error())
	default:
		m.handleError(err)
	}
}
