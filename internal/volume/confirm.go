package volume

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/s3"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volumeclient"
	"github.com/tallowmere/shotfs/internal/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// confirmation collects, from concurrent calls, the locations that hold each of chunks.
type confirmation struct {
	chunks []*pb.Chunk
	verify bool

	mutex            sync.Mutex
	locations        []uint64
	remainingVolumes map[int][]*peers.Peer // By chunk index: the volumes of this site still to ask.
}

// newRequest returns the request for the chunks at indexes, listing only location.
func (c *confirmation) newRequest(indexes []int, location core.Location, scope pb.VolumeScope) *pb.ConfirmChunksRequest {
	request := &pb.ConfirmChunksRequest{Verify: c.verify, Scope: scope}
	for _, index := range indexes {
		request.Chunks = append(request.Chunks, volumeclient.DescribeChunk(c.chunks[index], core.NewLocationSet(location)))
	}
	return request
}

// addResponse merges the response to newRequest(indexes). A failed call has a nil one, and confirms nothing.
func (c *confirmation) addResponse(indexes []int, response *pb.ConfirmChunksResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, locations := range response.GetLocations() {
		c.locations[indexes[position]] |= locations
	}
}

// planRound takes the next remaining volume of each chunk that site has not confirmed.
// Verification asks every volume, so that each corrupt copy is found and repaired.
func (c *confirmation) planRound(site core.Location) map[*peers.Peer][]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	indexesByPeer := map[*peers.Peer][]int{}
	for index, volumes := range c.remainingVolumes {
		if len(volumes) == 0 || !c.verify && core.LocationSet(c.locations[index]).Contains(site) {
			delete(c.remainingVolumes, index)
		} else {
			indexesByPeer[volumes[0]] = append(indexesByPeer[volumes[0]], index)
			c.remainingVolumes[index] = volumes[1:]
		}
	}
	return indexesByPeer
}

func (c *confirmation) requeueVolume(peer *peers.Peer, indexes []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range indexes {
		c.remainingVolumes[index] = append(c.remainingVolumes[index], peer)
	}
}

// ConfirmChunks implements pb.VolumeServer.
func (s *server) ConfirmChunks(ctx context.Context, request *pb.ConfirmChunksRequest) (*pb.ConfirmChunksResponse, error) {
	if err := validateRequest(ctx, request.GetScope(), request.GetChunks()...); err != nil {
		return nil, err
	}
	if request.GetScope() == scopeNode {
		return s.confirmOnDisk(ctx, request)
	}
	c := &confirmation{chunks: request.GetChunks(), verify: request.GetVerify(), locations: make([]uint64, len(request.GetChunks()))}
	inScope := core.NewLocationSet(s.location)
	if request.GetScope() < scopeSite {
		inScope |= s.network.getRemoteLocations()
	}
	indexesByLocation := map[core.Location][]int{}
	for index, chunk := range c.chunks {
		c.locations[index] = chunk.GetLocations() & uint64(core.NewLocationSet(core.LocationInline))
		for location := range (core.GetLocations(chunk) & inScope).All() {
			indexesByLocation[location] = append(indexesByLocation[location], index)
		}
	}
	var calls sync.WaitGroup
	for location, indexes := range indexesByLocation {
		if location == s.location {
			calls.Go(func() { s.confirmInSite(ctx, c, indexes) })
		} else {
			calls.Go(func() { s.confirmRemotely(ctx, c, indexes, location, request.GetScope()) })
		}
	}
	calls.Wait()
	return &pb.ConfirmChunksResponse{Locations: c.locations}, ctx.Err()
}

func (s *server) confirmRemotely(ctx context.Context, c *confirmation, indexes []int, location core.Location, scope pb.VolumeScope) {
	relaySites := core.AllLocations // No chunk byte passes through them.
	if scope == scopeRelay {
		relaySites = 0
	}
	if c.verify && location == core.LocationBucket {
		relaySites = 0 // Verifying an object downloads it.
	}
	routes := s.network.listRoutes([]core.Location{location}, c.chunks[indexes[0]].GetId(), relaySites)
	response, _ := hedgeRoutes(ctx, s.network, routes, func(ctx context.Context, r route) (*pb.ConfirmChunksResponse, error) {
		if r.peer == nil {
			return s.confirmInBucket(ctx, c.newRequest(indexes, location, r.scope))
		}
		return volumeclient.ConfirmChunks(ctx, r.peer.Control, c.newRequest(indexes, location, r.scope))
	})
	c.addResponse(indexes, response)
}

