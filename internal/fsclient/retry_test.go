package fsclient

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRetryFindsItsOutcomeInAFileThatWasJoinedAndRenamed(t *testing.T) {
	f := newFixture(t)
	for name, loseRequestID := range map[string]func(){"lease-ended": f.remote.expireLease, "later-mutation": func() { f.remote.createDirectory("later") }} {
		file, other := f.remote.startAppend(name, "line"), f.writer.startAppend(name, "other ")
		f.remote.interceptNextCommit(func(_ *pb.Mutation, send func() error) error {
			assert.NoError(t, other.Close(t.Context()))
			assert.NoError(t, send())
			return core.Errorf(core.KindInternal, "injected loss of the response")
		})
		require.Error(t, file.Close(t.Context()))
		require.Equal(t, pendingsave.Unknown, f.remote.ListFailedSaves()[0].Outcome)
		require.NoError(t, f.writer.renameFile(name, name+".1"))
		loseRequestID()
		require.NoError(t, f.remote.retryOnlyFailedSave())
		f.writer.requireAbsent(name)
		f.writer.requireContent(name+".1", []byte("other line"))
	}
}

func TestRetryAndDelayedSendAppendOnceToAFileThatTookTheName(t *testing.T) {
	f := newFixture(t)
	f.remote.createDirectory("van")
	f.remote.writeFile("van/log", []byte("other "))
	f.writer.lease.Load().BeginRequest() // It keeps the request ID of the delayed send valid.
	deliver := f.writer.loseNextCommit(false)
	require.Error(t, f.writer.startAppend("log", "line").Close(t.Context()))
	_, err := f.remote.CreateLink(t.Context(), core.InodeID(f.remote.getInode("van/log").GetId()), getRootLink("log"))
	require.NoError(t, err)
	require.NoError(t, f.writer.retryOnlyFailedSave())
	coretest.RequireKind(t, core.KindConflict, deliver())
	f.neighbor.requireContent("log", []byte("other line"))
}

func TestSendThatArrivesAfterItsSaveWasRejectedIsFenced(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("frame", []byte("original"))
	f.writer.lease.Load().BeginRequest()
	deliver := f.writer.loseNextCommit(false)
	require.Error(t, f.writer.startOverwrite("frame", []byte("delayed")).Close(t.Context()))
	require.NoError(t, f.neighbor.renameFile("frame", "frame.bak"))
	coretest.RequireKind(t, core.KindConflict, f.writer.retryOnlyFailedSave())
	require.Equal(t, pendingsave.Rejected, f.writer.ListFailedSaves()[0].Outcome)
	coretest.RequireKind(t, core.KindConflict, deliver())
	f.remote.requireContent("frame.bak", []byte("original"))
}

func TestOpenFileContinuesAfterAFailedAppend(t *testing.T) {
	f := newFixture(t)
	withoutCache := f.connectClient(t, "lon", "")
	for _, wasApplied := range []bool{false, true} {
		for _, action := range []string{"none", "retry", "sync", "rewrite", "without-cache"} {
			name, client := fmt.Sprint(action, wasApplied), f.writer
			if action == "without-cache" {
				client = withoutCache
			}
			file := client.startAppend(name, "A")
			client.loseNextCommit(wasApplied)
			require.Error(t, file.Sync(t.Context()))
			switch action {
			case "retry":
				require.NoError(t, client.retryOnlyFailedSave())
			case "sync":
				require.NoError(t, file.Sync(t.Context()))
				f.remote.requireContent(name, []byte("A"))
			case "rewrite":
				require.NoError(t, file.WriteAt(t.Context(), []byte("A"), 0))
			}
			require.NoError(t, file.Append(t.Context(), []byte("B")))
			require.NoError(t, file.Close(t.Context()), name)
			f.remote.requireContent(name, []byte("AB"))
			require.Empty(t, client.ListFailedSaves(), name)
		}
	}
}

