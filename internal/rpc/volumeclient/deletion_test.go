package volumeclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// deletingVolume records the number of deletions in each request.
type deletingVolume struct {
	pb.VolumeClient
	response *pb.DeleteChunksResponse
	counts   []int
}

func (v *deletingVolume) DeleteChunks(_ context.Context, request *pb.DeleteChunksRequest, _ ...grpc.CallOption) (*pb.DeleteChunksResponse, error) {
	v.counts = append(v.counts, len(request.GetDeletions()))
	return v.response, nil
}

func TestVolumeReceivesOnlyTheDeletionsOfItsGroups(t *testing.T) {
	var deletions []*pb.ChunkDeletion
	for group := range byte(10) {
		id := core.NewChunkIDInGroup(core.PlacementGroup{0, group})
		deletions = append(deletions, &pb.ChunkDeletion{Id: id[:]})
	}
	client, volume := &Client{}, &deletingVolume{}
	peer := &peers.Peer{Monitor: peers.NewMonitor("volume", 0, nil), Control: volume}
	oneGroup, threeGroups := core.GroupSet{0b1}, core.GroupSet{0b111}
	for _, step := range []struct {
		name           string
		response       *pb.DeleteChunksResponse
		expectedCounts []int
	}{
		{"first call", &pb.DeleteChunksResponse{HeldGroups: oneGroup[:]}, []int{10}},
		{"no change", &pb.DeleteChunksResponse{HasExpectedGroups: true}, []int{1}},
		{"two new groups", &pb.DeleteChunksResponse{HeldGroups: threeGroups[:]}, []int{1, 2}},
		{"a volume that reports no groups", &pb.DeleteChunksResponse{}, []int{3, 7}},
		{"the same again", &pb.DeleteChunksResponse{}, []int{10}},
	} {
		volume.response, volume.counts = step.response, nil
		require.NoError(t, client.deleteFromPeer(t.Context(), peer, pb.DeletionTarget_DELETION_TARGET_VOLUME, deletions))
		require.Equal(t, step.expectedCounts, volume.counts, step.name)
	}
}
