package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/shotfs/proto/pb"
)

// maxBatchEntryCount bounds how long the first entry of a batch waits for the last.
const maxBatchEntryCount = 256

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

// applyMessages applies committed entries. Raft passes only entries that are
// durable in the local log, so the state itself needs no fsync.
func (g *Group) applyMessages(messages []*raftpb.Message) error {
	for entries := collectEntries(messages); len(entries) > 0; {
		appliedCount, err := g.applyEntries(entries[:min(len(entries), maxBatchEntryCount)])
		if err != nil {
			return err
		}
		entries = entries[appliedCount:]
	}
	g.deliverResponses(messages)
	return nil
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

// applyEntries commits one batch, which ends early at a StorageAction. Its effects become
// visible in this order: to StateMachine.Publish, to readers, to proposers, and to the Raft node.
func (g *Group) applyEntries(entries []*raftpb.Entry) (appliedCount int, err error) {
	previous := g.snapshot.Load()
	update := stateUpdate{
		group:      g,
		batch:      previous.store.database.NewIndexedBatch(),
		position:   previous.position,
		membership: previous.membership,
	}
	if err := errors.Join(update.commitEntries(entries), update.batch.Close()); err != nil {
		return 0, err
	}
	g.unflushedBytes.Add(update.entryBytes)
	appliedCount = int(update.position.GetIndex()-entries[0].GetIndex()) + 1
	appliedEntriesCounter.Add(float64(appliedCount))
	g.options.StateMachine.Publish(update.position.GetIndex(), update.results)
	g.replaceSnapshot(newStateSnapshot(previous.store, update.position, update.membership))
	if err := g.finishStorageAction(update.action); err != nil {
		return 0, err
	}
	for resultIndex, entry := range update.commands {
		g.proposals.completeProposal(entry, update.results[resultIndex])
	}
	g.updateReplica(func(r *replica) { r.handleAppliedBatch(update.position, update.membership) })
	return appliedCount, nil
}

// stateUpdate accumulates the effects of consecutive entries.
type stateUpdate struct {
	group      *Group
	batch      *pebble.Batch
	position   *pb.RaftPosition
	membership *pb.RaftMembership
	commands   []*raftpb.Entry
	results    []any // One for each of commands.
	entryBytes uint64
	action     StorageAction // Of the last entry.
}

func (u *stateUpdate) commitEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if err := u.applyEntry(entry); err != nil {
			return fmt.Errorf("apply Raft entry %d: %w", entry.GetIndex(), err)
		}
		if u.action != (StorageAction{}) {
			break
		}
	}
	if replacement, g := u.action.Replacement, u.group; replacement != nil {
		if err := replacement.Apply(g.snapshot.Load().store.database, g.options.FileSystem, g.joinPath(replacementFileName)); err != nil {
			return fmt.Errorf("ingest the table of Raft entry %d: %w", u.position.GetIndex(), err)
		}
	}
	if err := writeMessage(u.batch, []byte(appliedStateKey), &pb.RaftAppliedState{FormatVersion: formatVersion, Position: u.position}); err != nil {
		return err
	}
	return u.batch.Commit(pebble.NoSync)
}

func (u *stateUpdate) applyEntry(entry *raftpb.Entry) (err error) {
	startsTerm := entry.GetTerm() != u.position.GetTerm()
	u.position = getEntryPosition(entry)
	u.entryBytes += getEntrySize(entry)
	switch {
	case startsTerm: // A term starts with its leader's empty entry.
		return writeMessage(u.batch, encodeIndexKey(termKeyPrefix, entry.GetIndex()), u.position)
	case entry.GetType() == raftpb.EntryConfChangeV2:
		u.membership, err = decodeMembershipEntry(entry)
		if err != nil {
			return err
		}
		return writeMessage(u.batch, []byte(membershipKey), u.membership)
	}
	result, err := u.group.options.StateMachine.Apply(u.batch, entry.GetIndex(), entry.GetData())
	if getAction := u.group.options.GetStorageAction; getAction != nil && err == nil {
		u.action = getAction(result)
	}
	u.commands, u.results = append(u.commands, entry), append(u.results, result)
	return err
}
