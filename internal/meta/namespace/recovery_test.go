package namespace

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRestoredSiteReplaysAppendsWhoseEarlierTailsWereCollected(t *testing.T) {
	const line, lineCount = "rendered\n", 2 * minMergeChunkCount
	c := newTestCluster(t)
	backup := c.openSite(c.mum.id)
	backup.installFrom(c.mum)
	c.sites = c.sites[:len(c.sites)-1] // A backup imports nothing.
	for range lineCount {
		c.lon.requireSuccess(c.lon.newAppend("/log", line))
	}
	c.replicateAll()
	// The records stay, for watchers, after the bytes of the merged tails are deleted.
	c.lon.requireApply(&pb.StabilityCommand{StableVector: c.lon.getVector(), PinVector: c.lon.getVector()})

	backup.importFrom(c.lon)
	require.Equal(t, strings.Repeat(line, lineCount), backup.readInline("/log"))
}
