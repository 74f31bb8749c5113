package faults_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/test/harness"
)

// A child closes its copies of the parent's write descriptors, in execve or while it arranges its own descriptors.
func TestSubprocessWaitsForNoSaveOfItsParent(t *testing.T) {
	const saveTimeout, roundCount, replacedDescriptorCount = 20 * time.Second, 40, 200
	c := startCluster(t, newTwoSiteOptions(saveTimeout))
	c.WriteFiles(t, "mum", "own", frameSize)
	source, err := os.Open(c.GetPath("mum", "own/0.exr"))
	require.NoError(t, err)
	defer source.Close()
	null, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer null.Close()
	c.cutLink("mum", devcluster.Others)
	var saves sync.WaitGroup
	defer saves.Wait()
	callsByName := map[string]func(*os.File){"close": func(*os.File) {}}
	if !proc.IsKernelOlderThan(6, 16) { // On older kernels every close takes the file's lock, which these calls hold.
		callsByName["fsync"] = func(file *os.File) { _ = file.Sync() }
		callsByName["copy"] = func(file *os.File) { _, _ = io.CopyN(file, source, 1000) }
	}
	for name, finish := range callsByName {
		for index := range roundCount {
			file, err := os.Create(c.GetPath("mum", "own", fmt.Sprint(name, index)))
			require.NoError(t, err)
			_, err = file.Write(coretest.GenerateData(100_000))
			require.NoError(t, err)
			duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0) // The child's second copy must not count either.
			require.NoError(t, err)
			saves.Go(func() {
				<-time.After(time.Duration(index) * 20 * time.Microsecond) // Some closes then follow the fork closely.
				assert.NoError(t, unix.Close(duplicate))
				finish(file)
				assert.Error(t, file.Close())
			})
			command, startTime := exec.CommandContext(t.Context(), "true"), time.Now()
			command.ExtraFiles = slices.Repeat([]*os.File{null}, index%2*replacedDescriptorCount)
			require.NoError(t, command.Run())
			require.Less(t, time.Since(startTime), failureBound, "%s, with %d replaced descriptors", name, len(command.ExtraFiles))
		}
	}
}

// Go's runtime starts such a fork before its first subprocess.
func TestExitOfAnIdleForkWaitsForNoSaveOfItsParent(t *testing.T) {
	harness.RequirePrograms(t, "python3")
	c := startCluster(t, newTwoSiteOptions(8*time.Second))
	c.WriteFiles(t, "mum", "own", smallSize)
	c.cutLink("mum", devcluster.Others)
	output := harness.RunProgram(t, "python3", "-c", `
import os, subprocess, sys, threading
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"frame")
if os.fork() == 0:
    while os.path.lexists(f"/proc/{os.getppid()}/fd/{descriptor}"):
        pass
    os._exit(0)
threading.excepthook = lambda _: None
threading.Thread(target=os.close, args=[descriptor]).start()
os.wait()
subprocess.run([sys.argv[2], "errors", sys.argv[3]])`, c.GetPath("mum", "own/new.exr"), harness.BuildBinary(t), c.GetPath("mum"))
	require.NotContains(t, output, "new.exr", "the fork exited only once the save had failed")
	require.Contains(t, harness.RunCommand(t, c.NewCommand(t, "errors", c.GetPath("mum"))).Stdout, "new.exr")
}
