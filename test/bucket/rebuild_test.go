package bucket_test

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/test/harness"
)

const archivePrefix = "archive-v1/1/"

// writerPool saves files at lon until each of its writers gets an error, or until stop.
type writerPool struct {
	writers   sync.WaitGroup
	isStopped atomic.Bool

	mutex        sync.Mutex
	acknowledged harness.Contents
}

func startWriters(t *testing.T, c cluster) *writerPool {
	require.NoError(t, os.Mkdir(c.GetPath("lon", "farm"), 0o755))
	pool := &writerPool{acknowledged: harness.Contents{}}
	for writer, size := range []int{inlineSize, inlineSize, inlineSize, inlineSize, frameSize, frameSize} {
		pool.writers.Go(func() {
			for index := 0; !pool.isStopped.Load(); index++ {
				path, data := fmt.Sprintf("farm/%d.%d", writer, index), coretest.GenerateData(size)
				if os.WriteFile(c.GetPath("lon", path+".tmp"), data, 0o644) != nil || os.Rename(c.GetPath("lon", path+".tmp"), c.GetPath("lon", path)) != nil {
					return
				}
				pool.mutex.Lock()
				pool.acknowledged[path] = data
				pool.mutex.Unlock()
			}
		})
	}
	t.Cleanup(func() {
		pool.isStopped.Store(true)
		pool.writers.Wait()
	})
	return pool
}

func (p *writerPool) countSaves() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.acknowledged)
}

func (p *writerPool) waitForMoreSaves(t *testing.T) {
	t.Helper()
	expectedCount := p.countSaves() + 30
	require.Eventually(t, func() bool { return p.countSaves() >= expectedCount }, harness.WaitTimeout, time.Millisecond)
}

func (c cluster) startNodes(t *testing.T) {
	t.Helper()
	for _, role := range []config.Role{config.RoleVolume, config.RoleMeta} {
		c.applyToNodes(t, "lon", role, func(name string) error { return c.Start(t.Context(), name) })
	}
}

func (c cluster) destroyAndRebuild(t *testing.T) {
	t.Helper()
	require.NoError(t, c.Kill(t.Context(), "lon"))
	require.NoError(t, c.WipeDisk("lon"))
	c.startNodes(t)
	c.rebuildSite(t)
}

func (c cluster) rebuildSite(t *testing.T) {
	t.Helper()
	c.waitForOutput(t, "run `shotfs site rebuild lon`", "status")
	require.Contains(t, c.Run(t, "site", "rebuild", "lon"), "Site lon is rebuilt")
	require.NoError(t, c.Start(t.Context(), "lon"))
}

