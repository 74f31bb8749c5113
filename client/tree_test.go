package client_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
)

func TestCopyOutlivesItsRemovedSource(t *testing.T) {
	london, vancouver := connectToTwoSites(t)
	ctx, frame := t.Context(), coretest.GenerateData(200_000)
	require.NoError(t, london.Publish(ctx, "/work/beauty/1001.exr", frame))
	require.NoError(t, vancouver.Sync(ctx, "/work"))
	require.NoError(t, vancouver.Copy(ctx, "/work", "/v001"))
	require.NoError(t, vancouver.Copy(ctx, "/work/beauty", "/v001"))
	require.NoError(t, vancouver.Copy(ctx, "/work/beauty/1001.exr", "/poster.exr"))
	require.ErrorContains(t, vancouver.Copy(ctx, "/", "/work"), "inside it")
	require.ErrorContains(t, vancouver.RemoveAll(ctx, "/"), "root")
	for range 2 {
		require.NoError(t, vancouver.RemoveAll(ctx, "/work"))
	}

	require.NoError(t, london.Sync(ctx, "/"))
	_, err := london.ReadFile(ctx, "/work/beauty/1001.exr")
	require.ErrorIs(t, err, fs.ErrNotExist)
	for _, name := range []string{"/v001/beauty/1001.exr", "/v001/1001.exr", "/poster.exr"} {
		data, err := london.ReadFile(ctx, name)
		require.NoError(t, err)
		require.Equal(t, frame, data)
	}
}
