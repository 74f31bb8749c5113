package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestCloneOfCorruptRecordsFails(t *testing.T) {
	c := startCodedCluster(t, 1, 2)
	source := c.saveChunk(frameSize)
	cloneSource := func() error {
		request := volumeclient.SaveRequest{Chunk: c.clients[lon].NewClone(source.Chunk), Lease: testLease, Allowed: core.AllLocations, SiteOnly: true}
		_, err := c.clients[lon].Clone(t.Context(), source.Chunk, request)
		return err
	}
	require.NoError(t, cloneSource())
	for _, name := range c.listHolders(lon, source) {
		flipBit(t, c.GetNode(name).DataDirectory, source, 0)
	}
	require.Error(t, cloneSource())
}

func TestVerificationThroughAnotherSiteDownloadsNothingHere(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 2, withBucket: true})
	chunk := c.saveChunk(frameSize, core.LocationBucket)
	intact, err := c.clients[mtl].VerifyThrough(t.Context(), []*pb.Chunk{chunk.Chunk}, lon)
	require.NoError(t, err)
	require.Equal(t, []core.LocationSet{core.GetLocations(chunk.Chunk)}, intact)
	require.Zero(t, c.getReceivedBytes(mtl, core.LocationBucket))
	require.Equal(t, frameSize, c.getReceivedBytes(lon, core.LocationBucket))
}

func TestReadFindsAnUnlistedObjectWhileListedLocationsAreDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 2, withBucket: true})
	chunk := c.saveChunk(frameSize)
	chunk.Generation = 2
	require.NoError(t, c.newAdministrator(lon).Replicate(t.Context(), chunk.Chunk, core.AllLocations, core.LocationBucket, classRepair))
	for _, name := range c.rankVolumes(lon, chunk) {
		c.stopVolume(name)
	}
	require.NoError(t, c.checkRead(mtl, chunk))
}

func TestVerificationAtHoldersDownloadsOnlySmallObjects(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2, withBucket: true})
	const smallSize = volumeclient.MinBucketChecksumSize - 1
	large, small := c.saveChunk(frameSize, core.LocationBucket), c.saveChunk(smallSize, core.LocationBucket)
	intact, err := c.clients[lon].ConfirmForSave(t.Context(), []*pb.Chunk{large.Chunk, small.Chunk}, volumeclient.SaveConfirmation{Verify: true})
	require.NoError(t, err)
	require.Equal(t, []core.LocationSet{core.GetLocations(large.Chunk), core.GetLocations(small.Chunk)}, intact)
	require.Equal(t, smallSize, c.getReceivedBytes(lon, core.LocationBucket))
}
