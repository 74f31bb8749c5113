package volume

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

type chunkCopy = store.Copy

func newInfo(chunk *pb.Chunk, stamp store.Stamp, fragment stripe.Fragment) store.Info {
	return store.Info{ID: core.ChunkID(chunk.GetId()), Length: chunk.GetLength(), Checksum: chunk.GetChecksum(), Stamp: stamp, Fragment: fragment}
}

func newChunkCopy(chunk *pb.Chunk, stamp store.Stamp, data []byte) (chunkCopy, error) {
	content := chunkCopy{
		Info:   newInfo(chunk, stamp, stripe.Fragment{}),
		Blocks: core.Blocks{Table: core.ComputeChecksumTable(data), Data: data},
	}
	if len(data) != int(content.Length) {
		return chunkCopy{}, core.Errorf(core.KindInvalid, "got %d bytes for chunk %v, expected %d", len(data), content.ID, content.Length)
	}
	return content, content.Table.Verify(len(data), content.Checksum)
}

// receiveCopy reads the data of the chunk or fragment of header from a stream of the type of message.
// It calls onPiece after each message.
func receiveCopy(header *pb.StoreChunkRequest, stamp store.Stamp, stream grpc.ServerStream, message transport.DataMessage, onPiece func()) (chunkCopy, error) {
	fragment, err := stripe.ParseFragment(header.GetFragment())
	if err != nil {
		return chunkCopy{}, err
	}
	chunk := header.GetChunk()
	length := fragment.GetFragmentLength(int(chunk.GetLength()))
	payload := &transport.Payload{Message: message, TotalLength: length}
	for ; len(payload.Data) < length; onPiece() {
		if err := stream.RecvMsg(payload); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return chunkCopy{}, err
		}
	}
	if !fragment.IsCoded() {
		content, err := newChunkCopy(chunk, stamp, payload.Data)
		content.Buffer = payload.Buffer
		return content, err
	}
	content := chunkCopy{Info: newInfo(chunk, stamp, fragment), Blocks: core.Blocks{Table: header.GetFragmentTable(), Data: payload.Data, Buffer: payload.Buffer}}
	return content, fragment.Verify(chunk, content.Blocks, 0, length)
}

// StoreChunk implements pb.VolumeServer.
func (s *server) StoreChunk(stream pb.Volume_StoreChunkServer) error {
	ctx := stream.Context()
	header, err := stream.Recv()
	if err != nil {
		return err
	}
	chunk, memory := header.GetChunk(), s.siteStoreMemory
	if err := validateRequest(ctx, header.GetScope(), chunk); err != nil {
		return err
	}
	storeCopy := s.storeInSite
	if header.GetScope() == scopeNode {
		memory, storeCopy = s.getNodeStoreMemory(header.GetIsPresync()), func(_ context.Context, content chunkCopy) error { return s.disk.putCopies(content) }
	} else if header.GetFragment() != 0 {
		return core.Errorf(core.KindInvalid, "got a fragment with %v, expected %v", header.GetScope(), scopeNode)
	}
	var progress core.Progress
	upload, endUpload := s.watchSender(ctx, &progress)
	defer endUpload()
	if err := memory.Acquire(upload, int64(chunk.GetLength())); err != nil {
		return context.Cause(upload)
	}
	defer memory.Release(int64(chunk.GetLength()))
	releaseSlot := func() {}
	if wan.IsGatedCopy(header.GetScope(), int(chunk.GetLength())) {
		releaseSlot = s.senders.acquireSlot(ctx, getCallerAddress(ctx), int(chunk.GetLength()))
		defer releaseSlot()
		_ = stream.SendHeader(nil) // It requests the data. A failure ends the stream.
	}
	content, err := receiveUntilDone(upload, func() (chunkCopy, error) {
		return receiveCopy(header, store.Stamp{Lease: core.LeaseID(header.GetLease()), Generation: chunk.GetGeneration()}, stream, &pb.StoreChunkRequest{}, func() {
			releaseSlot()
			progress.Record()
		})
	})
	if err != nil {
		return err
	}
	defer content.Buffer.Release()
	content.IsPresync = header.GetIsPresync()
	if header.GetScope() == scopeSite {
		s.startPush(content, header.GetPush())
	}
	if err := storeCopy(ctx, content); err != nil {
		return err
	}
	return stream.SendAndClose(&pb.VolumeAcknowledgement{})
}

// rankForStoring returns one active volume per machine, in the order in which they are offered a copy of id.
func (s *server) rankForStoring(id core.ChunkID) []*peers.Peer {
	volumes := peers.AvoidLagging(slices.DeleteFunc(s.network.Rank(s.node.Site, id[:]), s.network.IsInactive))
	return peers.SelectMachines(peers.MoveToEnd(volumes, isUnableToStore))
}

// storeInSite stores content as a stripe if it should and can. Otherwise it stores whole
// copies, on the first machines in the chunk's rendezvous order that can take them.
func (s *server) storeInSite(ctx context.Context, content chunkCopy) error {
	return s.storeEncoded(ctx, content, nil)
}

