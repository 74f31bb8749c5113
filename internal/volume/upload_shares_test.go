package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestUploadsOfACutOffSiteReleaseTheirMemory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1})
	memory := c.servers["mtl-volume-1"].siteStoreMemory
	isAvailable := func(byteCount int64) bool {
		isAcquired := memory.TryAcquire(byteCount)
		if isAcquired {
			memory.Release(byteCount)
		}
		return isAcquired
	}
	client, release := c.servers["lon-volume-1"].network.List(core.SiteID(mtl))[0].Bulk.Acquire(0)
	defer release()
	header := &pb.StoreChunkRequest{Chunk: newTestChunk(core.MaxChunkSize).Chunk, Lease: uint64(testLease), Scope: scopeGlobal}
	for range 2 * siteStoreMemoryLimit / core.MaxChunkSize { // Half of them wait for memory.
		stream, err := client.StoreChunk(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(header))
	}
	c.waitUntil("the uploads hold all memory", func() bool { return !isAvailable(1) })
	c.cutLink("lon", "mtl")
	const keepaliveBound = 30 * time.Second // The server's keepalive ends a connection only after 50 s.
	require.Eventually(t, func() bool { return isAvailable(siteStoreMemoryLimit) }, keepaliveBound, 10*time.Millisecond)
}
