package volume

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/internal/volume/s3"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestNothingIsDeletedWithoutPermission(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1, withBucket: true})
	chunk, administrator, s := c.saveChunk(frameSize, core.LocationBucket), c.newAdministrator(lon), c.servers["lon-volume-1"]
	c.meta.refusesDeletion.Store(true)
	c.meta.setChunkStatus(chunkGarbage)
	deletions := []*pb.ChunkDeletion{{Id: chunk.GetId()}}
	for _, err := range []error{
		s.sweeper.SweepDisk(t.Context()), s.sweeper.SweepBucket(t.Context()),
		administrator.DeleteFromVolume(t.Context(), s.node.Name, deletions), administrator.DeleteFromBucket(t.Context(), deletions),
	} {
		require.ErrorContains(t, err, maintenance.ErrDeletionRefused.Error())
	}
	c.meta.setChunkStatus(pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED)
	require.ErrorContains(t, c.clients[lon].Discard(t.Context(), testLease, []*pb.Chunk{chunk.Chunk}), maintenance.ErrDeletionRefused.Error())
	require.Equal(t, core.NewLocationSet(lon, core.LocationBucket), c.confirmChunk(lon, chunk))
}

func TestStampIsReplacedOnlyByACallerThatHasReadIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1, withBucket: true})
	for _, location := range []core.Location{lon, core.LocationBucket} {
		request := &pb.WriteStampRequest{Location: uint32(location), Previous: &pb.StoreStamp{}, Stamp: &pb.StoreStamp{Site: uint32(lon), Epoch: 1}}
		_, err := c.servers["lon-volume-1"].WriteStamp(t.Context(), request)
		require.NoError(t, err)
		c.stopVolume("lon-volume-1")
		c.startVolume("lon-volume-1")
		c.waitForHeartbeats()
		_, err = c.servers["lon-volume-1"].WriteStamp(t.Context(), request)
		require.Equal(t, core.KindConflict, core.GetKind(err), "location %d: %v", location, err)
	}
}

func TestBackupReplacesOnlyAnEarlierStampOfItsNamespace(t *testing.T) {
	t.Parallel()
	clusterID, backup := []byte("cluster"), newStampBackup(t.TempDir())
	newStamp := func(streamID string, epoch, position uint64) *pb.StoreStamp {
		return &pb.StoreStamp{Site: 1, ClusterId: clusterID, StreamIds: [][]byte{[]byte(streamID)}, Epoch: epoch, AppliedVector: []uint64{0, position}}
	}
	backup.update(newStamp("own", 1, 5))
	unreplicated := newStamp("own", 0, 9)
	unreplicated.UnreplicatedSaves = true
	for diskStamp, isReplaced := range map[*pb.StoreStamp]bool{
		newStamp("own", 1, 4): true, newStamp("own", 0, 9): true,
		newStamp("own", 1, 6): false, newStamp("other", 0, 1): false, unreplicated: false, {}: false,
	} {
		require.Equal(t, isReplaced, backup.readIfNewer(diskStamp, clusterID, 1) != nil, "disk stamp {%v}", diskStamp)
	}
}

func TestUndecodableStampOfAnotherSiteCountsAsMissing(t *testing.T) {
	t.Parallel()
	s := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1, withBucket: true}).servers["lon-volume-1"]
	_, err := s.network.Bucket.PutObject(t.Context(), stampKeyPrefix+"2", []byte("{corrupt"), s3.Unconditional)
	require.NoError(t, err)
	stamp, err := s.ReadStamp(t.Context(), &pb.ReadStampRequest{Location: uint32(core.LocationBucket), Site: 2})
	require.NoError(t, err)
	require.Zero(t, stamp.GetRetiredSites())
}

func TestConcurrentReadersOfAnUnstampedBucketAllGetAStamp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1, withBucket: true})
	c.saveChunk(frameSize, core.LocationBucket)
	object := stampObject{network: c.servers["lon-volume-1"].network, site: core.SiteID(lon)}
	require.NoError(t, object.network.Bucket.DeleteObjects(t.Context(), []string{object.getKey()}))
	stamps := make([]*pb.StoreStamp, 8)
	var reads errgroup.Group
	for index := range stamps {
		reads.Go(func() (err error) {
			stamps[index], err = object.readStamp(t.Context())
			return err
		})
	}
	require.NoError(t, reads.Wait())
	for _, stamp := range stamps {
		require.Len(t, stamp.GetSample(), 1)
	}
}
