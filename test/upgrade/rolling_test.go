package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const (
	liveRule        = "name: logs, match: /lon/**, live: true"
	publishInterval = 100 * time.Millisecond
)

// publishFrame saves a frame, appends its path to a list and renames a manifest into place. It adds them to saved.
func publishFrame(c *harness.Cluster, site string, number, frameSize int, saved harness.Contents) error {
	framePath, listPath, manifestPath := fmt.Sprintf("%s/%d.exr", site, number), site+"/list", site+"/manifest"
	saved[framePath], saved[manifestPath] = coretest.GenerateData(frameSize), []byte(framePath)
	saved[listPath] = append(saved[listPath], framePath...)
	return errors.Join(
		os.WriteFile(c.GetPath(site, framePath), saved[framePath], 0o644),
		appendToFile(c.GetPath(site, listPath), framePath),
		os.WriteFile(c.GetPath(site, manifestPath+".tmp"), saved[manifestPath], 0o644),
		os.Rename(c.GetPath(site, manifestPath+".tmp"), c.GetPath(site, manifestPath)),
	)
}

func readLatestFrame(c *harness.Cluster, site, publisher string) error {
	framePath, err := os.ReadFile(c.GetPath(site, publisher, "manifest"))
	if err == nil {
		_, err = os.ReadFile(c.GetPath(site, string(framePath)))
	}
	return err
}

// startLoad makes each site publish frames of frameSize bytes and read those of the next site. The returned
// function ends that, and requires that no call failed and that every site shows every save.
func startLoad(t *testing.T, c *harness.Cluster, frameSize int, sites ...string) (finish func()) {
	savedBySite := map[string]harness.Contents{}
	for _, site := range sites {
		savedBySite[site] = harness.Contents{}
		require.NoError(t, os.Mkdir(c.GetPath(site, site), 0o755))
		require.NoError(t, publishFrame(c, site, 0, frameSize, savedBySite[site]))
		requireContents(t, c, savedBySite[site])
	}
	c.Run(t, "owner", c.GetPath(sites[0], sites[0]), sites[1]) // The first site's saves are forwarded.
	var writers errgroup.Group
	var isStopped atomic.Bool
	for index, site := range sites {
		writers.Go(func() (err error) {
			ticks := time.Tick(publishInterval)
			for number := 1; err == nil && !isStopped.Load(); number++ {
				<-ticks
				err = errors.Join(publishFrame(c, site, number, frameSize, savedBySite[site]), readLatestFrame(c, site, sites[(index+1)%len(sites)]))
			}
			return err
		})
	}
	stopWriters := func() {
		isStopped.Store(true)
		require.NoError(t, writers.Wait())
	}
	t.Cleanup(stopWriters)
	return func() {
		stopWriters()
		for site, saved := range savedBySite {
			t.Logf("%s saved %d files", site, len(saved))
			requireContents(t, c, saved)
		}
	}
}

func listNodeNames(c *harness.Cluster) (names []string) {
	for _, site := range c.Config().Sites {
		for _, node := range site.Nodes {
			names = append(names, node.Name)
		}
	}
	return names
}

// requireWorkingCopy copies a new frame at lon, and requires that every mount reads the copy.
func requireWorkingCopy(t *testing.T, c *harness.Cluster, directory string) {
	for path, data := range c.WriteFiles(t, "lon", directory, 5<<20) {
		c.Run(t, "cp", c.GetPath("lon", path), c.GetPath("lon", path+".copy"))
		requireContents(t, c, harness.Contents{path + ".copy": data})
	}
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	release := harness.Version4Release
	c := startReleaseCluster(t, release, 3, 3, "lon", "van")
	populateCluster(t, c.release, release)
	restartProcess(t, c.Cluster, "lon-mount-1") // The mount of van remains that of the release.
	finishLoad := startLoad(t, c.Cluster, 2*core.MaxInlineSize, "lon", "van")

	names := listNodeNames(c.Cluster)
	lastName := names[len(names)-1]
	for _, name := range names[:len(names)-1] {
		restartProcess(t, c.Cluster, name)
	}
	for _, name := range []string{"lon-meta-1", "lon-volume-1"} { // Until the version rises, a node can be downgraded.
		restartProcess(t, c.release, name)
		restartProcess(t, c.Cluster, name)
	}
	require.NoError(t, checkClusterVersion(t, c.Cluster, release.Version))
	require.Regexp(t, fmt.Sprintf("Cluster version %d.* %s", release.Version, lastName), c.Run(t, "status"))
	requireWorkingCopy(t, c.Cluster, "lon/uploaded")

	restartProcess(t, c.Cluster, lastName)
	waitForRaise(t, c.Cluster)
	require.Contains(t, c.Run(t, "status"), fmt.Sprint("Cluster version ", core.MaxClusterVersion))
	c.Run(t, "policy", "apply", harness.WritePolicy(t, append(slices.Clone(releaseRules), liveRule)...))
	require.Contains(t, c.Run(t, "policy", "show"), liveRule)

	waitForLog(t, c.Cluster, "lon-volume-2", fmt.Sprint("raised the format version of the store.*version=", core.MaxClusterVersion))
	requireWorkingCopy(t, c.Cluster, "lon/cloned")
	for _, role := range []config.Role{config.RoleMeta, config.RoleVolume} {
		c.requireReleaseRefusesStore(t, release, role)
	}
	// The release runs on an empty store. Its calls are refused, and the clients of both builds use other volumes.
	for _, site := range []string{"lon", "van"} {
		name := site + "-volume-3"
		require.NoError(t, c.Stop(t.Context(), name))
		require.NoError(t, c.WipeDisk(name))
		require.NoError(t, c.release.Start(t.Context(), name))
		requireContents(t, c.Cluster, c.WriteFiles(t, site, name, slices.Repeat([]int{1 << 20}, 12)...))
		restartProcess(t, c.Cluster, name)
	}
	finishLoad()

	restartProcess(t, c.release, "van-mount-1")
	requireContents(t, c.release, c.WriteFiles(t, "van", "lon/after", 100, 1<<20))
	require.Equal(t, len(retriedContents), strings.Count(harness.RunCommand(t, c.NewCommand(t, "errors", c.GetPath("van"))).Stdout, "kept:"))
	restartProcess(t, c.Cluster, "van-mount-1")
	verifyPopulatedCluster(t, c.Cluster)
}

