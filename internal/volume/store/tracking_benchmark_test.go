package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

// BenchmarkPutSmallCopies stores batches of 256, as placement does, without and with the index by group.
func BenchmarkPutSmallCopies(b *testing.B) {
	for _, version := range []core.ClusterVersion{core.ClusterVersion4, core.ClusterVersion5} {
		b.Run(fmt.Sprint("version=", version), func(b *testing.B) {
			s, copies := openStore(b, vfs.Default, b.TempDir()), make([]Copy, 256)
			if require.NoError(b, s.RaiseClusterVersion(version)); s.TracksChanges() {
				completeGroupIndex(b, s)
			}
			content := newTestCopy(256)
			for b.Loop() {
				for index := range copies {
					copies[index], content.ID = content, core.NewChunkID()
				}
				require.NoError(b, s.Put(copies...))
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*len(copies)), "µs/copy")
		})
	}
}
