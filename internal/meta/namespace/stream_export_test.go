package namespace

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestPackedRecordsEqualTheFullyDecodedOnes(t *testing.T) {
	t.Parallel()
	for _, version := range []core.ClusterVersion{core.MinClusterVersion, core.MaxClusterVersion} {
		c := newTestClusterAt(t, version)
		c.runRandomSteps(300)
		c.lon.requireSuccess(c.lon.newSave("/manifest", "inline bytes"))
		view := c.lon.newView()
		after := view.readTrimMark(c.lon.id).Position
		expected := core.PackRecords(mustGet(view.GetRecords(c.lon.id, after, math.MaxInt, c.van.id)))
		actual := mustGet(view.GetPackedRecords(c.lon.id, after, math.MaxInt, c.van.id))
		require.Len(t, actual, len(expected))
		for index, record := range actual {
			require.True(t, proto.Equal(expected[index], record), "version %d: record %v, expected %v", version, record, expected[index])
		}
		require.Equal(t, [][]byte{[]byte("inline bytes")}, actual[len(actual)-1].InlineData)
	}
}
