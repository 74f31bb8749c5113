package volumeclient

import (
	"context"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// deleteFromPeer sends peer the deletions in the placement groups of which it last had a stored or cached chunk. Its answer has
// the groups that it has now, and a second call covers those that are new. So a spare, a former holder or another disk misses none.
func (c *Client) deleteFromPeer(ctx context.Context, peer *peers.Peer, target pb.DeletionTarget, deletions []*pb.ChunkDeletion) error {
	for batch := range slices.Chunk(deletions, core.MaxListCount) {
		stored, _ := c.heldGroups.Load(peer.Node.Name)
		earlier, _ := stored.(*core.GroupSet)
		current, err := sendDeletions(ctx, peer, target, earlier, selectDeletions(batch, earlier.Contains))
		if err != nil {
			return err
		}
		c.heldGroups.Store(peer.Node.Name, current)
		omitted := selectDeletions(batch, func(group core.PlacementGroup) bool { return current.Contains(group) && !earlier.Contains(group) })
		if len(omitted) > 0 {
			if _, err := sendDeletions(ctx, peer, target, current, omitted); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectDeletions keeps a malformed ID, so that the volume refuses it.
func selectDeletions(deletions []*pb.ChunkDeletion, isSelected func(core.PlacementGroup) bool) (selected []*pb.ChunkDeletion) {
	for _, deletion := range deletions {
		if id, err := core.ParseChunkID(deletion.GetId()); err != nil || isSelected(id.GetGroup()) {
			selected = append(selected, deletion)
		}
	}
	return selected
}

// sendDeletions returns the groups of peer, which are probably expected, or nil if it does not report them.
func sendDeletions(ctx context.Context, peer *peers.Peer, target pb.DeletionTarget, expected *core.GroupSet, deletions []*pb.ChunkDeletion) (*core.GroupSet, error) {
	request := &pb.DeleteChunksRequest{Target: target, Deletions: deletions, HeldGroupsDigest: new(expected.GetDigest())}
	response, err := callVolume(ctx, peer, func(ctx context.Context, peer *peers.Peer) (*pb.DeleteChunksResponse, error) {
		return peer.Control.DeleteChunks(ctx, request)
	})
	switch {
	case response.GetHasExpectedGroups():
		return expected, err
	case len(response.GetHeldGroups()) == len(core.GroupSet{}):
		return (*core.GroupSet)(response.GetHeldGroups()), err
	}
	return nil, err
}
