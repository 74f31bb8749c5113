package bucket_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/test/harness"
)

const archiveRule = "match: /show/**, place_on: bucket, evict_origin: true"

func declareMultiSite(draft *config.Cluster) { draft.Bucket.Redundancy = config.RedundancyMultiSite }

type usage struct{ Files, Bytes int }

type diskUsage struct {
	Unprotected, Archived usage
	Locations             []struct{ Location string }
}

func (c cluster) getUsage(t *testing.T, path string) (report diskUsage) {
	t.Helper()
	c.RunJSON(t, &report, "du", c.GetPath("lon", path))
	return report
}

// waitUntilArchived also waits for deleted files, which `wait` leaves out.
func (c cluster) waitUntilArchived(t *testing.T, path string) {
	t.Helper()
	c.waitForAlignment(t, path)
	harness.WaitUntil(t, func() error {
		if report := c.getUsage(t, path); len(report.Locations) != 1 || report.Locations[0].Location != "bucket" || report.Unprotected.Files > 0 {
			return fmt.Errorf("%s has usage %+v, expected only the bucket", path, report)
		}
		return nil
	})
}

// waitUntilVolumesAreEmpty waits until no volume of sites has a durable copy.
func (c cluster) waitUntilVolumesAreEmpty(t *testing.T, sites ...string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		for _, process := range c.ListProcesses() {
			if process.Role == config.RoleVolume && slices.Contains(sites, process.Site) {
				if count, err := process.ReadMetric(t.Context(), "shotfs_volume_chunks"); err != nil || count > 0 {
					return errors.Join(err, fmt.Errorf("%s stores %v copies", process.Name, count))
				}
			}
		}
		return nil
	})
}

func (c cluster) waitUntilBucketIsReachable(t *testing.T, siteName string) {
	t.Helper()
	site, err := c.Config().FindSite(siteName)
	require.NoError(t, err)
	endpoint, err := c.OpenAdminEndpoint()
	require.NoError(t, err)
	defer endpoint.Close()
	harness.WaitUntil(t, func() error {
		for _, node := range c.Config().ListNodes(site.ID, config.RoleVolume) {
			status := monitor.ProbeNode(t.Context(), endpoint, node).Volume
			if !core.LocationSet(status.GetReachableLocations()).Contains(core.LocationBucket) || status.GetBucketError() != "" {
				return fmt.Errorf("%s does not reach the bucket", node.Name)
			}
		}
		return nil
	})
}

