package faults_test

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
)

// The stall outlasts the bound for an unreachable site, which must not apply to it.
func TestStalledServersCostTimeButNoError(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.WriteFiles(t, "lon", "remote", smallSize)
	c.WriteFiles(t, "mum", "own", frameSize)
	c.syncSites()
	c.clearMountCache("mum")
	reader, err := os.Open(c.GetPath("mum", "own/0.exr"))
	require.NoError(t, err)
	defer reader.Close()
	writer, err := os.Create(c.GetPath("mum", "own/new.exr"))
	require.NoError(t, err)
	_, err = writer.Write(coretest.GenerateData(frameSize))
	require.NoError(t, err)

	var servers []string
	for _, process := range c.ListProcesses() {
		if process.Role == config.RoleMeta || process.Role == config.RoleVolume {
			servers = append(servers, process.Name)
		}
	}
	c.applyAction(c.Pause, servers...)
	var operations sync.WaitGroup
	operations.Go(func() { assert.NoError(t, writer.Close()) })
	operations.Go(func() { assert.NoError(t, os.Mkdir(c.GetPath("mum", "own/new"), 0o755)) })
	operations.Go(func() { assert.NoError(t, os.Mkdir(c.GetPath("mum", "remote/new"), 0o755)) })
	operations.Go(func() {
		_, err := reader.ReadAt(make([]byte, frameSize), 0)
		assert.NoError(t, err)
	})
	require.NoError(t, core.Sleep(t.Context(), 2*failureBound+time.Second)) // The kernel repeats a failed read once.
	c.applyAction(c.Resume, servers...)
	operations.Wait()
}
