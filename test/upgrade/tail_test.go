package upgrade_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/test/harness"
)

// During the outage of one of two sites, the release acknowledges saves that only its tail in the bucket protects.

// listArchiveObjects returns the files of the bucket that match pattern in the archive of lon.
func listArchiveObjects(t *testing.T, c *harness.Cluster, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.Directory(), "data", config.BucketName, "objects", "*", "archive-v1/1", pattern))
	require.NoError(t, err)
	return paths
}

func waitForTailRemoval(t *testing.T, c *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if segments := listArchiveObjects(t, c, "tail/segment-*"); len(segments) > 0 {
			return fmt.Errorf("segments remain: %v", segments)
		}
		return nil
	})
}

func waitForCommand(t *testing.T, c *harness.Cluster, arguments ...string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if result := harness.RunCommand(t, c.NewCommand(t, arguments...)); result.ExitCode != 0 {
			return errors.New(result.Stdout + result.Stderr)
		}
		return nil
	})
}

// startTailCluster upgrades all but the meta node of writer, which then owns /WRITER.
func startTailCluster(t *testing.T, writer string) mixedCluster {
	t.Parallel()
	c := startReleaseCluster(t, harness.Version4Release, 1, 1, "lon", "van")
	require.NoError(t, os.Mkdir(c.GetPath(writer, writer), 0o755))
	for _, name := range listNodeNames(c.Cluster) {
		if name != writer+"-meta-1" {
			restartProcess(t, c.Cluster, name)
		}
	}
	waitForCommand(t, c.Cluster, "status", "--check")
	return c
}

// saveToTail cuts the link between the sites, and saves files at writer.
func (c mixedCluster) saveToTail(t *testing.T, writer string) harness.Contents {
	require.NoError(t, c.Partition(t.Context(), "lon", "van"))
	return c.WriteFiles(t, writer, writer+"/outage", 100, 1<<20)
}

func TestRetirementAdoptsAndFencesTheTailOfTheRelease(t *testing.T) {
	c := startTailCluster(t, "lon")
	files := c.saveToTail(t, "lon")
	require.NotEmpty(t, listArchiveObjects(t, c.Cluster, "tail/segment-*"))
	waitForCommand(t, c.Cluster, "site", "retire", "lon", "--heir", "van", "--force")
	require.NoError(t, c.CheckContents("van", files))
	require.Error(t, os.Rename(c.GetPath("lon", "lon/outage"), c.GetPath("lon", "lon/late")), "the retired site acknowledged a change")

	// The release repeats its last upload while it runs, and each term deletes the segments once.
	require.NoError(t, c.Stop(t.Context(), "lon-meta-1"))
	require.NoError(t, c.Stop(t.Context(), "van-meta-1"))
	require.NoError(t, c.Start(t.Context(), "van-meta-1"))
	waitForTailRemoval(t, c.Cluster)
	require.NotEmpty(t, listArchiveObjects(t, c.Cluster, "tail/fence-*"))
	require.NoError(t, c.Start(t.Context(), "lon-meta-1"))
	waitForLog(t, c.Cluster, "lon-meta-1", "fenced a site that is being retired") // It finds the fence that version 5 has added.
}

func TestRecoveryReadsTheTailOfTheRelease(t *testing.T) {
	c := startTailCluster(t, "lon")
	files := c.saveToTail(t, "lon")
	require.NoError(t, c.Kill(t.Context(), "lon"))
	require.NoError(t, c.WipeDisk("lon"))
	require.NoError(t, c.Heal(t.Context()))
	restartProcess(t, c.Cluster, "lon")
	requireContents(t, c.Cluster, files)
	waitForRaise(t, c.Cluster)
	waitForTailRemoval(t, c.Cluster)
}

func TestRollbackIsDetectedFromTheTailOfTheRelease(t *testing.T) {
	ctx, c := t.Context(), startTailCluster(t, "lon")
	require.NoError(t, c.Stop(ctx, "lon"))
	require.NoError(t, c.BackUpDisk("lon"))
	require.NoError(t, c.Start(ctx, "lon-volume-1"))
	restartProcess(t, c.release, "lon-meta-1")
	waitForCommand(t, c.Cluster, "status", "--check")
	restartProcess(t, c.Cluster, "lon-mount-1")
	files := c.saveToTail(t, "lon")
	require.NoError(t, c.Kill(ctx, "lon"))
	require.NoError(t, c.RestoreDisk("lon"))
	require.NoError(t, c.Heal(ctx))
	require.NoError(t, c.Start(ctx, "lon"))
	harness.WaitUntil(t, func() error { return c.CheckContents("van", files) })
}

func TestSyncAppliesARenameInTheTailOfTheRelease(t *testing.T) {
	c := startTailCluster(t, "lon")
	require.NoError(t, os.Mkdir(c.GetPath("lon", "lon/show"), 0o755))
	c.Run(t, "sync", c.GetPath("van"))
	require.NoError(t, os.Mkdir(c.GetPath("van", "lon/show/shot"), 0o755))
	c.Run(t, "owner", c.GetPath("van", "lon/show/shot"), "van")
	c.saveToTail(t, "lon")
	require.NoError(t, os.Rename(c.GetPath("lon", "lon/show"), c.GetPath("lon", "lon/renamed")))
	harness.RunCommand(t, c.NewCommand(t, "sync", c.GetPath("van", "lon/show/shot"))) // It may fail, because the path ceases to exist.
	require.DirExists(t, c.GetPath("van", "lon/renamed/shot"))
}

// van returns from a backup without its bucket, so only lon can find the saves.
func TestRaiseImportsTheTailOfTheRelease(t *testing.T) {
	ctx, c := t.Context(), startTailCluster(t, "van")
	require.NoError(t, c.Stop(ctx, "van-meta-1"))
	require.NoError(t, c.BackUpDisk("van-meta-1"))
	restartProcess(t, c.release, "van-meta-1")
	waitForCommand(t, c.Cluster, "status", "--check")
	files := c.saveToTail(t, "van")
	require.NoError(t, c.Kill(ctx, "van-meta-1"))
	require.NoError(t, c.RestoreDisk("van-meta-1"))
	require.NoError(t, c.Heal(ctx))
	require.NoError(t, c.Partition(ctx, "van", config.BucketName))
	require.NoError(t, c.Start(ctx, "van-meta-1"))
	waitForRaise(t, c.Cluster)
	require.NoError(t, c.Heal(ctx))
	harness.WaitUntil(t, func() error { return c.CheckContents("lon", files) })
}
