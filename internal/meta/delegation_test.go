package meta

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// requestGrant starts a holder, and returns its grant of key, or nil if that was refused.
func (c *testClient) requestGrant(key delegation.Key) *delegation.Grant {
	holder := delegation.NewHolder()
	go holder.Run(c.ctx, delegation.HolderOptions{
		OpenSession: c.client.OpenDelegationSession, PassBarrier: context.Context.Err, OnRecall: func([]delegation.Key) {},
	})
	holder.AcquireGrant(key)
	require.NoError(c.t, holder.WaitForGrants(c.ctx))
	return holder.AcquireGrant(key)
}

func TestConfinedClientGetsNoDelegation(t *testing.T) {
	t.Parallel()
	site, key := startSite(t, 1), delegation.MakeNameKey(core.RootInode, "secret")
	confined := connectClient(t, site.IssueEndpoint(transport.Identity{Name: "render", Role: config.RoleMount, Site: 1, Subtree: "/own"}))
	require.NotNil(t, site.requestGrant(key))
	require.Nil(t, confined.requestGrant(key))
}
