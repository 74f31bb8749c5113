package placement

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const transferDuration = time.Second

type copyKey struct {
	id       core.ChunkID
	location core.Location
}

// volumeState is what the simulated volumes of all sites hold and have done.
type volumeState struct {
	generations map[copyKey]uint32
	transfers   []copyKey
	full        core.LocationSet
	nearlyFull  core.LocationSet // They store four times their free space.
	corrupt     core.LocationSet // Their copies fail verification.
	incarnation uint64
	downVolume  string // Refuses deletions.
}

func (c *testCluster) hasCopy(id core.ChunkID, location core.Location) (exists bool) {
	c.runLocked(func() { _, exists = c.generations[copyKey{id, location}] })
	return exists
}

func (c *testCluster) destroyCopy(id core.ChunkID, location core.Location) {
	c.runLocked(func() { delete(c.generations, copyKey{id, location}) })
}

func (c *testCluster) listTransfers() (transfers []copyKey) {
	c.runLocked(func() { transfers = c.transfers })
	return transfers
}

// simulatedVolumes implements volumeClient for one site.
type simulatedVolumes struct{ *testSite }

func (v simulatedVolumes) findCopies(chunk *pb.Chunk) core.LocationSet {
	found := core.GetLocations(chunk) & inlineSet
	for location := range core.GetLocations(chunk).All() {
		if _, exists := v.generations[copyKey{core.ChunkID(chunk.GetId()), location}]; exists && v.canReach(location) {
			found = found.With(location)
		}
	}
	return found
}

func (v simulatedVolumes) Replicate(ctx context.Context, chunk *pb.Chunk, _ core.LocationSet, target core.Location, _ pb.TrafficClass) error {
	if err := core.Sleep(ctx, transferDuration); err != nil {
		return err
	}
	return v.storeCopy(chunk, target)
}

func (v simulatedVolumes) ReplicateBatch(ctx context.Context, chunks []*pb.Chunk, _ pb.TrafficClass) (results []bool, _ error) {
	if err := core.Sleep(ctx, transferDuration); err != nil {
		return nil, err
	}
	for _, chunk := range chunks {
		results = append(results, v.storeCopy(chunk, v.location) == nil)
	}
	return results, nil
}

func (v simulatedVolumes) storeCopy(chunk *pb.Chunk, target core.Location) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.findCopies(chunk) == 0 {
		return core.Errorf(core.KindChunkMissing, "no copy of the chunk")
	}
	key := copyKey{core.ChunkID(chunk.GetId()), target}
	v.generations[key], v.transfers = chunk.GetGeneration(), append(v.transfers, key)
	return nil
}

func (v simulatedVolumes) Confirm(_ context.Context, chunks []*pb.Chunk) (confirmed []core.LocationSet, _ error) {
	for _, chunk := range chunks {
		v.runLocked(func() { confirmed = append(confirmed, v.findCopies(chunk)) })
	}
	return confirmed, nil
}

func (v simulatedVolumes) Verify(ctx context.Context, chunks []*pb.Chunk) ([]core.LocationSet, error) {
	return v.VerifyThrough(ctx, chunks, 0)
}

func (v simulatedVolumes) VerifyThrough(ctx context.Context, chunks []*pb.Chunk, _ core.Location) ([]core.LocationSet, error) {
	intact, err := v.Confirm(ctx, chunks)
	for index := range intact {
		v.runLocked(func() { intact[index] &^= v.corrupt })
	}
	return intact, err
}

func (v simulatedVolumes) DeleteFromVolume(_ context.Context, node string, deletions []*pb.ChunkDeletion) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if node == v.downVolume {
		return core.Errorf(core.KindUnavailable, "%s is down", node)
	}
	for _, deletion := range deletions {
		if key := (copyKey{core.ChunkID(deletion.GetId()), v.location}); deletion.GetBelowGeneration() == 0 || v.generations[key] < deletion.GetBelowGeneration() {
			delete(v.generations, key)
		}
	}
	return nil
}

func (v simulatedVolumes) GetStatus(context.Context) (statuses []volumeclient.NodeStatus) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	status := &pb.VolumeStatus{Incarnation: v.incarnation, CapacityBytes: 1 << 30, AvailableBytes: 1 << 30, SweptPolicyRevision: math.MaxUint64}
	status.ReachableLocations = uint64(core.NewLocationSet(lon, van, mum))
	if v.full.Contains(v.location) {
		status.AvailableBytes = 0
	} else if v.nearlyFull.Contains(v.location) {
		status.StoredBytes, status.AvailableBytes = status.CapacityBytes/5*4, status.CapacityBytes/5
	}
	for index := range core.SiteCopyCount {
		statuses = append(statuses, volumeclient.NodeStatus{Node: fmt.Sprint(index), Status: status})
	}
	return statuses
}

// The simulation has no cache, bucket or node states.

func (simulatedVolumes) CountCachedBytes(_ context.Context, chunks []*pb.Chunk) []uint32 {
	return make([]uint32, len(chunks))
}

func (simulatedVolumes) CheckPrefetched(context.Context, *pb.Chunk, core.LocationSet) error {
	return nil
}

func (simulatedVolumes) Prefetch(context.Context, *pb.Chunk, core.LocationSet, pb.TrafficClass, time.Duration) error {
	return nil
}
func (simulatedVolumes) EvictFromCache(context.Context, []core.ChunkID) error        { return nil }
func (simulatedVolumes) DeleteFromBucket(context.Context, []*pb.ChunkDeletion) error { return nil }
func (simulatedVolumes) SetNodeStates(map[string]pb.NodeState)                       {}
