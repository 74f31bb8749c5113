package faults_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/harness"
)

const (
	foreignReason = "belongs to another namespace"
	behindReason  = "is behind the stamp of"
	// refusedSweepMessage in a volume's log proves that a sweep has found garbage, and kept it.
	refusedSweepMessage = "the meta nodes permit no deletion"
)

func startSingleSite(t *testing.T, hasBucket bool, rules ...string) cluster {
	return startCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon"), Configure: func(configuration *config.Cluster) {
		if !hasBucket {
			configuration.Bucket, configuration.Links = nil, nil
		}
	}}, rules...)
}

func (c cluster) listMetaNodes(sites ...string) []string { return c.listNodes(config.RoleMeta, sites) }

func (c cluster) applyToDisks(action func(string) error, targets ...string) {
	c.t.Helper()
	c.applyAction(func(_ context.Context, target string) error { return action(target) }, targets...)
}

func (c cluster) getProcess(name string) devcluster.Process {
	processes, err := c.FindProcesses(name)
	require.NoError(c.t, err)
	return processes[0]
}

// listMetaStatuses has nil for each meta node of siteName that does not answer.
func (c cluster) listMetaStatuses(siteName string) (statuses []*pb.MetaStatus) {
	c.t.Helper()
	endpoint, err := c.OpenAdminEndpoint()
	require.NoError(c.t, err)
	defer endpoint.Close()
	site, err := c.Config().FindSite(siteName)
	require.NoError(c.t, err)
	for _, probe := range monitor.ProbeNodes(c.t.Context(), endpoint, site) {
		if probe.Node.Role == config.RoleMeta {
			statuses = append(statuses, probe.Meta)
		}
	}
	return statuses
}

// waitForMetaStatus waits until check accepts the status of each meta node of siteName.
func (c cluster) waitForMetaStatus(siteName string, check func(*pb.MetaStatus) bool) {
	c.t.Helper()
	harness.WaitUntil(c.t, func() error {
		for index, status := range c.listMetaStatuses(siteName) {
			if status == nil || !check(status) {
				return fmt.Errorf("unexpected status of meta node %d of %s: %v", index+1, siteName, status)
			}
		}
		return nil
	})
}

// waitForMetaLeaderRefusal is waitForRefusal for a reason that only the leader knows.
func (c cluster) waitForMetaLeaderRefusal(site, reason string) {
	c.t.Helper()
	c.waitForMetaStatus(site, func(status *pb.MetaStatus) bool {
		require.False(c.t, status.GetReady(), "%s serves", status.GetNode())
		return status.GetLeader() != "" && (status.GetLeader() != status.GetNode() || strings.Contains(status.GetServingRefusal(), reason))
	})
}

// waitForRefusal requires that no meta node of site is ready until all give reason, in their status and their log.
func (c cluster) waitForRefusal(site, reason string) {
	c.t.Helper()
	c.waitForMetaStatus(site, func(status *pb.MetaStatus) bool {
		require.False(c.t, status.GetReady(), "%s serves", status.GetNode())
		return strings.Contains(status.GetServingRefusal(), reason)
	})
	c.waitForLog(reason, c.listMetaNodes(site)...)
}

func (c cluster) waitForConfirmation(site string) {
	c.t.Helper()
	c.waitForMetaStatus(site, func(status *pb.MetaStatus) bool { return status.GetStamps().GetDeletionRefusal() == "" })
}

// waitForLog waits until the log of any of names has message.
func (c cluster) waitForLog(message string, names ...string) {
	c.t.Helper()
	harness.WaitUntil(c.t, func() error {
		for _, name := range names {
			if content, err := os.ReadFile(c.getProcess(name).LogPath); err != nil || strings.Contains(string(content), message) {
				return err
			}
		}
		return fmt.Errorf("no log of %v has %q", names, message)
	})
}

// listStampPaths returns the stamp files of the site's volumes, and its stamp object.
func (c cluster) listStampPaths(siteName string) (paths []string) {
	for _, name := range c.listVolumes(siteName) {
		paths = append(paths, filepath.Join(c.getProcess(name).DataDirectory, "chunks", "stamp-v1"))
	}
	site, err := c.Config().FindSite(siteName)
	require.NoError(c.t, err)
	if bucket := c.Config().Bucket; bucket != nil {
		paths = append(paths, filepath.Join(c.getProcess(config.BucketName).DataDirectory, "objects", bucket.Name, "stamps-v1", fmt.Sprint(site.ID)))
	}
	return paths
}

