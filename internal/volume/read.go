package volume

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxReaderCount is the number of concurrent readers of one chunk beyond which its
// primary redirects new ones to the other volumes, which then cache it too.
const maxReaderCount = 16

// chunkRange is a request for a run of whole blocks.
type chunkRange struct {
	chunk          *pb.Chunk
	offset, length int
	fragment       stripe.Fragment // If coded, offset and length are within it.
	allowed        core.LocationSet
	class          pb.TrafficClass
	// viaPrimary means that another volume is the chunk's primary, and fetches for this one.
	viaPrimary bool
	// retainUntil, if set, keeps fetched blocks in memory for other readers until
	// it is closed, and out of the cache. The caller is about to store them durably.
	retainUntil <-chan struct{}
	// mustCache makes the read wait until each fetched block has been written to the cache.
	mustCache bool
	// sourceLayout, if coded, divides a fetch at its fragments.
	sourceLayout stripe.Layout
}

// newChunkRange returns the request for all of chunk.
func newChunkRange(chunk *pb.Chunk, allowed core.LocationSet, class pb.TrafficClass) chunkRange {
	return chunkRange{chunk: chunk, length: int(chunk.GetLength()), allowed: allowed, class: class}
}

func (r chunkRange) getID() core.ChunkID            { return core.ChunkID(r.chunk.GetId()) }
func (r chunkRange) getLocations() core.LocationSet { return core.LocationSet(r.chunk.GetLocations()) }
func (r chunkRange) getBlocks() diskcache.BlockMask {
	return diskcache.NewBlockMask(r.offset, r.length)
}

// skipBytes returns r without its first byteCount bytes.
func (r chunkRange) skipBytes(byteCount int) chunkRange {
	r.offset, r.length = r.offset+byteCount, r.length-byteCount
	return r
}

// limitLength returns the first maxLength bytes of r, at most.
func (r chunkRange) limitLength(maxLength int) chunkRange {
	r.length = min(r.length, maxLength)
	return r
}

// getRemoteRange returns the part of r that a request to another volume or to the bucket needs.
func (r chunkRange) getRemoteRange() wan.Range {
	return wan.Range{Chunk: r.chunk, Offset: r.offset, Length: r.length, Allowed: r.allowed, Class: r.class}
}

func decodeRange(ctx context.Context, request *pb.ReadChunkRequest) (chunkRange, error) {
	r := newChunkRange(request.GetChunk(), core.LocationSet(request.GetAllowedLocations()), request.GetTrafficClass())
	r.offset, r.length = int(request.GetOffset()), int(request.GetLength())
	if err := transport.GetPeerIdentity(ctx).CheckWritable(); err != nil && request.GetPinNanoseconds() != 0 {
		return r, err
	}
	return r, cmp.Or(validateRequest(ctx, request.GetScope()), core.ValidateBlockRange(r.chunk, r.offset, r.length), validateClass(r.class))
}

// ReadChunk implements pb.VolumeServer.
func (s *server) ReadChunk(request *pb.ReadChunkRequest, stream pb.Volume_ReadChunkServer) error {
	ctx, scope := stream.Context(), request.GetScope()
	r, err := decodeRange(ctx, request)
	if err == nil && scope < scopeSite {
		err = s.validateResidency(r.allowed, s.location)
	}
	if err != nil {
		return err
	}
	send := func(blocks core.Blocks) error {
		return stream.SendMsg(&transport.Payload{Message: &pb.ReadChunkResponse{ChecksumTable: blocks.Table}, Data: blocks.Data, TotalLength: r.length, Buffer: blocks.Buffer})
	}
	if scope >= scopeRelay {
		return s.servePiece(ctx, r, scope, send)
	}
	r.viaPrimary = scope == scopeGlobal && slices.IndexFunc(s.network.RankByHealth(s.node.Site, r.chunk.GetId()), s.network.IsSelf) != 0 && !s.pushes.inbox.HasChunk(r.getID())
	if scope == scopeGlobal && !r.viaPrimary {
		s.mirrorIfHot(ctx, r)
	}
	if request.GetAcceptStripe() && s.hasUnlistedStripe(r) {
		return stream.Send(&pb.ReadChunkResponse{HasStripe: true})
	}
	if request.GetPrefetch() && request.GetCheckOnly() {
		return s.checkCached(r)
	} else if request.GetPrefetch() {
		return s.prefetchRange(ctx, r, time.Duration(request.GetPinNanoseconds()))
	}
	referral, err := s.findReferral(ctx, request, r)
	if err != nil {
		return err
	}
	if referral != nil {
		return stream.Send(&pb.ReadChunkResponse{Referral: referral})
	}
	readerCount := s.readers.addReaders(r.getID(), 1)
	defer s.readers.addReaders(r.getID(), -1)
	if readerCount > maxReaderCount && request.GetAcceptRedirect() {
		redirectedReads.Inc()
		return stream.Send(&pb.ReadChunkResponse{Redirect: true})
	}
	return s.readRange(ctx, r, send)
}