func TestFailedAppendDoesNotCarryALaterOverwritePastAnotherClientsSave(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("notes", []byte("original "))
	for _, file := range []*File{f.writer.startAppend("notes", "appended"), f.writer.startOverwrite("notes", []byte("stale"))} {
		f.writer.loseNextCommit(false)
		require.Error(t, file.Close(t.Context()))
	}
	f.remote.writeFile("notes", []byte("later "))
	failures := f.writer.ListFailedSaves()
	require.ErrorContains(t, f.writer.RetryFailedSave(t.Context(), failures[1].ID), "earlier save")
	require.NoError(t, f.writer.RetryFailedSave(t.Context(), failures[0].ID))
	coretest.RequireKind(t, core.KindConflict, f.writer.retryOnlyFailedSave())
	f.remote.requireContent("notes", []byte("later appended"))
}

func TestRetryDoesNotChangeAFileThatAnotherClientHasLocked(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("counter", []byte("1"))
	f.writer.loseNextCommit(false)
	require.Error(t, f.writer.startOverwrite("counter", []byte("2")).Close(t.Context()))
	_, err := f.remote.openFile("counter", OpenOptions{Write: true}).SetLock(t.Context(), newWholeFileLock(pb.LockType_LOCK_TYPE_EXCLUSIVE))
	require.NoError(t, err)
	require.ErrorContains(t, f.writer.retryOnlyFailedSave(), "locked by another client")
}

func TestRetryExcludesTheLocksOfItsOwnClient(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("counter", []byte("1"))
	f.writer.loseNextCommit(false)
	require.Error(t, f.writer.startOverwrite("counter", []byte("2")).Close(t.Context()))
	holder := f.writer.openFile("counter", OpenOptions{Write: true})
	setLock := func(lockType pb.LockType) error {
		_, err := holder.SetLock(t.Context(), newWholeFileLock(lockType))
		return err
	}
	require.NoError(t, setLock(pb.LockType_LOCK_TYPE_EXCLUSIVE))
	coretest.RequireKind(t, core.KindConflict, f.writer.retryOnlyFailedSave())
	f.remote.requireContent("counter", []byte("1"))
	require.NoError(t, setLock(pb.LockType_LOCK_TYPE_UNLOCK))

	var lockError error
	f.writer.interceptNextCommit(func(_ *pb.Mutation, send func() error) error {
		lockError = setLock(pb.LockType_LOCK_TYPE_EXCLUSIVE)
		return send()
	})
	require.NoError(t, f.writer.retryOnlyFailedSave())
	coretest.RequireKind(t, core.KindWouldBlock, lockError)
	require.NoError(t, setLock(pb.LockType_LOCK_TYPE_EXCLUSIVE))
	f.remote.requireContent("counter", []byte("2"))
}

func TestRetryDoesNotUndoAnEarlierFailedSaveThatItsWriterHadNotSeen(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("table", []byte("--"))
	for offset := range int64(2) {
		file := f.writer.openFile("table", OpenOptions{Write: true})
		require.NoError(t, file.WriteAt(t.Context(), []byte("x"), offset))
		f.writer.loseNextCommit(false)
		require.Error(t, file.Close(t.Context()))
	}
	require.NoError(t, f.writer.RetryFailedSave(t.Context(), f.writer.ListFailedSaves()[0].ID))
	coretest.RequireKind(t, core.KindConflict, f.writer.retryOnlyFailedSave())
	f.remote.requireContent("table", []byte("x-"))
}

func TestAppendWithAConflictIsReportedUntilItIsDiscarded(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("log", nil)
	file := f.writer.startAppend("log", "A")
	f.writer.loseNextCommit(false)
	require.Error(t, file.Sync(t.Context()))
	require.NoError(t, f.neighbor.renameFile("log", "log.1"))
	require.NoError(t, file.Append(t.Context(), []byte("B")))
	require.NoError(t, file.Sync(t.Context()))
	index, hasUnsavedAppend := file.CheckFailedAppends(0)
	require.True(t, hasUnsavedAppend)
	require.NoError(t, f.writer.DiscardFailedSave(f.writer.ListFailedSaves()[0].ID))
	for _, expected := range []bool{true, false} {
		index, hasUnsavedAppend = file.CheckFailedAppends(index)
		require.Equal(t, expected, hasUnsavedAppend)
	}
}

