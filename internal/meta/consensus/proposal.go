package consensus

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// MaxCommandSize is the size of the largest command, in bytes.
	MaxCommandSize = core.MaxMessageSize - 4096
	// From minBackgroundPrepareSize bytes, Options.PrepareCommand does not run on the proposer's goroutine.
	minBackgroundPrepareSize = 16 << 10
	// maxPendingBytes bounds the commands that are proposed and not yet applied.
	maxPendingBytes = 256 << 20
)

var (
	errLeadershipLost = core.Errorf(core.KindUnavailable, "leadership ended before the command was applied: its outcome is unknown")
	errOverloaded     = core.Errorf(core.KindUnavailable, "more than %d bytes of commands are pending", maxPendingBytes)
	errDiskFull       = core.Errorf(core.KindNoSpace, "the disk of the site's meta leader is nearly full")
)

type proposal struct {
	entry      *raftpb.Entry // Has a term and an index once appended.
	callback   func(result any, err error)
	startTime  time.Time
	sequence   uint64
	isPrepared *atomic.Bool
}

// proposalQueue tracks proposals until their callbacks run. No lock is held during a callback.
type proposalQueue struct {
	mutex        sync.Mutex
	waiting      []proposal // Not yet given to Raft.
	appended     []proposal // In index order.
	pendingBytes uint64
	closed       bool
	wakeup       wakeupChannel
	lastSequence uint64
	removed      core.Signal // Broadcast when a proposal is applied or fails.
}

// Propose replicates command and returns the result of its Apply on this node.
// After KindNotLeader, KindNoSpace or KindTooLarge the command is never applied.
// After any other error it may still be.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	var result any
	done := make(chan error, 1)
	g.ProposeAsync(command, func(applyResult any, err error) {
		result = applyResult
		done <- err
	})
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for Raft commit: %w", ctx.Err())
	}
}

// ProposeAsync is Propose with a callback, which runs exactly once, on another
// goroutine, and must not block. Commands are applied in the order of the calls.
func (g *Group) ProposeAsync(command []byte, callback func(result any, err error)) {
	added := proposal{entry: &raftpb.Entry{Data: command}, callback: callback, startTime: time.Now(), isPrepared: &atomic.Bool{}}
	// It is queued first, so that ConfirmLeadership waits for every command that PrepareCommand has seen.
	if err := g.proposals.addProposal(added); err != nil {
		go callback(nil, err)
		return
	}
	onPrepared := func() {
		added.isPrepared.Store(true)
		g.proposals.wakeup.wakeWorker()
	}
	if len(command) >= minBackgroundPrepareSize {
		go g.prepareCommand(command, onPrepared)
	} else {
		g.prepareCommand(command, onPrepared)
	}
}

func (g *Group) prepareCommand(command []byte, onPrepared func()) {
	if g.options.PrepareCommand != nil {
		if waitUntilPrepared := g.options.PrepareCommand(command); waitUntilPrepared != nil {
			go func() {
				waitUntilPrepared()
				onPrepared()
			}()
			return
		}
	}
	onPrepared()
}

// waitForEarlierProposals returns once no proposal that was added before the call is pending.
func (q *proposalQueue) waitForEarlierProposals(ctx context.Context) error {
	q.mutex.Lock()
	lastSequence := q.lastSequence
	q.mutex.Unlock()
	hasEarlierProposal := func(list []proposal) bool { return len(list) > 0 && list[0].sequence <= lastSequence }
	return q.removed.WaitUntil(ctx, func() bool {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		return !hasEarlierProposal(q.appended) && !hasEarlierProposal(q.waiting)
	})
}

func (q *proposalQueue) addProposal(added proposal) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch size := len(added.entry.GetData()); {
	case q.closed:
		return errStopped
	case size > MaxCommandSize:
		return core.Errorf(core.KindTooLarge, "command has %d bytes, the limit is %d", size, MaxCommandSize)
	case q.pendingBytes > maxPendingBytes:
		return errOverloaded
	}
	q.pendingBytes += getEntrySize(added.entry)
	q.lastSequence++
	added.sequence = q.lastSequence
	q.waiting = append(q.waiting, added)
	return nil
}

