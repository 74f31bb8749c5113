package fsclient

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

// The owner merges small appends into one chunk, under the ID of the last.
func TestOverwriteSucceedsAfterAppendsWereMerged(t *testing.T) {
	f := newFixture(t)
	for _, appendCount := range []int{9, 10, 30} {
		name := fmt.Sprint("appends-", appendCount)
		file := f.writer.openFile(name, OpenOptions{Write: true})
		expected := make([]byte, 3*core.MaxInlineSize)
		for index := range appendCount {
			suffix := bytes.Repeat([]byte{byte(1 + index)}, 3000)
			copy(expected[index*len(suffix):], suffix)
			require.NoError(t, file.Append(t.Context(), suffix))
			require.NoError(t, file.Sync(t.Context()))
		}
		require.NoError(t, file.WriteAt(t.Context(), []byte{0}, int64(len(expected)-1)))
		require.NoError(t, file.Close(t.Context()), name)
		f.remote.requireContent(name, expected)
	}
}

func TestOverwriteSucceedsAfterAnAppendWasMergedWithAnotherClients(t *testing.T) {
	f := newFixture(t)
	file := f.writer.startAppend("shared", "A")
	require.NoError(t, file.Sync(t.Context()))
	for range 10 {
		require.NoError(t, f.neighbor.startAppend("shared", "x").Close(t.Context()))
	}
	require.NoError(t, file.Append(t.Context(), []byte("B")))
	require.NoError(t, file.Sync(t.Context()))
	expected := make([]byte, 3*core.MaxInlineSize)
	copy(expected, "AB")
	require.NoError(t, file.WriteAt(t.Context(), []byte{0}, int64(len(expected)-1)))
	require.NoError(t, file.Close(t.Context()))
	f.remote.requireContent("shared", expected)
}