func (s *server) confirmInBucket(ctx context.Context, request *pb.ConfirmChunksRequest) (*pb.ConfirmChunksResponse, error) {
	response := &pb.ConfirmChunksResponse{Locations: make([]uint64, len(request.GetChunks()))}
	var requests errgroup.Group
	requests.SetLimit(s3.MaxConcurrentRequests)
	for index, chunk := range request.GetChunks() {
		requests.Go(func() error {
			if s.checkObject(ctx, chunk, request.GetVerify()) == nil {
				response.Locations[index] = chunk.GetLocations()
			}
			return ctx.Err()
		})
	}
	return response, requests.Wait()
}

func (s *server) checkObject(ctx context.Context, chunk *pb.Chunk, verify bool) error {
	err := s.network.bucket.CheckChunk(ctx, chunk)
	for r := newChunkRange(chunk, 0, classRepair); verify && err == nil && r.length > 0; r = r.skipBytes(volumeclient.PieceSize) {
		_, err = s.network.readPiece(ctx, route{location: core.LocationBucket}, r.limitLength(volumeclient.PieceSize))
	}
	return err
}

// confirmInSite asks, in round n, the nth volume in the rendezvous order of each
// chunk that is still unconfirmed. The first round normally confirms them all.
func (s *server) confirmInSite(ctx context.Context, c *confirmation, indexes []int) {
	c.remainingVolumes = map[int][]*peers.Peer{}
	for _, index := range indexes {
		c.remainingVolumes[index] = s.network.RankByHealth(s.node.Site, c.chunks[index].GetId())
	}
	for len(c.remainingVolumes) > 0 && ctx.Err() == nil {
		var calls sync.WaitGroup
		for peer, peerIndexes := range c.planRound(s.location) {
			calls.Go(func() {
				response, err := confirmOnSibling(ctx, peer, c.newRequest(peerIndexes, s.location, scopeNode))
				c.addResponse(peerIndexes, response)
				if core.GetKind(err) == core.KindCanceled && !peer.IsDown() {
					c.requeueVolume(peer, peerIndexes) // It may only be late.
				}
			})
		}
		calls.Wait()
	}
}

// confirmOnSibling sends request to a volume of this site, and gives up as soon as that volume is silent.
func confirmOnSibling(ctx context.Context, peer *peers.Peer, request *pb.ConfirmChunksRequest) (*pb.ConfirmChunksResponse, error) {
	ctx, cancel := peer.CancelOnSilence(ctx)
	defer cancel()
	return volumeclient.ConfirmChunks(ctx, peer.Control, request)
}

func (s *server) confirmOnDisk(ctx context.Context, request *pb.ConfirmChunksRequest) (*pb.ConfirmChunksResponse, error) {
	response := &pb.ConfirmChunksResponse{}
	ids, isSurplus := make([]core.ChunkID, len(request.GetChunks())), make([]bool, len(request.GetChunks()))
	for index, chunk := range request.GetChunks() {
		ids[index] = core.ChunkID(chunk.GetId())
		_, isSurplus[index] = s.surplusCopies.Load(ids[index]) // The mark is read before the copy: see deleteIfSurplus.
	}
	infos, err := s.disk.store.GetInfos(ids...)
	if err != nil {
		return nil, err
	}
	for index, chunk := range request.GetChunks() {
		var info store.Info
		if len(infos[index]) > 0 {
			info = infos[index][0]
		}
		err := checkContent(info, chunk)
		if err == nil && request.GetVerify() && ctx.Err() == nil {
			_, err = s.readDurableCopy(newChunkRange(chunk, 0, classRepair))
		}
		var locations core.LocationSet
		if err == nil && !isSurplus[index] && !s.repairs.isCorrupt(info.ID) {
			locations = locations.With(s.location)
		}
		response.Locations = append(response.Locations, uint64(locations))
		response.Stamps = append(response.Stamps, info.EncodeStamp())
	}
	if s.isInventoryChecked.Load() || request.GetIncludeGarbage() || !slices.ContainsFunc(response.Locations, func(locations uint64) bool { return locations != 0 }) {
		return response, ctx.Err()
	}
	// A returning volume may have missed deletions. Until its first sweep has
	// completed, a copy counts only if the namespace does not declare it garbage.
	verdicts, err := s.checkChunks(ctx, s.location, response.Stamps)
	for index, verdict := range verdicts {
		if isGarbage(verdict) {
			response.Locations[index] = 0
		}
	}
	return response, err
}
