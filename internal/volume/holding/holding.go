// Package holding asks volumes which copies they have. Reads, rebuilds and maintenance share it.
package holding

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

// Copy is a copy on a volume, existing or intended.
type Copy struct {
	Peer *peers.Peer
	store.Key
}

// Set has the copies that volumes have reported, with their stamps.
type Set map[Copy]store.Stamp

// HasCovering reports whether target exists, and is protected from deletion as long as a copy with stamp.
func (h Set) HasCovering(target Copy, stamp store.Stamp) bool {
	heldStamp, isHeld := h[target]
	return isHeld && heldStamp.Covers(stamp)
}

// HasSender reports whether one of volumes that is not down has the copy that target needs, and so will send it.
func (h Set) HasSender(volumes []*peers.Peer, target Copy, stamp store.Stamp) bool {
	return slices.ContainsFunc(volumes, func(peer *peers.Peer) bool { return h.HasCovering(Copy{peer, target.Key}, stamp) && !peer.IsDown() })
}

// decodeHoldings returns the copies of chunks in peer's response to a request with VOLUME_SCOPE_NODE.
func decodeHoldings(peer *peers.Peer, chunks []*pb.Chunk, response *pb.ConfirmChunksResponse) Set {
	held := Set{}
	addCopy := func(chunk *pb.Chunk, fragment stripe.Fragment, stamp *pb.ChunkStamp) {
		key := store.Key{ID: core.ChunkID(chunk.GetId()), Fragment: fragment}
		held[Copy{peer, key}] = store.Stamp{Lease: core.LeaseID(stamp.GetLease()), Generation: stamp.GetGeneration()}
	}
	for index, stamp := range response.GetStamps() {
		if response.GetLocations()[index] != 0 {
			addCopy(chunks[index], stripe.Fragment{}, stamp)
		}
	}
	for encoded, fragment := range DecodeFragments(response) {
		addCopy(chunks[encoded.GetChunkIndex()], fragment, encoded.GetStamp())
	}
	return held
}

// DecodeFragments omits the fragments of response that are invalid.
func DecodeFragments(response *pb.ConfirmChunksResponse) map[*pb.HeldFragment]stripe.Fragment {
	fragments := map[*pb.HeldFragment]stripe.Fragment{}
	for _, encoded := range response.GetFragments() {
		if fragment, err := stripe.ParseFragment(encoded.GetFragment()); err == nil && int(encoded.GetChunkIndex()) < len(response.GetLocations()) {
			fragments[encoded] = fragment
		}
	}
	return fragments
}

// Query returns peer's copies of chunks: with verify, those that it could read. It returns none if peer does not answer.
func Query(ctx context.Context, peer *peers.Peer, verify bool, chunks ...*pb.Chunk) Set {
	request := &pb.ConfirmChunksRequest{Chunks: chunks, Scope: pb.VolumeScope_VOLUME_SCOPE_NODE, Verify: verify, IncludeGarbage: !verify}
	response, _ := CallUntilDown(ctx, peer, func(ctx context.Context) (*pb.ConfirmChunksResponse, error) {
		return volumeclient.ConfirmChunks(ctx, peer.Control, request)
	})
	return decodeHoldings(peer, chunks, response)
}

// CallUntilDown cancels call when peer falls silent, and repeats it unless peer is down. Moves that saturate its link make a peer late.
func CallUntilDown[Response any](ctx context.Context, peer *peers.Peer, call func(context.Context) (Response, error)) (Response, error) {
	for {
		callContext, cancel := peer.CancelOnSilence(ctx)
		response, err := call(callContext)
		cancel()
		if core.GetKind(err) != core.KindCanceled || peer.IsDown() || core.Sleep(ctx, queryRetryPause) != nil {
			return response, err
		}
	}
}

// QueryAll asks the volumes concurrently. With skipsSilent it does not wait for a silent one until that is down.
func QueryAll(ctx context.Context, chunksByPeer map[*peers.Peer][]*pb.Chunk, skipsSilent bool) Set {
	var queries sync.WaitGroup
	var mutex sync.Mutex
	held := Set{}
	for peer, chunks := range chunksByPeer {
		if len(chunks) == 0 || peer.IsDown() || skipsSilent && peer.IsSilent() {
			continue
		}
		queries.Go(func() {
			ctx, cancel := CancelOnSilenceIf(ctx, peer, skipsSilent)
			defer cancel()
			heldByPeer := Query(ctx, peer, false, chunks...)
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(held, heldByPeer)
		})
	}
	queries.Wait()
	return held
}

// SearchVolumes is QueryAll for the same chunks on each of volumes.
func SearchVolumes(ctx context.Context, volumes []*peers.Peer, skipsSilent bool, chunks ...*pb.Chunk) Set {
	chunksByPeer := map[*peers.Peer][]*pb.Chunk{}
	for _, peer := range volumes {
		chunksByPeer[peer] = chunks
	}
	return QueryAll(ctx, chunksByPeer, skipsSilent)
}

// CancelOnSilenceIf returns a context that, if condition is true, ends once peer is silent.
func CancelOnSilenceIf(ctx context.Context, peer *peers.Peer, condition bool) (context.Context, context.CancelFunc) {
	if condition {
		return peer.CancelOnSilence(ctx)
	}
	return context.WithCancel(ctx)
}
