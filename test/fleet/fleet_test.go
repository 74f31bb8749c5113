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
    deliver: --mix studio --rate 300 --publish-rate 4 --lookup-rate 10
    clients: --clients 4 --assets 4
    faults:
      - {action: pause, target: viewer, for: 500ms, every: 1s}
      - {at: 1s, action: kill, target: faulty, for: 100ms}
      - {at: 1s, action: slow, target: leader, for: 500ms}
`

const smallFarmPlan = `
topology: {sites: [lon, van], round_trip_ms: {lon: {van: 1}}}
machines: {lon: {voter: 1, volume: 2, client: 2}, van: {voter: 1, volume: 2, client: 1}}
data_directory: %s
client_mounts: 1
main_job_only: true
phases:
  - {name: farm, setup: 30s, tcp: 50ms, duration: 3s, deliver: --rate 320 --frame-size 300KB --shot-frames 2 --read-period 1 --rerender-after 1s --publish-rate 4 --lookup-rate 10}
`

func chooseNetwork() string { return fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250)) }

func listHosts(count int) (hosts []string) {
	network := chooseNetwork()
	for index := range count {
		hosts = append(hosts, fmt.Sprint(network, index+1))
	}
	return hosts
}

// runFleet runs every machine in this process, and returns the directory of their outputs.
func runFleet(t *testing.T, directory, planFormat string, hosts ...string) (*plan, string) {
	require.NoError(t, os.WriteFile(filepath.Join(directory, "plan.yaml"), fmt.Appendf(nil, planFormat, filepath.Join(directory, "data")), 0o644))
	require.NoError(t, os.Symlink(harness.BuildBinary(t), filepath.Join(directory, "shotfs")))
	p, err := loadPlan(directory, hosts...)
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
	return p, outputs
}

func TestFleetRunsOnLoopbackAddresses(t *testing.T) {
	t.Parallel()
	harness.RequireFUSE(t)
	directory, inventory := harness.CreateClusterDirectory(t), ""
	network := chooseNetwork()
	for siteIndex, site := range []string{"lon", "van"} {
		for index, role := range []string{roleVoter, roleReplica, roleVolume, roleVolume, roleClient, roleFaulty, roleViewer} {
			inventory += fmt.Sprintln(fmt.Sprint(network, 10*siteIndex+index+1), site, role)
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "inventory"), []byte(inventory), 0o644))
	p, outputs := runFleet(t, directory, smallPlan)

	var report strings.Builder
	require.NoError(t, p.writeReport(&report, outputs), &report)
	require.Contains(t, report.String(), "mean of the slowest 1%")
	require.Contains(t, report.String(), "slow-leader")
	require.NoError(t, os.RemoveAll(filepath.Join(outputs, "van-client-0", "small", "history")))
	require.ErrorContains(t, p.writeReport(&report, outputs), "the audited sites are [lon]")
}

func TestFarmOfUnequalSitesReportsWhereItsTimeWent(t *testing.T) {
	t.Parallel()
	harness.RequireFUSE(t)
	p, outputs := runFleet(t, harness.CreateClusterDirectory(t), smallFarmPlan, listHosts(9)...)
	var report strings.Builder
	require.NoError(t, p.writeReport(&report, outputs), &report)
	for _, pattern := range []string{
		`4 of 4 volume machines`, `Saved 16 frames`, `frame save at lon +14 +0 `, `re-render delivery +2 +0 `, `saving +3 `, `lon client +2 of 2 `, `van-client-0 .* verifying`,
		`EXPIRY LAG.*\nlon +[0-9.]+, `,
	} {
		require.Regexp(t, pattern, report.String())
	}
	require.NoError(t, os.RemoveAll(filepath.Join(outputs, "lon-client-1")))
	require.ErrorContains(t, p.writeReport(&report, outputs), "worker 1 of site lon has 0 results")
}

func TestExamplePlansLoad(t *testing.T) {
	loadExample := func(name string, hostCount int) (*plan, error) {
		directory := t.TempDir()
		source, err := os.ReadFile(name)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "plan.yaml"), source, 0o644))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "inventory"), nil, 0o644))
		return loadPlan(directory, listHosts(hostCount)...)
	}
	_, err := loadExample("studio.yaml", 0)
	require.NoError(t, err)
	_, err = loadExample("ruled-shots.yaml", 200)
	require.NoError(t, err)
	_, err = loadExample("small-files.yaml", 92)
	require.NoError(t, err)
	_, err = loadExample("real-peak.yaml", 250)
	require.ErrorContains(t, err, "251 machines, but 250 hosts")
	p, err := loadExample("real-peak.yaml", 251)
	require.NoError(t, err)
	for index, name := range map[int]string{0: "lon-voter-0", 3: "lon-volume-0", 71: "lon-client-0", 121: "sof-voter-0", 250: "sel-client-5"} {
		require.Equal(t, name, p.inventory[index].getName())
	}
	connectionCounts := map[host]int{}
	for _, volume := range p.selectHosts(func(candidate host) bool { return candidate.role == roleVolume }) {
		for test := range tcpTestCount {
			for _, peer := range (&machine{plan: p, host: volume}).chooseTCPPeers(test) {
				require.Equal(t, test == tcpInsideSites, peer.site == volume.site)
				connectionCounts[peer]++
			}
		}
	}
	require.Len(t, connectionCounts, 153)
	for _, count := range connectionCounts {
		require.InEpsilon(t, tcpTestCount*tcpConnectionCount, count, 0.35)
	}
}
