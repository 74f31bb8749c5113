package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	entryKeyPrefix = "e"
	// logStateKey sorts after the entries, so a flushed table overlaps only its predecessor.
	logStateKey = "s"

	maxCachedEntryBytes = 8 << 20
	// minCachedEntryCount covers the large entries of a state transfer. Raft reads a missing one under Group.mutex.
	minCachedEntryCount = 8
	entryOverheadBytes  = 128
)

// logState is a value: its positions are replaced, never modified.
type logState struct {
	term, commitIndex uint64
	// vote is not stored, because a Raft ID never outlives its process.
	vote            uint64
	truncated, last *pb.RaftPosition
}

// logStore is the durable Raft log. Reads never wait for a write's fsync.
type logStore struct {
	database   *pebble.DB
	writeMutex sync.Mutex // Serializes writes. Acquired before mutex.

	mutex       sync.Mutex
	state       logState
	cache       []*raftpb.Entry // A suffix of the log.
	cachedBytes uint64
}

func openLogStore(fileSystem vfs.FS, directory string, logger *slog.Logger) (*logStore, error) {
	database, err := pebble.Open(directory, newLogOptions(fileSystem, logger))
	if err != nil {
		return nil, fmt.Errorf("open Raft log %s: %w", directory, err)
	}
	stored := &pb.RaftLogState{}
	err = readMessage(database, logStateKey, stored)
	err = errors.Join(err, core.CheckFormatVersion(directory, stored.GetFormatVersion(), formatVersion))
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	state := logState{term: stored.GetTerm(), commitIndex: stored.GetCommitIndex(), truncated: stored.GetTruncated(), last: stored.GetLast()}
	return &logStore{database: database, state: state}, nil
}

func getEntryPosition(entry *raftpb.Entry) *pb.RaftPosition {
	return &pb.RaftPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

func getEntrySize(entry *raftpb.Entry) uint64 {
	return uint64(len(entry.GetData())) + entryOverheadBytes
}

func (l *logStore) getState() logState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state
}

// updateLog atomically stores entries and the state as change leaves it, with one
// fsync. A change of only the commit index or the vote needs no write.
func (l *logStore) updateLog(entries []*raftpb.Entry, change func(*logState)) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	previous := l.getState()
	next := previous
	change(&next)
	if len(entries) > 0 {
		next.last = getEntryPosition(entries[len(entries)-1])
	}
	if next.last != previous.last || next.term != previous.term || next.truncated != previous.truncated {
		if err := l.writeBatch(entries, previous, next); err != nil {
			return fmt.Errorf("write Raft log: %w", err)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state = next
	if next.last == next.truncated {
		l.cache, l.cachedBytes = nil, 0
	}
	for _, entry := range entries {
		l.cacheEntry(entry)
	}
	return nil
}

// writeBatch may leave overwritten entries after next.last. They are never read.
func (l *logStore) writeBatch(entries []*raftpb.Entry, previous, next logState) (err error) {
	batch := l.database.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	if start, end := previous.truncated.GetIndex(), next.truncated.GetIndex(); start < end {
		err = batch.DeleteRange(encodeIndexKey(entryKeyPrefix, start), encodeIndexKey(entryKeyPrefix, end+1), nil)
	}
	for _, entry := range entries {
		err = errors.Join(err, writeMessage(batch, encodeIndexKey(entryKeyPrefix, entry.GetIndex()), entry))
	}
	stored := &pb.RaftLogState{FormatVersion: formatVersion, Term: next.term, CommitIndex: next.commitIndex, Truncated: next.truncated, Last: next.last}
	err = errors.Join(err, writeMessage(batch, []byte(logStateKey), stored))
	if err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

func (l *logStore) cacheEntry(entry *raftpb.Entry) {
	if len(l.cache) > 0 && l.cache[len(l.cache)-1].GetIndex()+1 != entry.GetIndex() {
		l.cache, l.cachedBytes = nil, 0
	}
	l.cache = append(l.cache, entry)
	l.cachedBytes += getEntrySize(entry)
	for l.cachedBytes > maxCachedEntryBytes && len(l.cache) > minCachedEntryCount {
		l.cachedBytes -= getEntrySize(l.cache[0])
		l.cache[0] = nil
		l.cache = l.cache[1:]
	}
}

// appendMessages stores the contents of consecutive MsgStorageAppend messages.
func (l *logStore) appendMessages(messages []*raftpb.Message) error {
	return l.updateLog(collectEntries(messages), func(state *logState) {
		for _, message := range messages {
			if message.GetTerm() != 0 {
				state.term, state.vote, state.commitIndex = message.GetTerm(), message.GetVote(), message.GetCommit()
			}
		}
	})
}

// alignWithState makes the log continue from the state machine's position. A log
// that does not contain that position predates a checkpoint and is discarded.
func (l *logStore) alignWithState(applied *pb.RaftPosition) error {
	term, err := l.Term(applied.GetIndex())
	if err != nil && !errors.Is(err, raft.ErrUnavailable) {
		return fmt.Errorf("find applied index %d in the Raft log (erase this node's data directory to rejoin): %w", applied.GetIndex(), err)
	}
	return l.updateLog(nil, func(state *logState) {
		state.term = max(state.term, applied.GetTerm())
		state.commitIndex = max(state.commitIndex, applied.GetIndex())
		if term != applied.GetTerm() {
			state.truncated, state.last, state.commitIndex = applied, applied, applied.GetIndex()
		}
	})
}

// truncatePrefix removes entries up to maxIndex, except for about the last retainedBytes of the log.
func (l *logStore) truncatePrefix(maxIndex, retainedBytes uint64) error {
	start := l.getState().truncated.GetIndex()
	removedCount := sort.Search(int(max(maxIndex, start)-start), func(offset int) bool {
		size, err := l.database.EstimateDiskUsage(encodeIndexKey(entryKeyPrefix, start+1+uint64(offset)), []byte(logStateKey))
		return err != nil || size < retainedBytes
	})
	index := start + uint64(removedCount)
	term, err := l.Term(index)
	if err != nil || removedCount == 0 {
		return err
	}
	return l.updateLog(nil, func(state *logState) { state.truncated = &pb.RaftPosition{Term: term, Index: index} })
}

// FirstIndex implements raft.Storage.
func (l *logStore) FirstIndex() (uint64, error) { return l.getState().truncated.GetIndex() + 1, nil }

// LastIndex implements raft.Storage.
func (l *logStore) LastIndex() (uint64, error) { return l.getState().last.GetIndex(), nil }

// Snapshot implements raft.Storage. The snapshot has no data: it only tells a
// follower where the log starts, and the follower then fetches a checkpoint.
func (l *logStore) Snapshot() (*raftpb.Snapshot, error) {
	truncated := l.getState().truncated
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(truncated.GetIndex()), Term: new(truncated.GetTerm())}}, nil
}