func (c mixedCluster) requireReleaseRefusesStore(t *testing.T, release harness.Release, role config.Role) {
	name := devcluster.FormatName("lon", role, 2)
	require.NoError(t, c.Stop(t.Context(), name))
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	result := harness.RunCommand(t, exec.CommandContext(ctx, c.release.Binary(), string(role), "--config", c.ConfigPath(), "--name", name))
	require.Regexp(t, fmt.Sprintf("has format version %d, but this build supports only versions 2 to %d: upgrade shotfs", core.MaxClusterVersion, release.Version), result.Stderr)
	restartProcess(t, c.Cluster, name)
}

// recoverUpgradedSite upgrades lon with an empty meta node, and returns the files that it had saved before.
func (c mixedCluster) recoverUpgradedSite(t *testing.T, release harness.Release) harness.Contents {
	files := c.WriteFiles(t, "lon", "before", 100, 1<<20)
	require.NoError(t, c.Stop(t.Context(), "lon"))
	require.NoError(t, c.WipeDisk("lon-meta-1"))
	restartProcess(t, c.Cluster, "lon")
	harness.WaitUntil(t, func() error { return c.CheckContents("lon", files) })
	requireContents(t, c.Cluster, c.WriteFiles(t, "lon", "after", 100))
	require.NoError(t, checkClusterVersion(t, c.Cluster, release.Version))
	return files
}

func TestEmptySiteTrustsItsPeersOverANewerAuthority(t *testing.T) {
	t.Parallel()
	release := harness.Version4Release
	c := startReleaseCluster(t, release, 1, 1, "lon", "van")
	require.NoError(t, c.Down(t.Context()))
	require.NoError(t, os.RemoveAll(c.Config().CertificateDirectory))
	issueCertificates(t, c.Cluster)
	restartProcess(t, c.release, devcluster.AllProcesses)
	c.recoverUpgradedSite(t, release)
}

// Without its state, an upgraded site knows the cluster's version only from its peers.
func TestEmptySitesJoinAtTheClusterVersion(t *testing.T) {
	t.Parallel()
	release := harness.Version4Release
	ctx, c := t.Context(), startReleaseCluster(t, release, 1, 1, "lon", "van")
	files := c.recoverUpgradedSite(t, release)
	addSite := func(name string) {
		require.NoError(t, c.AddSite(ctx, name, harness.DefaultRoundTrip))
		c.Run(t, "site", "add", name)
		require.NoError(t, c.Start(ctx, name))
		require.NoError(t, c.WaitUntilReady(ctx))
		requireContents(t, c.Cluster, files)
		requireContents(t, c.Cluster, c.WriteFiles(t, name, name, 100))
	}
	addSite("mum")
	require.NoError(t, checkClusterVersion(t, c.Cluster, release.Version))

	restartProcess(t, c.Cluster, "van")
	waitForRaise(t, c.Cluster)
	addSite("syd")
	require.NoError(t, checkClusterVersion(t, c.Cluster, core.MaxClusterVersion))

	// A replaced machine that has the release installed has no store to refuse.
	require.NoError(t, c.Stop(ctx, "syd-volume-1"))
	require.NoError(t, c.WipeDisk("syd-volume-1"))
	require.NoError(t, openCluster(t, c.Directory(), c.release.Binary()).Start(ctx, "syd-volume-1"))
	require.Contains(t, c.Run(t, "status"), fmt.Sprint("syd-volume-1 supports only cluster version ", release.Version))
}