// waitForStamps waits until the volumes of site have its present position, and the bucket its identity.
func (c cluster) waitForStamps(site string) {
	c.t.Helper()
	var applied core.Vector
	c.waitForMetaStatus(site, func(status *pb.MetaStatus) bool {
		applied = applied.Max(status.GetAppliedVector())
		return status.GetReady()
	})
	for index, path := range c.listStampPaths(site) {
		harness.WaitUntil(c.t, func() error {
			stamp := &pb.StoreStamp{}
			encoded, err := os.ReadFile(path)
			if err == nil {
				err = protojson.Unmarshal(encoded, stamp)
			}
			isBucket := index == len(c.listVolumes(site))
			if err == nil && (len(stamp.StreamIds) == 0 || !isBucket && !core.Vector(stamp.AppliedVector).Covers(applied)) {
				return fmt.Errorf("%s has the stamp %v, expected the vector %v", path, stamp, applied)
			}
			return err
		})
	}
}

// requireDeletionWorks needs the rule keep_versions: 0.
func (c cluster) requireDeletionWorks(site string) {
	c.t.Helper()
	files := c.WriteFiles(c.t, site, "temporary", frameSize)
	require.NoError(c.t, os.RemoveAll(c.GetPath(site, "temporary")))
	c.waitForDeletion(files, append(c.listVolumes(site), config.BucketName)...)
}

func (c cluster) startAndWait(targets ...string) {
	c.t.Helper()
	c.applyAction(c.Start, targets...)
	require.NoError(c.t, c.WaitUntilReady(c.t.Context()))
}

func TestSingleSiteOnEmptyMetaDirectories(t *testing.T) {
	c := startSingleSite(t, true, "match: /**, keep_versions: 0")
	metaNodes, volumes := c.listMetaNodes("lon"), c.listVolumes("lon")
	files := c.WriteFiles(t, "lon", "shot", shotSizes...)
	c.waitForStamps("lon")
	c.applyAction(c.Stop, "lon")
	c.applyToDisks(c.BackUpDisk, "lon")

	for _, flags := range [][]string{nil, {"--restored"}} {
		c.destroyDisks(metaNodes...)
		for _, name := range slices.Concat(volumes, metaNodes) {
			require.NoError(t, c.StartWithMetaFlags(t.Context(), name, flags...))
		}
		c.waitForRefusal("lon", foreignReason)
	}
	c.waitForCopies(files, 3, append(volumes, config.BucketName)...)

	c.destroyDisks("lon")
	c.applyAction(c.Start, slices.Concat(volumes, metaNodes)...)
	c.waitForRefusal("lon", "the bucket")

	c.applyAction(c.Stop, "lon")
	c.applyToDisks(c.RestoreDisk, slices.Concat(volumes, metaNodes)...) // The mount's cache stays empty.
	c.startAndWait("lon")
	c.requireDeletionWorks("lon")
	c.requireTree("lon", files)
	c.Run(t, "fsck")
}

func TestWrongMetaDirectoriesWhilePeersAreDown(t *testing.T) {
	c := startCluster(t, devcluster.Options{}, "match: /**, keep_versions: 0, place_on: bucket")
	metaNodes := c.listMetaNodes("van")
	files := c.WriteFiles(t, "van", "shot", frameSize, frameSize)
	c.applyAction(c.Pause, metaNodes...)
	c.applyToDisks(c.BackUpDisk, metaNodes...)
	c.applyAction(c.Resume, metaNodes...)

	for reason, replaceDisk := range map[string]func(string) error{behindReason: c.RestoreDisk, foreignReason: c.WipeDisk} {
		maps.Copy(files, c.WriteFiles(t, "van", "shot", frameSize, frameSize, frameSize))
		c.waitForAlignment("van")
		c.waitForStamps("van")
		c.applyAction(c.Kill, append([]string{"lon", "mum"}, metaNodes...)...)
		c.applyToDisks(replaceDisk, metaNodes...)
		c.applyAction(c.Start, metaNodes...)
		c.waitForRefusal("van", reason)

		// The mount has kept running. Its read must wait for the recovery, or fail with EIO.
		readResult := make(chan error, 1)
		go func() { readResult <- c.CheckContents("van", files) }()
		c.startAndWait(devcluster.AllProcesses)
		if err := <-readResult; err != nil {
			require.ErrorIs(t, err, syscall.EIO)
		}
		harness.WaitUntil(t, c.newRead("van", "shot/0.exr"))
		c.requireTree("van", files)
	}
	c.requireDeletionWorks("van")
	c.Run(t, "fsck")
}

