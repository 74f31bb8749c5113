package fsclient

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
	"sync"
	"sync/atomic"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	failedSaveFormatVersion  = 2
	recordFileName           = "record"
	dataFileName             = "data"
	maxConcurrentUpdateCount = 8
)

// failedSave is a pending save in the cache directory.
type failedSave struct {
	id string
	// exclusive is held while the save is being stored, retried or replaced.
	exclusive      *semaphore.Weighted
	state          atomic.Pointer[pb.PendingSave]    // Each value is immutable. Commit is nil if the bytes were not kept.
	result         atomic.Pointer[pb.MutationResult] // Set once the save is committed.
	isRemoved      atomic.Bool
	isCovered      atomic.Bool // A later save of the same File has its bytes.
	isUnresolvable atomic.Bool // The owner has refused to tell the outcome.
	// recordMutex serializes changes to the stored record. It is taken before failedSaveIndex.mutex, which guards indexedInode.
	recordMutex  sync.Mutex
	indexedInode core.InodeID
}

func newFailedSave(id string, state *pb.PendingSave) *failedSave {
	failed := &failedSave{id: id, exclusive: semaphore.NewWeighted(1)}
	failed.state.Store(state)
	return failed
}

func (f *failedSave) lock(ctx context.Context) error {
	if f.exclusive.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	return nil
}

func (f *failedSave) unlock() { f.exclusive.Release(1) }

func (f *failedSave) getRetryPolicy() pb.RetryPolicy {
	if state := f.state.Load(); state.GetCommit().GetVersion() != nil {
		return state.GetRetryPolicy()
	}
	return pb.RetryPolicy_RETRY_POLICY_NEVER
}

func (f *failedSave) isAutomatic() bool {
	return f.getRetryPolicy() == pb.RetryPolicy_RETRY_POLICY_AUTOMATIC
}

func (f *failedSave) needsBackgroundRun() bool {
	state := f.state.Load()
	return f.isAutomatic() || (state.GetUnresolvedRequest() != nil && state.GetCommit() != nil && !f.isUnresolvable.Load())
}

// failedSaveStore keeps each failed save in a directory of its own. A store that was not loaded keeps nothing.
type failedSaveStore struct {
	failedSaveIndex
	directory    string
	lastSequence atomic.Uint64
	changed      core.Signal
	progress     core.Progress // Of the uploads of all retries.
	// retryWrite repeats a write for which the disk has no space, while it can make some.
	retryWrite func(write func() error) error
}

