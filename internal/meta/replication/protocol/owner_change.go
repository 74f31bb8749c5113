package protocol

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// submitOwnerChange is submitMutation for a SetOwner that succeeds only once the new owner has applied it. Only
// that site can hand the objects back, so nothing is committed unless it is connected and serves.
func (t *task) submitOwnerChange(mutation *pb.Mutation) (*pb.MutationResult, error) {
	owner := core.SiteID(mutation.GetSetOwner().GetSite())
	if !t.state.members.without(t.Site).contains(owner) {
		return t.submitMutation(mutation, nil)
	}
	// A round trip, unlike a heartbeat, also excludes a site that has just stopped.
	if _, err := t.callSite(owner, &pb.PeerRequest{Body: &pb.PeerRequest_PositionQuery{PositionQuery: &pb.PositionQuery{}}}); err != nil {
		return nil, err
	}
	result, err := t.submitMutation(mutation, nil)
	if err == nil {
		_, err = t.callAndCatchUp(owner, &pb.PeerRequest{Vector: t.state.applied, Body: &pb.PeerRequest_PositionQuery{PositionQuery: &pb.PositionQuery{}}})
	}
	return result, err
}