// Each site can reach all its peers, and they confirm that there is nothing to recover.
func TestEverySiteOnEmptyMetaDirectories(t *testing.T) {
	c := startCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van")})
	metaNodes := c.listMetaNodes("lon", "van")
	files := c.WriteFiles(t, "van", "shot", smallSize, frameSize)
	c.waitForStamps("lon")
	c.waitForStamps("van")
	c.applyAction(c.Kill, metaNodes...)
	c.applyToDisks(c.BackUpDisk, metaNodes...)
	c.applyToDisks(c.WipeDisk, metaNodes...)
	for _, name := range metaNodes {
		require.NoError(t, c.StartWithMetaFlags(t.Context(), name, "--restored"))
	}
	c.waitForRefusal("lon", foreignReason)
	c.waitForRefusal("van", foreignReason)

	c.applyAction(c.Kill, "lon", "van")
	c.applyToDisks(c.RestoreDisk, metaNodes...)
	c.startAndWait(devcluster.AllProcesses)
	c.requireTree("lon", files)
}

func TestRollbackWithNothingToRecoverFromNeedsConsent(t *testing.T) {
	c := startSingleSite(t, false, "match: /**, durability: site")
	metaNodes := c.listMetaNodes("lon")
	kept := c.WriteFiles(t, "lon", "shot", frameSize)
	c.applyAction(c.Stop, "lon")
	c.applyToDisks(c.BackUpDisk, metaNodes...)
	c.startAndWait("lon")
	lost := harness.Contents{}
	for round := range 2 { // The second restore finds stamps of a later epoch.
		maps.Copy(lost, c.WriteFiles(t, "lon", fmt.Sprint("later-", round), frameSize))
		c.waitForStamps("lon")
		c.applyAction(c.Stop, append([]string{"lon-mount-1"}, metaNodes...)...)
		c.applyToDisks(c.RestoreDisk, metaNodes...)
		c.applyAction(c.Start, metaNodes...)
		c.waitForRefusal("lon", behindReason)

		c.applyAction(c.Stop, metaNodes...)
		require.NoError(t, c.StartWithMetaFlags(t.Context(), "lon", "--restored"))
		c.requireTree("lon", kept)
	}
	c.waitForDeletion(lost, c.listVolumes("lon")...)
}

