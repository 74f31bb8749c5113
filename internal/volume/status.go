package volume

import (
	"cmp"
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// diskStallDelay is the duration of one disk operation after which callers are told to prefer other volumes.
	diskStallDelay = time.Second
	// diskTimeout is the duration after which the volume fails its heartbeats, so that callers stop waiting for it
	// and its copies are replaced after repair_delay.
	diskTimeout = 15 * time.Second
)

// GetVolumeStatus implements pb.VolumeServer. It never waits for the disk.
func (s *server) GetVolumeStatus(_ context.Context, request *pb.VolumeStatusRequest) (*pb.VolumeStatus, error) {
	if delay := s.getDiskDelay(); delay > diskTimeout {
		return nil, core.Errorf(core.KindUnavailable, "the disk of volume %s has not completed an operation after %v", s.node.Name, delay.Round(time.Second))
	}
	if failure := s.disk.writes.failure.Load(); failure != nil {
		return nil, core.Errorf(core.KindUnavailable, "the disk of volume %s fails its writes: %v", s.node.Name, *failure)
	}
	return s.getStatus(request.GetWithLinks()), nil
}

func (s *server) getDiskDelay() time.Duration {
	return max(s.disk.store.GetCommitDelay(), s.disk.operations.getLongestDelay())
}

func (s *server) getStatus(withLinks bool) *pb.VolumeStatus {
	space, usage, reachable := s.disk.getSpace(), s.disk.store.GetUsage(), s.network.GetReachableLocations()
	status := &pb.VolumeStatus{
		Node:                s.node.Name,
		State:               s.network.GetSiteState().GetNodeStates()[s.node.Name],
		Incarnation:         s.incarnation,
		CapacityBytes:       uint64(space.capacity),
		AvailableBytes:      uint64(max(space.available, 0)),
		StoredBytes:         uint64(usage.Bytes),
		FragmentBytes:       uint64(usage.Fragments.Bytes),
		CodedLogicalBytes:   uint64(usage.Fragments.LogicalBytes),
		ChunkCount:          uint64(usage.ChunkCount),
		CacheBytes:          uint64(s.disk.cache.GetSize()),
		ReachableLocations:  uint64(reachable),
		SiteHealthDigest:    s.network.GetSiteHealthDigest(reachable),
		SweptPolicyRevision: s.sweeper.SweptPolicyRevision.Load(),
		DamagedChunkCount:   uint64(s.repairer.CountTasks()),
		StripeLayout:        s.getSiteLayout().GetFragment(0).Pack(),
		DiskStalled:         s.getDiskDelay() > diskStallDelay,
		UsesPlacementGroups: s.network.UsesGroups(),
		LaggingVolumes:      s.network.BuildLagReport(),
	}
	if !withLinks {
		return status
	}
	status.StampBackupError, status.StoreProgress = s.stampFile.backup.getProblem(), s.sweeper.DescribeProgress()
	status.LastRebalance = cmp.Or(s.rebalancer.LastRebalance.Load(), &pb.RebalanceRecord{})
	status.BucketError, status.BucketSweptPolicyRevision = s.network.DescribeBucketProblem(), new(s.sweeper.BucketSweptPolicyRevision.Load())
	for location := range s.network.GetRemoteLocations().All() {
		status.Links = append(status.Links, &pb.VolumeLinkStatus{
			Location:             uint32(location),
			Reachable:            reachable.Contains(location),
			RoundTripNanoseconds: int64(s.network.GetRoundTrip(location)),
			SentBytes:            s.network.GetLink(location, wan.Outbound).TransferredBytes.Load(),
			ReceivedBytes:        s.network.GetLink(location, wan.Inbound).TransferredBytes.Load(),
		})
	}
	return status
}

func (s *server) updateGauges() {
	status := s.getStatus(true)
	diskBytes.WithLabelValues("capacity").Set(float64(status.GetCapacityBytes()))
	diskBytes.WithLabelValues("available").Set(float64(status.GetAvailableBytes()))
	diskBytes.WithLabelValues("stored").Set(float64(status.GetStoredBytes()))
	diskBytes.WithLabelValues("fragments").Set(float64(status.GetFragmentBytes()))
	diskBytes.WithLabelValues("cached").Set(float64(status.GetCacheBytes()))
	storedChunks.Set(float64(status.GetChunkCount()))
	damagedChunks.Set(float64(status.GetDamagedChunkCount()))
	for _, link := range status.GetLinks() {
		gauge := linkUp.WithLabelValues(s.getLocationName(core.Location(link.GetLocation())))
		if link.GetReachable() {
			gauge.Set(1)
		} else {
			gauge.Set(0)
		}
	}
}
