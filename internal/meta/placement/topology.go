package placement

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	topologyPollInterval = 500 * time.Millisecond
	capacityPollInterval = 10 * time.Second
	// declarationPollInterval replaces capacityPollInterval for the sites that listSitesWithoutDeclaration returns.
	declarationPollInterval = time.Second
	statusTimeout           = 3 * time.Second

	// Placement leaves 1/reserveDivisor of each volume, at most maxReserve bytes, for saves.
	reserveDivisor = 50
	maxReserve     = 64 << 30
	// maxBacklogRecords is far above the records in transit at ten times the peak rate.
	maxBacklogRecords = 20_000
)

// topology is one site's view of the locations.
type topology struct {
	self      core.Location
	existing  core.LocationSet // The unretired sites, and the bucket if there is one.
	reachable core.LocationSet
	counting  core.LocationSet // Reachable within repair_delay.
	full      core.LocationSet
	reserved  core.LocationSet // See isInSaveReserve.
	transit   core.LocationSet // They keep a copy only until another location has it.
	// isBucketMultiSite lets the bucket hold a chunk's only copy. Unless archiveBlocker is nil, no further chunk is archived.
	isBucketMultiSite bool
	archiveBlocker    error
}

// newTopology returns the view with which a leader starts, before it has polled anything.
func newTopology(self core.Location, existing core.LocationSet, stored *pb.PlacementTopology) *topology {
	counting := existing &^ core.LocationSet(stored.GetLost())
	return &topology{
		self: self, existing: existing, reachable: counting, counting: counting,
		full: core.LocationSet(stored.GetFull()), reserved: core.LocationSet(stored.GetReserved()), transit: core.LocationSet(stored.GetTransit()),
	}
}

// getUnusableForRepair returns the sites that take no copy without a rule because a location is silent. It will probably return with its copies.
func (t topology) getUnusableForRepair() core.LocationSet {
	if t.existing&^t.counting == 0 {
		return 0
	}
	return t.reserved
}

func (r *reconciler) getTopology() topology { return *r.topology.Load() }

// watchTopology keeps r.topology current, and schedules the scans that its changes require.
func (r *reconciler) watchTopology(ctx context.Context) error {
	outageStartTimes := map[core.Location]time.Time{}
	var previousStoring core.LocationSet
	var previousVolumeCount int
	var growth growthMeter
	audits := auditScheduler{reconciler: r, unchangedTime: time.Now()}
	for core.SleepUntilTick(ctx, topologyPollInterval) == nil {
		state, err := r.readState()
		if err != nil {
			return err
		}
		r.volumes.SetNodeStates(state.nodeStates)
		volumes := r.volumes.GetStatus(ctx)
		previous := r.getTopology()
		next := topology{self: r.site.Location(), existing: state.locations, reachable: r.getReachable(volumes) & state.locations}
		storing := next.reachable &^ r.findSitesWithoutVolumes(volumes)
		next.reachable &^= r.findOfflinePeers() // Their copies count, but no report passes.
		next.counting = (previous.counting | storing) & next.existing
		for location := range next.counting.All() {
			if startTime, isKnown := outageStartTimes[location]; !isKnown || storing.Contains(location) {
				outageStartTimes[location] = time.Now()
			} else if time.Since(startTime) > time.Duration(r.options.Endpoint.Config().RepairDelay) {
				next.counting = next.counting.Without(location)
			}
		}
		next.transit = r.options.Endpoint.Config().GetTransitSites()
		next.full = core.LocationSet(r.fullPeers.Load())
		if isSiteFull(volumes, previous.full.Contains(next.self)) {
			next.full = next.full.With(next.self)
		}
		next.reserved = core.LocationSet(r.reservedPeers.Load())
		if isInSaveReserve(volumes, previous.reserved.Contains(next.self)) {
			next.reserved = next.reserved.With(next.self)
		}
		r.secondsUntilFull.Store(growth.addSample(time.Now(), volumes))
		r.setArchiveState(&next, state)
		r.setTopology(next)
		if err := audits.scheduleDueAudits(volumes); err != nil {
			return err
		}
		volumeCount := countAnsweringVolumes(volumes)
		isArchiveUnblocked := previous.archiveBlocker != nil && next.archiveBlocker == nil
		if isArchiveUnblocked || next.reachable&^previous.reachable != 0 || storing&^previousStoring != 0 || volumeCount > previousVolumeCount {
			if err := r.retryProblems(); err != nil {
				return err
			}
		}
		previousStoring, previousVolumeCount = storing, volumeCount
		for class, queue := range r.queues {
			queuedFiles.WithLabelValues(string(class)).Set(float64(queue.getLength()))
		}
	}
	return ctx.Err()
}