func (s *failedSaveStore) loadRecords(directory string) error {
	s.directory = directory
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

func (s *failedSaveStore) loadRecord(id string) error {
	encoded, err := os.ReadFile(filepath.Join(s.directory, id, recordFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(filepath.Join(s.directory, id))
	}
	if err != nil {
		return err
	}
	state := &pb.PendingSave{}
	if err := decodeRecord(encoded, state); err != nil {
		state = &pb.PendingSave{Error: core.EncodeError(fmt.Errorf("the record beside %q is corrupt: %w", s.getDataPath(id), err))}
	}
	if state.GetFormatVersion() == 1 {
		migrateFormat1(state)
	}
	if err := core.CheckFormatVersion("the record", state.GetFormatVersion(), failedSaveFormatVersion); err != nil {
		return err
	}
	s.lastSequence.Store(max(s.lastSequence.Load(), state.GetSequence()))
	s.insertSave(newFailedSave(id, state))
	return nil
}

// migrateFormat1 leaves the retry to a person, because format 1 does not say whether the writer held a lock.
func migrateFormat1(state *pb.PendingSave) {
	state.FormatVersion, state.NameTime = failedSaveFormatVersion, state.GetTime()
	if commit := state.GetCommit(); commit != nil {
		commit.SaveId, state.OriginalBaseVersionId = &pb.SaveId{Time: state.GetTime(), Nonce: commit.GetVersion().GetId()}, commit.GetBaseVersionId()
	}
}

func (s *failedSaveStore) getDataPath(id string) string {
	return filepath.Join(s.directory, id, dataFileName)
}

// addSave lists a failure without disk access. The result is locked, and the caller must pass it to keepBytes.
func (s *failedSaveStore) addSave(state *pb.PendingSave) *failedSave {
	state.FormatVersion = failedSaveFormatVersion
	failed := newFailedSave(fmt.Sprintf("%016x", core.NewVersionID()), state)
	failed.exclusive.TryAcquire(1)
	if s.directory != "" {
		slog.Error("save failed", "path", string(state.GetPath()), "error", core.DecodeError(state.GetError()))
		s.insertSave(failed)
		s.changed.Broadcast()
	}
	return failed
}

// exportFunc is content.Buffer.Export.
type exportFunc func(context.Context, io.WriterAt) (*pb.Version, error)

// keepBytes stores failed with the bytes of export, unlocks it, and reports whether it can be retried.
// A record without a commit precedes the bytes, so that a crash cannot let later saves pass this one unnoticed.
func (s *failedSaveStore) keepBytes(ctx context.Context, failed *failedSave, export exportFunc) bool {
	defer failed.unlock()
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
	logUpdateError(s.updateSave(failed, func(state *pb.PendingSave) {
		if commit == nil {
			state.Commit = nil
		} else {
			state.Commit.Version = commit.GetVersion()
		}
	}))
	return commit != nil
}

func logUpdateError(err error) {
	if err != nil {
		slog.Error("cannot update a failed save", "error", err)
	}
}

// writeData describes the result of export in commit.
func (s *failedSaveStore) writeData(ctx context.Context, id string, commit *pb.CommitFile, export exportFunc) error {
	file, err := renameio.NewPendingFile(s.getDataPath(id), renameio.WithTempDir(filepath.Join(s.directory, id)))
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

func (s *failedSaveStore) writeRecord(id string, state *pb.PendingSave) error {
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

// updateSave applies change to the state of failed, unless that was removed.
func (s *failedSaveStore) updateSave(failed *failedSave, change func(*pb.PendingSave)) error {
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

// storeProgress stores what a pendingsave.Machine has changed in current, and the error of its run, if it has ended.
func (s *failedSaveStore) storeProgress(failed *failedSave, current *pb.PendingSave, runError error) error {
	return s.updateSave(failed, func(state *pb.PendingSave) {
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

// removeSave deletes failed, which must be locked. result is nil unless it was committed.
// The next save of its file is updated first: after a crash in between, the recorded outcome repeats that.
func (s *failedSaveStore) removeSave(failed *failedSave, result *pb.MutationResult) error {
	if s.directory == "" || failed.isRemoved.Load() {
		return nil
	}
	previous := failed.state.Load()
	saves := slices.DeleteFunc(s.listSavesOfFile(previous), func(other *failedSave) bool { return other.state.Load().GetCommit() == nil })
	if index := slices.Index(saves, failed); index >= 0 && index+1 < len(saves) {
		logUpdateError(s.rebaseSave(saves[index+1], previous, result))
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
func (s *failedSaveStore) rebaseSave(next *failedSave, previous *pb.PendingSave, result *pb.MutationResult) error {
	rebase := func(state *pb.PendingSave) { pendingsave.Rebase(state, previous, result) }
	current := next.state.Load()
	rebased := proto.CloneOf(current)
	if rebase(rebased); proto.Equal(rebased, current) {
		return nil
	}
	return s.updateSave(next, rebase)
}

// markSuperseded records that link was saved or created after the failed saves below sequence, with replacedSize
// new bytes at its start. Longer saves still block a rename: an append or a patch does not complete their file.
func (s *failedSaveStore) markSuperseded(link Link, sequence, replacedSize uint64) {
	earlier := s.listSavesOfLink(link, func(state *pb.PendingSave) bool { return state.GetBlocksRename() && state.GetSequence() < sequence })
	runConcurrently(earlier, func(failed *failedSave) {
		commit := failed.state.Load().GetCommit()
		isReplaced := replacedSize == math.MaxUint64 || (commit.GetMode() == pb.CommitMode_COMMIT_MODE_REPLACE && commit != nil && replacedSize >= commit.GetVersion().GetSize())
		if isReplaced || failed.isAutomatic() {
			logUpdateError(s.updateSave(failed, func(state *pb.PendingSave) {
				state.BlocksRename = !isReplaced
				stopAutomaticRetry(state)
			}))
		}
	})
}

// runConcurrently lets the disk combine the flushes of several records, for which an application's call waits.
func runConcurrently(saves []*failedSave, update func(*failedSave)) {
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

// markUnlinked records that this client removed link, which the namespace may never have had.
func (s *failedSaveStore) markUnlinked(link Link) {
	conflict := core.Errorf(core.KindConflict, "conflict: %q was deleted or replaced after the save failed", link.Name)
	runConcurrently(s.listSavesOfLink(link, mayBeRetried), func(failed *failedSave) {
		logUpdateError(s.updateSave(failed, func(state *pb.PendingSave) {
			state.BlocksRename, state.RetryPolicy, state.Error = false, pb.RetryPolicy_RETRY_POLICY_NEVER, core.EncodeError(conflict)
		}))
	})
}

// checkRename fails if the last save of link failed. Renderers ignore the error
// of close, and would otherwise publish the previous content under the final name.
func (s *failedSaveStore) checkRename(link Link) error {
	saves := s.listSavesOfLink(link, (*pb.PendingSave).GetBlocksRename)
	if len(saves) == 0 {
		return nil
	}
	state := saves[len(saves)-1].state.Load()
	return core.Errorf(core.KindConflict, "the last save of %q failed: %s", state.GetPath(), state.GetError().GetMessage())
}

// HasFailedSave reports whether a retry may still create link.
func (c *Client) HasFailedSave(link Link) bool {
	return len(c.failedSaves.listSavesOfLink(link, mayBeRetried)) > 0
}

// HasFailedSaveOfOtherUser is HasFailedSave for the saves that are not those of uid.
func (c *Client) HasFailedSaveOfOtherUser(link Link, uid uint32) bool {
	return len(c.failedSaves.listSavesOfLink(link, func(state *pb.PendingSave) bool { return mayBeRetried(state) && state.GetUid() != uid })) > 0
}

// RecordUnlink ends the retries of link, which an application has tried to remove before it existed.
func (c *Client) RecordUnlink(link Link) { c.failedSaves.markUnlinked(link) }

// CheckRename fails if the last save of link failed.
func (c *Client) CheckRename(link Link) error { return c.failedSaves.checkRename(link) }

func mayBeRetried(state *pb.PendingSave) bool {
	return state.GetRetryPolicy() != pb.RetryPolicy_RETRY_POLICY_NEVER
}