func TestOnlySiteIsRebuiltFromTheBucket(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, "lon")
	files := c.WriteFiles(t, "lon", "shot", inlineSize, frameSize, largeSize)
	c.waitForOutput(t, "already has everything", "site", "rebuild", "lon")

	t.Run("after the loss of every disk under load", func(t *testing.T) {
		pool := startWriters(t, c)
		pool.waitForMoreSaves(t)
		leader, err := c.FindLeader(t.Context(), "lon")
		require.NoError(t, err)
		require.NoError(t, c.Kill(t.Context(), leader))
		pool.waitForMoreSaves(t)
		c.destroyAndRebuild(t)
		pool.writers.Wait()
		maps.Copy(files, pool.acknowledged)
		require.NoError(t, c.CheckContents("lon", files))
		c.waitForOutput(t, " 0 with problems", "fsck")
	})

	t.Run("after a rollback of the meta disks", func(t *testing.T) {
		require.NoError(t, c.Stop(t.Context(), "lon"))
		c.applyToNodes(t, "lon", config.RoleMeta, c.BackUpDisk)
		require.NoError(t, c.Start(t.Context(), "lon"))
		maps.Copy(files, c.WriteFiles(t, "lon", "shot", inlineSize, frameSize))
		require.NoError(t, c.Kill(t.Context(), "lon"))
		c.applyToNodes(t, "lon", config.RoleMeta, c.RestoreDisk)
		require.NoError(t, c.StartWithMetaFlags(t.Context(), "lon", "--restored"))
		require.NoError(t, c.CheckContents("lon", files))
	})

	t.Run("a long log is replaced by a checkpoint", func(t *testing.T) {
		c.requireNewCheckpoint(t, func() {
			maps.Copy(files, c.WriteFiles(t, "lon", "manifests", slices.Repeat([]int{12 << 10}, 520)...))
		})
	})

	t.Run("a checkpoint that lost a page is replaced", func(t *testing.T) {
		lostKey := c.listVersions(t, archivePrefix+"pages/")[0].Key
		c.requireNewCheckpoint(t, func() {
			require.NoError(t, c.client.RemoveObject(t.Context(), c.Config().Bucket.Name, lostKey, minio.RemoveObjectOptions{}))
		})
		require.Greater(t, len(c.listVersions(t, archivePrefix+"pages/")), 1)
	})

	t.Run("a lost log is replaced", func(t *testing.T) {
		c.requireNewCheckpoint(t, func() {
			require.NoError(t, c.Kill(t.Context(), "lon"))
			for _, segment := range c.listVersions(t, archivePrefix+"log/") {
				require.NoError(t, c.client.RemoveObject(t.Context(), c.Config().Bucket.Name, segment.Key, minio.RemoveObjectOptions{}))
			}
			require.NoError(t, c.Start(t.Context(), "lon"))
		})
	})

	t.Run("from a checkpoint, under a mount that keeps running", func(t *testing.T) {
		maps.Copy(files, c.WriteFiles(t, "lon", "later", inlineSize, frameSize))
		for _, role := range []config.Role{config.RoleMeta, config.RoleVolume} {
			c.applyToNodes(t, "lon", role, func(name string) error { return errors.Join(c.Kill(t.Context(), name), c.WipeDisk(name)) })
		}
		c.startNodes(t)
		c.rebuildSite(t)
		maps.Copy(files, c.WriteFiles(t, "lon", "last", inlineSize, frameSize))
		require.NoError(t, c.CheckContents("lon", files))
	})
}

// requireNewCheckpoint requires that cause makes a new checkpoint replace the present one and its log.
func (c cluster) requireNewCheckpoint(t *testing.T, cause func()) {
	t.Helper()
	checkpointKey, lastSegmentKey := c.listVersions(t, archivePrefix+"checkpoints/")[0].Key, c.listVersions(t, archivePrefix+"log/")[0].Key
	cause()
	c.applyPolicy(t, "match: /scratch/**, durability: site") // A change of the settings brings the next inspection forward.
	c.waitUntilEmpty(t, checkpointKey)
	c.waitUntilEmpty(t, lastSegmentKey)
	require.Len(t, c.listVersions(t, archivePrefix+"checkpoints/"), 1)
}

// startReplacement starts the nodes of lon a second time, with other addresses and empty disks.
func (c cluster) startReplacement(t *testing.T) cluster {
	t.Helper()
	directory := harness.CreateClusterDirectory(t)
	harness.RunProgram(t, "cp", "-a", c.Config().CertificateDirectory, c.Config().Bucket.CredentialsFile, directory)
	host, _, err := net.SplitHostPort(c.Config().Proxy.Address)
	require.NoError(t, err)
	replacer := strings.NewReplacer(c.Config().Bucket.Endpoint, c.Config().Bucket.Endpoint, host, transport.ChooseLoopbackHost())
	for _, name := range []string{"shotfs.yaml", "dev.yaml"} {
		content, err := os.ReadFile(filepath.Join(c.Directory(), name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(replacer.Replace(string(content))), 0o644))
	}
	opened, err := devcluster.Open(devcluster.Options{Directory: directory, Binary: harness.BuildBinary(t)})
	require.NoError(t, err)
	c.Cluster = &harness.Cluster{Cluster: opened}
	require.NoError(t, c.Start(t.Context(), "emulator"))
	c.startNodes(t)
	return c
}