func (r *reconciler) getReachable(volumes []volumeclient.NodeStatus) core.LocationSet {
	reachable := core.NewLocationSet(r.site.Location())
	for _, peer := range r.options.GetPeerStatus() {
		if peer.GetReachable() {
			reachable = reachable.With(core.Location(peer.GetSite()))
		}
	}
	for _, volume := range volumes {
		reachable |= core.LocationSet(volume.Status.GetReachableLocations()) & bucketSet
	}
	return reachable
}

func (r *reconciler) findOfflinePeers() (sites core.LocationSet) {
	for _, peer := range r.options.GetPeerStatus() {
		if peer.GetOffline() {
			sites = sites.With(core.Location(peer.GetSite()))
		}
	}
	return sites
}

func countAnsweringVolumes(volumes []volumeclient.NodeStatus) (count int) {
	for _, volume := range volumes {
		if volume.Err == nil {
			count++
		}
	}
	return count
}

// findSitesWithoutVolumes returns the sites whose meta nodes answer over the direct link, but none of their volumes.
func (r *reconciler) findSitesWithoutVolumes(volumes []volumeclient.NodeStatus) (sites core.LocationSet) {
	if countAnsweringVolumes(volumes) == 0 {
		return 0
	}
	for _, peer := range r.options.GetPeerStatus() {
		if peer.GetReachable() && peer.GetRelaySite() == 0 {
			sites = sites.With(core.Location(peer.GetSite()))
		}
	}
	for _, volume := range volumes {
		sites &^= core.LocationSet(volume.Status.GetReachableLocations())
	}
	return sites
}

// waitForCatchUp pauses placement while this site is far behind another. It would copy
// superseded versions, could not report them, and would take processors from the imports.
func (r *reconciler) waitForCatchUp(ctx context.Context) error {
	isFarAhead := func(peer *pb.PeerStatus) bool {
		return peer.GetReachable() && peer.GetBacklogRecords() > maxBacklogRecords
	}
	for slices.ContainsFunc(r.options.GetPeerStatus(), isFarAhead) {
		if err := core.SleepUntilTick(ctx, topologyPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// isSiteFull reports whether too few volumes have space for an instance. A full
// site needs twice the reserve to recover, so that it does not oscillate.
func isSiteFull(volumes []volumeclient.NodeStatus, wasFull bool) bool {
	fullCount := 0
	for _, volume := range volumes {
		reserve := min(volume.Status.GetCapacityBytes()/reserveDivisor, maxReserve)
		if wasFull {
			reserve *= 2
		}
		if volume.Status.GetAvailableBytes() < reserve {
			fullCount++
		}
	}
	return fullCount > 0 && len(volumes)-fullCount < core.SiteCopyCount
}

func (r *reconciler) setTopology(next topology) {
	r.topology.Store(&next)
	encoded := &pb.PlacementTopology{Existing: uint64(next.existing), Lost: uint64(next.existing &^ next.counting), Full: uint64(next.full), Transit: uint64(next.transit)}
	encoded.Reserved, encoded.MultiSiteBucket = uint64(next.getUnusableForRepair()), next.isBucketMultiSite
	var isChanged bool
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { isChanged = !proto.Equal(checkpoint.GetTopology(), encoded) })
	if isChanged {
		slog.Info("locations changed; scanning for files to repair", "existing_count", next.existing.Len(), "counting_count", next.counting.Len(), "full_count", next.full.Len())
		r.store.scheduleTask(tableRepair, 0, includeDeleted(newTreeTask(core.RootInode, nil)))
		r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { checkpoint.Topology = encoded })
	}
}

// watchPeers learns which other sites are full, so that padding avoids them, and what they say of the bucket.
func (r *reconciler) watchPeers(ctx context.Context) error {
	for tickCount := 1; core.SleepUntilTick(ctx, declarationPollInterval) == nil; tickCount++ {
		sites := r.listSitesWithoutDeclaration()
		if tickCount%int(capacityPollInterval/declarationPollInterval) == 0 {
			sites = core.AllLocations
		} else if sites == 0 {
			continue
		}
		statuses := r.queryPeers(ctx, sites, "")
		r.updateArchivePeers(statuses)
		updatePeerSet(&r.fullPeers, statuses, (*pb.SitePlacementStatus).GetFull)
		updatePeerSet(&r.reservedPeers, statuses, (*pb.SitePlacementStatus).GetInSaveReserve)
	}
	return ctx.Err()
}

// updatePeerSet changes a core.LocationSet for the sites that have answered.
func updatePeerSet(peers *atomic.Uint64, statuses []*pb.SitePlacementStatus, isMember func(*pb.SitePlacementStatus) bool) {
	sites := core.LocationSet(peers.Load())
	for _, status := range statuses {
		if location := core.Location(status.GetSite()); isMember(status) {
			sites = sites.With(location)
		} else if status.GetError() == "" {
			sites = sites.Without(location)
		}
	}
	peers.Store(uint64(sites))
}
