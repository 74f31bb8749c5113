// Package archive keeps the namespace of a cluster's only site in the bucket, which then has
// the role of a second site: a change is durable once the bucket has its record, and nothing is
// deleted on account of a record that the bucket lacks.
//
// The log is a sequence of segments. The site's leader creates each with a conditional PUT, after the
// previous one, so two writers cannot both continue the log. Before it does, a leader checks that its
// own stream contains the last segment. A namespace that fails this check stops serving.
//
// A checkpoint is a snapshot of the shared state. It is named after a segment that was written before the
// snapshot, and is complete only once the log has all its records. So every checkpoint is a prefix of the log,
// whoever wrote it. Its writer then deletes only objects with lower sequences.
//
// A rebuild ends the log with a fence: an empty object in the place of the next segment. Fences are never
// deleted, so the previous writer's next PUT fails however late it comes. The fence's sequence becomes the
// site's epoch, and a leader with a lower epoch does not continue the log either.
package archive

import (
	"cmp"
	"context"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Options connects an Archive to its meta node.
type Options struct {
	Endpoint *transport.Endpoint
	// View calls read with this replica's state, whether or not the site serves.
	View           func(read func(*namespace.View) error) error
	WaitForBarrier func(context.Context) (index uint64, err error)
	// Commit applies a command through the Raft log, and returns its refusal.
	Commit func(context.Context, *pb.Command) error
	// CheckStamps fails unless the stamps permit the namespace to serve. Only then may it start a new archive.
	CheckStamps func() error
	// IsStateConfirmed reports whether Confirm has succeeded since all voters last restarted. Nil means never.
	IsStateConfirmed func() bool
}

// Archive is one meta node's access to its site's archive. It is safe for concurrent use.
type Archive struct {
	options Options
	site    core.SiteID
	store   store

	mutex    sync.Mutex
	progress progress
	changed  core.Signal // Of progress and configurationResult.

	configurationResult atomic.Pointer[error] // Of compareConfiguration. Nil until a volume has answered.
}

// progress is the state of one term of leadership.
type progress struct {
	isRunning   bool
	siteStatus       // The latest.
	isConfirmed bool // The namespace contained the log when they were last compared.
	isAbsent    bool // The bucket has nothing but fences.

	head               *pb.ArchiveSegment // The last segment, without records.
	checkpointSequence uint64
	hasBegunCheckpoint bool
	distrustedSequence uint64 // Of the checkpoint for whose replacement ReplaceCheckpoint waits, or zero.
	requestedPosition  uint64 // The highest for which a caller has waited.

	failure, checkpointFailure error
	outageTime                 time.Time // The start of the first of the attempts that ended with failure.
}

func (p progress) hasCheckpoint() bool {
	return p.head != nil && p.checkpointSequence >= p.head.GetFirstSequence()
}

// checkOutage fails once callers should no longer wait for the log.
func (p progress) checkOutage() error {
	if duration := time.Since(p.outageTime); p.failure != nil && (duration >= core.OutageTimeout || isDivergence(p.failure)) {
		return core.NewOutageError(duration, "the change cannot be made durable: %v", p.failure)
	}
	return nil
}

// New returns an Archive that writes nothing until RunAsLeader.
func New(options Options) *Archive {
	site := options.Endpoint.Identity().Site
	return &Archive{options: options, site: site, store: store{volumeclient.New(options.Endpoint, site)}}
}

// Close releases the connections.
func (a *Archive) Close() { a.store.volumes.Close() }

func (a *Archive) getSiteName() string {
	return a.options.Endpoint.Config().GetLocationName(a.site.Location())
}

func (a *Archive) getProgress() progress {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.progress
}

func (a *Archive) updateProgress(update func(*progress)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update(&a.progress)
	a.changed.Broadcast()
}

// siteStatus is the namespace's side of the archive.
type siteStatus struct {
	namespace.ArchiveState
	isSupported bool
	isRequired  bool // The bucket is the only other location.
}

func (a *Archive) readStatus(view *namespace.View) (siteStatus, error) {
	state, err := view.GetArchiveState(a.site)
	isSupported := state.ClusterVersion >= core.ClusterVersion3 && a.options.Endpoint.Config().Bucket != nil
	return siteStatus{state, isSupported, isSupported && state.IsOnlySite}, err
}

// MakeDurable calls commit and, if no other site exists, then waits until a rebuild would include its result.
// With failsEarly, it does not call commit during a known outage.
func (a *Archive) MakeDurable(ctx context.Context, timeout time.Duration, failsEarly bool, commit func() error) error {
	deadline, initial := time.Now().Add(timeout), a.getProgress()
	if err := initial.checkOutage(); err != nil && failsEarly && initial.isRequired {
		return err
	}
	if !initial.isRunning {
		status, err := namespace.ReadView(a.options.View, a.readStatus)
		if err != nil {
			return err
		}
		initial.siteStatus = status
	}
	if err := a.confirmConfiguration(ctx, deadline); err != nil {
		return err
	}
	if err := commit(); err != nil || a.options.Endpoint.Config().Bucket == nil {
		return err
	}
	status, err := namespace.ReadView(a.options.View, a.readStatus)
	if err != nil || !status.isRequired && !initial.isRequired { // commit has not waited for a site that was added meanwhile.
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return a.waitForPosition(ctx, status.Position)
}

func (a *Archive) waitForPosition(ctx context.Context, position uint64) (err error) {
	a.updateProgress(func(p *progress) { p.requestedPosition = max(p.requestedPosition, position) })
	var current progress
	waitErr := a.changed.WaitUntil(ctx, func() bool {
		current = a.getProgress()
		switch {
		case current.hasCheckpoint() && current.head.GetPosition() >= position:
			return true
		case !current.isRunning:
			err = core.Errorf(core.KindUnavailable, "the leader's term ended before the bucket had record %d", position)
		default:
			err = current.checkOutage()
		}
		return err != nil
	})
	if waitErr != nil {
		return core.Errorf(core.GetKind(waitErr), "the bucket does not yet have record %d and a checkpoint: %w", position, cmp.Or(current.failure, current.checkpointFailure, waitErr))
	}
	return err
}

// GetStablePosition returns the last record of the own stream that the archive allows to become stable.
func (a *Archive) GetStablePosition() uint64 {
	current := a.getProgress()
	if current.isRunning && !current.isRequired && a.getConfigurationError() == nil {
		return math.MaxUint64
	}
	return current.head.GetPosition()
}

// IsConfirmed reports whether the leader knows that the archive has nothing to recover.
func (a *Archive) IsConfirmed() bool {
	current := a.getProgress()
	return current.isRunning && (!current.isRequired || current.isConfirmed)
}

// CheckRemoved fails, on the leader, while the bucket may have an archive that is no longer maintained.
// A residency rule that was added after the last checkpoint is not enforced until then.
func (a *Archive) CheckRemoved() error {
	if current := a.getProgress(); current.isSupported && !current.isAbsent && !current.isRequired {
		return core.Errorf(core.KindWouldBlock, "the bucket may still have the namespace from when %s was the only site", a.getSiteName())
	}
	return nil
}

// GetStatus returns nil unless this node leads a site that depends on the archive.
func (a *Archive) GetStatus() *pb.ArchiveStatus {
	if err := a.getConfigurationError(); err != nil {
		return &pb.ArchiveStatus{Problem: err.Error(), BlocksSaves: true}
	}
	current := a.getProgress()
	if !current.isRequired && current.failure == nil && !isDivergence(current.checkpointFailure) {
		return nil
	}
	status := &pb.ArchiveStatus{}
	if current.hasCheckpoint() {
		status.Position = current.head.GetPosition()
	}
	status.LagRecords = current.Position - min(status.Position, current.Position)
	switch {
	case current.checkOutage() != nil:
		status.Problem = current.failure.Error()
	case current.checkpointFailure != nil:
		status.Problem = current.checkpointFailure.Error()
	case current.hasBegunCheckpoint && !current.hasCheckpoint():
		status.Problem = "the first checkpoint is still being written, and saves wait for it"
	}
	status.BlocksSaves = current.checkOutage() != nil || current.isRequired && !current.hasCheckpoint()
	status.Problem = strings.ToValidUTF8(status.Problem, "?")
	return status
}
