package meta

import (
	"cmp"
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// retireSite is executeMutation for a RetireSite, which a site that does not serve may need in order to serve again.
func (s *server) retireSite(ctx context.Context, identity transport.Identity, mutation *pb.Mutation, operation operationInfo) (*pb.MutationResult, error) {
	site := core.SiteID(mutation.GetRetireSite().GetSite())
	err := s.viewAfterBarrier(ctx, func(view *namespace.View) error {
		status, err := view.GetStatus()
		err = cmp.Or(err, authorizer{view: view, identity: identity}.checkMutation(mutation, operation))
		if err != nil || status.Recovering || status.FencedSites.Contains(site.Location()) { // A recovery consults the stamps itself.
			return err
		}
		return s.stamps.CheckServing()
	})
	if err == nil {
		err = s.stamps.CheckNotRetiredBy(ctx, site)
	}
	mutation.Origin = uint32(s.node.Site)
	return s.submitAudited(ctx, identity, mutation, markNotExecuted(err))
}
