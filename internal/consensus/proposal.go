package consensus

import (
	"context"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// MaxCommandSize is the size of the largest command, in bytes.
	MaxCommandSize = core.MaxMessageSize - 4096
	// maxPendingBytes bounds the commands that are proposed and not yet applied.
	maxPendingBytes = 256 << 20
)

var (
	errLeadershipLost = core.Errorf(core.KindUnavailable, "leadership ended before the command was applied: its outcome is unknown")
	errOverloaded     = core.Errorf(core.KindUnavailable, "more than %d bytes of commands are pending", maxPendingBytes)
	errDiskFull       = core.Errorf(core.KindNoSpace, "the disk of the site's meta leader is nearly full")
)

type proposal struct {
	entry     *raftpb.Entry // Has a term and an index once appended.
	callback  func(result any, err error)
	startTime time.Time
}

// proposalQueue tracks proposals until their callbacks run. No lock is held during a callback.
type proposalQueue struct {
	mutex        sync.Mutex
	waiting      []proposal // Not yet given to Raft.
	appended     []proposal // In index order.
	pendingBytes uint64
	closed       bool
	wakeup       wakeupChannel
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
	if err := g.proposals.addProposal(proposal{entry: &raftpb.Entry{Data: command}, callback: callback, startTime: time.Now()}); err != nil {
		go callback(nil, err)
	}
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
	q.waiting = append(q.waiting, added)
	q.wakeup.wakeWorker()
	return nil
}

// submitProposals appends all waiting proposals in one Raft message.
func (r *replica) submitProposals() {
	if r.isLeader() && (r.membership.GetProvisional() || r.node.BasicStatus().LeadTransferee != raft.None) {
		return // They wait for the outcome of the recovery or the leadership transfer.
	}
	queue := &r.group.proposals
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.waiting) == 0 {
		return
	}
	if err := r.appendProposals(queue.waiting); err != nil {
		queue.failProposalsLocked(&queue.waiting, err)
	}
	queue.appended = append(queue.appended, queue.waiting...)
	queue.waiting = nil
}

func (r *replica) appendProposals(proposals []proposal) error {
	if r.isLeader() && r.group.disk.nearlyFull.Load() {
		return errDiskFull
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
	for _, failed := range proposals {
		q.pendingBytes -= getEntrySize(failed.entry)
	}
	go func() {
		for _, failed := range proposals {
			failed.callback(nil, err)
		}
	}()
}
