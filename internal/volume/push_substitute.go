// A pushed chunk leaves its primary about three times: to a reader, to the holders of its stripe and to another site.
// Every shot has chunks on every primary, so one lagging volume would set the rate of its site. The distributor
// therefore offers such a volume's chunks to a substitute, and tells the primary, which forwards what it is asked.
// So the chunk crosses to the site once, even if the site's clients and volumes disagree about lag.

package volume

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxSubstitutionCount is the number of recent chunks whose substitute a primary remembers.
	maxSubstitutionCount = 16384
	// substituteReadTimeout also ends the wait of two volumes for each other's fetch memory.
	substituteReadTimeout = 10 * time.Second
)

// findPushReceiver returns the primary of id at site, and the volume that should receive its push. Both are nil for a site without volumes.
func (s *server) findPushReceiver(site core.Location, id []byte) (primary, receiver *peers.Peer) {
	volumes := s.network.RankByHealth(core.SiteID(site), id)
	if len(volumes) == 0 {
		return nil, nil
	}
	primary = volumes[0]
	return primary, peers.AvoidLagging(volumes)[0]
}

// recordSubstitute handles an offer that names another volume as its receiver.
func (s *server) recordSubstitute(request *pb.OfferChunkRequest) error {
	substitute := s.network.Find(s.node.Site, request.GetSubstitute())
	if substitute == nil || s.network.IsSelf(substitute) {
		return core.Errorf(core.KindInvalid, "got substitute %q, expected another volume of site %s", request.GetSubstitute(), s.getLocationName(s.location))
	}
	s.pushes.substituteByID.Add(core.ChunkID(request.GetChunk().GetId()), substitute)
	pushedChunks.WithLabelValues("substituted").Inc()
	return nil
}

// findSubstitute returns the responsive volume that has been offered the chunk of r instead of this one, or nil.
func (s *server) findSubstitute(r chunkRange) *peers.Peer {
	substitute, isFound := s.pushes.substituteByID.Peek(r.getID())
	if !isFound || substitute.IsSuspected() || r.getLocations().Contains(s.location) || s.pushes.inbox.HasChunk(r.getID()) {
		return nil
	}
	return substitute
}

// readFromSubstitute returns false if the caller must fetch piece itself.
func (s *server) readFromSubstitute(ctx context.Context, piece chunkRange) (core.Blocks, bool) {
	substitute := s.findSubstitute(piece)
	if substitute == nil {
		return core.Blocks{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, substituteReadTimeout)
	defer cancel()
	ctx, cancel = substitute.CancelOnSilence(ctx)
	defer cancel()
	client, release := substitute.Bulk.Acquire(piece.length)
	defer release()
	blocks, err := volumeclient.ReadBlocks(ctx, client, piece.getRemoteRange().EncodeRequest(scopePrimary, piece.getLocations()))
	return blocks, err == nil
}

// replicateAtSubstitute returns false if the caller must execute request, whose chunk is that of source, itself.
// A request that a volume has forwarded is not forwarded again.
func (s *server) replicateAtSubstitute(ctx context.Context, source chunkRange, request *pb.ReplicateChunkRequest) bool {
	substitute := s.findSubstitute(source)
	if substitute == nil || transport.GetPeerIdentity(ctx).Role == config.RoleVolume {
		return false
	}
	ctx, cancel := substitute.CancelOnSilence(ctx)
	defer cancel()
	_, err := substitute.Control.ReplicateChunk(ctx, request)
	return err == nil
}
