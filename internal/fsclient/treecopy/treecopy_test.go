package treecopy

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/test/harness"
	"github.com/tallowmere/shotfs/test/inprocess"
)

func connectClient(t *testing.T) *fsclient.Client {
	t.Parallel()
	client, err := fsclient.Connect(t.Context(), fsclient.Options{Endpoint: inprocess.StartCluster(t, 1, "lon", "van").NewEndpoint("van-mount")})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func createMixedTree(t *testing.T) string {
	root := t.TempDir()
	getPath := func(name string) string { return filepath.Join(root, name) }
	require.NoError(t, errors.Join(
		os.MkdirAll(getPath("a/b/empty"), 0o750),
		os.WriteFile(getPath("a/frame \xff.exr"), coretest.GenerateData(core.MaxChunkSize+1), 0o444),
		os.WriteFile(getPath("a/b/note"), []byte("note"), 0o600),
		os.WriteFile(getPath("placeholder"), nil, 0o644),
		os.WriteFile(getPath("sparse"), []byte("header"), 0o644),
		os.Truncate(getPath("sparse"), 5*core.MaxChunkSize),
		os.Link(getPath("a/b/note"), getPath("link")),
		os.Symlink("a/b", getPath("latest")),
		unix.Mkfifo(getPath("fifo"), 0o640),
		os.Chmod(getPath("a"), 0o775|fs.ModeSetgid),
		os.Chtimes(getPath("a/b"), time.Unix(1, 2), time.Unix(3, 4)),
	))
	if err := unix.Setxattr(getPath("link"), "user.colorspace", []byte("ACEScg"), 0); !errors.Is(err, unix.ENOTSUP) {
		require.NoError(t, err)
	}
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(getPath("placeholder"), 1234, 5678))
	}
	return root
}

// describeTree returns, by path, everything that a copy preserves.
func describeTree(t *testing.T, root string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		inode, _, err := readLocalInode(path)
		require.NoError(t, err)
		var data []byte
		inode.AccessTime = 0
		if entry.Type().IsRegular() {
			data, err = os.ReadFile(path)
		}
		descriptions[path[len(root):]] = fmt.Sprintf("%v %x", inode, sha256.Sum256(data))
		return err
	}))
	return descriptions
}

// requireRoundTrip returns the numbers of files that the import and the export copied.
func requireRoundTrip(t *testing.T, client *fsclient.Client, source, destination string) []int64 {
	var imported, exported Statistics
	require.NoError(t, Import(t.Context(), client, source, "/tree", ImportHooks{}, &imported))
	require.NoError(t, Export(t.Context(), client, "/tree", destination, &exported))
	require.Equal(t, describeTree(t, source), describeTree(t, destination))
	return []int64{imported.ChangedFiles.Load(), exported.ChangedFiles.Load()}
}

func TestRoundTripIsIdenticalAndRepeatsOnlyChanges(t *testing.T) {
	client, source, destination := connectClient(t), createMixedTree(t), filepath.Join(t.TempDir(), "copy")
	require.Equal(t, []int64{7, 7}, requireRoundTrip(t, client, source, destination))
	require.Equal(t, []int64{0, 0}, requireRoundTrip(t, client, source, destination))
	require.NoError(t, errors.Join(
		os.WriteFile(filepath.Join(source, "link"), []byte("edited"), 0),
		os.WriteFile(filepath.Join(source, "placeholder"), []byte("rendered"), 0),
	))
	require.Equal(t, []int64{3, 3}, requireRoundTrip(t, client, source, destination))
}

func TestRepeatedExportHasExactlyTheACLsOfTheSource(t *testing.T) {
	harness.RequirePrograms(t, "setfacl")
	client, source, destination := connectClient(t), createMixedTree(t), t.TempDir()
	harness.RunProgram(t, "setfacl", "--modify", "user:1234:rwx,default:user:1234:rwx", source)
	harness.RunProgram(t, "setfacl", "--modify", "user::r,user:1234:r", filepath.Join(source, "link")) // Read-only, with an xattr.
	requireRoundTrip(t, client, source, destination)

	// The destination now has a default ACL, which a replaced file inherits.
	require.NoError(t, os.WriteFile(filepath.Join(source, "placeholder"), []byte("rendered"), 0))
	requireRoundTrip(t, client, source, destination)

	harness.RunProgram(t, "setfacl", "--remove-all", source)
	requireRoundTrip(t, client, source, destination)
}

func TestInterruptedImportResumes(t *testing.T) {
	const fileCount = 2 * fileConcurrency
	client, source := connectClient(t), t.TempDir()
	for index := range fileCount {
		require.NoError(t, os.WriteFile(filepath.Join(source, fmt.Sprint(index)), coretest.GenerateData(index%20), 0o644))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var statistics Statistics
	var importing sync.WaitGroup
	importing.Go(func() { _ = Import(ctx, client, source, "/tree", ImportHooks{}, &statistics) })
	harness.WaitUntil(t, func() error {
		if statistics.ChangedFiles.Load() == 0 {
			return errors.New("no file is copied yet")
		}
		return nil
	})
	cancel()
	importing.Wait()
	require.LessOrEqual(t, requireRoundTrip(t, client, source, t.TempDir())[0], fileCount-statistics.ChangedFiles.Load())
}

func TestImportRemovesTheTemporaryNameOfAKilledImport(t *testing.T) {
	client, source := connectClient(t), t.TempDir()
	leftover, unrelated := newTemporaryName("latest"), newTemporaryName("other")
	for _, name := range []string{"latest", leftover, unrelated} {
		require.NoError(t, os.Symlink("v001", filepath.Join(source, name)))
	}
	require.NoError(t, Import(t.Context(), client, source, "/tree", ImportHooks{}, &Statistics{}))
	source = t.TempDir()
	require.NoError(t, os.Symlink("v002", filepath.Join(source, "latest")))
	require.NoError(t, Import(t.Context(), client, source, "/tree", ImportHooks{}, &Statistics{}))
	_, err := client.Resolve(t.Context(), "/tree/"+leftover, false)
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = client.Resolve(t.Context(), "/tree/"+unrelated, false)
	require.NoError(t, err)
}

func TestExportReportsASymlinkInPlaceOfADirectoryAndCopiesTheRest(t *testing.T) {
	client, destination, outside := connectClient(t), t.TempDir(), t.TempDir()
	require.NoError(t, Import(t.Context(), client, createMixedTree(t), "/tree", ImportHooks{}, &Statistics{}))
	require.NoError(t, os.Symlink(outside, filepath.Join(destination, "a")))
	require.ErrorContains(t, Export(t.Context(), client, "/tree", destination, &Statistics{}), `"/tree/a"`)
	require.Len(t, describeTree(t, outside), 1)
	require.FileExists(t, filepath.Join(destination, "sparse"))
}
