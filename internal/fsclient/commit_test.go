package fsclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestSavedFilesOfEverySizeAreReadAtAnotherSite(t *testing.T) {
	f := newFixture(t)
	for _, size := range []int{0, 1, core.MaxInlineSize, core.MaxInlineSize + 1, core.MaxChunkSize, 2*core.MaxChunkSize + 1} {
		name, data := fmt.Sprint("size-", size), coretest.GenerateData(size)
		file := f.writer.startOverwrite(name, data)
		f.neighbor.requireAbsent(name)
		require.EqualValues(t, size, f.writer.getInode(name).GetVersion().GetSize())
		require.NoError(t, file.Close(t.Context()))
		f.remote.requireContent(name, data)
		instances := core.GetInstances(f.remote.getInode(name).GetVersion())
		require.Equal(t, size <= core.MaxInlineSize, instances.Contains(core.LocationInline))
	}
}

func TestChangingOneByteReplacesOneChunk(t *testing.T) {
	f := newFixture(t)
	data := coretest.GenerateData(3 * core.MaxChunkSize)
	f.writer.writeFile("cache", data)
	before := f.writer.getInode("cache").GetVersion().GetChunks()
	file := f.remote.openFile("cache", OpenOptions{Write: true})
	data[core.MaxChunkSize+5]++
	require.NoError(t, file.WriteAt(t.Context(), data[core.MaxChunkSize+5:][:1], core.MaxChunkSize+5))
	require.NoError(t, file.Close(t.Context()))
	for index, chunk := range f.writer.getInode("cache").GetVersion().GetChunks() {
		require.Equal(t, index != 1, string(chunk.GetId()) == string(before[index].GetId()), "reuse of chunk %d", index)
	}
	f.writer.requireContent("cache", data)
}

func TestTouchNeverReplacesAFile(t *testing.T) {
	f := newFixture(t)
	touched := f.remote.openFile("frame", OpenOptions{Write: true})
	f.writer.writeFile("frame", []byte("pixels"))
	require.NoError(t, touched.Close(t.Context()))
	f.remote.requireContent("frame", []byte("pixels"))
}

func TestLastCloseWinsAfterAConflict(t *testing.T) {
	f := newFixture(t)
	first, last := f.writer.startOverwrite("frame", []byte("first writer")), f.remote.startOverwrite("frame", []byte("last"))
	f.remote.interceptNextCommit(func(_ *pb.Mutation, send func() error) error {
		if err := first.Close(t.Context()); err != nil {
			return err
		}
		return send()
	})
	require.NoError(t, last.Close(t.Context()))
	f.writer.requireContent("frame", []byte("last"))
}

func TestDelayedCommitDoesNotReplaceALaterSave(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("frame", []byte("original"))
	deliver := f.writer.loseNextCommit(false)
	file := f.writer.startOverwrite("frame", []byte("delayed"))
	require.Error(t, file.Sync(t.Context()))
	f.neighbor.writeFile("frame", []byte("re-render"))

	coretest.RequireKind(t, core.KindConflict, deliver())
	require.Error(t, file.Close(t.Context()), "the release of a descriptor has no waiting caller")
	f.remote.requireContent("frame", []byte("re-render"))
}

func TestAppendsOfTwoSitesAreEachAppliedOnce(t *testing.T) {
	f := newFixture(t)
	local, remote := f.writer.startAppend("log", "a1 "), f.remote.startAppend("log", "b1 ")
	f.writer.interceptNextCommit(func(_ *pb.Mutation, send func() error) error {
		if err := send(); err != nil {
			return err
		}
		if err := remote.Sync(t.Context()); err != nil {
			return err
		}
		return core.Errorf(core.KindUnavailable, "injected loss of the response")
	})
	require.NoError(t, local.Sync(t.Context()))
	require.NoError(t, local.Append(t.Context(), []byte("a2 ")))
	require.NoError(t, local.Close(t.Context()))
	f.remote.requireContent("log", []byte("a1 b1 a2 "))
	require.Equal(t, "b1 ", string(readAll(t, remote)))
}

func TestRefusedInlineCommitFallsBackToChunksWithoutRepeating(t *testing.T) {
	f := newFixture(t)
	for name, wasApplied := range map[string]bool{"refused": false, "applied-then-refused": true} {
		file, other := f.writer.startAppend(name, "line "), f.neighbor.startAppend(name, "line ")
		f.writer.interceptNextCommit(func(_ *pb.Mutation, send func() error) (err error) {
			if wasApplied {
				err = send()
			}
			return cmp.Or(err, other.Close(t.Context()), core.Errorf(core.KindInlineRefused, "injected refusal"))
		})
		require.NoError(t, file.Close(t.Context()))
		f.remote.requireContent(name, []byte("line line "))
	}
}

func waitForStoredChunk(t *testing.T, file *File) *pb.Chunk {
	harness.WaitUntil(t, func() error {
		if len(file.content.ListStoredChunks()) == 0 {
			return fmt.Errorf("no chunk of %q is stored yet", file.link.Name)
		}
		return nil
	})
	return file.content.ListStoredChunks()[0]
}

