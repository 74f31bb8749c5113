package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

const smallPlan = `
topology: {sites: [lon, van], round_trip_ms: {lon: {van: 1}}}
data_directory: %s
clock_uncertainty: 1ms
client_mounts: 1
viewer_mounts: 1
recorders: 1
recorder_load: 0.2
scene_interval: 500ms
phases:
  - name: small
    setup: 30s
    duration: 3s
    deliver: --rate 300 --publish-rate 4 --lookup-rate 10
    clients: --clients 4 --assets 4
    faults:
      - {action: pause, target: viewer, for: 500ms, every: 1s}
      - {at: 1s, action: kill, target: faulty, for: 100ms}
      - {at: 1s, action: slow, target: leader, for: 500ms}
`

func TestFleetRunsOnLoopbackAddresses(t *testing.T) {
	harness.RequireFUSE(t)
	directory, inventory := harness.CreateClusterDirectory(t), ""
	network := fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	for siteIndex, site := range []string{"lon", "van"} {
		for index, role := range []string{roleVoter, roleReplica, roleVolume, roleVolume, roleClient, roleFaulty, roleViewer} {
			inventory += fmt.Sprintln(fmt.Sprint(network, 10*siteIndex+index+1), site, role)
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "inventory"), []byte(inventory), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "plan.yaml"), fmt.Appendf(nil, smallPlan, filepath.Join(directory, "data")), 0o644))
	require.NoError(t, os.Symlink(harness.BuildBinary(t), filepath.Join(directory, "shotfs")))
	p, err := loadPlan(directory)
	require.NoError(t, err)
	require.NoError(t, p.writeConfig())

	ctx, stopServers := context.WithCancel(t.Context())
	var servers, clients taskGroup
	startTime, outputs := time.Now().Truncate(time.Second), filepath.Join(directory, "outputs")
	for _, started := range p.inventory {
		group := &clients
		if nodeRoles[started.role] != "" {
			group = &servers
		}
		group.startTask(started.getName(), func() error {
			return p.runMachine(ctx, started.address, startTime, filepath.Join(outputs, started.getName()))
		})
	}
	assert.NoError(t, clients.waitForTasks())
	stopServers()
	require.NoError(t, servers.waitForTasks())

	var report strings.Builder
	require.NoError(t, p.writeReport(&report, outputs), &report)
	require.Contains(t, report.String(), "mean of the slowest 1%")
	require.Contains(t, report.String(), "slow-leader")
	require.NoError(t, os.RemoveAll(filepath.Join(outputs, "van-client-0", "small", "history")))
	require.ErrorContains(t, p.writeReport(&report, outputs), "the audited sites are [lon]")
}