// storeEncoded is storeInSite for a caller that may have the result of encodeCopy, for any layout.
func (s *server) storeEncoded(ctx context.Context, content chunkCopy, fragments []chunkCopy) error {
	if layout := s.getSaveLayout(int(content.Length)); layout.IsCoded() {
		var err error
		if len(fragments) > 0 && fragments[0].Fragment.Layout == layout {
			err = s.storeFragments(ctx, fragments)
		} else {
			err = s.storeStripe(ctx, content, layout)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		uncodedSaves.Inc()
	}
	volumes := s.rankForStoring(content.ID)
	if len(volumes) == 0 {
		return core.Errorf(core.KindNoSpace, "every volume of site %s is draining or removed", s.getLocationName(s.location))
	}
	_, err := peers.HedgeQuorum(ctx, holding.GetCopyCount(volumes), peers.NewAttempts(volumes, func(ctx context.Context, peer *peers.Peer) (struct{}, error) {
		return struct{}{}, s.storeOnVolume(ctx, peer, content, classDemand)
	}))
	return err
}

func (s *server) storeOnVolume(ctx context.Context, peer *peers.Peer, content chunkCopy, class pb.TrafficClass) error {
	if s.network.IsSelf(peer) {
		if !content.Buffer.Retain() {
			return wan.ErrAbandoned
		}
		defer content.Buffer.Release()
		return s.disk.putCopies(content)
	}
	return s.network.SendCopy(ctx, wan.Route{Location: s.location, Peer: peer, Scope: scopeNode}, content, class)
}

// ReplicateChunk implements pb.VolumeServer.
func (s *server) ReplicateChunk(ctx context.Context, request *pb.ReplicateChunkRequest) (*pb.VolumeAcknowledgement, error) {
	source := newChunkRange(request.GetChunk(), core.LocationSet(request.GetAllowedLocations()), request.GetTrafficClass())
	target := core.Location(request.GetTarget())
	if target != s.location && (target != core.LocationBucket || s.network.Bucket == nil) {
		return nil, core.Errorf(core.KindInvalid, "target %s is neither site %s nor a configured bucket", s.getLocationName(target), s.getLocationName(s.location))
	}
	err := cmp.Or(validateRequest(ctx, scopeGlobal, source.chunk), validateClass(source.class), s.validateResidency(source.allowed, target))
	// An excluded site may move out what it holds, but nothing may pass through it.
	if err == nil && source.getLocations()&core.NewLocationSet(s.location, core.LocationInline) == 0 {
		err = s.validateResidency(source.allowed, s.location)
	}
	if err != nil {
		return nil, err
	}
	if s.replicateAtSubstitute(ctx, source, request) {
		return &pb.VolumeAcknowledgement{}, nil
	}
	return &pb.VolumeAcknowledgement{}, s.replicateChunk(ctx, source, target)
}

func (s *server) replicateChunk(ctx context.Context, source chunkRange, target core.Location) error {
	if target == core.LocationBucket {
		release, err := s.bucketSlots.uploads.acquireSlot(ctx, source.class, source.chunk)
		if err != nil {
			return err
		}
		defer release()
	}
	if err := s.replicateMemory.AcquireForChunk(ctx, source.class, source.getID(), source.length); err != nil {
		return err
	}
	defer s.replicateMemory.Release(source.length)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source.retainUntil = ctx.Done()
	content, err := s.readCopy(ctx, source, store.Stamp{Generation: source.chunk.GetGeneration()})
	if err != nil {
		return err
	}
	defer content.Buffer.Release()
	if target != s.location {
		return s.network.SendCopyUnlessDown(ctx, wan.Route{Location: target}, content, source.class)
	}
	if content.IsPresync = isPresync(source.class); content.IsPresync {
		if err := s.presyncWindow.Acquire(ctx, source.class, source.length); err != nil {
			return err
		}
		defer s.presyncWindow.Release(source.length)
	}
	return s.storeInSite(ctx, content)
}

func isPresync(class pb.TrafficClass) bool { return class > classDemand && class < classRepair }

// getNodeStoreMemory keeps pre-sync apart, so that its queue at a slow disk takes no memory from saves.
func (s *server) getNodeStoreMemory(isPresync bool) *semaphore.Weighted {
	if isPresync {
		return s.presyncStoreMemory
	}
	return s.nodeStoreMemory
}

// readCopy loads a whole chunk from wherever it is. The caller may release its Buffer.
func (s *server) readCopy(ctx context.Context, source chunkRange, stamp store.Stamp) (chunkCopy, error) {
	if data := source.chunk.GetInlineData(); len(data) > 0 {
		return newChunkCopy(source.chunk, stamp, data)
	}
	buffer := core.AcquireBuffer(source.length)
	data := buffer.Data[:0]
	if err := s.readRange(ctx, source, func(blocks core.Blocks) error {
		data = append(data, blocks.Data...)
		return nil
	}); err != nil {
		return chunkCopy{}, err
	}
	content, err := newChunkCopy(source.chunk, stamp, data)
	content.Buffer = buffer
	return content, err
}