// servePiece answers another volume's fetch. It neither coalesces nor caches, since the caller does both.
func (s *server) servePiece(ctx context.Context, r chunkRange, scope pb.VolumeScope, send func(core.Blocks) error) error {
	if r.length > wan.MaxPieceSize {
		return core.Errorf(core.KindInvalid, "length %d exceeds the piece size %d", r.length, wan.MaxPieceSize)
	}
	caller := transport.GetPeerIdentity(ctx).Site.Location()
	if scope == scopeNode && caller != s.location {
		return s.servePushedPiece(ctx, r, caller, send)
	}
	// The grant comes before the read, so that a queued request holds no memory.
	err := s.network.AcquireForRead(ctx, caller, r.getRemoteRange())
	if err != nil || r.length == 0 && scope != scopeRelay {
		return err
	}
	var blocks core.Blocks
	if scope == scopeRelay {
		blocks, err = s.relayPiece(ctx, r)
	} else {
		blocks, err = s.readPieceFromDisk(r)
		if err != nil && scope == scopeSite {
			blocks, err = s.readPieceAtHolder(ctx, r, err)
		}
	}
	if err != nil {
		return err
	}
	defer blocks.Buffer.Release()
	return send(blocks)
}

// readFromDisk returns a non-empty prefix of r from the durable copy or the cache.
func (s *server) readFromDisk(r chunkRange) (core.Blocks, error) {
	blocks, err := s.readDurableCopy(r)
	if err == nil {
		readBytes.WithLabelValues("store").Add(float64(len(blocks.Data)))
		return blocks, nil
	}
	defer s.disk.operations.beginOperation()()
	if blocks, ok := s.disk.cache.Read(r.chunk, r.offset, r.length); ok {
		readBytes.WithLabelValues("cache").Add(float64(len(blocks.Data)))
		return blocks, nil
	}
	return core.Blocks{}, err
}

// readPieceFromDisk is readFromDisk for all of r.
func (s *server) readPieceFromDisk(r chunkRange) (core.Blocks, error) {
	blocks, err := s.readFromDisk(r)
	if err == nil && len(blocks.Data) < r.length {
		err = core.Errorf(core.KindChunkMissing, "chunk %v is only partly cached", r.getID())
	}
	return blocks, err
}

// readDurableCopy reads all of r, and schedules the repair of a corrupt copy.
func (s *server) readDurableCopy(r chunkRange) (core.Blocks, error) {
	endLookup := s.disk.operations.beginOperation()
	info, err := s.disk.findCopy(r.chunk, r.fragment)
	if endLookup(); err != nil {
		return core.Blocks{}, err
	}
	defer s.saveLoad.AcquireReadTurn(r.class)()
	defer s.disk.operations.beginOperation()()
	read := s.disk.store.Read
	if r.class != classDemand {
		read = s.disk.store.ReadUncached
	}
	blocks, err := read(info.GetKey(), r.offset, r.length)
	if core.GetKind(err) == core.KindCorrupt {
		s.repairer.AddCopy(r.chunk, r.allowed, r.fragment, err)
	}
	return blocks, err
}

