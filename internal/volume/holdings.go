package volume

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

const queryRetryPause = 100 * time.Millisecond

// holding is a copy on a volume, existing or intended.
type holding struct {
	peer *peers.Peer
	store.Key
}

// holdings are the copies that volumes have reported, with their stamps.
type holdings map[holding]store.Stamp

// hasCovering reports whether target exists, and is protected from deletion as long as a copy with stamp.
func (h holdings) hasCovering(target holding, stamp store.Stamp) bool {
	heldStamp, isHeld := h[target]
	return isHeld && heldStamp.Covers(stamp)
}

// hasSender reports whether one of volumes that is not down has the copy that target needs, and so will send it.
func (h holdings) hasSender(volumes []*peers.Peer, target holding, stamp store.Stamp) bool {
	return slices.ContainsFunc(volumes, func(peer *peers.Peer) bool { return h.hasCovering(holding{peer, target.Key}, stamp) && !peer.IsDown() })
}

// decodeHoldings returns the copies of chunks in peer's response to a request with scopeNode.
func decodeHoldings(peer *peers.Peer, chunks []*pb.Chunk, response *pb.ConfirmChunksResponse) holdings {
	held := holdings{}
	addCopy := func(chunk *pb.Chunk, fragment stripe.Fragment, stamp *pb.ChunkStamp) {
		key := store.Key{ID: core.ChunkID(chunk.GetId()), Fragment: fragment}
		held[holding{peer, key}] = store.Stamp{Lease: core.LeaseID(stamp.GetLease()), Generation: stamp.GetGeneration()}
	}
	for index, stamp := range response.GetStamps() {
		if response.GetLocations()[index] != 0 {
			addCopy(chunks[index], stripe.Fragment{}, stamp)
		}
	}
	for encoded, fragment := range decodeFragments(response) {
		addCopy(chunks[encoded.GetChunkIndex()], fragment, encoded.GetStamp())
	}
	return held
}

// decodeFragments omits the fragments of response that are invalid.
func decodeFragments(response *pb.ConfirmChunksResponse) map[*pb.HeldFragment]stripe.Fragment {
	fragments := map[*pb.HeldFragment]stripe.Fragment{}
	for _, encoded := range response.GetFragments() {
		if fragment, err := stripe.ParseFragment(encoded.GetFragment()); err == nil && int(encoded.GetChunkIndex()) < len(response.GetLocations()) {
			fragments[encoded] = fragment
		}
	}
	return fragments
}

// queryHoldings returns peer's copies of chunks: with verify, those that it could read. It returns none if peer does not answer.
func queryHoldings(ctx context.Context, peer *peers.Peer, verify bool, chunks ...*pb.Chunk) holdings {
	request := &pb.ConfirmChunksRequest{Chunks: chunks, Scope: scopeNode, Verify: verify, IncludeGarbage: !verify}
	response, _ := callUntilDown(ctx, peer, func(ctx context.Context) (*pb.ConfirmChunksResponse, error) {
		return volumeclient.ConfirmChunks(ctx, peer.Control, request)
	})
	return decodeHoldings(peer, chunks, response)
}

// callUntilDown cancels call when peer falls silent, and repeats it unless peer is down. Moves that saturate its link make a peer late.
func callUntilDown[Response any](ctx context.Context, peer *peers.Peer, call func(context.Context) (Response, error)) (Response, error) {
	for {
		callContext, cancel := peer.CancelOnSilence(ctx)
		response, err := call(callContext)
		cancel()
		if core.GetKind(err) != core.KindCanceled || peer.IsDown() || core.Sleep(ctx, queryRetryPause) != nil {
			return response, err
		}
	}
}

// queryAllHoldings asks the volumes concurrently. With skipsSilent it does not wait for a silent one until that is down.
func queryAllHoldings(ctx context.Context, chunksByPeer map[*peers.Peer][]*pb.Chunk, skipsSilent bool) holdings {
	var queries sync.WaitGroup
	var mutex sync.Mutex
	held := holdings{}
	for peer, chunks := range chunksByPeer {
		if len(chunks) == 0 || peer.IsDown() || skipsSilent && peer.IsSilent() {
			continue
		}
		queries.Go(func() {
			ctx, cancel := cancelOnSilenceIf(ctx, peer, skipsSilent)
			defer cancel()
			heldByPeer := queryHoldings(ctx, peer, false, chunks...)
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(held, heldByPeer)
		})
	}
	queries.Wait()
	return held
}

// searchSite is queryAllHoldings for every volume of the site.
func (s *server) searchSite(ctx context.Context, skipsSilent bool, chunks ...*pb.Chunk) holdings {
	chunksByPeer := map[*peers.Peer][]*pb.Chunk{}
	for _, peer := range s.network.List(s.node.Site) {
		chunksByPeer[peer] = chunks
	}
	return queryAllHoldings(ctx, chunksByPeer, skipsSilent)
}

func cancelOnSilenceIf(ctx context.Context, peer *peers.Peer, condition bool) (context.Context, context.CancelFunc) {
	if condition {
		return peer.CancelOnSilence(ctx)
	}
	return context.WithCancel(ctx)
}
