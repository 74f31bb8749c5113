package faults_test

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
)

// The mount cannot tell that the kernel passed an ESTALE to the application and will not repeat the open.
func TestFailedTruncatingOpenLeavesStatCorrect(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.WriteFiles(t, "lon", "shot", smallSize, smallSize)
	c.syncSites()
	var descriptorPath string
	for range 2 { // With two readers, the descriptor cannot be reopened for writing.
		reader, err := os.Open(c.GetPath("van", "shot/0.exr"))
		require.NoError(t, err)
		defer reader.Close()
		descriptorPath = fmt.Sprint("/proc/self/fd/", reader.Fd())
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, path := range []string{"shot/0.exr", "shot/1.exr"} {
		_, err := os.OpenFile(descriptorPath, os.O_WRONLY|os.O_TRUNC, 0)
		require.ErrorIs(t, err, syscall.ESTALE)
		info, err := os.Stat(c.GetPath("van", path))
		require.NoError(t, err)
		require.EqualValues(t, smallSize, info.Size(), path)
	}
}
