package placement

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/bench/studio"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/proto/pb"
)

// BenchmarkScanWith1000Rules surveys a studio's tree. With the small cache almost every
// run of five inodes costs a block read, as it does at 300 million files.
func BenchmarkScanWith1000Rules(b *testing.B) {
	for _, cacheSize := range []int64{16 << 20, 1 << 30} {
		b.Run(fmt.Sprintf("cache=%dMiB", cacheSize>>20), func(b *testing.B) {
			tree := studio.NewTree(1_000_000)
			c := loadStudio(b, tree, cacheSize)
			rules := []string{"{match: /studio/**/*.exr, place_on: lon}"}
			for index := range 999 {
				rules = append(rules, fmt.Sprintf("{match: /studio/show%04d/sq%03d/*/comp/**/*.exr, place_on: van}", index/30, index%30))
			}
			c.applyPolicy(strings.Join(rules, ","))
			r, err := loadReconciler(c.sites[lon].service, simulatedVolumes{c.sites[lon]})
			require.NoError(b, err)
			for b.Loop() {
				survey, err := r.surveyTree(b.Context(), &pb.SurveyRequest{Inode: uint64(core.RootInode)}, 0, func(*pb.Survey) error { return nil })
				require.NoError(b, err)
				require.Equal(b, tree.GetFileCount(), survey.GetTotal().GetFileCount())
			}
			b.ReportMetric(float64(b.N)*float64(tree.GetFileCount())/b.Elapsed().Seconds(), "files/s")
		})
	}
}

func loadStudio(b *testing.B, tree *studio.Tree, cacheSize int64) *testCluster {
	c := newTestClusterOn(b, openEndpoints(b)[:1], func() (*pebble.DB, error) {
		options := consensus.NewStateOptions(vfs.Default, slog.New(slog.DiscardHandler))
		options.CacheSize = cacheSize
		return pebble.Open(b.TempDir(), options)
	})
	tree.Sites, tree.FirstInodes = []core.SiteID{1, 2, 3}, []uint64{c.makeLink("/" + studio.RootName + "/unused").GetParent()}
	paths, err := tree.WriteTables(b.Context(), b.TempDir())
	require.NoError(b, err)
	require.NoError(b, tree.IngestTables(b.Context(), c.sites[lon].database, paths))
	return c
}
