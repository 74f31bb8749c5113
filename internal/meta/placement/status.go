package placement

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s server) GetPlacementStatus(ctx context.Context, request *pb.PlacementStatusRequest) (*pb.PlacementStatus, error) {
	r, err := s.getReconciler(ctx)
	if err != nil {
		return nil, err
	}
	response := &pb.PlacementStatus{}
	if request.GetWithSurvey() {
		if err := requireAdministrator(ctx, "survey the whole namespace"); err != nil {
			return nil, err
		}
		response = r.getLatestSurvey(ctx)
	}
	subtree, auditPath := getCallerSubtree(ctx), string(request.GetAuditPath())
	if auditPath != "" && !core.IsWithin(auditPath, subtree) {
		auditPath = subtree
	}
	status, err := r.querySite(ctx, core.Location(request.GetSite()), auditPath)
	if err != nil {
		return nil, err
	}
	response.Sites = append(response.Sites, status)
	if request.GetAllSites() {
		response.Sites = append(response.Sites, r.queryPeers(ctx, cmp.Or(core.LocationSet(request.GetPeerSites()), core.AllLocations), auditPath)...)
	}
	for _, site := range response.Sites {
		site.Problems, site.Pins = keepWithinSubtree(site.Problems, subtree), keepWithinSubtree(site.Pins, subtree)
	}
	return response, nil
}

func keepWithinSubtree[T interface{ GetPath() []byte }](items []T, subtree string) []T {
	return slices.DeleteFunc(items, func(item T) bool { return !core.IsWithin(string(item.GetPath()), subtree) })
}

func (r *reconciler) getSiteStatus() (*pb.SitePlacementStatus, error) {
	state, err := r.readState()
	if err != nil {
		return nil, err
	}
	problems, err := r.listProblems()
	if err != nil {
		return nil, err
	}
	status := &pb.SitePlacementStatus{
		Site: uint32(r.site), PolicyRevision: state.document.GetRevision(), ResidencyRevision: r.residencyRevision.Load(),
		Scanning: r.hasTreeTask(), Full: r.getTopology().full.Contains(r.site.Location()),
		InSaveReserve: r.getTopology().reserved.Contains(r.site.Location()), SecondsUntilFull: r.secondsUntilFull.Load(),
		Problems: problems, Pins: r.pins.listPins(), MultiSiteBucket: r.getMultiSiteBucket(), HasLostObject: r.hasLostObject(),
	}
	if blocker := r.residencyBlocker.Load(); blocker != nil && *blocker != nil {
		status.ResidencyBlocker = (*blocker).Error()
	}
	for _, queue := range r.queues {
		status.QueuedFileCount += uint64(queue.getLength())
	}
	return status, nil
}

// queryPeers returns the status of every other site among candidates, or the error of asking for it.
// See pb.PlacementStatusRequest for auditPath.
func (r *reconciler) queryPeers(ctx context.Context, candidates core.LocationSet, auditPath string) []*pb.SitePlacementStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	locations := r.getTopology().existing
	if auditPath != "" {
		locations = r.getTopology().reachable
	}
	sites := slices.Collect((locations & candidates &^ bucketSet).Without(r.site.Location()).All())
	statuses := make([]*pb.SitePlacementStatus, len(sites))
	var calls sync.WaitGroup
	for index, site := range sites {
		calls.Go(func() {
			var err error
			statuses[index], err = r.querySite(ctx, site, auditPath)
			if err != nil {
				statuses[index] = &pb.SitePlacementStatus{Site: uint32(site), Error: err.Error()}
			}
		})
	}
	calls.Wait()
	return statuses
}

func (r *reconciler) querySite(ctx context.Context, site core.Location, auditPath string) (*pb.SitePlacementStatus, error) {
	if !r.isOtherSite(uint32(site)) {
		status, err := r.getSiteStatus()
		if err == nil && auditPath != "" {
			volumes := r.probeVolumes(ctx)
			if status.RefillPending, err = r.isRefillPending(volumes); err == nil {
				status.AuditPending, err = r.isAuditPending(ctx, volumes, auditPath)
			}
		}
		return status, err
	}
	peer, err := r.getPeer(ctx, site)
	if err != nil {
		return nil, err
	}
	response, err := peer.GetStatus(ctx, &pb.PlacementStatusRequest{Site: uint32(site), AuditPath: []byte(auditPath)})
	if len(response.GetSites()) != 1 {
		return nil, cmp.Or(err, core.Errorf(core.KindInternal, "response has %d sites, expected 1", len(response.GetSites())))
	}
	return response.GetSites()[0], nil
}
