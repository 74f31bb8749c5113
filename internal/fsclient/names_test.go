package fsclient

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/test/harness"
	"github.com/tallowmere/shotfs/test/inprocess"
)

func TestReadDescriptorKeepsItsVersion(t *testing.T) {
	f := newFixture(t)
	first, second := coretest.GenerateData(100_000), coretest.GenerateData(100_000)
	f.writer.writeFile("frame", first)
	reader, cleanDraft := f.neighbor.openFile("frame", OpenOptions{}), f.neighbor.openFile("frame", OpenOptions{Write: true})
	f.writer.writeFile("frame", second)
	f.neighbor.requireContent("frame", second)
	require.Equal(t, first, readAll(t, reader))
	require.NoError(t, cleanDraft.Close(t.Context()))
	f.writer.requireContent("frame", second)
}

func TestListingMergesUncommittedNamesAcrossPages(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"b", "d", "e"} {
		f.writer.writeFile(name, nil)
	}
	for _, name := range []string{"a", "c", "d", "f"} {
		f.writer.startOverwrite(name, nil)
	}
	names := []string{""}
	for hasMore := true; hasMore; {
		entries, hasNextPage, err := f.writer.List(t.Context(), core.RootInode, names[len(names)-1], 2, true)
		require.NoError(t, err)
		for _, entry := range entries {
			names = append(names, string(entry.GetName()))
		}
		hasMore = hasNextPage
	}
	require.Equal(t, []string{"a", "b", "c", "d", "e", "f"}, names[1:])
}

func TestExclusiveCreateReservesTheNameAcrossSites(t *testing.T) {
	f := newFixture(t)
	createExclusively := func(client *testClient) (*File, error) {
		return client.Create(t.Context(), getRootLink("claim"), nil, OpenOptions{Exclusive: true})
	}
	killed, err := createExclusively(f.writer)
	require.NoError(t, err)
	_, err = createExclusively(f.remote)
	coretest.RequireKind(t, core.KindExists, err)

	killed.Abandon()
	require.NoError(t, killed.Close(t.Context()))
	file, err := createExclusively(f.remote)
	require.NoError(t, err)
	require.NoError(t, file.Close(t.Context()))
	f.writer.requireContent("claim", nil)
}

func TestFailedExclusiveCreateFreesItsName(t *testing.T) {
	f := newFixture(t)
	f.writer.loseNextCommit(false)
	require.Error(t, f.writer.openFile("claim", OpenOptions{Write: true, Exclusive: true}).Close(t.Context()))
	harness.WaitUntil(t, func() error { return f.remote.reserveName(t.Context(), getRootLink("claim")) })
}

func TestRenameCommitsPendingWritesAndTheDescriptorFollows(t *testing.T) {
	f := newFixture(t)
	file := f.writer.startOverwrite("frame.tmp", []byte("first"))
	require.NoError(t, f.writer.renameFile("frame.tmp", "frame"))
	f.remote.requireContent("frame", []byte("first"))
	require.NoError(t, f.remote.renameFile("frame", "moved"))
	require.NoError(t, file.WriteAt(t.Context(), []byte("F"), 0))
	require.NoError(t, file.Close(t.Context()))
	f.remote.requireContent("moved", []byte("First"))
	f.remote.requireAbsent("frame")
}

func TestFileUnlinkedByItsOwnClientIsNotSaved(t *testing.T) {
	f := newFixture(t)
	f.writer.createDirectory("tmp")
	f.writer.writeFile("tmp/committed", nil)
	for _, path := range []string{"tmp/committed", "tmp/uncommitted"} {
		file := f.writer.startOverwrite(path, []byte("scratch"))
		coretest.RequireKind(t, core.KindNotEmpty, f.writer.Remove(t.Context(), getRootLink("tmp"), true))
		require.NoError(t, f.writer.Remove(t.Context(), f.writer.getLink(path), false))
		require.Equal(t, "scratch", string(readAll(t, file)))
		require.NoError(t, file.Close(t.Context()))
		f.writer.requireAbsent(path)
	}
}

func TestFileDeletedByAnotherClientIsSavedOrReported(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("overwritten", []byte("old"))
	f.writer.writeFile("patched", []byte("old"))
	overwritten, patched := f.remote.startOverwrite("overwritten", []byte("new")), f.remote.openFile("patched", OpenOptions{Write: true})
	require.NoError(t, patched.WriteAt(t.Context(), []byte("O"), 0))
	require.NoError(t, f.writer.Remove(t.Context(), getRootLink("overwritten"), false))
	require.NoError(t, f.writer.Remove(t.Context(), getRootLink("patched"), false))

	require.NoError(t, overwritten.Close(t.Context()))
	f.writer.requireContent("overwritten", []byte("new"))
	coretest.RequireKind(t, core.KindConflict, patched.Close(t.Context()))
	require.FileExists(t, f.remote.ListFailedSaves()[0].DataPath)
}

func TestSiteDurabilityIsUpgradedByARenameIntoAProtectedPath(t *testing.T) {
	f := newFixture(t)
	f.applyPolicy(t, "rules: [{name: scratch, match: /scratch/**, durability: site}]")
	f.writer.createDirectory("scratch")
	f.writer.createDirectory("scratch/tree")
	for _, move := range []struct{ name, file string }{{"frame", "frame"}, {"tree", "tree/frame"}} {
		data := coretest.GenerateData(100_000)
		f.writer.writeFile("scratch/"+move.file, data)
		before := f.writer.getInode("scratch/" + move.file)
		require.False(t, core.GetInstances(before.GetVersion()).SurvivesSiteLoss())
		require.NoError(t, f.writer.renameFile("scratch/"+move.name, move.name))
		after := f.writer.getInode(move.file)
		require.True(t, core.GetInstances(after.GetVersion()).SurvivesSiteLoss())
		require.Equal(t, before.GetModifyTime(), after.GetModifyTime())
		f.remote.requireContent(move.file, data)
	}
}

func TestResidencyRuleDeniesAccessAndPurgesTheCache(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: inprocess.StartCluster(t, 1, "lon", "van", "mum")}
	writer, excluded := f.connectClient(t, "lon", t.TempDir()), f.connectClient(t, "mum", t.TempDir())
	waitForCacheSize := func(expectedCount int) {
		harness.WaitUntil(t, func() error {
			if len(excluded.cache.ListChunks()) != expectedCount {
				return errors.New("the disk cache has another number of chunks")
			}
			return nil
		})
	}
	data := coretest.GenerateData(100_000)
	writer.createDirectory("heron")
	writer.writeFile("heron/frame", data)
	excluded.requireContent("heron/frame", data)
	waitForCacheSize(1)

	f.applyPolicy(t, "rules: [{name: embargo, match: /heron/**, confine_to: [lon, van]}]")
	writer.writeFile("heron/note", []byte("secret"))
	entry, err := excluded.lookUp("heron/note")
	require.NoError(t, err)
	require.Empty(t, entry.Inode.GetVersion().GetChunks()[0].GetInlineData())
	_, err = excluded.Open(t.Context(), entry, OpenOptions{})
	coretest.RequireKind(t, core.KindPermission, err)
	coretest.RequireKind(t, core.KindPermission, excluded.startOverwrite("heron/new", data).Close(t.Context()))
	waitForCacheSize(0)
}

func TestCacheDirectoryHasOneClient(t *testing.T) {
	f := newFixture(t)
	_, err := Connect(t.Context(), f.writer.options)
	require.ErrorContains(t, err, "in use")
}
