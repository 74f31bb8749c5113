package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShowIsTheFirstTwoDirectories(t *testing.T) {
	require.Equal(t, GetShow("/shows/kestrel/a.exr"), GetShow("/shows/kestrel/shots/010/b.exr"))
	require.NotEqual(t, GetShow("/shows/kestrel/a.exr"), GetShow("/shows/heron/a.exr"))
	require.Equal(t, GetShow("/shows/a.exr"), GetShow("/shows/b.exr"))
	require.NotEqual(t, GetShow("/shows/a.exr"), GetShow("/scratch/a.exr"))
	require.Equal(t, GetShow("/a.exr"), GetShow(""))
}

func TestChunkIDKeepsItsShowGroupAndShard(t *testing.T) {
	for show := range Show(showMask) {
		id := NewChunkID()
		marked := id.WithShow(show + 1)
		require.Equal(t, show+1, marked.GetShow())
		require.Equal(t, id.GetGroup(), marked.GetGroup())
		require.Equal(t, id.GetShard(), marked.GetShard())
	}
}
