package volume

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/internal/volume/s3"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// surplusAnswerTimeout is how long a save that has its required confirmations waits for the other holders.
// A responsive one ends within it, so it repairs a corrupt copy, and the bucket deletes its temporary one.
const surplusAnswerTimeout = time.Second

// A save omits a remote holder after 1/holderTimeoutDivisor of save_timeout without progress, which leaves time to upload the chunks elsewhere.
const holderTimeoutDivisor = 3

// holderTimeoutMargin is how long before save_timeout a save omits even a holder that makes progress.
const holderTimeoutMargin = 5 * time.Second

// maxExtraVerificationReads is shared by a volume's verifications. With one read at a time, each would
// queue behind the reads of all running moves (journal/bugs/slow_volume_in_fault_runs.md).
const maxExtraVerificationReads = 2 * maintenance.MaxConcurrentMoves

var errHolderStalled = errors.New("the confirmation at a holder timed out")

// confirmation collects, from concurrent calls, the locations that hold each of chunks.
type confirmation struct {
	chunks []*pb.Chunk
	verify bool
	// bucketReader is the site that verifies the bucket's objects. Zero is this one.
	bucketReader     core.SiteID
	checksumInBucket bool
	bucketProgress   core.Progress // Advances with each confirmed object, and with each step of its verification.

	mutex            sync.Mutex
	locations        []uint64
	damagedLocations []uint64 // Nil unless verify.
	stalledLocations core.LocationSet
	bucketErr        error                     // Why the bucket gave no answer. Only the call for the bucket sets it.
	remainingVolumes map[int][]*peers.Peer     // By chunk index: the volumes of this site still to ask.
	fragments        map[int][]stripe.Fragment // By chunk index: what those have reported.
	roundSizes       map[int]int               // By chunk index: the number of volumes to ask at once.
}

// newRequest returns the request for the chunks at indexes, listing only location.
func (c *confirmation) newRequest(indexes []int, location core.Location, scope pb.VolumeScope) *pb.ConfirmChunksRequest {
	request := &pb.ConfirmChunksRequest{Verify: c.verify, Scope: scope}
	if c.checksumInBucket && location == core.LocationBucket {
		request.ChecksumInBucket, request.Verify = true, c.verify && scope != scopeRelay // A residency rule may exclude the relay.
	}
	for _, index := range indexes {
		request.Chunks = append(request.Chunks, volumeclient.DescribeChunk(c.chunks[index], core.NewLocationSet(location)))
	}
	return request
}

// addResponse merges the response to newRequest(indexes). A failed call has a nil one, and confirms nothing.
func (c *confirmation) addResponse(indexes []int, location core.Location, response *pb.ConfirmChunksResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, locations := range response.GetLocations() {
		c.locations[indexes[position]] |= locations
	}
	for position, locations := range response.GetDamagedLocations() {
		if c.verify {
			c.damagedLocations[indexes[position]] |= locations
		}
	}
	for encoded, fragment := range holding.DecodeFragments(response) {
		index := indexes[encoded.GetChunkIndex()]
		c.fragments[index] = append(c.fragments[index], fragment)
		if stripe.CanRestore(c.fragments[index]) {
			c.locations[index] |= uint64(core.NewLocationSet(location))
		}
	}
}

// planRound takes the next remaining volumes of each chunk that site has not confirmed.
// Verification asks every volume, so that each corrupt copy is found and repaired.
func (c *confirmation) planRound(site core.Location) map[*peers.Peer][]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	indexesByPeer := map[*peers.Peer][]int{}
	for index, volumes := range c.remainingVolumes {
		if len(volumes) == 0 || !c.verify && core.LocationSet(c.locations[index]).Contains(site) {
			delete(c.remainingVolumes, index)
			continue
		}
		roundSize := min(c.roundSizes[index], len(volumes))
		// A suspected or lagging volume would delay the whole round, so it is asked only once all better ones have been.
		for _, isSlow := range []func(*peers.Peer) bool{(*peers.Peer).IsSuspected, (*peers.Peer).IsLagging} {
			if firstSlow := slices.IndexFunc(volumes[:roundSize], isSlow); firstSlow > 0 {
				roundSize = firstSlow
			}
		}
		for _, peer := range volumes[:roundSize] {
			indexesByPeer[peer] = append(indexesByPeer[peer], index)
		}
		c.remainingVolumes[index] = volumes[roundSize:]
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

func (c *confirmation) markStalled(location core.Location) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stalledLocations = c.stalledLocations.With(location)
}

