package faults_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/harness"
)

// refusalDuration outlasts the time for which a leader waits for silent stores and peers.
const refusalDuration = 4 * time.Second

// diskSet is a directory with a copy of the data directory of each server of lon, or "" for empty disks.
type diskSet string

func (c cluster) listServers(site string) []string {
	return slices.Concat(c.listVolumes(site), c.listMetaNodes(site))
}

func (c cluster) stopAndCopyDisks() diskSet {
	c.waitForStamps("lon")
	for _, name := range c.listMetaNodes("lon") {
		harness.WaitUntil(c.t, func() error {
			_, err := os.Stat(filepath.Join(c.getProcess(name).DataDirectory, "group", "cluster-id"))
			return err
		})
	}
	c.applyAction(c.Stop, "lon")
	directory := c.t.TempDir()
	for _, name := range c.listServers("lon") {
		harness.RunProgram(c.t, "cp", "-a", c.getProcess(name).DataDirectory, filepath.Join(directory, name))
	}
	return diskSet(directory)
}

func (c cluster) startOnDisks(metaDisks, volumeDisks diskSet, flags ...string) {
	c.destroyDisks("lon")
	for _, name := range c.listServers("lon") {
		disks := metaDisks
		if slices.Contains(c.listVolumes("lon"), name) {
			disks = volumeDisks
		}
		if disks != "" {
			harness.RunProgram(c.t, "cp", "-aT", filepath.Join(string(disks), name), c.getProcess(name).DataDirectory)
		}
		require.NoError(c.t, c.StartWithMetaFlags(c.t.Context(), name, flags...))
	}
}

func (c cluster) requireNoService(site string) {
	c.t.Helper()
	for deadline := time.Now().Add(refusalDuration); time.Now().Before(deadline); time.Sleep(refusalDuration / 20) {
		for _, status := range c.listMetaStatuses(site) {
			require.False(c.t, status.GetReady(), "%s serves", status.GetNode())
		}
	}
}

// recoverSite follows the manual: a site with peers recovers by itself, and the only site is rebuilt unless it does.
func (c cluster) recoverSite() {
	if len(c.Config().Sites) == 1 {
		harness.WaitUntil(c.t, func() error {
			result := harness.RunCommand(c.t, c.NewCommand(c.t, "site", "rebuild", "lon"))
			if !slices.ContainsFunc(c.listMetaStatuses("lon"), (*pb.MetaStatus).GetReady) {
				return fmt.Errorf("lon does not serve after `site rebuild`: %+v", result)
			}
			return nil
		})
	}
	c.startAndWait("lon")
}

// diskRow names the meta disks and the volumes' disks, followed by the flags of the meta nodes.
type diskRow []string

// isPowerLoss reports whether the site may serve at once.
func (r diskRow) isPowerLoss() bool {
	return len(r) == 2 && r[0] == "current" && (r[1] == "current" || r[1] == "old")
}

// listOtherDiskRows returns the combinations that rows lacks. Old meta disks with old
// volumes need --restored, because no input distinguishes them from a power loss.
func listOtherDiskRows(rows []diskRow) (otherRows []diskRow) {
	kinds := []string{"current", "old", "empty", "foreign"}
	for _, metaKind := range kinds {
		for _, volumeKind := range kinds {
			for _, row := range []diskRow{{metaKind, volumeKind}, {metaKind, volumeKind, "--restored"}} {
				isEqual := func(other diskRow) bool { return slices.Equal(row, other) }
				if !slices.ContainsFunc(rows, isEqual) && !isEqual(diskRow{"old", "old"}) {
					otherRows = append(otherRows, row)
				}
			}
		}
	}
	return otherRows
}

// Ten combinations run with one, two and three sites, and each of the others with one of those.
func TestWrongDisksNeitherServeNorDelete(t *testing.T) {
	t.Parallel()
	commonRows := []diskRow{
		{"foreign", "current", "--restored"},
		{"foreign", "foreign"},
		{"current", "foreign"},
		{"empty", "foreign", "--restored"},
		{"current", "empty"},
		{"old", "old", "--restored"},
		{"old", "current"},
		{"old", "empty"},
		{"empty", "current", "--restored"},
		{"empty", "empty"},
	}
	topologies := [][]string{{"lon"}, {"lon", "van"}, {"lon", "van", "mum"}}
	otherRows := make([][]diskRow, len(topologies))
	for index, row := range listOtherDiskRows(commonRows) {
		otherRows[index%len(topologies)] = append(otherRows[index%len(topologies)], row)
	}
	for index, sites := range topologies {
		t.Run(fmt.Sprint(len(sites), " sites"), func(t *testing.T) { checkDiskRows(t, sites, commonRows) })
		t.Run(fmt.Sprint(len(sites), " sites, other rows"), func(t *testing.T) { checkDiskRows(t, sites, otherRows[index]) })
	}
}

