package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/proto/pb"
)

// The records that a site lacks may hold a residency rule that forbids the copies.
func TestBacklogWaitsUntilANewLeaderKnowsThatItHasCaughtUp(t *testing.T) {
	var peers []*pb.PeerStatus
	drainer := newTestCluster(t, openEndpoints(t)).sites[lon].service.NewBacklogDrainer()
	drainer.options.GetPeerStatus = func() []*pb.PeerStatus { return peers }
	require.False(t, drainer.isCaughtUp(), "the leader has no status of its peers yet")

	peers = []*pb.PeerStatus{{Site: uint32(van), Reachable: true, BacklogRecords: maxImportLag + 1}}
	require.False(t, drainer.isCaughtUp())
	peers[0].BacklogRecords = maxImportLag
	require.True(t, drainer.isCaughtUp())
}
