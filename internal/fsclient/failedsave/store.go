// Package failedsave keeps the saves that could not be committed. Store has their records and bytes on the client's disk,
// and Retrier decides which may be retried, and in what order. Package fsclient runs each attempt, by package pendingsave.
package failedsave

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	formatVersion            = 2
	recordFileName           = "record"
	dataFileName             = "data"
	maxConcurrentUpdateCount = 8
)

// Store keeps each failed save in a directory of its own. A store that was not loaded keeps nothing.
type Store struct {
	saveIndex
	directory    string
	lastSequence atomic.Uint64
	changed      core.Signal
	progress     core.Progress // Of the uploads of all retries.
	retryWrite   func(write func() error) error
}

// AllocateSequence returns the position of a save, which has not failed yet, in the order of the client's closes.
func (s *Store) AllocateSequence() uint64 { return s.lastSequence.Add(1) }

// GetProgress returns the progress of the uploads of all retries.
func (s *Store) GetProgress() *core.Progress { return &s.progress }

// LoadRecords makes the store keep its saves in directory. retryWrite must repeat a write for which the disk has no space, while it can make some.
func (s *Store) LoadRecords(directory string, retryWrite func(write func() error) error) error {
	s.directory, s.retryWrite = directory, retryWrite
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if err := s.loadRecord(entry.Name()); err != nil {
			return fmt.Errorf("load failed save %q: %w", filepath.Join(directory, entry.Name()), err)
		}
	}
	return nil
}