// submitProposals appends the waiting proposals, up to the first that is not prepared, in one Raft message.
func (r *replica) submitProposals() {
	if r.isLeader() && (r.membership.GetProvisional() || r.node.BasicStatus().LeadTransferee != raft.None) {
		return // They wait for the outcome of the recovery or the leadership transfer.
	}
	if r.isLeader() && time.Since(r.leaderChangeTime) < r.group.options.LeaderDelay {
		return
	}
	queue := &r.group.proposals
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	preparedCount := slices.IndexFunc(queue.waiting, func(waiting proposal) bool { return !waiting.isPrepared.Load() })
	if preparedCount < 0 {
		preparedCount = len(queue.waiting)
	}
	if preparedCount == 0 {
		return
	}
	prepared := queue.waiting[:preparedCount]
	queue.waiting = slices.Clone(queue.waiting[preparedCount:])
	if err := r.appendProposals(prepared); err != nil {
		queue.failProposalsLocked(&prepared, err)
	}
	queue.appended = append(queue.appended, prepared...)
}

func (r *replica) appendProposals(proposals []proposal) error {
	if r.isLeader() && r.group.disk.nearlyFull.Load() {
		return r.newDiskFullError()
	}
	entries := make([]*raftpb.Entry, len(proposals))
	for offset, proposed := range proposals {
		proposed.entry.Term, proposed.entry.Index = new(r.term), new(r.lastIndex+1+uint64(offset))
		entries[offset] = proposed.entry
	}
	if r.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.id), Entries: entries}) != nil {
		return r.group.newNotLeaderError()
	}
	return nil
}

// newDiskFullError has the caller retry if a voter with space is about to take over.
func (r *replica) newDiskFullError() error {
	for id, name := range r.membership.GetVoters() {
		if id != r.id && r.group.peers.isHealthy(name) {
			return core.Errorf(core.KindUnavailable, "the disk of the site's meta leader is nearly full; it is transferring leadership")
		}
	}
	return errDiskFull
}

func (g *Group) newNotLeaderError() error {
	return &core.Error{Kind: core.KindNotLeader, Message: fmt.Sprintf("node %s is not the leader", g.options.Name), Leader: g.GetLeader()}
}

// completeProposal reports result if this node proposed the applied entry.
func (q *proposalQueue) completeProposal(entry *raftpb.Entry, result any) {
	q.mutex.Lock()
	if len(q.appended) == 0 || q.appended[0].entry.GetIndex() != entry.GetIndex() || q.appended[0].entry.GetTerm() != entry.GetTerm() {
		q.mutex.Unlock()
		return
	}
	completed := q.appended[0]
	q.appended[0] = proposal{}
	q.appended = q.appended[1:]
	q.pendingBytes -= getEntrySize(entry)
	q.mutex.Unlock()
	q.removed.Broadcast()
	commitDurationHistogram.Observe(time.Since(completed.startTime).Seconds())
	completed.callback(result, nil)
}

func (q *proposalQueue) failAppendedProposals() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.failProposalsLocked(&q.appended, errLeadershipLost)
}

func (q *proposalQueue) closeQueue() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.closed = true
	q.failProposalsLocked(&q.waiting, errStopped)
}

// failProposalsLocked empties list and reports err to each of its proposals.
func (q *proposalQueue) failProposalsLocked(list *[]proposal, err error) {
	proposals := *list
	*list = nil
	q.removed.Broadcast()
	for _, failed := range proposals {
		q.pendingBytes -= getEntrySize(failed.entry)
	}
	go func() {
		for _, failed := range proposals {
			failed.callback(nil, err)
		}
	}()
}