func TestCloseRestoresAChunkThatLostItsSecondLocation(t *testing.T) {
	f := newFixture(t)
	data := coretest.GenerateData(2 * core.MaxChunkSize)
	f.writer.writeFile("reused", data)
	reused := f.writer.openFile("reused", OpenOptions{Write: true})
	require.NoError(t, reused.WriteAt(t.Context(), []byte("x"), int64(len(data))))
	for _, file := range []*File{reused, f.writer.startOverwrite("uploaded-early", data)} {
		deletions := []*pb.ChunkDeletion{{Id: waitForStoredChunk(t, file).GetId()}}
		for _, node := range []string{"van-volume-1", "van-volume-2"} {
			require.NoError(t, f.connectAdministrator(t, 2).volumes.DeleteFromVolume(t.Context(), node, deletions))
		}
		require.NoError(t, file.Close(t.Context()))
		confirmed, err := f.writer.volumes.Confirm(t.Context(), f.writer.getInode(file.link.Name).GetVersion().GetChunks())
		require.NoError(t, err)
		for index, locations := range confirmed {
			require.True(t, locations.SurvivesSiteLoss(), "chunk %d of %s has one location", index, file.link.Name)
		}
	}
}

func TestReleasedChunkIsUploadedAgain(t *testing.T) {
	f := newFixture(t)
	f.applyPolicy(t, "rules: [{name: no-history, match: /**, keep_versions: 0}]")
	data := coretest.GenerateData(core.MaxChunkSize)
	f.writer.writeFile("cache", data)
	file := f.writer.openFile("cache", OpenOptions{Write: true})
	require.NoError(t, file.WriteAt(t.Context(), []byte("x"), int64(len(data))))
	released := waitForStoredChunk(t, file)
	f.neighbor.writeFile("cache", []byte("replacement"))
	harness.WaitUntil(t, func() error {
		if versions, err := f.writer.meta.ListVersions(t.Context(), file.GetEntry().ID()); len(versions) != 1 {
			return errors.Join(err, errors.New("the first version is still retained"))
		}
		return nil
	})
	require.NoError(t, file.Close(t.Context()))
	require.NotEqual(t, released.GetId(), f.remote.getInode("cache").GetVersion().GetChunks()[0].GetId())
	f.remote.requireContent("cache", append(data, 'x'))
}

func TestSaveOutlivesItsLease(t *testing.T) {
	f := newFixture(t)
	data := coretest.GenerateData(2 * core.MaxChunkSize)
	file := f.writer.startOverwrite("frame", data)
	orphan := waitForStoredChunk(t, file)
	f.writer.expireLease()
	require.NoError(t, file.Close(t.Context()))
	require.NotEqual(t, orphan.GetId(), f.remote.getInode("frame").GetVersion().GetChunks()[1].GetId())
	f.remote.requireContent("frame", data)
	f.writer.expireLease()
	f.writer.createDirectory("directory")
}

func TestAttributeChangesAreFoldedIntoTheCommit(t *testing.T) {
	f := newFixture(t)
	file := f.remote.startOverwrite("copy", []byte("content"))
	for _, change := range []*pb.AttributeChange{
		{SetXattrs: []*pb.Xattr{{Name: []byte("user.a"), Value: []byte("1")}, {Name: []byte("user.b")}}},
		{RemoveXattrs: [][]byte{[]byte("user.b")}, XattrCondition: pb.XattrCondition_XATTR_CONDITION_PRESENT},
		{Mode: new(uint32(0o400)), ModifyTime: new(int64(42))},
	} {
		_, err := f.remote.SetAttributes(t.Context(), file.GetEntry().ID(), change)
		require.NoError(t, err)
	}
	f.writer.requireAbsent("copy")
	require.NoError(t, file.Close(t.Context()))
	inode := f.writer.getInode("copy")
	require.EqualValues(t, 0o400, inode.GetMode())
	require.EqualValues(t, 42, inode.GetModifyTime())
	require.Len(t, inode.GetXattrs(), 1)
}

func TestFailedWriteFailsTheCommit(t *testing.T) {
	f := newFixture(t)
	data := coretest.GenerateData(core.MaxChunkSize)
	f.writer.writeFile("frame", data)
	file := f.writer.openFile("frame", OpenOptions{Write: true, Uncached: true})
	require.NoError(t, file.WriteAt(t.Context(), []byte("tail"), int64(len(data))))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, file.WriteAt(canceled, []byte("header"), 0))
	require.Error(t, file.Close(t.Context()))
	f.remote.requireContent("frame", data)
	coretest.RequireKind(t, core.KindUnsupported, f.writer.retryOnlyFailedSave())
}

