package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestIndexCommitWaitsForSpace(t *testing.T) {
	var remainingFailureCount atomic.Int64
	s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".log") && remainingFailureCount.Add(-1) >= 0 {
			return syscall.ENOSPC
		}
		return nil
	})), memoryDirectory)
	kept, deleted := newTestCopy(100), newTestCopy(100)
	require.NoError(t, s.Put(kept, deleted))

	remainingFailureCount.Store(2)
	require.NoError(t, deleteCopies(s, deleted.Info))
	require.Negative(t, remainingFailureCount.Load())
	require.EqualValues(t, 1, s.GetUsage().ChunkCount)
	requireContent(t, s, kept)
}
