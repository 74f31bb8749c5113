package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// These limits bound how long the first entry of a batch waits for the last.
	maxBatchEntryCount = 256
	maxBatchSize       = 2 << 20
	// maxApplyingSize bounds the entries in the pipeline. It covers one batch in each stage, and those that are being decoded.
	maxApplyingSize = 10 << 20
)

// appendMessages is the group commit: one fsync covers all of messages.
func (g *Group) appendMessages(messages []*raftpb.Message) error {
	startTime := time.Now()
	g.disk.writeStartTime.Store(&startTime)
	err := g.log.appendMessages(messages)
	g.disk.writeStartTime.Store(nil)
	if slices.ContainsFunc(messages, func(message *raftpb.Message) bool { return len(message.GetEntries()) > 0 }) {
		g.disk.writeLatency.addSample(time.Since(startTime))
	}
	if err == nil {
		g.deliverResponses(messages)
	}
	return err
}

// applyPipeline is the state of the apply worker. Under a backlog, three stages overlap: many goroutines
// decode entries and read their keys, the worker applies them to memory, and another goroutine commits the batch before.
type applyPipeline struct {
	writes pebbleio.WriteBuffer
	// committing is the batch that another goroutine commits, until the worker has received from its done.
	committing *stateUpdate
	// entriesByMessage has the []*committedEntry of each *raftpb.Message in the apply queue.
	entriesByMessage sync.Map
}

