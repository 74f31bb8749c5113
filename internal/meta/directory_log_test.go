package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestDirectoryLogNeverOmitsAChange(t *testing.T) {
	var log directoryLog
	log.resetToIndex(10)
	log.appendChanges(11, []core.InodeID{1, 2})
	log.appendChanges(13, []core.InodeID{3})

	directories, isComplete := log.listChanges(10, 12)
	require.True(t, isComplete)
	require.Equal(t, []uint64{1, 2}, directories)
	directories, _ = log.listChanges(11, 13)
	require.Equal(t, []uint64{3}, directories)

	_, isComplete = log.listChanges(9, 13)
	require.False(t, isComplete, "changes before the start of the log are unknown")
	_, isComplete = log.listChanges(20, 13)
	require.False(t, isComplete, "an index from before a restore says nothing of this state")

	log.appendChanges(14, make([]core.InodeID, directoryLogLength-2))
	_, isComplete = log.listChanges(10, 14)
	require.False(t, isComplete, "one change of index 11 was evicted")
	_, isComplete = log.listChanges(11, 14)
	require.True(t, isComplete)
}
