package client_test

import (
	"bytes"
	"io/fs"
	"iter"
	"os"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/test/inprocess"
)

func connectToTwoSites(t *testing.T) (london, vancouver *client.Client) {
	t.Parallel()
	return connectToCluster(t, inprocess.StartCluster(t, 1, "lon", "van"))
}

func connectToCluster(t *testing.T, cluster *inprocess.Cluster) (london, vancouver *client.Client) {
	configPath := cluster.WriteConfig(t)
	connect := func(options client.Options) *client.Client {
		options.ConfigPath = configPath
		connected, err := client.Connect(t.Context(), options)
		require.NoError(t, err)
		t.Cleanup(func() { connected.Close() })
		return connected
	}
	return connect(client.Options{Site: "LON"}), connect(client.Options{Certificate: "van-mount"})
}

func TestFileCrossesALinkWithoutAConfiguredRoundTrip(t *testing.T) {
	t.Parallel()
	cluster := inprocess.StartClusterWithLinks(t, 1, nil, "lon", "van")
	require.Empty(t, cluster.Config().Links)
	london, vancouver := connectToCluster(t, cluster)
	expected := coretest.GenerateData(13_000_000)
	require.NoError(t, london.WriteFile(t.Context(), "/frame", expected, 0o644))
	require.NoError(t, vancouver.Sync(t.Context(), "/"))
	actual, err := vancouver.ReadFile(t.Context(), "/frame")
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "van read %d bytes that differ from the %d that lon saved", len(actual), len(expected))
}

func TestFSConformsToIOFS(t *testing.T) {
	london, vancouver := connectToTwoSites(t)
	ctx := t.Context()
	require.NoError(t, london.Publish(ctx, "/shot/v001/manifest.json", []byte("{}")))
	require.NoError(t, london.WriteFile(ctx, "/shot/v001/프레임 1.exr", coretest.GenerateData(70_000), 0o600))
	require.NoError(t, london.WriteFile(ctx, "/shot/empty", nil, 0o644))
	require.NoError(t, london.Symlink(ctx, "v001/manifest.json", "/shot/latest"))
	require.NoError(t, vancouver.Sync(ctx, "/shot"))
	require.NoError(t, fstest.TestFS(vancouver.FS(ctx), "shot/v001/manifest.json", "shot/v001/프레임 1.exr", "shot/empty", "shot/latest"))
}

func TestErrorsMatchTheStandardOnes(t *testing.T) {
	london, _ := connectToTwoSites(t)
	ctx := t.Context()
	require.NoError(t, london.Publish(ctx, "/shot/\xff", nil))
	require.NoError(t, london.Symlink(ctx, "loop", "/loop"))
	require.NoError(t, london.Symlink(ctx, "shot", "/alias"))
	for name, expected := range map[string]error{
		"/missing": fs.ErrNotExist, "/missing/frame": fs.ErrNotExist, "/alias/\xff/frame": syscall.ENOTDIR, "/alias": syscall.EISDIR, "/loop": syscall.ELOOP,
	} {
		_, err := london.ReadFile(ctx, name)
		require.ErrorIs(t, err, expected, name)
	}
	_, err := london.OpenFile(ctx, "/shot/\xff", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.ErrorIs(t, err, fs.ErrExist)
	require.ErrorIs(t, london.Remove(ctx, "/shot"), syscall.ENOTEMPTY)
	require.ErrorIs(t, london.Rename(ctx, "/missing", "/other"), fs.ErrNotExist)
	require.ErrorIs(t, london.MkdirAll(ctx, "/shot/\xff/directory", 0o755), syscall.ENOTDIR)
}

func TestWritesAreInvisibleUntilCloseAndAbortDiscardsThem(t *testing.T) {
	london, _ := connectToTwoSites(t)
	require.NoError(t, london.WriteFile(t.Context(), "/frame", []byte("whole"), 0o644))
	file, err := london.Create(t.Context(), "/frame")
	require.NoError(t, err)
	_, err = file.Write([]byte("half"))
	require.NoError(t, err)
	data, err := london.ReadFile(t.Context(), "/frame")
	require.NoError(t, err)
	require.Equal(t, "whole", string(data))
	require.NoError(t, file.Abort())
	info, err := london.Stat(t.Context(), "/frame")
	require.NoError(t, err)
	require.EqualValues(t, 1, info.Version())
}

func TestWatchResumesWithoutAGap(t *testing.T) {
	london, vancouver := connectToTwoSites(t)
	ctx, options := t.Context(), client.WatchOptions{Match: "**/*.json"}
	getNextEvent, stop := iter.Pull2(vancouver.Watch(ctx, "/shows", options))
	checkpoint, err, _ := getNextEvent()
	stop()
	require.NoError(t, err)
	options.Cursor = checkpoint.Cursor

	require.NoError(t, london.Publish(ctx, "/shows/a/first.json", []byte("1")))
	require.NoError(t, london.Publish(ctx, "/elsewhere/ignored.json", nil))
	require.NoError(t, london.Publish(ctx, "/shows/a/second.tmp", []byte("2")))
	require.NoError(t, london.Rename(ctx, "/shows/a/second.tmp", "/shows/a/second.json"))
	for _, expected := range []string{"1", "2"} {
		for event, err := range vancouver.Watch(ctx, "/shows", options) {
			require.NoError(t, err)
			options.Cursor = event.Cursor
			if event.Type == client.EventCheckpoint {
				continue
			}
			manifest, err := vancouver.ReadFile(ctx, event.Path)
			require.NoError(t, err)
			require.Equal(t, expected, string(manifest))
			require.Equal(t, "lon", event.Site)
			break
		}
	}
}