func (c cluster) editFile(t *testing.T, path string, flag int, data []byte) {
	t.Helper()
	file, err := os.OpenFile(c.GetPath("lon", path), os.O_WRONLY|flag, 0)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestBucketOnlyRuleEmptiesTheSitesAndKeepsEveryVersion(t *testing.T) {
	t.Parallel()
	sites := []string{"lon", "van", "mum"}
	c := startCluster(t, declareMultiSite, sites...)
	c.applyPolicy(t, "match: /show/unretained/**, keep_versions: 0")
	files := c.WriteFiles(t, "van", "show", inlineSize, largeSize, frameSize, frameSize)
	firstVersion := files["show/2.exr"]
	for path, data := range c.WriteFiles(t, "van", "show/unretained", frameSize, frameSize) {
		files[strings.Replace(path, "show/", "show/.snapshots/final/", 1)] = data
	}
	c.Run(t, "snapshot", "create", c.GetPath("van", "show"), "final")
	require.NoError(t, os.Remove(c.GetPath("van", "show/unretained/0.exr")))
	for _, path := range []string{"show/2.exr", "show/unretained/1.exr"} {
		files[path] = coretest.GenerateData(frameSize)
		require.NoError(t, os.WriteFile(c.GetPath("van", path), files[path], 0o644))
	}
	require.NoError(t, os.Link(c.GetPath("van", "show/3.exr"), c.GetPath("van", "link.exr")))
	c.Run(t, "cp", c.GetPath("van", "show/1.exr"), c.GetPath("van", "clone.exr"))
	c.Run(t, "sync", c.GetPath("lon"))

	c.applyPolicy(t, archiveRule)
	c.waitUntilArchived(t, "show")
	require.Equal(t, []string{"bucket"}, c.listInstances(t, "link.exr"))
	require.Contains(t, c.listInstances(t, "clone.exr"), "van")
	require.NoError(t, c.CheckContents("lon", harness.Contents{"clone.exr": files["show/1.exr"]}))
	c.applyPolicy(t, archiveRule, "match: /clone.exr, place_on: bucket, evict_origin: true")
	c.waitUntilVolumesAreEmpty(t, sites...)
	c.waitForOutput(t, "Unprotected: 0 ", "status", "--check")
	c.Run(t, "fsck")

	// A cache could hide an outage, so these files have not been read at mum.
	require.NoError(t, c.Kill(t.Context(), config.BucketName))
	_, err := os.ReadFile(c.GetPath("mum", "show/1.exr"))
	require.ErrorIs(t, err, syscall.EIO)
	require.NoError(t, os.Rename(c.GetPath("mum", "show/3.exr"), c.GetPath("mum", "show/renamed.exr")))
	files["show/renamed.exr"] = files["show/3.exr"]
	delete(files, "show/3.exr")
	require.NoError(t, c.Start(t.Context(), config.BucketName))
	harness.WaitUntil(t, func() error { return c.CheckContents("mum", files) })
	c.waitUntilBucketIsReachable(t, "lon") // Until then, an edit may upload the chunks that it keeps again.

	require.NoError(t, c.Kill(t.Context(), "van"))
	c.Run(t, "site", "retire", "van", "--heir", "lon", "--force")
	objectCount := len(c.listVersions(t, "chunks-v2/"))
	c.editFile(t, "show/1.exr", 0, []byte("header"))
	c.editFile(t, "show/1.exr", os.O_APPEND, []byte("trailer"))
	files["show/1.exr"] = slices.Concat([]byte("header"), files["show/1.exr"][len("header"):], []byte("trailer"))
	c.Run(t, "restore", c.GetPath("lon", "show/2.exr"))
	files["show/2.exr"] = firstVersion
	c.waitUntilArchived(t, "show")
	harness.WaitUntil(t, func() error { // Verifications leave temporary objects for a moment.
		if count := len(c.listVersions(t, "chunks-v2/")); count != objectCount+2 {
			return fmt.Errorf("the bucket has %d objects, expected %d and the two chunks that changed", count, objectCount)
		}
		return nil
	})

	c.applyPolicy(t, archiveRule, "match: /show/1.exr, place_on: mum", "match: /show/unretained/**, exclude_from: bucket")
	c.waitForAlignment(t, "show")
	require.ElementsMatch(t, []string{"mum", "bucket"}, c.listInstances(t, "show/1.exr"))
	require.ElementsMatch(t, []string{"lon", "mum"}, c.listInstances(t, "show/unretained/1.exr"))
	c.applyPolicy(t)
	c.waitForAlignment(t, "")
	require.Len(t, c.listInstances(t, "show/renamed.exr"), 2)
	require.NoError(t, c.CheckContents("lon", files))
	c.Run(t, "fsck")
}

func TestBucketOnlyRuleFollowsTheDeclarationsOfAllSites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, "lon", "van")
	original, err := os.ReadFile(c.ConfigPath())
	require.NoError(t, err)
	vanConfigPath := filepath.Join(c.Directory(), "van.yaml")
	require.NoError(t, os.WriteFile(vanConfigPath, original, 0o644))
	c.applyToNodes(t, "van", config.RoleMeta, func(name string) error {
		return errors.Join(c.Stop(t.Context(), name), c.StartWithMetaFlags(t.Context(), name, "--config", vanConfigPath))
	})
	require.NoError(t, c.WaitUntilReady(t.Context()))
	copyConfigToVan := func() {
		content, err := os.ReadFile(c.ConfigPath())
		require.NoError(t, errors.Join(err, os.WriteFile(vanConfigPath, content, 0o644)))
	}
	files := c.WriteFiles(t, "lon", "show", frameSize)
	require.Contains(t, c.Run(t, "policy", "plan", harness.WritePolicy(t, archiveRule)), "not declared `redundancy: multi_site`")
	c.applyPolicy(t, archiveRule)
	c.waitForAlignment(t, "show")
	require.Len(t, c.listInstances(t, "show/0.exr"), 2)
	require.Contains(t, c.Run(t, "where", c.GetPath("lon", "show/0.exr")), "the bucket is not multi_site")

	require.NoError(t, c.UpdateConfig(declareMultiSite))
	c.waitForOutput(t, "van has not", "wait", c.GetPath("lon", "show"), "--timeout", "1s")
	require.Len(t, c.listInstances(t, "show/0.exr"), 2)

	copyConfigToVan()
	c.waitUntilArchived(t, "show")

	require.NoError(t, c.UpdateConfig(func(draft *config.Cluster) { draft.Bucket.Redundancy = "" }))
	copyConfigToVan()
	harness.WaitUntil(t, func() error {
		if instances := c.listInstances(t, "show/0.exr"); len(instances) < 2 {
			return fmt.Errorf("the instances are %v, expected a site too", instances)
		}
		return nil
	})
	require.NoError(t, c.CheckContents("van", files))
}

// corruptObjects changes a byte of every chunk's object on the bucket's disk.
func (c cluster) corruptObjects(t *testing.T) (originals map[string][]byte) {
	t.Helper()
	processes, err := c.FindProcesses(config.BucketName)
	require.NoError(t, err)
	originals = map[string][]byte{}
	for _, object := range c.listVersions(t, "chunks-v2/") {
		path := filepath.Join(processes[0].DataDirectory, "objects", c.Config().Bucket.Name, object.Key)
		originals[path], err = os.ReadFile(path)
		require.NoError(t, err)
		corrupt := bytes.Clone(originals[path])
		corrupt[0] ^= 1
		require.NoError(t, os.WriteFile(path, corrupt, 0))
	}
	return originals
}

