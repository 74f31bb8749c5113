package meta

import (
	"context"
	"encoding/binary"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// requestGrants starts a holder, and returns its grant of each key, or nil if that was refused.
func (c *testClient) requestGrants(sendsNames bool, keys ...delegation.Key) (grants []*delegation.Grant) {
	holder := delegation.NewHolder()
	go holder.Run(c.ctx, delegation.HolderOptions{
		OpenSession: c.client.OpenDelegationSession, PassBarrier: context.Context.Err, OnRecall: func([]delegation.Key) {}, IsConfined: sendsNames,
	})
	for _, key := range keys {
		holder.AcquireGrant(key)
	}
	require.NoError(c.t, holder.WaitForGrants(c.ctx))
	for _, key := range keys {
		grants = append(grants, holder.AcquireGrant(key))
	}
	return grants
}

func TestConfinedClientLearnsOfNoChangeOutsideItsSubtree(t *testing.T) {
	t.Parallel()
	site := startSite(t, 1)
	site.createDirectories("/own", "/secret")
	own, secret := core.InodeID(site.findInode("/own")), core.InodeID(site.findInode("/secret"))
	confined := connectClient(t, site.IssueEndpoint(transport.Identity{Name: "render", Role: config.RoleMount, Site: 1, Subtree: "/own"}))

	grants := confined.requestGrants(true, delegation.MakeNameKey(own, "frame"), delegation.MakeNameKey(core.RootInode, "own"),
		delegation.MakeNameKey(secret, "frame"), delegation.MakeNameKey(core.RootInode, "secret"), delegation.MakeInodeKey(secret), delegation.MakeEntriesKey(secret))
	for index, grant := range grants {
		require.Equal(t, index < 2, grant.IsValid(), "key %d", index)
	}
	require.Nil(t, confined.requestGrants(false, delegation.MakeNameKey(secret, "frame"))[0])
	site.createFiles("/own/frame")
	require.False(t, grants[0].IsValid())
	require.True(t, grants[1].IsValid())

	// The hash of a forbidden name is sent with a permitted name.
	stream, err := confined.client.OpenDelegationSession(confined.ctx)
	require.NoError(t, err)
	renew := func(request *pb.DelegationRequest) {
		request.Renew = true
		require.NoError(t, stream.Send(request))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Empty(t, response.GetRecalledKeys())
	}
	secretHash := xxhash.Sum64(append(binary.BigEndian.AppendUint64(nil, uint64(secret)), "frame"...))
	renew(&pb.DelegationRequest{Keys: []uint64{secretHash}, Names: []*pb.Link{site.findLink("/own/other")}})
	site.createFiles("/secret/frame")
	renew(&pb.DelegationRequest{})
}