// readRange passes r to consume in order, each run as soon as it has been verified.
// At the first block that is not on disk it starts fetching all the missing ones.
// The data of a run is valid only until consume returns.
func (s *server) readRange(ctx context.Context, r chunkRange, consume func(core.Blocks) error) error {
	var fetches []*fetch
	for r.length > 0 {
		var blocks core.Blocks
		var err error
		if index := slices.IndexFunc(fetches, func(f *fetch) bool { return f.getBlocks().GetRunLength(r.offset) > 0 }); index >= 0 {
			blocks, err = fetches[index].waitForPrefix(ctx, r)
			if r.mustCache && len(blocks.Data) > 0 {
				s.fetcher.cacheResult(fetches[index])
			}
			fetches[index].endUse()
			fetches = slices.Delete(fetches, index, index+1)
		} else {
			blocks, err = s.readLocally(ctx, r.limitLength(volumeclient.PieceSize))
			if err != nil {
				fetches, err = s.startFetches(ctx, r)
			}
		}
		if err == nil && len(blocks.Data) > 0 {
			err = consume(blocks)
			blocks.Buffer.Release()
		}
		if err != nil {
			return err
		}
		r = r.skipBytes(len(blocks.Data))
	}
	return nil
}

// prefetchRange copies a durable copy into the cache unless the chunk lists this site and
// there is no pin. Placement pins only what this site does not keep, so such a copy awaits its deletion.
func (s *server) prefetchRange(ctx context.Context, r chunkRange, pinDuration time.Duration) error {
	isReadAhead := transport.GetPeerIdentity(ctx).Role == config.RoleMount && pinDuration <= 0
	switch {
	case isReadAhead && s.disk.holdsChunk(r.chunk), pinDuration <= 0 && s.holdsInstance(r):
		return nil
	case isReadAhead && r.class == classDemand:
		return s.fetchMissingBlocks(ctx, r)
	}
	isMirror := transport.GetPeerIdentity(ctx).Role == config.RoleVolume
	s.disk.cache.SetProbation(r.getID(), isMirror)
	r.mustCache = true
	offset := r.offset
	err := s.readRange(ctx, r, func(blocks core.Blocks) error {
		if diskcache.NewBlockMask(offset, len(blocks.Data))&^s.disk.cache.GetBlocks(r.chunk) != 0 {
			s.disk.cacheBlocks(r.chunk, offset, blocks)
		}
		offset += len(blocks.Data)
		return nil
	})
	if err != nil {
		return err
	}
	if err := s.checkCached(r); err != nil || pinDuration <= 0 {
		return err
	}
	return s.disk.cache.Pin(r.chunk, time.Now().Add(pinDuration), s.disk.getSpace().cacheLimit)
}

func (s *server) holdsInstance(r chunkRange) bool {
	return r.getLocations().Contains(s.location) && s.disk.holdsChunk(r.chunk)
}

// checkCached fails with KindNoSpace unless this volume holds r, which it has fetched.
func (s *server) checkCached(r chunkRange) error {
	if s.holdsInstance(r) || r.getBlocks()&^s.disk.cache.GetBlocks(r.chunk) == 0 {
		return nil
	}
	return core.Errorf(core.KindNoSpace, "chunk %v does not fit in the %d bytes of cache of volume %s", r.getID(), max(s.disk.getSpace().cacheLimit, 0), s.node.Name)
}

// fetchMissingBlocks serves a mount's read-ahead. It reads no cached block: thousands of
// mounts may request the same range, and the read that follows verifies it.
func (s *server) fetchMissingBlocks(ctx context.Context, r chunkRange) error {
	fetches, err := s.startFetches(ctx, r)
	for _, running := range fetches {
		select {
		case <-running.done:
			err = cmp.Or(err, running.err)
			running.endUse()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

// readerCounter counts the running reads of each chunk.
type readerCounter struct {
	mutex     sync.Mutex
	countByID map[core.ChunkID]int
}

// addReaders changes the count of id by delta and returns the new count.
func (c *readerCounter) addReaders(id core.ChunkID, delta int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.countByID == nil {
		c.countByID = map[core.ChunkID]int{}
	}
	c.countByID[id] += delta
	if c.countByID[id] == 0 {
		delete(c.countByID, id)
	}
	return c.countByID[id]
}

// newCopyRange returns the background request for all of one fragment of chunk.
func newCopyRange(chunk *pb.Chunk, fragment stripe.Fragment) chunkRange {
	return chunkRange{chunk: chunk, fragment: fragment, length: fragment.GetFragmentLength(int(chunk.GetLength())), class: classRepair}
}
