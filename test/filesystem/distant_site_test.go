package filesystem_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// TestScratchFilesAtADistantSite uses `durability: site`, under which saves are fast and only lon has their chunks.
func TestScratchFilesAtADistantSite(t *testing.T) {
	options := newClusterOptions()
	options.Topology = devcluster.NewUniformTopology(distantRoundTrip, "lon", "van")
	cluster := harness.StartCluster(t, options)
	cluster.Run(t, "policy", "apply", harness.WritePolicy(t, "match: /*/scratch/**, durability: site"))
	for _, test := range []workspaceTest{testAppendedChunksAreFetchedConcurrently, testDistantMergeIsNotStarved, testLinkUpgradesDurability} {
		t.Run(getTestName(test), func(t *testing.T) {
			w := createWorkspace(t, cluster)
			w.a.runScript(t, "shotfs sync ..; mkdir scratch")
			test(t, w)
		})
	}
}

const distantRoundTrip = 250 * time.Millisecond

func testAppendedChunksAreFetchedConcurrently(t *testing.T, w workspace) {
	const appendCount = 200
	scriptByName := map[string]string{"cat": "cat %s", "dd": "dd status=none bs=512 if=%s", "verify": "shotfs verify %s"}
	for name, script := range scriptByName {
		path := "scratch/" + name + "/f"
		w.a.runScript(t, fmt.Sprintf(`f=%s; mkdir ${f%%/f}; head -c 256K /dev/urandom >> $f; for n in {1..%d}; do echo line $n >> $f; done`, path, appendCount))
		w.remote.syncSite(t)
		startTime := time.Now()
		w.remote.runScript(t, fmt.Sprintf(script, path))
		roundTripCount := float64(time.Since(startTime)) / float64(distantRoundTrip)
		t.Logf("%s took %.1f round trips", name, roundTripCount)
		require.Less(t, roundTripCount, appendCount/5.0, "round trips of %s", name)
		w.remote.requireContent(t, path, w.a.runScript(t, "cat "+path))
	}
}

// testLinkUpgradesDurability leaves lon cut off.
func testLinkUpgradesDurability(t *testing.T, w workspace) {
	contentByName := map[string]string{"small": generateContent(1000), "large": generateContent(5 << 20)}
	for name, content := range contentByName {
		w.a.writeFile(t, "scratch/"+name, content)
		require.NoError(t, os.Link(w.a.getPath("scratch/"+name), w.a.getPath(name)))
	}
	contentByName["open"] = generateContent(200_000)
	writeString(t, w.a.openFile(t, "scratch/open", os.O_WRONLY|os.O_CREATE), contentByName["open"])
	require.NoError(t, os.Link(w.a.getPath("scratch/open"), w.a.getPath("open")))
	w.remote.syncSite(t)
	require.NoError(t, w.cluster.Partition(t.Context(), "lon", devcluster.Others))
	for name, content := range contentByName {
		w.remote.requireContent(t, name, content)
	}
}
