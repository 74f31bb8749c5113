package placement_test

import (
	"fmt"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// TestRules runs its cases in turn on one cluster. Each has its own directory and replaces the policy.
func TestRules(t *testing.T) {
	shared := startCluster(t, devcluster.Options{})
	for _, testCase := range []struct {
		name string
		run  func(*testing.T, cluster)
	}{
		{"PlanPredictsWhatApplyMoves", checkPlanPredictsWhatApplyMoves},
		{"InvalidPolicyLeavesActivePolicy", checkInvalidPolicyLeavesActivePolicy},
		{"OwnerRuleHandsOverExistingTree", checkOwnerRuleHandsOverExistingTree},
		{"AgedFilesAreArchived", checkAgedFilesAreArchived},
		{"ColdInlineFileMovesToVolumes", checkColdInlineFileMovesToVolumes},
		{"ConfinedBytesNeverReachExcludedDisks", checkConfinedBytesNeverReachExcludedDisks},
		{"ResidencyAddedLaterRemovesCopiesAndCaches", checkResidencyAddedLaterRemovesCopiesAndCaches},
		{"RestoreOverwrittenFrame", checkRestoreOverwrittenFrame},
		{"RestoreDeletedTree", checkRestoreDeletedTree},
		{"ExpiredVersionsFreeTheirSpace", checkExpiredVersionsFreeTheirSpace},
		{"PinnedPrefetchFollowsNewVersions", checkPinnedPrefetchFollowsNewVersions},
		{"PresyncedShotNeedsNoWAN", checkPresyncedShotNeedsNoWAN},
	} {
		t.Run(testCase.name, func(t *testing.T) { testCase.run(t, cluster{shared.Cluster, t}) })
	}
}

func checkPlanPredictsWhatApplyMoves(t *testing.T, c cluster) {
	c.applyPolicy("match: /plan/**, place_on: van")
	files := c.writeFiles("lon", "plan/\xff 木", frameSize, largeSize)
	expected := usage{Files: 2, Bytes: frameSize + largeSize}
	c.waitForAlignment("plan")

	candidate := c.writePolicy("name: archive, match: /plan/**/*.exr, place_on: [mum, bucket], evict_origin: true")
	var plan struct {
		Affected  usage
		Locations []struct {
			Location  string
			Add, Drop usage
		}
		Links []usage
	}
	c.RunJSON(t, &plan, "policy", "plan", candidate)
	require.Equal(t, expected, plan.Affected)
	require.Equal(t, fmt.Sprintf("[{lon {0 0} %[1]v} {van {0 0} %[1]v} {mum %[1]v {0 0}} {bucket %[1]v {0 0}}]", expected), fmt.Sprint(plan.Locations))
	linkBytes := 0
	for _, link := range plan.Links {
		linkBytes += link.Bytes
	}
	require.Equal(t, 2*expected.Bytes, linkBytes)

	c.Run(t, "policy", "apply", candidate)
	c.waitForAlignment("plan")
	for path := range files {
		c.requireInstances(path, "mum", "bucket")
		require.Equal(t, []string{"archive"}, c.locateFile(path).Rules)
	}
	var status struct {
		Rules []struct{ Matched, Misaligned usage }
	}
	c.RunJSON(t, &status, "policy", "status")
	require.Equal(t, expected, status.Rules[0].Matched)
	require.Zero(t, status.Rules[0].Misaligned)
	c.syncSite("van")
	c.requireContents("van", files)
	c.Run(t, "fsck", c.GetPath("lon", "plan"))
}

func checkInvalidPolicyLeavesActivePolicy(t *testing.T, c cluster) {
	c.applyPolicy("match: /valid/**, place_on: van")
	active := c.Run(t, "policy", "show", "--json")
	result := c.runCommand("policy", "apply", c.writePolicy("match: /a/**, place_on: van", "match: /b/**, place_on: nyc"))
	require.Equal(t, 2, result.ExitCode)
	require.Contains(t, result.Stderr, `policy.yaml: line 3: place_on: unknown site "nyc"`)
	require.Equal(t, active, c.Run(t, "policy", "show", "--json"))
}

func checkOwnerRuleHandsOverExistingTree(t *testing.T, c cluster) {
	c.writeFiles("lon", "owned/lighting/v1", smallSize)
	c.applyPolicy("match: /owned/lighting/**, owner: van")
	c.waitForAlignment("owned")
	for path, expected := range map[string]string{"owned": "lon", "owned/lighting": "van", "owned/lighting/v1/0.exr": "van"} {
		require.Equal(t, expected, c.locateFile(path).Owner, path)
	}
}

func checkAgedFilesAreArchived(t *testing.T, c cluster) {
	c.applyPolicy("match: /aging/**, place_on: van", "match: /aging/**, when: {older_than: 30d, larger_than: 100KB}, place_on: bucket, evict_origin: true")
	c.writeFiles("lon", "aging", frameSize, frameSize)
	modifyTime := time.Now().Add(-30*24*time.Hour + 2*time.Second)
	require.NoError(t, os.Chtimes(c.GetPath("lon", "aging/0.exr"), modifyTime, modifyTime))
	harness.WaitUntil(t, func() error { return checkEqual(2, len(c.locateFile("aging/0.exr").Rules)) })
	c.waitForAlignment("aging")
	c.requireInstances("aging/0.exr", "van", "bucket")
	c.requireInstances("aging/1.exr", "van", "lon")
}

func checkEqual[T comparable](expected, actual T) error {
	if expected != actual {
		return fmt.Errorf("value is %v, expected %v", actual, expected)
	}
	return nil
}

func checkColdInlineFileMovesToVolumes(_ *testing.T, c cluster) {
	files := c.writeFiles("lon", "inline", smallSize)
	c.requireInstances("inline/0.exr", "inline")
	c.applyPolicy("match: /inline/**, keep_inline: 0, place_on: van")
	c.waitForAlignment("inline")
	c.requireInstances("inline/0.exr", "lon", "van")
	c.syncSite("mum")
	c.requireContents("mum", files)
}

// requireLocalRead reads files at site, and requires that less than one chunk arrives over the WAN meanwhile.
func (c cluster) requireLocalRead(site string, files contents) {
	c.t.Helper()
	c.syncSite(site)
	startCount := c.countReceivedBytes(site)
	c.requireContents(site, files)
	require.Less(c.t, c.countReceivedBytes(site)-startCount, 1<<20)
}

func checkPinnedPrefetchFollowsNewVersions(t *testing.T, c cluster) {
	c.applyPolicy("match: /pinned/**, durability: site") // No off-site copy reaches mum.
	files := c.writeFiles("lon", "pinned", largeSize)
	var report usage
	c.RunJSON(t, &report, "prefetch", c.GetPath("lon", "pinned"), "--site", "mum", "--pin", "1h")
	require.Equal(t, usage{Files: 1, Bytes: largeSize}, report)
	c.requireLocalRead("mum", files)
	require.Contains(t, c.Run(t, "policy", "status"), "pinned at mum")

	startCount := c.countReceivedBytes("mum")
	files = c.writeFiles("lon", "pinned", largeSize)
	harness.WaitUntil(t, func() error { return checkEqual(true, c.countReceivedBytes("mum")-startCount >= largeSize) })
	c.requireLocalRead("mum", files)

	c.Run(t, "prefetch", c.GetPath("mum", "pinned"), "--pin", "0")
	require.NotContains(t, c.Run(t, "policy", "status"), "pinned at mum")
}

func checkPresyncedShotNeedsNoWAN(t *testing.T, c cluster) {
	c.applyPolicy("match: /presync/**, durability: site")
	files := c.writeFiles("lon", "presync/shared", largeSize, largeSize)
	c.waitForAlignment("")
	c.syncSite("mum")

	// A demand read that runs together with the pre-sync shares its transfer.
	startCount := c.countReceivedBytes("mum")
	c.applyPolicy("match: /presync/**, place_on: mum")
	c.requireContents("mum", files)
	c.waitForAlignment("presync")
	require.InEpsilon(t, 2*largeSize, c.countReceivedBytes("mum")-startCount, 0.05)

	connected, cutOff := c.writeFiles("lon", "presync/connected", largeSize), c.writeFiles("lon", "presync/cut-off", largeSize, frameSize, smallSize)
	c.waitForAlignment("presync")
	c.requireLocalRead("mum", connected)
	require.NoError(t, c.Partition(t.Context(), "mum", devcluster.Others))
	maps.Copy(cutOff, files)
	c.requireContents("mum", cutOff)
	require.NoError(t, c.Heal(t.Context()))
}

func TestPlanNamesEditedRulesAndStatusCoversOneTree(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.writeFiles("lon", "a", smallSize)
	c.writeFiles("lon", "b", smallSize, smallSize)
	const keptRule = "name: kept, match: /a/**, place_on: van"
	c.applyPolicy(keptRule, "name: edited, match: /b/**, place_on: van", "name: embargo, match: /c/**, confine_to: [lon, van]")

	type ruleChange struct {
		Name, Change string
		Matched      usage
	}
	var plan struct{ Rules []ruleChange }
	candidate := c.writePolicy(keptRule, "name: edited, match: /b/**, place_on: mum", "name: typo, match: /b, place_on: bucket")
	c.RunJSON(t, &plan, "policy", "plan", candidate)
	require.Equal(t, []ruleChange{{"edited", "changed", usage{2, 2 * smallSize}}, {"typo", "added", usage{}}, {"embargo", "removed", usage{}}}, plan.Rules)
	require.Contains(t, c.runCommand("policy", "plan", candidate).Stdout, "no file: a glob starts at the root")

	var status struct{ Total usage }
	c.RunJSON(t, &status, "policy", "status", c.GetPath("lon", "a"))
	require.Equal(t, usage{1, smallSize}, status.Total)
	c.RunJSON(t, &status, "policy", "--config", c.ConfigPath(), "status")
	require.Equal(t, 3, status.Total.Files)
}
