package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	linkpacer "github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestEstimateFollowsTheHoldersAndTheLoad(t *testing.T) {
	const capacity = 1000 * linkpacer.BulkShare
	first, both := uint64(core.NewLocationSet(1)), uint64(core.NewLocationSet(1, 2))
	estimate := func(bytesByHolders map[uint64]uint64, firstLoad float64) *float64 {
		target := &pb.SiteLocality{Site: 3, BytesByHolders: bytesByHolders}
		return estimateFetchSeconds(&config.Cluster{Bandwidth: 1000}, target, []*pb.SiteLocality{{Site: 1, OutboundRates: map[uint32]float64{3: firstLoad}}, target})
	}
	require.InEpsilon(t, 5, *estimate(map[uint64]uint64{both: 10 * capacity}, 0), 1e-9)
	require.InEpsilon(t, 10, *estimate(map[uint64]uint64{first: 10 * capacity, both: capacity}, 0), 1e-9)
	require.InEpsilon(t, 20, *estimate(map[uint64]uint64{first: 10 * capacity}, capacity/2), 1e-9)
	require.InEpsilon(t, 10/minLinkShare, *estimate(map[uint64]uint64{first: 10 * capacity}, capacity), 1e-9)
	require.Nil(t, estimate(map[uint64]uint64{0: 1}, 0))
}