func (s *Store) loadRecord(id string) error {
	encoded, err := os.ReadFile(filepath.Join(s.directory, id, recordFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(filepath.Join(s.directory, id))
	}
	if err != nil {
		return err
	}
	state := &pb.PendingSave{}
	if err := decodeRecord(encoded, state); err != nil {
		state = &pb.PendingSave{Error: core.EncodeError(fmt.Errorf("the record beside %q is corrupt: %w", s.GetDataPath(id), err))}
	}
	if state.GetFormatVersion() == 1 {
		migrateFormat1(state)
	}
	if err := core.CheckFormatVersion("the record", state.GetFormatVersion(), formatVersion); err != nil {
		return err
	}
	s.lastSequence.Store(max(s.lastSequence.Load(), state.GetSequence()))
	s.insertSave(newSave(id, state))
	return nil
}

// migrateFormat1 leaves the retry to a person, because format 1 does not say whether the writer held a lock.
func migrateFormat1(state *pb.PendingSave) {
	state.FormatVersion, state.NameTime = formatVersion, state.GetTime()
	if commit := state.GetCommit(); commit != nil {
		commit.SaveId, state.OriginalBaseVersionId = &pb.SaveId{Time: state.GetTime(), Nonce: commit.GetVersion().GetId()}, commit.GetBaseVersionId()
	}
}

// GetDataPath returns the file that has the bytes of the save with the given ID.
func (s *Store) GetDataPath(id string) string {
	return filepath.Join(s.directory, id, dataFileName)
}

// AddSave lists a failure without disk access. The result is locked, and the caller must pass it to KeepBytes.
func (s *Store) AddSave(state *pb.PendingSave) *Save {
	state.FormatVersion = formatVersion
	failed := newSave(fmt.Sprintf("%016x", core.NewVersionID()), state)
	failed.exclusive.TryAcquire(1)
	if s.directory != "" {
		slog.Error("save failed", "path", string(state.GetPath()), "error", core.DecodeError(state.GetError()))
		s.insertSave(failed)
		s.changed.Broadcast()
	}
	return failed
}

// ExportFunc is content.Buffer.Export.
type ExportFunc func(context.Context, io.WriterAt) (*pb.Version, error)

// KeepBytes stores failed with the bytes of export, unlocks it, and reports whether it can be retried.
// A record without a commit precedes the bytes, so that a crash cannot let later saves pass this one unnoticed.
func (s *Store) KeepBytes(ctx context.Context, failed *Save, export ExportFunc) bool {
	defer failed.Unlock()
	incomplete := proto.CloneOf(failed.state.Load())
	commit := incomplete.GetCommit()
	incomplete.Commit = nil
	if s.directory == "" {
		failed.state.Store(incomplete)
		return false
	}
	err := s.writeRecord(failed.id, incomplete)
	if err == nil && commit != nil {
		err = s.retryWrite(func() error { return s.writeData(ctx, failed.id, commit, export) })
	}
	if err != nil {
		slog.Error("cannot keep a failed save", "path", string(incomplete.GetPath()), "error", err)
		commit = nil
	}
	LogUpdateError(s.UpdateSave(failed, func(state *pb.PendingSave) {
		if commit == nil {
			state.Commit = nil
		} else {
			state.Commit.Version = commit.GetVersion()
		}
	}))
	return commit != nil
}

// LogUpdateError reports a change of a record that the disk has refused.
func LogUpdateError(err error) {
	if err != nil {
		slog.Error("cannot update a failed save", "error", err)
	}
}

// writeData describes the result of export in commit.
func (s *Store) writeData(ctx context.Context, id string, commit *pb.CommitFile, export ExportFunc) error {
	file, err := renameio.NewPendingFile(s.GetDataPath(id), renameio.WithTempDir(filepath.Join(s.directory, id)))
	if err != nil {
		return err
	}
	version, err := export(ctx, file)
	if err == nil {
		commit.Version.Size, commit.Version.Chunks = version.GetSize(), version.GetChunks()
		err = errors.Join(file.CloseAtomicallyReplace(), syncLocalDirectory(filepath.Join(s.directory, id)))
	}
	return errors.Join(err, file.Cleanup())
}

func (s *Store) writeRecord(id string, state *pb.PendingSave) error {
	encoded, err := encodeRecord(state)
	if err != nil {
		return err
	}
	directory := filepath.Join(s.directory, id)
	return s.retryWrite(func() error {
		if err := createDurableDirectory(directory); err != nil {
			return err
		}
		if err := renameio.WriteFile(filepath.Join(directory, recordFileName), encoded, 0o600, renameio.WithTempDir(directory)); err != nil {
			return err
		}
		return syncLocalDirectory(directory)
	})
}

// UpdateSave applies change to the state of failed, unless that was removed.
func (s *Store) UpdateSave(failed *Save, change func(*pb.PendingSave)) error {
	defer s.changed.Broadcast()
	failed.recordMutex.Lock()
	defer failed.recordMutex.Unlock()
	if failed.isRemoved.Load() {
		return nil
	}
	state := proto.CloneOf(failed.state.Load())
	change(state)
	s.replaceState(failed, state)
	return s.writeRecord(failed.id, state)
}

// StoreProgress stores what a pendingsave.Machine has changed in current, and the error of its run, if it has ended.
func (s *Store) StoreProgress(failed *Save, current *pb.PendingSave, runError error) error {
	return s.UpdateSave(failed, func(state *pb.PendingSave) {
		state.RequestId, state.UnresolvedRequest = current.GetRequestId(), current.GetUnresolvedRequest()
		if current.GetRequestId() != nil { // A resend needs an inode ID of that request's lease.
			state.Commit.Inode = current.GetCommit().GetInode()
		}
		if runError != nil {
			state.Error = core.EncodeError(runError)
		}
		if runError != nil && !pendingsave.IsTransient(runError) {
			stopAutomaticRetry(state)
		}
	})
}

func stopAutomaticRetry(state *pb.PendingSave) {
	if state.GetRetryPolicy() == pb.RetryPolicy_RETRY_POLICY_AUTOMATIC {
		state.RetryPolicy = pb.RetryPolicy_RETRY_POLICY_MANUAL
	}
}

// RemoveSave deletes failed, which must be locked. result is nil unless it was committed.
// The next save of its file is updated first: after a crash in between, the recorded outcome repeats that.
func (s *Store) RemoveSave(failed *Save, result *pb.MutationResult) error {
	if s.directory == "" || failed.isRemoved.Load() {
		return nil
	}
	previous := failed.state.Load()
	saves := slices.DeleteFunc(s.ListSavesOfFile(previous), func(other *Save) bool { return other.state.Load().GetCommit() == nil })
	if index := slices.Index(saves, failed); index >= 0 && index+1 < len(saves) {
		LogUpdateError(s.rebaseSave(saves[index+1], previous, result))
	}
	defer s.changed.Broadcast()
	failed.recordMutex.Lock()
	defer failed.recordMutex.Unlock()
	failed.result.Store(result)
	if !failed.isRemoved.Swap(true) {
		s.deleteSave(failed)
	}
	directory := filepath.Join(s.directory, failed.id)
	return errors.Join(os.RemoveAll(filepath.Join(directory, recordFileName)), os.RemoveAll(directory), syncLocalDirectory(s.directory))
}

// rebaseSave is pendingsave.Rebase for a stored save. A discard usually changes nothing, and then writes nothing.
func (s *Store) rebaseSave(next *Save, previous *pb.PendingSave, result *pb.MutationResult) error {
	rebase := func(state *pb.PendingSave) { pendingsave.Rebase(state, previous, result) }
	current := next.state.Load()
	rebased := proto.CloneOf(current)
	if rebase(rebased); proto.Equal(rebased, current) {
		return nil
	}
	return s.UpdateSave(next, rebase)
}

// RemoveCoveredSave deletes failed, because a later save of the same open file has its bytes.
func (s *Store) RemoveCoveredSave(failed *Save) {
	failed.isCovered.Store(true)
	LogUpdateError(s.RemoveSave(failed, nil))
}

// RemoveReplacedSave deletes previous, whose bytes latest has, unless it may be committed or a save between them may depend on it.
func (s *Store) RemoveReplacedSave(previous, latest *Save) {
	next := s.findSave(func(other *Save) bool {
		return other.state.Load().GetSequence() > previous.state.Load().GetSequence()
	})
	if next == latest && previous.exclusive.TryAcquire(1) {
		defer previous.Unlock()
		if pendingsave.GetOutcome(previous.state.Load()) == pendingsave.Rejected {
			s.RemoveCoveredSave(previous)
		}
	}
}

// MarkSuperseded records that link was saved or created after the failed saves below sequence, with replacedSize
// new bytes at its start. Longer saves still block a rename: an append or a patch does not complete their file.
func (s *Store) MarkSuperseded(link core.Link, sequence, replacedSize uint64) {
	earlier := s.listSavesOfLink(link, func(state *pb.PendingSave) bool { return state.GetBlocksRename() && state.GetSequence() < sequence })
	runConcurrently(earlier, func(failed *Save) {
		commit := failed.state.Load().GetCommit()
		isReplaced := replacedSize == math.MaxUint64 || (commit.GetMode() == pb.CommitMode_COMMIT_MODE_REPLACE && commit != nil && replacedSize >= commit.GetVersion().GetSize())
		if isReplaced || failed.IsAutomatic() {
			LogUpdateError(s.UpdateSave(failed, func(state *pb.PendingSave) {
				state.BlocksRename = !isReplaced
				stopAutomaticRetry(state)
			}))
		}
	})
}

// runConcurrently lets the disk combine the flushes of several records, for which an application's call waits.
func runConcurrently(saves []*Save, update func(*Save)) {
	var updates errgroup.Group
	updates.SetLimit(maxConcurrentUpdateCount)
	for _, failed := range saves {
		updates.Go(func() error {
			update(failed)
			return nil
		})
	}
	_ = updates.Wait() // Each returns nil.
}

// MarkUnlinked records that this client removed link, which the namespace may never have had.
func (s *Store) MarkUnlinked(link core.Link) {
	conflict := core.Errorf(core.KindConflict, "conflict: %q was deleted or replaced after the save failed", link.Name)
	runConcurrently(s.listSavesOfLink(link, mayBeRetried), func(failed *Save) {
		LogUpdateError(s.UpdateSave(failed, func(state *pb.PendingSave) {
			state.BlocksRename, state.RetryPolicy, state.Error = false, pb.RetryPolicy_RETRY_POLICY_NEVER, core.EncodeError(conflict)
		}))
	})
}

// CheckRename fails if the last save of link failed. Renderers ignore the error
// of close, and would otherwise publish the previous content under the final name.
func (s *Store) CheckRename(link core.Link) error {
	saves := s.listSavesOfLink(link, (*pb.PendingSave).GetBlocksRename)
	if len(saves) == 0 {
		return nil
	}
	state := saves[len(saves)-1].state.Load()
	return core.Errorf(core.KindConflict, "the last save of %q failed: %s", state.GetPath(), state.GetError().GetMessage())
}

// HasRetriableSave reports whether a retry may still create link.
func (s *Store) HasRetriableSave(link core.Link) bool {
	return len(s.listSavesOfLink(link, mayBeRetried)) > 0
}

// HasRetriableSaveOfOtherUser is HasRetriableSave for the saves that are not those of uid.
func (s *Store) HasRetriableSaveOfOtherUser(link core.Link, uid uint32) bool {
	return len(s.listSavesOfLink(link, func(state *pb.PendingSave) bool { return mayBeRetried(state) && state.GetUid() != uid })) > 0
}

func mayBeRetried(state *pb.PendingSave) bool {
	return state.GetRetryPolicy() != pb.RetryPolicy_RETRY_POLICY_NEVER
}