func TestRebuildFencesASiteThatIsStillWriting(t *testing.T) {
	t.Parallel()
	previous := startCluster(t, shortenSaveTimeout, "lon")
	pool := startWriters(t, previous)
	pool.waitForMoreSaves(t)
	replacement := previous.startReplacement(t)
	pool.waitForMoreSaves(t) // Empty machines alone fence nothing.
	replacement.rebuildSite(t)
	pool.writers.Wait()
	require.NoError(t, replacement.CheckContents("lon", pool.acknowledged))

	require.NoError(t, previous.Kill(t.Context(), "lon"))
	previous.startNodes(t)
	previous.waitForOutput(t, "rebuilt from the bucket on other disks", "status")
	replacement.WriteFiles(t, "lon", "later", inlineSize, frameSize)
	replacement.waitForOutput(t, " 0 with problems", "fsck")
}

func TestRebuildRefusesAServiceWithoutConditionalWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, "lon")
	server := c.startFaultServer(t)
	files := c.WriteFiles(t, "lon", "shot", inlineSize)
	require.NoError(t, c.Kill(t.Context(), "lon"))
	require.NoError(t, c.WipeDisk("lon"))
	server.setFault(t, func(request *http.Request) s3Error {
		if bucketName, key, _ := strings.Cut(request.URL.Path[1:], "/"); request.Header.Get("If-None-Match") != "" {
			_ = c.client.RemoveObject(t.Context(), bucketName, key, minio.RemoveObjectOptions{})
		}
		return s3Error{}
	})
	c.startNodes(t)
	c.waitForOutput(t, "ignores If-None-Match", "site", "rebuild", "lon")
	server.clearFault()
	c.rebuildSite(t)
	require.NoError(t, c.CheckContents("lon", files))
}

func TestOnlySiteAcknowledgesNoSaveWithoutTheBucket(t *testing.T) {
	t.Parallel()
	c := startCluster(t, shortenSaveTimeout, "lon")
	c.applyPolicy(t, "match: /scratch/**, durability: site")
	files := c.WriteFiles(t, "lon", "shot", inlineSize, frameSize)
	require.NoError(t, c.Partition(t.Context(), "lon", "bucket"))
	require.ErrorIs(t, os.WriteFile(c.GetPath("lon", "first.json"), []byte("{}"), 0o644), syscall.EIO)
	require.ErrorIs(t, os.Rename(c.GetPath("lon", "shot"), c.GetPath("lon", "renamed")), syscall.EIO)
	maps.Copy(files, c.WriteFiles(t, "lon", "scratch", inlineSize, frameSize))
	require.NoError(t, c.CheckContents("lon", files))
	require.NoError(t, c.Heal(t.Context()))
	harness.WaitUntil(t, func() error { return os.WriteFile(c.GetPath("lon", "second.json"), []byte("{}"), 0o644) })
}

func TestArchiveFollowsMembershipAndResidency(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, "lon", "van")
	confined := c.WriteFiles(t, "lon", "heron", inlineSize)
	files := c.WriteFiles(t, "lon", "egret", inlineSize)
	require.Empty(t, c.listVersions(t, "archive-v1/"), "a site with a peer needs no archive")

	// Without van's volumes the rule cannot move the inline bytes.
	c.applyToNodes(t, "van", config.RoleVolume, func(name string) error { return c.Kill(t.Context(), name) })
	c.applyPolicy(t, "match: /heron/**, exclude_from: bucket")
	require.NoError(t, c.Kill(t.Context(), "van"))
	c.Run(t, "site", "retire", "van", "--heir", "lon", "--force")
	maps.Copy(files, c.WriteFiles(t, "lon", "egret/later", inlineSize))
	require.Len(t, c.SearchDisks(t, files, "bucket"), len(files))
	require.Empty(t, c.SearchDisks(t, confined, "bucket"))

	c.applyPolicy(t, "match: /scratch/**, durability: site")
	require.Eventually(t, func() bool {
		return len(c.SearchDisks(t, confined, "bucket")) > 0 && len(c.listVersions(t, archivePrefix+"pages/")) == 1
	}, harness.WaitTimeout, 50*time.Millisecond)
	maps.Copy(files, confined)
	c.destroyAndRebuild(t)
	require.NoError(t, c.CheckContents("lon", files))

	require.NoError(t, c.AddSite(t.Context(), "mum", harness.DefaultRoundTrip))
	c.Run(t, "site", "add", "mum")
	c.applyPolicy(t, "match: /**, exclude_from: bucket")
	c.waitForAlignment(t, "")
	require.Empty(t, c.SearchDisks(t, files, "bucket"))
}