func TestFailedSaveBlocksRenameAndSurvivesARestart(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("frame.tmp", []byte("stale"))
	data := coretest.GenerateData(2*core.MaxChunkSize + 1)
	f.StopNodes("van-volume-1", "van-volume-2")
	f.setSaveTimeout(time.Second)
	require.Error(t, f.writer.startOverwrite("frame.tmp", data).Close(t.Context()))
	require.ErrorContains(t, f.writer.renameFile("frame.tmp", "frame"), "last save")
	f.neighbor.requireContent("frame.tmp", []byte("stale"))

	require.NoError(t, f.writer.Close())
	f.setSaveTimeout(time.Minute)
	f.StartNodes("van-volume-1", "van-volume-2")
	restarted := f.connectClient(t, "lon", f.writer.options.CacheDirectory)
	require.ErrorContains(t, restarted.renameFile("frame.tmp", "frame"), "last save")
	require.NoError(t, restarted.retryOnlyFailedSave())
	require.Empty(t, restarted.ListFailedSaves())
	require.NoError(t, restarted.renameFile("frame.tmp", "frame"))
	f.remote.requireContent("frame", data)
}

func TestRetryNeverReplacesARerender(t *testing.T) {
	f := newFixture(t)
	for name, kind := range map[string]core.ErrorKind{"in-doubt": core.KindInternal, "refused": core.KindNoSpace} {
		f.writer.interceptNextCommit(func(*pb.Mutation, func() error) error { return core.Errorf(kind, "injected failure") })
		require.Error(t, f.writer.startOverwrite(name, []byte("failed")).Close(t.Context()))
		f.writer.writeFile(name, []byte("re-render"))
		for range 2 {
			coretest.RequireKind(t, core.KindConflict, f.writer.retryOnlyFailedSave())
		}
		require.NoError(t, f.writer.renameFile(name, "final"))
		f.remote.requireContent("final", []byte("re-render"))
		require.NoError(t, f.writer.DiscardFailedSave(f.writer.ListFailedSaves()[0].ID))
	}
}

func TestRetryAppendsExactlyOnce(t *testing.T) {
	f := newFixture(t)
	for _, wasApplied := range []bool{false, true} {
		for _, hasLeaseEnded := range []bool{false, true} {
			name, expected := fmt.Sprintf("applied=%v,lease-ended=%v", wasApplied, hasLeaseEnded), "line "
			f.writer.loseNextCommit(wasApplied)
			require.Error(t, f.writer.startAppend(name, "line ").Close(t.Context()))
			if wasApplied {
				require.NoError(t, f.remote.startAppend(name, "other").Close(t.Context()))
				expected += "other"
			}
			if hasLeaseEnded {
				f.writer.expireLease()
			}
			require.NoError(t, f.writer.retryOnlyFailedSave(), name)
			f.remote.requireContent(name, []byte(expected))
		}
	}
}

func TestWritesDuringACommitBelongToTheNext(t *testing.T) {
	f := newFixture(t)
	file := f.writer.startAppend("log", "first ")
	f.writer.interceptNextCommit(func(_ *pb.Mutation, send func() error) error {
		if err := file.Append(t.Context(), []byte("second")); err != nil {
			return err
		}
		assert.Equal(t, "first second", string(readAll(t, file)))
		return send()
	})
	require.NoError(t, file.Sync(t.Context()))
	require.NoError(t, f.remote.startAppend("log", "remote ").Close(t.Context()))
	require.NoError(t, file.Close(t.Context()))
	f.remote.requireContent("log", []byte("first remote second"))
}

func TestResultOfAMutationListsNoChunks(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("log", []byte("line"))
	entry, err := f.writer.SetAttributes(t.Context(), core.InodeID(f.writer.getInode("log").GetId()), &pb.AttributeChange{Mode: new(uint32(0o600))})
	require.NoError(t, err)
	require.Empty(t, entry.Inode.GetVersion().GetChunks())
	file, err := f.writer.Open(t.Context(), entry, OpenOptions{})
	require.NoError(t, err)
	require.Equal(t, "line", string(readAll(t, file)))
}

func TestCommitWithoutABarrierRecoversFromAnOutdatedOpen(t *testing.T) {
	f := newFixture(t)
	file := f.writer.openFile("frame", OpenOptions{Write: true, Truncate: true, Path: "/frame"})
	require.NoError(t, file.WriteAt(t.Context(), []byte("last"), 0))
	f.neighbor.writeFile("frame", []byte("first"))
	file.openTime = time.Now().Add(time.Hour) // It stays recent on a slow machine.
	f.writer.interceptNextCommit(func(mutation *pb.Mutation, send func() error) error {
		assert.Zero(t, mutation.GetCommitFile().GetBaseVersionId())
		return send()
	})
	require.NoError(t, file.Close(t.Context()))
	f.remote.requireContent("frame", []byte("last"))
}

func TestEarlyUploadsFollowANewResidencyRule(t *testing.T) {
	f := newFixture(t)
	f.writer.createDirectory("heron")
	file := f.writer.startOverwrite("heron/cache", coretest.GenerateData(2*core.MaxChunkSize))
	f.applyPolicy(t, "rules: [{name: embargo, match: /heron/**, confine_to: [lon, van]}]")
	target, err := file.store.GetTarget(t.Context())
	require.NoError(t, err)
	require.Equal(t, core.NewLocationSet(1, 2), target.Allowed)
	require.True(t, f.writer.mayHaveForbiddenUploads(t.Context()))
	require.NoError(t, file.Sync(t.Context()))
	require.False(t, f.writer.mayHaveForbiddenUploads(t.Context()))
}