// checkDiskRows starts lon on each of rows without its peers and the bucket, and then lets it reach them.
func checkDiskRows(t *testing.T, sites []string, rows []diskRow) {
	options := devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, sites...)}
	other := startCluster(t, options)
	other.WriteFiles(t, "lon", "foreign", smallSize, frameSize)
	disks := map[string]diskSet{"foreign": other.stopAndCopyDisks(), "empty": ""}
	other.applyAction(other.Stop, devcluster.AllProcesses)

	c := cluster{harness.StartCluster(t, options), t}
	files := c.WriteFiles(t, "lon", "shot", smallSize, frameSize)
	disks["old"] = c.stopAndCopyDisks()
	c.startAndWait("lon")
	maps.Copy(files, c.WriteFiles(t, "lon", "shot", smallSize, frameSize, frameSize))
	disks["current"] = c.stopAndCopyDisks()

	for _, row := range rows {
		t.Log("starting on", row)
		c.cutLink("lon", devcluster.Others)
		c.startOnDisks(disks[row[0]], disks[row[1]], row[2:]...)
		if !row.isPowerLoss() {
			c.requireNoService("lon")
		}
		require.NoError(t, c.Heal(t.Context()))
		if slices.Contains(row, "foreign") {
			c.requireNoService("lon")
			require.NotZero(t, harness.RunCommand(t, c.NewCommand(t, "status", "--check")).ExitCode)
		} else {
			c.recoverSite()
			c.requireTree("lon", files)
		}
	}
	c.startOnDisks(disks["current"], disks["current"])
	c.recoverSite()
	for _, site := range sites {
		c.requireTree(site, files)
	}
}

func TestRecoveryGivesUpOfflineSavesOnlyWithConsent(t *testing.T) {
	c := startCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van")})
	files := c.WriteFiles(t, "lon", "shot", frameSize)
	c.waitForStamps("lon")
	c.cutLink("lon", devcluster.Others)
	c.runUntilSuccess("site", "offline", "lon")
	c.WriteFiles(t, "lon", "offline", frameSize)
	current := c.stopAndCopyDisks()
	require.NoError(t, c.Heal(t.Context()))
	c.startOnDisks("", current)
	c.waitForMetaLeaderRefusal("lon", "with --restored to give up the saves")
	c.startOnDisks("", current, "--restored")
	c.startAndWait("lon")
	c.requireTree("lon", files)
}

// The backup still lists van, and the bucket has what lon saved after retiring it.
func TestBackupFromBeforeARetirementIsNotPreferredToTheArchive(t *testing.T) {
	c := startCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van")})
	c.WriteFiles(t, "lon", "shot", smallSize)
	old := c.stopAndCopyDisks()
	c.startAndWait("lon")
	c.destroyDisks("van")
	c.Run(t, "site", "retire", "van", "--heir", "lon", "--force")
	files := c.WriteFiles(t, "lon", "shot", smallSize, frameSize)
	c.startOnDisks(old, "")
	c.requireNoService("lon")
	c.startOnDisks(old, "", "--restored")
	c.runUntilSuccess("site", "retire", "van", "--heir", "lon", "--force")
	c.startAndWait("lon")
	c.requireTree("lon", files)
}

func TestBackupFromBeforeALostSiteWasAddedServesOnceThatIsRetired(t *testing.T) {
	c := startSingleSite(t, false)
	files := c.WriteFiles(t, "lon", "shot", smallSize)
	old := c.stopAndCopyDisks()
	c.startAndWait("lon")
	require.NoError(t, c.AddSite(t.Context(), "van", harness.DefaultRoundTrip))
	c.Run(t, "site", "add", "van")
	current := c.stopAndCopyDisks()
	c.destroyDisks("van")
	c.startOnDisks(old, current, "--restored")
	c.waitForMetaLeaderRefusal("lon", "run `shotfs site retire van`")
	c.Run(t, "site", "retire", "van", "--heir", "lon", "--force")
	c.startAndWait("lon")
	c.requireTree("lon", files)
}

func (c cluster) runUntilSuccess(arguments ...string) {
	c.t.Helper()
	harness.WaitUntil(c.t, func() error {
		if result := harness.RunCommand(c.t, c.NewCommand(c.t, arguments...)); result.ExitCode != 0 {
			return fmt.Errorf("%v failed: %+v", arguments, result)
		}
		return nil
	})
}

func TestRestoredFlagDoesNotCoverALaterLoss(t *testing.T) {
	c := startSingleSite(t, false, "match: /**, durability: site")
	c.WriteFiles(t, "lon", "shot", frameSize)
	old := c.stopAndCopyDisks()
	// Two recoveries give the disk of one volume an epoch that a single restore of the backup does not reach.
	later := old
	for range 2 {
		c.startOnDisks(later, later, "--restored")
		c.startAndWait("lon")
		c.WriteFiles(t, "lon", "later", frameSize)
		later = c.stopAndCopyDisks()
	}
	for _, name := range c.listMetaNodes("lon") {
		require.NoError(t, os.Truncate(c.getProcess(name).LogPath, 0))
	}
	c.startOnDisks(old, old, "--restored")
	c.startAndWait("lon")
	for _, name := range c.listMetaNodes("lon") {
		c.waitForLog("the consent to lose records has expired", name)
	}

	volume := c.listVolumes("lon")[0]
	c.destroyDisks(volume)
	harness.RunProgram(t, "cp", "-aT", filepath.Join(string(later), volume), c.getProcess(volume).DataDirectory)
	require.NoError(t, c.StartWithMetaFlags(t.Context(), volume))
	c.waitForMetaStatus("lon", func(status *pb.MetaStatus) bool { return strings.Contains(status.GetServingRefusal(), behindReason) })
	c.requireNoService("lon")
}