// applyMessages applies committed entries. Raft passes only entries that are durable in the local log, so the
// state itself needs no fsync. It leaves a commit in progress only if the queue has more messages, and so is not idle.
func (g *Group) applyMessages(messages []*raftpb.Message) error {
	for entries := g.takeCommitted(messages); len(entries) > 0; {
		count, _ := countEntriesWithin(entries, maxBatchEntryCount, maxBatchSize)
		update, err := g.applyEntries(entries[:count])
		if err == nil && g.pipeline.committing != nil && len(g.pipeline.committing.done) == 0 {
			g.workers.Go(func() { _, _ = update.getBatch() }) // commitBatch gets the same result.
		}
		if err := errors.Join(err, g.waitForCommit()); err != nil {
			return err
		}
		entries = entries[update.entryCount:]
		if update.action == (StorageAction{}) && (len(entries) > 0 || g.applyQueue.hasMessages()) {
			g.pipeline.committing, update.done = update, make(chan error, 1)
			g.workers.Go(func() { update.done <- update.commitBatch() })
		} else if err := update.commitBatch(); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) waitForCommit() error {
	update := g.pipeline.committing
	if update == nil {
		return nil
	}
	g.pipeline.committing = nil
	return <-update.done
}

func (g *Group) deliverResponses(messages []*raftpb.Message) {
	g.updateReplica(func(r *replica) {
		for _, message := range messages {
			for _, response := range message.GetResponses() {
				r.routeMessage(response)
			}
		}
	})
}

// stateUpdate accumulates the effects of consecutive entries.
type stateUpdate struct {
	group *Group
	store *stateStore
	// getBatch sorts the writes at its first call.
	getBatch   func() (*pebble.Batch, error)
	position   *pb.RaftPosition
	membership *pb.RaftMembership
	commands   []*raftpb.Entry
	results    []any // One for each of commands.
	entryCount int
	entryBytes uint64
	action     StorageAction // Of the last entry.
	// finishedMessages are the storage messages whose last entry is in this batch.
	finishedMessages []*raftpb.Message
	done             chan error
}

// applyEntries computes one batch, which ends early at a StorageAction.
func (g *Group) applyEntries(entries []*committedEntry) (*stateUpdate, error) {
	snapshot, previous, buffer := g.snapshot.Load(), g.pipeline.committing, &g.pipeline.writes
	update := &stateUpdate{group: g, store: snapshot.store, position: snapshot.position, membership: snapshot.membership}
	if previous != nil {
		update.position, update.membership = previous.position, previous.membership
	}
	base := update.store.database.NewIndexedBatch()
	buffer.StartBatch(base, previous != nil)
	writes := buffer.GetWrites()
	update.getBatch = sync.OnceValues(func() (*pebble.Batch, error) { return writes.BuildBatch(update.store.database) })
	parts := startReadAhead(g.options.StateMachine, update.store.database, entries)
	err := update.applySlices(buffer, parts)
	for _, part := range parts {
		part.ready.Wait()
	}
	if err == nil {
		err = errors.Join(g.options.StateMachine.FinishBatch(buffer),
			bufferMessage(buffer, []byte(appliedStateKey), &pb.RaftAppliedState{FormatVersion: formatVersion, Position: update.position}))
	}
	return update, errors.Join(err, base.Close())
}

func (u *stateUpdate) applySlices(buffer *pebbleio.WriteBuffer, parts []*entrySlice) error {
	for _, part := range parts {
		part.ready.Wait()
		buffer.UseReadSet(part.readSet)
		for _, entry := range part.entries {
			if err := u.applyEntry(buffer, entry); err != nil {
				return fmt.Errorf("apply Raft entry %d: %w", entry.GetIndex(), err)
			}
			if u.action != (StorageAction{}) {
				return nil
			}
		}
	}
	return nil
}

func (u *stateUpdate) applyEntry(buffer *pebbleio.WriteBuffer, entry *committedEntry) (err error) {
	startsTerm := entry.GetTerm() != u.position.GetTerm()
	u.position = getEntryPosition(entry.Entry)
	u.entryCount++
	if entry.finishedMessage != nil {
		u.finishedMessages = append(u.finishedMessages, entry.finishedMessage)
	}
	u.entryBytes += getEntrySize(entry.Entry)
	switch {
	case startsTerm: // A term starts with its leader's empty entry.
		return bufferMessage(buffer, encodeIndexKey(termKeyPrefix, entry.GetIndex()), u.position)
	case entry.GetType() == raftpb.EntryConfChangeV2:
		u.membership, err = decodeMembershipEntry(entry.Entry)
		if err != nil {
			return err
		}
		return bufferMessage(buffer, []byte(membershipKey), u.membership)
	case entry.decodeError != nil:
		return entry.decodeError
	}
	result, err := u.group.options.StateMachine.Apply(buffer, entry.GetIndex(), entry.command.Value)
	if getAction := u.group.options.GetStorageAction; getAction != nil && err == nil {
		u.action = getAction(result)
	}
	u.commands, u.results = append(u.commands, entry.Entry), append(u.results, result)
	entry.command = Command{}
	return err
}

// commitBatch runs after that of the previous batch has returned. The effects become visible
// in this order: to StateMachine.Publish, to readers, to proposers, and to the Raft node.
func (u *stateUpdate) commitBatch() error {
	g := u.group
	if replacement := u.action.Replacement; replacement != nil {
		if err := replacement.Apply(u.store.database, g.options.FileSystem, g.joinPath(replacementFileName)); err != nil {
			return fmt.Errorf("ingest the table of Raft entry %d: %w", u.position.GetIndex(), err)
		}
	}
	batch, err := u.getBatch()
	if err == nil {
		err = pebbleio.CommitBatch(batch)
	}
	if err != nil {
		return fmt.Errorf("commit the batch that ends at Raft entry %d: %w", u.position.GetIndex(), err)
	}
	g.unflushedBytes.Add(u.entryBytes)
	appliedEntriesCounter.Add(float64(u.entryCount))
	g.options.StateMachine.Publish(u.position.GetIndex(), u.results)
	g.replaceSnapshot(newStateSnapshot(u.store, u.position, u.membership))
	if err := g.finishStorageAction(u.action); err != nil {
		return err
	}
	for resultIndex, entry := range u.commands {
		g.proposals.completeProposal(entry, u.results[resultIndex])
	}
	g.updateReplica(func(r *replica) { r.handleAppliedBatch(u.position, u.membership) })
	if len(u.finishedMessages) > 0 {
		g.deliverResponses(u.finishedMessages)
	}
	return nil
}
