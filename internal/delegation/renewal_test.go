package delegation

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRarelyUsedHolderCostsTheLeaderNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 10 * minUseCount {
			require.False(t, f.isUsable(f.holder.AcquireGrant(frameKey)))
			time.Sleep(renewalInterval / 4)
		}
		require.Nil(t, f.closeServerEnd)
	})
}

func TestLeaderEndsASessionOverTheRenewalLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{Table: &Table{}, ConfirmLeadership: func(context.Context) (uint64, uint64, error) { return 1, 1, nil }}
		for range maxRenewalsPerSecond {
			service.admitRenewal()
		}
		requests, server := make(chan *pb.DelegationRequest, 1), serverEnd{}
		server.ctx, server.sent, server.received = t.Context(), make(chan *pb.DelegationResponse, 1), requests
		requests <- &pb.DelegationRequest{Renew: true, Keys: []Key{frameKey}}
		require.Equal(t, core.KindWouldBlock, core.GetKind(service.Hold(server)))
		require.True(t, service.Table.isEmpty())
	})
}
