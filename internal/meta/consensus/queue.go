package consensus

import (
	"context"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/shotfs/internal/core"
)

// storageQueue passes Raft's storage messages to one worker, in order. Adding never
// blocks. Raft's flow control and the limit on pending proposals bound its size.
type storageQueue struct {
	mutex           sync.Mutex
	messages        []*raftpb.Message
	unfinishedCount int
	changed         core.Signal
}

func (q *storageQueue) addMessage(message *raftpb.Message) {
	q.mutex.Lock()
	q.messages = append(q.messages, message)
	q.unfinishedCount++
	q.mutex.Unlock()
	q.changed.Broadcast()
}

func (q *storageQueue) isIdle() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.unfinishedCount == 0
}

// hasMessages reports whether the worker will call process again at once.
func (q *storageQueue) hasMessages() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.messages) > 0
}

func (q *storageQueue) waitUntilIdle(ctx context.Context) error {
	return q.changed.WaitUntil(ctx, q.isIdle)
}

// runWorker calls process with all waiting messages at once, until ctx ends or process fails.
func (q *storageQueue) runWorker(ctx context.Context, process func([]*raftpb.Message) error) error {
	for ctx.Err() == nil && q.changed.WaitUntil(ctx, func() bool { return !q.isIdle() }) == nil {
		q.mutex.Lock()
		messages := q.messages
		q.messages = nil
		q.mutex.Unlock()
		if err := process(messages); err != nil {
			return err
		}
		q.mutex.Lock()
		q.unfinishedCount -= len(messages)
		q.mutex.Unlock()
		q.changed.Broadcast()
	}
	return nil
}

func collectEntries(messages []*raftpb.Message) []*raftpb.Entry {
	var entries []*raftpb.Entry
	for _, message := range messages {
		entries = append(entries, message.GetEntries()...)
	}
	return entries
}