// writeFormat1Save stores a failed append of "line" to inode, whose outcome is unknown.
func writeFormat1Save(t *testing.T, cacheDirectory, name string, inode *pb.Inode, requestID *pb.RequestId) {
	chunk := core.NewChunk(0, []byte("line"))
	chunk.Id = nil
	encoded, err := proto.Marshal(&pb.PendingSave{
		FormatVersion: 1, Path: []byte("/" + name), Link: getRootLink(name).encode(), Time: inode.GetChangeTime(), RequestId: requestID,
		Commit: &pb.CommitFile{
			Inode: inode.GetId(), Mode: pb.CommitMode_COMMIT_MODE_APPEND, BaseVersionId: inode.GetVersion().GetId(),
			Version: &pb.Version{Id: core.NewVersionID(), Size: uint64(chunk.GetLength()), Chunks: []*pb.Chunk{chunk}},
		},
	})
	require.NoError(t, err)
	directory := filepath.Join(cacheDirectory, "failed-saves", name)
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "record"), encoded, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "data"), []byte("line"), 0o600))
}

func TestFormat1SaveInDoubtIsRetriedOnlyOnItsBaseVersion(t *testing.T) {
	f := newFixture(t)
	cacheDirectory := t.TempDir()
	for _, name := range []string{"unchanged", "changed"} {
		f.writer.writeFile(name, []byte("first "))
		writeFormat1Save(t, cacheDirectory, name, f.writer.getInode(name), f.writer.lease.Load().BeginRequest())
	}
	f.writer.expireLease()
	require.NoError(t, f.neighbor.startAppend("changed", "other").Close(t.Context()))
	upgraded := f.connectClient(t, "lon", cacheDirectory)
	require.NoError(t, upgraded.RetryFailedSave(t.Context(), "unchanged"))
	require.ErrorContains(t, upgraded.retryOnlyFailedSave(), "unknown")
	f.remote.requireContent("unchanged", []byte("first line"))
	f.remote.requireContent("changed", []byte("first other"))
}

func TestAbandonedFilesAreKeptWithinABoundAndNeverRetried(t *testing.T) {
	f := newFixture(t)
	for index := range failedsave.MaxAbandonedCount + 1 {
		file, err := f.writer.Create(t.Context(), getRootLink("frame"), nil, OpenOptions{})
		require.NoError(t, err)
		require.NoError(t, file.WriteAt(t.Context(), fmt.Append(nil, index), 0))
		file.Abandon()
		require.NoError(t, file.Close(t.Context()))
	}
	failures := f.writer.ListFailedSaves()
	require.Len(t, failures, failedsave.MaxAbandonedCount)
	kept, err := os.ReadFile(failures[0].DataPath)
	require.NoError(t, err)
	require.Equal(t, "1", string(kept))
	require.ErrorContains(t, f.writer.RetryFailedSave(t.Context(), failures[0].ID), "killed")
	f.writer.requireAbsent("frame")
}

// The race detector checks the state that a read shares with a commit.
func TestReadBesideACommit(t *testing.T) {
	f := newFixture(t)
	data := coretest.GenerateData(2 * core.MaxInlineSize)
	f.writer.writeFile("log", data)
	file := f.writer.openFile("log", OpenOptions{Write: true})
	var reader sync.WaitGroup
	var isDone atomic.Bool
	defer reader.Wait()
	defer isDone.Store(true)
	reader.Go(func() {
		for buffer := make([]byte, 16); !isDone.Load(); {
			if _, err := file.ReadAt(t.Context(), buffer, 0); !assert.NoError(t, err) || !assert.Equal(t, data[:len(buffer)], buffer) {
				return
			}
		}
	})
	for range 5 {
		require.NoError(t, file.Append(t.Context(), []byte("line")))
		require.NoError(t, file.Sync(t.Context()))
	}
}