// hasLocationCount reports whether each chunk is inline or has at least count confirmations.
func (c *confirmation) hasLocationCount(count int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(c.locations, func(encoded uint64) bool {
		locations := core.LocationSet(encoded)
		return locations.Len() < count && !locations.Contains(core.LocationInline)
	})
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
	c.fragments, c.bucketReader = map[int][]stripe.Fragment{}, core.SiteID(request.GetBucketReaderSite())
	c.checksumInBucket = request.GetChecksumInBucket()
	if c.verify {
		c.damagedLocations = make([]uint64, len(c.chunks))
	}
	inScope := core.NewLocationSet(s.location)
	if request.GetScope() < scopeSite {
		inScope |= s.network.GetRemoteLocations()
	}
	indexesByLocation := map[core.Location][]int{}
	for index, chunk := range c.chunks {
		c.locations[index] = chunk.GetLocations() & uint64(core.NewLocationSet(core.LocationInline))
		for location := range (core.GetLocations(chunk) & inScope).All() {
			indexesByLocation[location] = append(indexesByLocation[location], index)
		}
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	for location, indexes := range indexesByLocation {
		calls.Go(func() {
			switch {
			case location == s.location:
				s.confirmInSite(callContext, c, indexes)
			case location == core.LocationBucket && c.bucketReader != 0:
				c.bucketErr = s.verifyThroughReader(callContext, c, indexes)
			case location == core.LocationBucket:
				c.bucketErr = s.confirmRemotely(callContext, c, indexes, location, request)
			default:
				_ = s.confirmRemotely(callContext, c, indexes, location, request) // The site is left out.
			}
			if count := int(request.GetRequiredLocationCount()); count > 0 && c.hasLocationCount(count) {
				time.AfterFunc(surplusAnswerTimeout, cancel)
			}
		})
	}
	calls.Wait()
	if c.bucketErr != nil && ctx.Err() == nil && isObjectVerification(request) {
		// Not KindUnavailable: the client would repeat the request on every volume.
		return nil, core.Errorf(core.KindUnreachable, "the state of the bucket's copy is unknown: %w", c.bucketErr)
	}
	return &pb.ConfirmChunksResponse{Locations: c.locations, DamagedLocations: c.damagedLocations, StalledLocations: uint64(c.stalledLocations)}, ctx.Err()
}

// isObjectVerification reports whether request verifies one object of the bucket and nothing else, and not for a save.
// Such a request fails if the bucket gives no answer, so a response without the bucket means that the object is lost.
// Every other response also omits a location whose state is unknown.
func isObjectVerification(request *pb.ConfirmChunksRequest) bool {
	chunks := request.GetChunks()
	return request.GetVerify() && !request.GetChecksumInBucket() && len(chunks) == 1 && core.GetLocations(chunks[0]) == core.NewLocationSet(core.LocationBucket)
}

func (s *server) confirmRemotely(ctx context.Context, c *confirmation, indexes []int, location core.Location, request *pb.ConfirmChunksRequest) error {
	if request.GetRequiredLocationCount() > 0 { // A holder can answer its probes and still not answer this request.
		var cancel context.CancelFunc
		saveTimeout := time.Duration(s.endpoint.Config().SaveTimeout)
		ctx, cancel = context.WithTimeoutCause(ctx, max(core.RemoteTimeout, saveTimeout-holderTimeoutMargin), errHolderStalled)
		defer cancel()
		ctx, cancel = c.bucketProgress.WithIdleTimeout(ctx, max(core.RemoteTimeout, saveTimeout/holderTimeoutDivisor), errHolderStalled)
		defer cancel()
	}
	relaySites := core.AllLocations // No chunk byte passes through them.
	if request.GetScope() == scopeRelay {
		relaySites = 0
	}
	if c.verify && !c.checksumInBucket && location == core.LocationBucket {
		relaySites = 0 // Verifying an object downloads it.
	}
	routes := s.network.ListRoutes([]core.Location{location}, c.chunks[indexes[0]].GetId(), relaySites)
	response, err := wan.HedgeRoutes(ctx, s.network, routes, func(ctx context.Context, r wan.Route) (*pb.ConfirmChunksResponse, error) {
		if r.Peer == nil {
			return s.confirmInBucket(ctx, c.newRequest(indexes, location, r.Scope), request.GetRequiredLocationCount() > 0, &c.bucketProgress)
		}
		return volumeclient.ConfirmChunks(ctx, r.Peer.Control, c.newRequest(indexes, location, r.Scope))
	})
	if err != nil && errors.Is(context.Cause(ctx), errHolderStalled) {
		c.markStalled(location)
	}
	c.addResponse(indexes, location, response)
	return err
}

// verifyThroughReader has c.bucketReader verify the objects, whose bytes may not enter this site.
func (s *server) verifyThroughReader(ctx context.Context, c *confirmation, indexes []int) error {
	if !s.network.GetRemoteLocations().Without(core.LocationBucket).Contains(c.bucketReader.Location()) {
		return core.Errorf(core.KindInvalid, "bucket_reader_site %d is not another site", c.bucketReader)
	}
	type answer struct {
		response *pb.ConfirmChunksResponse
		err      error
	}
	volumes := s.network.RankByHealth(c.bucketReader, c.chunks[indexes[0]].GetId())
	result, err := peers.Hedge(ctx, peers.NewAttempts(volumes, func(ctx context.Context, peer *peers.Peer) (answer, error) {
		response, err := volumeclient.ConfirmChunks(ctx, peer.Control, c.newRequest(indexes, core.LocationBucket, scopeRelay))
		if core.GetKind(err) == core.KindUnreachable { // The bucket failed, so another volume would only add to its load.
			return answer{err: err}, nil
		}
		return answer{response: response}, err
	}))
	c.addResponse(indexes, core.LocationBucket, result.response)
	return cmp.Or(err, result.err)
}

func (s *server) confirmInBucket(ctx context.Context, request *pb.ConfirmChunksRequest, isForSave bool, progress *core.Progress) (*pb.ConfirmChunksResponse, error) {
	response := &pb.ConfirmChunksResponse{Locations: make([]uint64, len(request.GetChunks()))}
	var requests errgroup.Group
	requests.SetLimit(s3.MaxConcurrentRequests)
	slots := s.bucketSlots.checks
	if request.GetVerify() {
		slots = s.bucketSlots.verifications
	}
	if request.GetVerify() && !request.GetChecksumInBucket() {
		s.recheckBucket(ctx)
	}
	for index, chunk := range request.GetChunks() {
		requests.Go(func() error {
			if !isForSave && !request.GetChecksumInBucket() {
				release, err := slots.acquireSlot(ctx, classRepair, chunk)
				if err != nil {
					return err
				}
				defer release()
			}
			if err := s.checkObject(ctx, chunk, request, progress); err == nil {
				response.Locations[index] = chunk.GetLocations()
				progress.Record()
			} else if isObjectVerification(request) && !s3.IsObjectLost(err) {
				return err
			}
			return ctx.Err()
		})
	}
	return response, requests.Wait()
}

func (s *server) checkObject(ctx context.Context, chunk *pb.Chunk, request *pb.ConfirmChunksRequest, progress *core.Progress) error {
	mayDownload := request.GetVerify() // A relay may not.
	if request.GetChecksumInBucket() && (chunk.GetLength() >= volumeclient.MinBucketChecksumSize || !mayDownload) {
		if isVerified, err := s.network.Bucket.VerifyChunk(ctx, chunk, s.node.Site, progress); isVerified || err != nil {
			return err
		}
	}
	if request.GetChecksumInBucket() && !mayDownload {
		return core.Errorf(core.KindUnavailable, "the bucket has not checksummed object %v, and a relay does not download it", s3.GetObjectKey(chunk))
	}
	if request.GetChecksumInBucket() {
		return s.verifyObject(ctx, chunk, classDemand) // A save waits.
	}
	if request.GetVerify() {
		// A verification permits the drop of other copies, and the owner of a foreign bucket would delete this one.
		if err := s.admitBucket(ctx); err != nil {
			return err
		}
		return s.verifyObject(ctx, chunk, classRepair)
	}
	if err := s.network.Bucket.CheckChunk(ctx, chunk); err != nil || !chunk.GetArchived() {
		return err
	}
	return s.network.Bucket.CheckStoredChecksum(ctx, chunk)
}

// verifyObject downloads the bucket's copy of chunk and checks its checksums.
func (s *server) verifyObject(ctx context.Context, chunk *pb.Chunk, class pb.TrafficClass) (err error) {
	for r := newChunkRange(chunk, 0, class); err == nil && r.length > 0; r = r.skipBytes(volumeclient.PieceSize) {
		_, err = s.network.ReadPiece(ctx, wan.Route{Location: core.LocationBucket}, r.limitLength(volumeclient.PieceSize).getRemoteRange())
	}
	return err
}

// confirmInSite searches the site once or, for a verification, until a search of the unconfirmed chunks confirms none. A copy can move
// from a volume that has yet to answer to one that has. It arrives before it is deleted, so the next search finds it.
func (s *server) confirmInSite(ctx context.Context, c *confirmation, indexes []int) {
	for isFirst := true; len(indexes) > 0; isFirst = false {
		s.askSiteVolumes(ctx, c, indexes)
		unconfirmed := c.selectUnconfirmed(indexes, s.location)
		if !c.verify || !isFirst && len(unconfirmed) == len(indexes) {
			return
		}
		indexes = unconfirmed
	}
}

func (c *confirmation) selectUnconfirmed(indexes []int, location core.Location) []int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return core.LocationSet(c.locations[index]).Contains(location) })
}

