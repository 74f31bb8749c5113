package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
)

func TestFragmentThatASaveMissedIsRebuiltWithoutRebalancing(t *testing.T) {
	c, layout := startCodedCluster(t, 1, 6), stripe.ChooseLayout(6)
	const excessBytes = 1 << 60
	var chunk testChunk
	// A busy machine can make a volume look silent, which gives the save another layout or other holders.
	c.waitUntil("a save misses one fragment", func() bool {
		c.waitForHeartbeats()
		chunk = newTestChunk(codedSize)
		holders := c.listExpectedHolders(chunk, layout)
		writer, refusing := c.servers[holders[0]], c.servers[holders[1]]
		content, err := newChunkCopy(chunk.Chunk, store.Stamp{Lease: testLease}, chunk.data)
		require.NoError(t, err)
		refusing.disk.pendingBytes.Add(excessBytes)
		defer refusing.disk.pendingBytes.Add(-excessBytes)
		err = writer.storeStripe(t.Context(), content, layout)
		require.NoError(t, writer.stragglerMemory.Acquire(t.Context(), stragglerMemoryLimit))
		writer.stragglerMemory.Release(stragglerMemoryLimit)
		return err == nil && len(c.listFragments(chunk)) == layout.GetWidth()-1
	})
	c.waitUntil("the stripe is complete", func() bool { return len(c.listFragments(chunk)) == layout.GetWidth() })
	for name := range c.listFragments(chunk) {
		require.Equal(t, store.Stamp{Lease: testLease}, c.servers[name].disk.listCopies(chunk.Chunk)[0].Stamp)
	}
}
