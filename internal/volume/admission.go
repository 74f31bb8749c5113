package volume

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// storeAdmission keeps a volume from using a store of another namespace, whose owner would delete the copies in it.
//
// A volume on a foreign disk refuses every call but those for stamps, so all others treat it as down. It cannot wait for
// its meta nodes before it serves, because other sites need it while those are down. The bucket is used only once accepted.
type storeAdmission struct {
	isDiskForeign, isDiskAccepted, isBucketAccepted atomic.Bool

	bucketRecheckTime atomic.Pointer[time.Time]
}

// bucketRecheckInterval bounds the reads of the bucket's stamp that the verifications of one volume cause.
const bucketRecheckInterval = 5 * time.Second

// compareDiskIdentity needs no meta node. Their answer replaces its result, so a new authority loses no volume.
func (s *server) compareDiskIdentity() {
	stamp := s.stampFile.stamp.Load()
	s.admission.isDiskForeign.Store(stamp.GetSite() != 0 && core.SiteID(stamp.GetSite()) != s.node.Site ||
		len(stamp.GetClusterId()) > 0 && !bytes.Equal(stamp.GetClusterId(), s.endpoint.GetClusterID()))
}

// runAdmission presents the stamp of each store to the meta nodes until they have accepted it.
func (s *server) runAdmission(ctx context.Context) {
	core.RunPeriodically(ctx, siteStateInterval, func() {
		if !s.admission.isDiskAccepted.Load() {
			s.admitDisk(ctx)
		}
		if s.network.Bucket != nil {
			_ = s.admitBucket(ctx) // The meta nodes report a foreign bucket, and its client an unreachable one.
		}
	})
}

func (s *server) presentStamp(ctx context.Context, location core.Location) (*pb.CheckChunksResponse, error) {
	stamp, err := s.ReadStamp(ctx, &pb.ReadStampRequest{Location: uint32(location)})
	if err != nil {
		return nil, err
	}
	return s.requestChunkStatuses(ctx, &pb.CheckChunksRequest{Location: uint32(s.location), StoreStamp: stamp})
}

func (s *server) admitDisk(ctx context.Context) {
	response, err := s.presentStamp(ctx, s.location)
	if err != nil {
		return
	}
	s.admission.isDiskAccepted.Store(!response.GetForeignStore())
	if wasForeign := s.admission.isDiskForeign.Swap(response.GetForeignStore()); response.GetForeignStore() && !wasForeign {
		slog.Error("the volume stops serving", "reason", response.GetDeletionRefusal())
	}
}

// admitBucket fails unless the bucket may be written to and counted as a copy.
func (s *server) admitBucket(ctx context.Context) error {
	if s.admission.isBucketAccepted.Load() {
		return nil
	}
	response, err := s.presentStamp(ctx, core.LocationBucket)
	if err == nil && response.GetForeignStore() {
		err = core.Errorf(core.KindUnreachable, "the bucket belongs to another namespace than volume %s: correct the configuration", s.node.Name)
	}
	if err == nil {
		s.admission.isBucketAccepted.Store(true)
	}
	return err
}

// recheckBucket revokes the acceptance of a bucket that another namespace has stamped since, as after a change
// of the endpoint's address. Without an answer the acceptance stands.
func (s *server) recheckBucket(ctx context.Context) {
	if last := s.admission.bucketRecheckTime.Load(); last != nil && time.Since(*last) < bucketRecheckInterval {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	if response, err := s.presentStamp(ctx, core.LocationBucket); err == nil && response.GetForeignStore() {
		s.admission.isBucketAccepted.Store(false)
	}
	s.admission.bucketRecheckTime.Store(new(time.Now()))
}

func (s *server) checkDiskAdmission(method string) error {
	if !s.admission.isDiskForeign.Load() || method == pb.Volume_ReadStamp_FullMethodName {
		return nil
	}
	return core.Errorf(core.KindUnavailable, "the data directory %s of volume %s belongs to another namespace or site: configure the right one, or empty it",
		s.node.DataDirectory, s.node.Name)
}