// askSiteVolumes asks, in each round, as many further volumes as an unconfirmed chunk needs fragments,
// its expected holders first. The first round normally confirms all chunks.
func (s *server) askSiteVolumes(ctx context.Context, c *confirmation, indexes []int) {
	c.remainingVolumes, c.roundSizes = map[int][]*peers.Peer{}, map[int]int{}
	siteLayout, placer := s.getSaveLayout(core.MaxChunkSize), s.network.NewPlacer(s.network.IsUnavailable)
	for _, index := range indexes {
		chunk := c.chunks[index]
		volumes, layout := s.network.RankByHealth(s.node.Site, chunk.GetId()), siteLayout.ForChunk(int(chunk.GetLength()))
		if layout.IsCoded() {
			sortByGroup(volumes, placer.SelectGroup(chunk.GetId(), layout))
			peers.MoveToEnd(volumes, (*peers.Peer).IsSuspected)
		}
		peers.AvoidLagging(volumes)
		c.remainingVolumes[index], c.roundSizes[index] = volumes, layout.GetRequiredCount()
	}
	for len(c.remainingVolumes) > 0 && ctx.Err() == nil {
		var calls sync.WaitGroup
		for peer, peerIndexes := range c.planRound(s.location) {
			calls.Go(func() {
				response, err := confirmOnSibling(ctx, peer, c.newRequest(peerIndexes, s.location, scopeNode))
				c.addResponse(peerIndexes, s.location, response)
				if core.GetKind(err) == core.KindCanceled && !peer.IsDown() {
					c.requeueVolume(peer, peerIndexes) // It may only be late.
				}
			})
		}
		calls.Wait()
	}
}

