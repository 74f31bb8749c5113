package placement

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// findTotals answers a request with TotalsOnly from the namespace's totals. It returns nil if only a scan can answer:
// the namespace has none, or a location in the tree no longer counts or suffices, which they cannot turn into unprotected bytes.
func (s server) findTotals(r *reconciler, request *pb.SurveyRequest) (*pb.Survey, error) {
	if !request.GetTotalsOnly() {
		return nil, nil
	}
	state, err := r.readState()
	if err != nil {
		return nil, err
	}
	totals, err := namespace.ReadView(s.options.View, func(view *namespace.View) (*pb.Survey, error) {
		return view.GetTreeTotals(core.InodeID(request.GetInode()))
	})
	if totals.GetArchived().GetFileCount() > 0 && !r.getTopology().isBucketMultiSite {
		return nil, nil
	}
	counting := r.getTopology().counting&state.locations | inlineSet
	for location := range totals.GetLocations() {
		if !counting.Contains(core.Location(location)) {
			return nil, nil
		}
	}
	return totals, err
}

// countArchivedBytes returns the bytes that only the bucket holds. It returns zero if the totals cannot be read.
func (s *Service) countArchivedBytes() uint64 {
	totals, _ := namespace.ReadView(s.options.View, func(view *namespace.View) (*pb.Survey, error) { return view.GetTreeTotals(core.RootInode) })
	return totals.GetArchived().GetByteCount()
}
