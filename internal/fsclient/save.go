package fsclient

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/failpoint"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A chunk times out before its commit, because its error names the cause. The
// commit leaves time to keep the bytes before save_timeout has passed.
const (
	chunkTimeoutMargin  = 2500 * time.Millisecond
	commitTimeoutMargin = 2 * time.Second
	// keepTimeout is how much of that time Sync waits for the bytes to be kept.
	keepTimeout = time.Second
	// A shorter save_timeout reduces the margins in proportion.
	fullMarginTimeout = 10 * time.Second
)

// getSaveTimeout returns save_timeout less margin.
func (c *Client) getSaveTimeout(margin time.Duration) time.Duration {
	return time.Duration(c.options.Endpoint.Config().SaveTimeout) - c.scaleMargin(margin)
}

func (c *Client) scaleMargin(margin time.Duration) time.Duration {
	return min(margin, time.Duration(c.options.Endpoint.Config().SaveTimeout)/(fullMarginTimeout/margin))
}

// withSaveTimeout returns a context that ends once the uploads of s have made no progress for
// the save timeout. A large file or an overloaded link therefore slows a save but does not fail it.
func (s *chunkStore) withSaveTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return s.progress.WithIdleTimeout(ctx, s.client.getSaveTimeout(commitTimeoutMargin), errSaveTimeout)
}

var errSaveTimeout = core.Errorf(core.KindTimeout, "the save did not become durable within save_timeout")

// save drives a pendingsave.Machine: it performs the reads, uploads and sends that the machine asks for.
type save struct {
	state   *pb.PendingSave
	store   *chunkStore
	content *content.Buffer
	// targetReader must leave its result in store.observed.
	targetReader func(context.Context) (*observation, error)
	// checkLease, if set, may forbid a commit under the given lease.
	checkLease func(*metaclient.Lease) error
	// stored is set for a retry. It supplies content, and receives state before each send.
	stored *failedsave.Save
	// keepsContent is set for a rewrite of the current version, which confirms the chunks that it reuses without reading them.
	keepsContent bool
	// beforeChunkMerge, if set, decides whether an append merges chunks of version.
	beforeChunkMerge func(version *pb.Version) (isAllowed bool)

	version         *pb.Version    // The content as last stored.
	target          content.Target // Of version, without a lease.
	lease           core.LeaseID   // Under which the content was last stored.
	isInlineRefused bool
	listedEntry     *Entry         // See listCurrentChunks.
	chunkMerge      *pb.ChunkMerge // Stored with version.
}

// sealSave starts the save of buffer, whose bytes must not change until it has run.
func (c *Client) sealSave(store *chunkStore, buffer *content.Buffer, request *pb.CommitFile) *save {
	store.sealedVersionID.Store(request.GetVersion().GetId())
	state := pendingsave.Seal(request, &pb.SaveId{Time: time.Now().UnixNano(), Nonce: core.NewVersionID()})
	state.Sequence = c.failedSaves.AllocateSequence()
	return &save{state: state, store: store, content: buffer, targetReader: store.refreshObservation}
}

// runMachine returns once the save has an outcome or ctx ends.
func (s *save) runMachine(ctx context.Context, trigger pendingsave.Trigger) pendingsave.Result {
	client := s.store.client
	machine := pendingsave.NewMachine(s.state, trigger, core.GetOutageWaitLimit(time.Duration(client.options.Endpoint.Config().SaveTimeout)), rand.N)
	for machine.GetResult() == nil {
		if err := s.executeStep(ctx, machine); err != nil {
			machine.Stop(err)
		}
	}
	result := *machine.GetResult()
	if cause := context.Cause(ctx); cause != nil && result.Err != nil {
		detail := cmp.Or(machine.GetLastError(), result.Err)
		result.Err = cause
		if core.GetKind(cause) != core.KindUnreachable {
			result.Err = core.Errorf(core.GetKind(cause), "%w: %w", cause, detail)
		}
	}
	if machine.IsAcknowledgeable() {
		client.acknowledgements.addSave(s.state.GetCommit().GetSaveId())
	}
	if s.version != nil && result.Outcome == pendingsave.Committed {
		s.content.MarkCommitted(s.version)
		s.store.firstEarlyObservation.Store(nil)
		s.discardUnusedMerge(ctx, core.InodeID(result.Commit.GetInode().GetId()))
	} else if s.version != nil && result.Outcome == pendingsave.Unknown {
		s.content.RetainUploads()
	}
	return result
}

// executeStep returns only the errors that end the run whatever their kind.
func (s *save) executeStep(ctx context.Context, machine *pendingsave.Machine) error {
	if delay := machine.GetDelay(); delay > 0 && core.Sleep(ctx, delay) != nil {
		return ctx.Err()
	}
	client := s.store.client
	lease, err := client.getLease(ctx)
	if err != nil {
		return err
	}
	step := machine.BeginStep(lease)
	lockLease, err := s.checkLocksBeforeStep(ctx, lease, step)
	if err != nil {
		return err
	}
	switch step {
	case pendingsave.StepReadTarget:
		machine.HandleObservation(s.readTarget(ctx))
	case pendingsave.StepStore:
		failpoint.Reach("before-store")
		machine.HandleContent(s.storeContent(ctx, lease.ID(), machine.GetRefusal()))
	case pendingsave.StepSend, pendingsave.StepResolve:
		mutation := machine.BuildMutation()
		mutation.LockLease = lockLease
		if s.stored != nil && step == pendingsave.StepSend {
			if err := client.failedSaves.StoreProgress(s.stored, s.state, nil); err != nil {
				return err
			}
		}
		if step == pendingsave.StepSend && lease.ID() == s.lease {
			mutation.GetCommitFile().ChunkMerge = s.chunkMerge
		}
		mutation.GetCommitFile().AcknowledgedSaves = client.acknowledgements.takeSaves()
		response, err := lease.Mutate(ctx, mutation)
		machine.HandleResponse(response, err, errors.Is(err, metaclient.ErrResent))
	}
	return nil
}

func (s *save) readTarget(ctx context.Context) (pendingsave.Observation, error) {
	observed, err := s.targetReader(ctx)
	if err != nil {
		return pendingsave.Observation{}, err
	}
	return pendingsave.Observation{
		Version: observed.getVersion(), Paths: append([]string{observed.path}, observed.otherPaths...), ClusterVersion: s.store.client.meta.GetClusterVersion(),
	}, nil
}

// acknowledgementQueue holds the committed saves that the next commit tells the namespace to forget.
// Those that no commit delivers expire after core.SaveOutcomeRetention.
type acknowledgementQueue struct {
	mutex sync.Mutex
	ids   []*pb.SaveId
}

func (q *acknowledgementQueue) addSave(id *pb.SaveId) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.ids = append(q.ids, id)
}

func (q *acknowledgementQueue) takeSaves() (ids []*pb.SaveId) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.ids), core.MaxQueryCount)
	ids, q.ids = q.ids[:count:count], q.ids[count:]
	return ids
}