// sortByGroup moves the holders of group to the front of volumes, and then the spares to which a save sends the fragments of lagging ones.
func sortByGroup(volumes []*peers.Peer, group peers.Group) {
	var spares []*peers.Peer
	for index, holder := range group.Holders {
		if holder != nil && holder.IsLagging() {
			spares = append(spares, group.ListSpares(index)...)
		}
	}
	peers.MoveToEnd(volumes, func(peer *peers.Peer) bool { return !slices.Contains(spares, peer) })
	peers.MoveToEnd(volumes, func(peer *peers.Peer) bool { return !slices.Contains(group.Holders, peer) })
}

// confirmOnSibling sends request to a volume of this site, and gives up as soon as that volume is silent, so that others are asked.
// A verification needs every volume's answer, and a repetition would read all copies again, so it ends only once the volume is down.
func confirmOnSibling(ctx context.Context, peer *peers.Peer, request *pb.ConfirmChunksRequest) (*pb.ConfirmChunksResponse, error) {
	watchPeer := peer.CancelOnSilence
	if request.GetVerify() {
		watchPeer = peer.CancelOnOutage
	}
	ctx, cancel := watchPeer(ctx)
	defer cancel()
	return volumeclient.ConfirmChunks(ctx, peer.Control, request)
}

// confirmedCopy is a copy of the chunk at chunkIndex in a request.
type confirmedCopy struct {
	store.Info
	chunkIndex int
}

