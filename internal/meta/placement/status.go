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
		latest := r.getLatestSurvey(ctx)
		response.Survey, response.SurveyTime = latest.GetSurvey(), latest.GetSurveyTime()
	}
	status, err := r.querySite(ctx, core.Location(request.GetSite()))
	if err != nil {
		return nil, err
	}
	response.Sites = append(response.Sites, status)
	if request.GetAllSites() {
		response.Sites = append(response.Sites, r.queryPeers(ctx)...)
	}
	subtree := getCallerSubtree(ctx)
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
		Problems: problems, Pins: r.pins.listPins(),
	}
	if blocker := r.residencyBlocker.Load(); blocker != nil && *blocker != nil {
		status.ResidencyBlocker = (*blocker).Error()
	}
	for _, queue := range r.queues {
		status.QueuedFileCount += uint64(queue.getLength())
	}
	return status, nil
}

// queryPeers returns the status of every other site, or the error of asking for it.
func (r *reconciler) queryPeers(ctx context.Context) []*pb.SitePlacementStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	sites := slices.Collect((r.getTopology().existing &^ bucketSet).Without(r.site.Location()).All())
	statuses := make([]*pb.SitePlacementStatus, len(sites))
	var calls sync.WaitGroup
	for index, site := range sites {
		calls.Go(func() {
			var err error
			statuses[index], err = r.querySite(ctx, site)
			if err != nil {
				statuses[index] = &pb.SitePlacementStatus{Site: uint32(site), Error: err.Error()}
			}
		})
	}
	calls.Wait()
	return statuses
}

func (r *reconciler) querySite(ctx context.Context, site core.Location) (*pb.SitePlacementStatus, error) {
	if !r.isOtherSite(uint32(site)) {
		return r.getSiteStatus()
	}
	peer, err := r.getPeer(ctx, site)
	if err != nil {
		return nil, err
	}
	response, err := peer.GetStatus(ctx, &pb.PlacementStatusRequest{Site: uint32(site)})
	if len(response.GetSites()) != 1 {
		return nil, cmp.Or(err, core.Errorf(core.KindInternal, "response has %d sites, expected 1", len(response.GetSites())))
	}
	return response.GetSites()[0], nil
}