func TestBucketOnlyRuleTrustsOnlyVerifiedObjects(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(draft *config.Cluster) {
		declareMultiSite(draft)
		draft.Bucket.StorageClass = "STANDARD_IA"
	}, "lon")
	faults := c.startFaultServer(t)
	var classifiedCount atomic.Int64
	faults.setFault(t, func(request *http.Request) s3Error {
		if request.Header.Get("X-Amz-Storage-Class") == "STANDARD_IA" {
			classifiedCount.Add(1)
		}
		return s3Error{}
	})
	files := c.WriteFiles(t, "lon", "show", frameSize)
	require.EqualValues(t, 1, classifiedCount.Load(), "only the chunk has the storage class")
	c.corruptObjects(t)
	faults.setFault(t, failReads("/chunks-v2/", slowDown))
	c.applyPolicy(t, archiveRule)
	c.waitForOutput(t, "cannot align /show/0.exr", "status")
	require.Len(t, c.listInstances(t, "show/0.exr"), 2)

	faults.clearFault()
	c.waitUntilArchived(t, "show")
	c.waitUntilVolumesAreEmpty(t, "lon")
	c.Run(t, "fsck") // The corrupt object was replaced first.

	// An object with the original metadata and other bytes is found without a download.
	key := c.listVersions(t, "chunks-v2/")[0].Key
	original, err := c.client.StatObject(t.Context(), c.Config().Bucket.Name, key, minio.StatObjectOptions{})
	require.NoError(t, err)
	putObject := func(data []byte) {
		metadata := maps.Clone(original.UserMetadata)
		metadata[minio.ChecksumCRC32C.Key()] = minio.ChecksumCRC32C.ChecksumBytes(data).Encoded()
		options := minio.PutObjectOptions{UserMetadata: metadata, DisableContentSha256: true}
		_, err := minio.Core{Client: c.client}.PutObject(t.Context(), c.Config().Bucket.Name, key, bytes.NewReader(data), frameSize, "", "", options)
		require.NoError(t, err)
	}
	require.True(t, c.isConfirmed(t, "show/0.exr"))
	putObject(coretest.GenerateData(frameSize))
	require.False(t, c.isConfirmed(t, "show/0.exr"))

	require.NoError(t, c.client.RemoveObject(t.Context(), c.Config().Bucket.Name, key, minio.RemoveObjectOptions{}))
	require.NoError(t, c.UpdateConfig(func(draft *config.Cluster) { draft.AuditInterval = config.Duration(time.Second) }))
	c.waitForOutput(t, "the bucket has lost the only copy", "status")
	c.waitForOutput(t, "no intact copy was found", "fsck")
	c.waitForOutput(t, "audit at lon", "wait", c.GetPath("lon", "show"), "--timeout", "1s")
	c.WriteFiles(t, "lon", "show/later", frameSize)
	c.waitForOutput(t, "the bucket lost an archived file", "wait", c.GetPath("lon", "show/later"), "--timeout", "1s")
	require.Len(t, c.listInstances(t, "show/later/0.exr"), 2)

	// A new leader that cannot repeat the audit still knows of the loss.
	faults.setFault(t, failReads(key, slowDown))
	leader, err := c.FindLeader(t.Context(), "lon")
	require.NoError(t, err)
	require.NoError(t, c.Kill(t.Context(), leader))
	c.waitForOutput(t, "/show/0.exr: the state of the bucket's copy is unknown", "policy", "status")
	c.waitForOutput(t, "the bucket lost an archived file", "wait", c.GetPath("lon", "show/later"), "--timeout", "1s")
	require.Len(t, c.listInstances(t, "show/later/0.exr"), 2)
	faults.clearFault()

	putObject(files["show/0.exr"])
	c.waitUntilArchived(t, "show")
	c.Run(t, "fsck")
}

// isConfirmed makes the check of an audit, for an object outside its sample, on the first chunk of path.
func (c cluster) isConfirmed(t *testing.T, path string) bool {
	t.Helper()
	endpoint, err := c.OpenClientEndpoint("lon")
	require.NoError(t, err)
	defer endpoint.Close()
	meta, volumes := metaclient.New(endpoint, 1, metaclient.Options{}), volumeclient.New(endpoint, 1)
	defer meta.Close()
	defer volumes.Close()
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(c.GetPath("lon", path), &status))
	inode, err := meta.GetInode(t.Context(), core.InodeID(status.Ino))
	require.NoError(t, err)
	confirmed, err := volumes.Confirm(t.Context(), inode.GetVersion().GetChunks())
	require.NoError(t, err)
	return confirmed[0] != 0
}