// Term implements raft.Storage.
func (l *logStore) Term(index uint64) (uint64, error) {
	switch state := l.getState(); index {
	case state.truncated.GetIndex():
		return state.truncated.GetTerm(), nil
	case state.last.GetIndex():
		return state.last.GetTerm(), nil
	}
	entries, err := l.Entries(index, index+1, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

// Entries implements raft.Storage.
func (l *logStore) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	page := entryPage{maxSize: maxSize}
	err := l.readCachedEntries(low, high, &page)
	if err == nil && len(page.entries) == 0 && low < high {
		err = l.readStoredEntries(low, high, &page)
	}
	return page.entries, err
}

// entryPage collects at least one entry, and then entries up to maxSize bytes.
type entryPage struct {
	entries       []*raftpb.Entry
	size, maxSize uint64
}

func (p *entryPage) addEntry(entry *raftpb.Entry) bool {
	p.size += getEntrySize(entry)
	if len(p.entries) > 0 && p.size > p.maxSize {
		return false
	}
	p.entries = append(p.entries, entry)
	return true
}

func (l *logStore) readCachedEntries(low, high uint64, page *entryPage) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case low <= l.state.truncated.GetIndex():
		return raft.ErrCompacted
	case high > l.state.last.GetIndex()+1 || low > high:
		return raft.ErrUnavailable
	case len(l.cache) == 0 || low < l.cache[0].GetIndex():
		return nil
	}
	offset := l.cache[0].GetIndex()
	for _, entry := range l.cache[low-offset : high-offset] {
		if !page.addEntry(entry) {
			break
		}
	}
	return nil
}

func (l *logStore) readStoredEntries(low, high uint64, page *entryPage) error {
	iterator, err := l.database.NewIter(&pebble.IterOptions{LowerBound: encodeIndexKey(entryKeyPrefix, low), UpperBound: encodeIndexKey(entryKeyPrefix, high)})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		entry := &raftpb.Entry{}
		err = proto.Unmarshal(iterator.Value(), entry)
		if err != nil || !page.addEntry(entry) {
			break
		}
	}
	err = errors.Join(err, iterator.Close())
	if err != nil {
		return fmt.Errorf("read Raft log entries [%d, %d): %w", low, high, err)
	}
	if len(page.entries) == 0 || page.entries[0].GetIndex() != low {
		page.entries = nil
		return raft.ErrCompacted // A concurrent truncation removed the entry.
	}
	return nil
}