// Apart from their stamps, the stores have the format of builds that kept none.
func TestUnstampedStoresAreAdoptedOnlyByTheirNamespace(t *testing.T) {
	c := startCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van")}, "match: /**, keep_versions: 0, place_on: [van, bucket]")
	metaNodes, volumes := c.listMetaNodes("lon", "van"), c.listVolumes("lon", "van")
	stores := append(c.listVolumes("lon", "van"), config.BucketName)
	files := c.WriteFiles(t, "lon", "shot", shotSizes...)
	c.waitForAlignment("lon")
	c.applyAction(c.Stop, "lon", "van")
	for _, path := range slices.Concat(c.listStampPaths("lon"), c.listStampPaths("van")) {
		require.NoError(t, os.RemoveAll(path))
	}
	c.applyToDisks(c.BackUpDisk, metaNodes...)
	c.applyToDisks(c.WipeDisk, metaNodes...)
	c.applyAction(c.Start, slices.Concat(volumes, metaNodes)...)
	c.waitForRefusal("lon", foreignReason)

	c.applyAction(c.Stop, metaNodes...)
	for _, name := range metaNodes {
		require.NoError(t, c.StartWithMetaFlags(t.Context(), name, "--restored"))
	}
	c.waitForRefusal("lon", foreignReason)

	// On other stores the recovery ends. The empty namespace then counts the lease that wrote files as ended.
	c.applyAction(c.Stop, slices.Concat(metaNodes, stores)...)
	c.applyToDisks(c.BackUpDisk, stores...)
	c.applyToDisks(c.WipeDisk, stores...)
	c.startAndWait(devcluster.AllProcesses)
	c.applyAction(c.Stop, "lon", "van", config.BucketName)
	c.applyToDisks(c.RestoreDisk, stores...)
	c.startAndWait(devcluster.AllProcesses)
	c.WriteFiles(t, "lon", "other", slices.Repeat(shotSizes, 2)...)
	c.applyAction(c.Stop, volumes...) // The namespace now knows most chunks, but a restart takes no new sample.
	c.applyAction(c.Start, volumes...)
	c.waitForMetaStatus("lon", func(status *pb.MetaStatus) bool {
		return len(status.GetStamps().GetStoreRefusals()) == len(c.listStampPaths("lon"))
	})
	for _, volume := range c.listVolumes("lon") {
		require.NoError(t, os.Truncate(c.getProcess(volume).LogPath, 0))
		c.waitForLog(refusedSweepMessage+": the namespace does not know the chunks", volume)
	}
	c.waitForCopies(files, 3, stores...)

	c.applyAction(c.Stop, "lon", "van")
	c.applyToDisks(c.RestoreDisk, metaNodes...)
	c.startAndWait(devcluster.AllProcesses)
	c.waitForStamps("lon")
	c.requireDeletionWorks("lon")
	c.requireTree("van", files)
	c.Run(t, "fsck")
}

func TestUnreachableStampOrPeerBlocksDeletionButNotServing(t *testing.T) {
	c := startCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van")}, "match: /**, keep_versions: 0")
	superseded := c.WriteFiles(t, "lon", "shot", frameSize)
	c.applyAction(c.Stop, "lon", config.BucketName)
	c.startAndWait("lon")
	c.waitForMetaStatus("lon", func(status *pb.MetaStatus) bool {
		return strings.Contains(status.GetStamps().GetDeletionRefusal(), "the stamp of the bucket has not been read")
	})
	c.requireContents("lon", superseded)
	current := c.WriteFiles(t, "lon", "shot", frameSize)
	c.waitForLog(refusedSweepMessage, c.listMetaNodes("lon")...)
	c.waitForCopies(superseded, 2, c.listVolumes("lon")...)

	// The stamps are only a lower bound, so they permit nothing without the peer.
	c.applyAction(c.Stop, "lon", "van")
	c.startAndWait(config.BucketName, "lon")
	c.waitForMetaStatus("lon", func(status *pb.MetaStatus) bool {
		return status.GetReady() && strings.Contains(status.GetStamps().GetDeletionRefusal(), "site van is unreachable")
	})
	c.waitForCopies(superseded, 2, c.listVolumes("lon")...)

	c.startAndWait("van")
	c.waitForDeletion(superseded, c.listVolumes("lon")...)

	// The confirmation outlives the leader.
	leader, err := c.FindLeader(t.Context(), "lon")
	require.NoError(t, err)
	c.waitForConfirmation("lon")
	c.applyAction(c.Kill, config.BucketName, leader)
	require.NoError(t, os.RemoveAll(c.GetPath("lon", "shot")))
	c.waitForDeletion(current, c.listVolumes("lon")...)
}

func TestOneForeignVolumeKeepsItsChunksAndDoesNotStopTheSite(t *testing.T) {
	c := startSingleSite(t, false, "match: /**, durability: site")
	const volume = "lon-volume-1"
	foreign := c.WriteFiles(t, "lon", "shot", shotSizes...)
	c.waitForStamps("lon")
	c.applyAction(c.Stop, "lon")
	c.applyToDisks(c.BackUpDisk, volume)
	expected := c.SearchDisks(t, foreign, volume)
	c.applyToDisks(c.WipeDisk, "lon")
	require.NoError(t, c.StartWithMetaFlags(t.Context(), "lon", "--restored")) // The lease that wrote foreign now counts as ended.
	c.waitForConfirmation("lon")

	c.applyAction(c.Stop, volume)
	c.applyToDisks(c.RestoreDisk, volume)
	c.applyAction(c.Start, volume)
	c.waitForLog(refusedSweepMessage+": the store "+foreignReason, volume)
	c.waitForMetaStatus("lon", func(status *pb.MetaStatus) bool {
		return status.GetReady() && len(status.GetStamps().GetStoreRefusals()) == 1
	})
	require.Equal(t, expected, c.SearchDisks(t, foreign, volume))
}

// The empty namespace has only the founding sites as members, so it knows none of its peers.
func TestFoundingSiteOnEmptyMetaDirectoriesRecoversFromAnAddedSite(t *testing.T) {
	c := startSingleSite(t, true)
	files := c.WriteFiles(t, "lon", "before", smallSize, frameSize)
	require.NoError(t, c.AddSite(t.Context(), "van", harness.DefaultRoundTrip))
	c.Run(t, "site", "add", "van")
	c.startAndWait("van")
	maps.Copy(files, c.WriteFiles(t, "lon", "after", smallSize, frameSize))
	c.waitForStamps("lon")
	c.applyAction(c.Stop, "lon")
	c.applyToDisks(c.WipeDisk, c.listMetaNodes("lon")...)
	c.startAndWait("lon")
	c.requireTree("lon", files)
	c.requireDelivery(c.WriteFiles(t, "lon", "recovered", frameSize), "van")
}