func (s *server) confirmOnDisk(ctx context.Context, request *pb.ConfirmChunksRequest) (*pb.ConfirmChunksResponse, error) {
	copies, corruptIndexes, err := s.listReliableCopies(ctx, request.GetChunks(), request.GetVerify())
	// A returning volume may have missed deletions. Until its first sweep has
	// completed, a copy counts only if the namespace does not declare it garbage.
	if err == nil && !s.sweeper.IsInventoryChecked.Load() && !request.GetIncludeGarbage() {
		copies, err = s.omitGarbage(ctx, copies)
	}
	if err != nil {
		return nil, err
	}
	chunkCount := len(request.GetChunks())
	response := &pb.ConfirmChunksResponse{Locations: make([]uint64, chunkCount), Stamps: slices.Repeat([]*pb.ChunkStamp{{}}, chunkCount)}
	if len(corruptIndexes) > 0 {
		response.DamagedLocations = make([]uint64, chunkCount)
	}
	for _, index := range corruptIndexes {
		response.DamagedLocations[index] = uint64(core.NewLocationSet(s.location))
	}
	for _, c := range copies {
		if c.Fragment.IsCoded() {
			response.Fragments = append(response.Fragments, &pb.HeldFragment{ChunkIndex: uint32(c.chunkIndex), Fragment: c.Fragment.Pack(), Stamp: c.EncodeStamp()})
		} else {
			response.Locations[c.chunkIndex], response.Stamps[c.chunkIndex] = uint64(core.NewLocationSet(s.location)), c.EncodeStamp()
		}
	}
	return response, nil
}

// listReliableCopies returns this volume's copies of chunks that are neither corrupt nor about to be deleted, and the indexes of the chunks with a corrupt one.
func (s *server) listReliableCopies(ctx context.Context, chunks []*pb.Chunk, verify bool) (copies []confirmedCopy, corruptIndexes []int, err error) {
	isSurplus := map[any]bool{} // The marks are read before the copies: see maintenance.Rebalancer.DeleteIfSurplus.
	for key := range s.rebalancer.SurplusCopies.Range {
		isSurplus[key] = true
	}
	ids := make([]core.ChunkID, len(chunks))
	for index, chunk := range chunks {
		ids[index] = core.ChunkID(chunk.GetId())
	}
	infosByIndex, err := s.disk.getInfos(ids...)
	if err != nil {
		return nil, nil, err
	}
	var listed []confirmedCopy
	for index, infos := range infosByIndex {
		for _, info := range infos {
			if !isSurplus[info.GetKey()] {
				listed = append(listed, confirmedCopy{info, index})
			}
		}
	}
	for position, err := range s.checkCopies(ctx, chunks, listed, verify) {
		if c := listed[position]; core.GetKind(err) == core.KindCorrupt || err == nil && s.repairer.IsCorrupt(c.GetKey()) {
			corruptIndexes = append(corruptIndexes, c.chunkIndex)
		} else if err == nil {
			copies = append(copies, c)
		}
	}
	return copies, corruptIndexes, ctx.Err()
}

// checkCopies returns an error or nil for each of copies. With verify it reads them until ctx ends:
// one at a time, and as many more as it can acquire of extraVerificationReads.
func (s *server) checkCopies(ctx context.Context, chunks []*pb.Chunk, copies []confirmedCopy, verify bool) []error {
	errs := make([]error, len(copies))
	var reads sync.WaitGroup
	for position, c := range copies {
		chunk := chunks[c.chunkIndex]
		if errs[position] = checkContent(c.Info, chunk); errs[position] != nil || !verify || ctx.Err() != nil {
			continue
		}
		readCopy := func() {
			blocks, err := s.readDurableCopy(newCopyRange(chunk, c.Fragment))
			blocks.Buffer.Release()
			errs[position] = err
		}
		if position == len(copies)-1 || !s.extraVerificationReads.TryAcquire(1) {
			readCopy()
			continue
		}
		reads.Go(func() {
			defer s.extraVerificationReads.Release(1)
			readCopy()
		})
	}
	reads.Wait()
	return errs
}

func (s *server) omitGarbage(ctx context.Context, copies []confirmedCopy) (kept []confirmedCopy, err error) {
	for batch := range slices.Chunk(copies, core.MaxListCount) {
		stamps := make([]*pb.ChunkStamp, len(batch))
		for index, c := range batch {
			stamps[index] = c.EncodeStamp()
		}
		statuses, err := s.checkChunks(ctx, s.location, stamps)
		if err != nil {
			return nil, err
		}
		for index, chunkStatus := range statuses {
			if !maintenance.IsGarbage(chunkStatus) {
				kept = append(kept, batch[index])
			}
		}
	}
	return kept, nil
}
