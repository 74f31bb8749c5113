package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	appliedStateKey = "\x00a"
	membershipKey   = "\x00m"
	// termKeyPrefix, followed by an index, holds the position of a term's first entry.
	termKeyPrefix = "\x00t"

	// A state directory's name ends in the index of the checkpoint that it came from.
	// The highest is current, so that one rename installs a checkpoint.
	stateDirectoryPrefix = "state-"
)

func formatStateDirectory(index uint64) string {
	return fmt.Sprintf("%s%020d", stateDirectoryPrefix, index)
}

// stateStore is one open database of the state machine.
type stateStore struct {
	database  *pebble.DB
	directory string
	sourceID  uint64         // See pb.RaftCheckpoint.
	snapshots sync.WaitGroup // Counts the open stateSnapshots.
	readCache readCache
	// replacementIndex is that of the last StorageAction.BeginsReplacement. Earlier snapshots may lack keys.
	replacementIndex atomic.Uint64
}

// closeWhenUnused waits for the readers of a store that is no longer current.
func (s *stateStore) closeWhenUnused() error {
	s.snapshots.Wait()
	return s.database.Close()
}

// stateSnapshot is the state after one batch. All readers of that state share it.
type stateSnapshot struct {
	store          *stateStore
	reader         *cachingReader
	position       *pb.RaftPosition
	membership     *pb.RaftMembership
	referenceCount atomic.Int64
}

func newStateSnapshot(store *stateStore, position *pb.RaftPosition, membership *pb.RaftMembership) *stateSnapshot {
	store.snapshots.Add(1)
	reader := &cachingReader{Snapshot: store.database.NewSnapshot(), cache: &store.readCache}
	snapshot := &stateSnapshot{store: store, reader: reader, position: position, membership: membership}
	snapshot.referenceCount.Store(1)
	return snapshot
}

func (s *stateSnapshot) releaseReference() {
	if s.referenceCount.Add(-1) == 0 {
		_ = s.reader.Close() // Closing a Pebble snapshot cannot fail.
		s.store.snapshots.Done()
	}
}

// runRead voids the outcome of read if a replacement may have removed keys from the snapshot.
func (s *stateSnapshot) runRead(read func(reader pebble.Reader, appliedIndex uint64) error) error {
	err := read(s.reader, s.position.GetIndex())
	if s.position.GetIndex() < s.store.replacementIndex.Load() {
		return errStateReplaced
	}
	return err
}

// findTerm returns the term of the applied entry at index, which may have left the log.
func (s *stateSnapshot) findTerm(index uint64) (uint64, error) {
	iterator, err := s.reader.NewIter(&pebble.IterOptions{LowerBound: []byte(termKeyPrefix), UpperBound: encodeIndexKey(termKeyPrefix, index+1)})
	if err != nil {
		return 0, err
	}
	first := &pb.RaftPosition{}
	if iterator.Last() {
		err = proto.Unmarshal(iterator.Value(), first)
	}
	return first.GetTerm(), errors.Join(err, iterator.Close())
}

func openNewestState(nodeDirectory string, options *pebble.Options) (database *pebble.DB, directory string, err error) {
	fileSystem := options.FS
	names, err := fileSystem.List(nodeDirectory)
	if err != nil {
		return nil, "", err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, stateDirectoryPrefix) })
	directory = fileSystem.PathJoin(nodeDirectory, slices.Max(append(names, formatStateDirectory(0))))
	database, err = pebble.Open(directory, options)
	if err != nil {
		return nil, "", fmt.Errorf("open state %s: %w", directory, err)
	}
	return database, directory, nil
}

// EditStoppedState calls edit with the state in the Options.Directory of a node that is not running. Every
// member needs the same edit. The log loses its first entry, so that a new member copies the edited state.
func EditStoppedState(nodeDirectory string, edit func(*pebble.DB) error) error {
	log, err := openLogStore(vfs.Default, vfs.Default.PathJoin(nodeDirectory, logDirectory), slog.Default())
	if err != nil {
		return err
	}
	if err := errors.Join(log.truncatePrefix(log.getState().truncated.GetIndex()+1, 0), log.database.Close()); err != nil {
		return err
	}
	database, _, err := openNewestState(nodeDirectory, NewStateOptions(vfs.Default, slog.Default()))
	if err != nil {
		return err
	}
	return errors.Join(edit(database), database.Close())
}

// openState opens the newest state directory, resets the state machine to it and
// makes it current. The caller closes the previous store.
func (g *Group) openState() error {
	options := NewStateOptions(g.options.FileSystem, g.logger)
	options.CacheSize = cmp.Or(g.options.BlockCacheSize, options.CacheSize)
	database, directory, err := openNewestState(g.options.Directory, options)
	if err != nil {
		return err
	}
	applied, membership := &pb.RaftAppliedState{}, &pb.RaftMembership{}
	err = errors.Join(readMessage(database, appliedStateKey, applied), readMessage(database, membershipKey, membership))
	err = errors.Join(err, core.CheckFormatVersion(directory, applied.GetFormatVersion(), formatVersion))
	if err == nil {
		err = errors.Join(g.log.alignWithState(applied.GetPosition()), g.options.StateMachine.Reset(database, applied.GetPosition().GetIndex()))
	}
	if err != nil {
		return errors.Join(err, database.Close())
	}
	store := &stateStore{database: database, directory: directory, sourceID: generateID()}
	g.replaceSnapshot(newStateSnapshot(store, applied.GetPosition(), membership))
	g.retained.releaseSnapshots(0)
	return nil
}

// replaceSnapshot makes snapshot current. nil makes every later read fail.
func (g *Group) replaceSnapshot(snapshot *stateSnapshot) {
	if previous := g.snapshot.Swap(snapshot); previous != nil {
		previous.releaseReference()
	}
	g.snapshotReplaced.Broadcast()
}

// useSnapshot keeps the current snapshot, and its store, open while use runs.
func (g *Group) useSnapshot(use func(*stateSnapshot) error) error {
	snapshot := g.acquireSnapshot()
	if snapshot == nil {
		return errStopped
	}
	defer snapshot.releaseReference()
	return g.checkReadError(use(snapshot))
}

func (g *Group) acquireSnapshot() *stateSnapshot {
	for {
		snapshot := g.snapshot.Load()
		if snapshot == nil {
			return nil
		}
		if count := snapshot.referenceCount.Load(); count > 0 && snapshot.referenceCount.CompareAndSwap(count, count+1) {
			return snapshot
		}
	}
}

// View calls read with a snapshot of the state at appliedIndex. It takes no lock and
// passes no barrier. reader is valid only during the call.
func (g *Group) View(read func(reader pebble.Reader, appliedIndex uint64) error) error {
	return g.useSnapshot(func(snapshot *stateSnapshot) error { return snapshot.runRead(read) })
}
