package volume

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/stripereader"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ReadFragment implements pb.VolumeServer.
func (s *server) ReadFragment(request *pb.ReadFragmentRequest, stream pb.Volume_ReadFragmentServer) error {
	fragment, err := stripe.ParseFragment(request.GetFragment())
	if err := cmp.Or(err, core.ValidateChunk(request.GetChunk()), validateClass(request.GetTrafficClass())); err != nil {
		return err
	}
	r := chunkRange{chunk: request.GetChunk(), fragment: fragment, offset: int(request.GetOffset()), length: int(request.GetLength()), class: request.GetTrafficClass()}
	if start, end := stripe.AlignRange(r.offset, r.offset+r.length, r.getFragmentLength()); start != r.offset || end-start != r.length || r.length == 0 {
		return core.Errorf(core.KindInvalid, "offset %d and length %d are not a run of the blocks of %v", r.offset, r.length, fragment)
	}
	blocks, err := s.readDurableCopy(r)
	for piece := range slices.Chunk(blocks.Data, volumeclient.PieceSize) {
		err = cmp.Or(err, stream.SendMsg(&transport.Payload{Message: &pb.ReadChunkResponse{ChecksumTable: blocks.Table}, Data: piece, TotalLength: r.length}))
	}
	return err
}

func (r chunkRange) getFragmentLength() int {
	return r.fragment.GetFragmentLength(int(r.chunk.GetLength()))
}

// readFragment returns the verified range r of a fragment on peer.
func (s *server) readFragment(ctx context.Context, peer *peers.Peer, r chunkRange) (core.Blocks, error) {
	if s.network.IsSelf(peer) {
		return s.readDurableCopy(r)
	}
	fragmentReads.WithLabelValues("sibling").Inc()
	client, release := peer.Bulk.Acquire(r.length)
	defer release()
	stream, err := client.ReadFragment(ctx, &pb.ReadFragmentRequest{
		Chunk: volumeclient.DescribeChunk(r.chunk, 0), Fragment: r.fragment.Pack(), Offset: uint32(r.offset), Length: uint32(r.length), TrafficClass: r.class,
	})
	response := &pb.ReadChunkResponse{}
	payload := &transport.Payload{Message: response, TotalLength: r.length}
	for err == nil && len(payload.Data) <= r.length {
		err = stream.RecvMsg(payload)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return core.Blocks{}, err
	}
	blocks := core.Blocks{Table: response.GetChecksumTable(), Data: payload.Data}
	return blocks, r.fragment.Verify(r.chunk, blocks, r.offset, r.length)
}

// readLocally is readFromDisk that also serves the blocks which start in a fragment on this volume.
func (s *server) readLocally(ctx context.Context, r chunkRange) (core.Blocks, error) {
	blocks, err := s.readFromDisk(r)
	if err == nil || !s.mayBeCoded(r.chunk) {
		return blocks, err
	}
	for _, info := range s.disk.listCopies(r.chunk) {
		if fragment, runLength := info.Fragment.LocateBlock(int(info.Length), r.offset); fragment == info.Fragment && fragment.IsCoded() {
			reader := s.newExpectedReader(r.limitLength(runLength), fragment.Layout)
			reader.holders[fragment.Index] = s.network.Self
			blocks, err = reader.readBlocks(ctx)
			readBytes.WithLabelValues("store").Add(float64(len(blocks.Data)))
			break
		}
	}
	return blocks, err
}

func (s *server) mayBeCoded(chunk *pb.Chunk) bool {
	return chunk.GetLength() >= stripe.MinChunkLength && s.disk.store.AcceptsFragments()
}

// readFromSite reads piece from the site's other volumes, whatever its layout. localErr is why this volume could not.
// Only the first step skips silent volumes. The search also finds a chunk that was converted during the earlier steps.
func (s *server) readFromSite(ctx context.Context, piece chunkRange, localErr error) (core.Blocks, error) {
	if !s.mayBeCoded(piece.chunk) {
		return s.readFromSiblings(ctx, piece, localErr)
	}
	if layout := s.guessLayout(piece.chunk); layout.IsCoded() {
		if blocks, err := s.readFromResponsive(ctx, piece, layout); err == nil {
			return blocks, nil
		}
	}
	blocks, wholeErr := s.readFromSiblings(ctx, piece, localErr)
	if wholeErr == nil {
		return blocks, nil
	}
	blocks, err := s.readFromHoldings(ctx, piece, holding.SearchVolumes(ctx, s.network.List(s.node.Site), false, piece.chunk))
	if layout := s.guessLayout(piece.chunk); err != nil && layout.IsCoded() {
		// A search omits the fragments that await repair, whose intact blocks may be the last ones.
		reader := s.newExpectedReader(piece, layout)
		reader.skipsSilent = false
		if blocks, expectedErr := reader.readBlocks(ctx); expectedErr == nil {
			return blocks, nil
		}
	}
	if err != nil {
		return core.Blocks{}, peers.SelectError(wholeErr, err)
	}
	return blocks, nil
}

// readWholeInSite is readFromSite for all of a chunk, which this volume may have too.
func (s *server) readWholeInSite(ctx context.Context, source chunkRange) (core.Blocks, error) {
	blocks, err := s.readDurableCopy(source)
	if err != nil {
		blocks, err = s.newExpectedReader(source, s.guessLayout(source.chunk)).readBlocks(ctx)
	}
	if err != nil {
		blocks, err = s.readFromHoldings(ctx, source, holding.SearchVolumes(ctx, s.network.List(s.node.Site), false, source.chunk))
	}
	return blocks, err
}

// guessLayout returns the layout of a fragment of chunk on this volume, or else that of new chunks.
func (s *server) guessLayout(chunk *pb.Chunk) stripe.Layout {
	if infos := s.disk.listCopies(chunk); len(infos) > 0 {
		return infos[0].Fragment.Layout
	}
	return s.getSaveLayout(int(chunk.GetLength()))
}

// readFromResponsive reads r from the expected holders of layout, or else from wherever volumes that are not silent have it.
func (s *server) readFromResponsive(ctx context.Context, r chunkRange, layout stripe.Layout) (core.Blocks, error) {
	if s.acceptsFragmentStreams() {
		if blocks, err := s.readOverStreams(ctx, r, layout); err == nil {
			return blocks, nil
		}
	}
	if blocks, err := s.newExpectedReader(r, layout).readBlocks(ctx); err == nil {
		return blocks, nil
	}
	return s.readFromHoldings(ctx, r, holding.SearchVolumes(ctx, s.network.List(s.node.Site), true, r.chunk))
}

// readFromHoldings tries each layout among held by itself.
func (s *server) readFromHoldings(ctx context.Context, r chunkRange, held holding.Set) (core.Blocks, error) {
	holdersByLayout := map[stripe.Layout][]*peers.Peer{}
	for h := range held {
		if holdersByLayout[h.Fragment.Layout] == nil {
			holdersByLayout[h.Fragment.Layout] = make([]*peers.Peer, h.Fragment.GetWidth())
		}
		holdersByLayout[h.Fragment.Layout][h.Fragment.Index] = h.Peer
	}
	err := core.Errorf(core.KindChunkMissing, "no volume has a fragment of chunk %v", r.getID())
	for layout, holders := range holdersByLayout {
		blocks, readErr := (&stripeReader{server: s, source: r, layout: layout, holders: holders}).readBlocks(ctx)
		if readErr == nil {
			return blocks, nil
		}
		err = peers.SelectError(readErr, err)
	}
	return core.Blocks{}, err
}

// stripeReader is one read of a range of a chunk from the fragments of one layout.
type stripeReader struct {
	server  *server
	source  chunkRange
	layout  stripe.Layout
	holders []*peers.Peer // By index; nil if unknown.
	// listAlternates, if set, returns where else the fragment at an index is likely to be.
	listAlternates func(index int) []*peers.Peer
	skipsSilent    bool
	reads          sync.Map // From a fragmentRun to its func() (core.Blocks, error), so that a reconstruction repeats no read.
}

// fragmentRun is a run of the whole blocks of the fragment at index.
type fragmentRun struct{ index, start, end int }

func (s *server) newExpectedReader(r chunkRange, layout stripe.Layout) *stripeReader {
	sources := stripereader.SelectSources(s.network.Directory, s.network.IsUnavailable, r.chunk.GetId(), layout)
	return &stripeReader{server: s, source: r, layout: layout, holders: sources.Holders, listAlternates: sources.ListAlternates, skipsSilent: true}
}

// readBlocks returns the source range after verifying it against the chunk's own checksum.
func (r *stripeReader) readBlocks(ctx context.Context) (core.Blocks, error) {
	chunk, offset, length := r.source.chunk, r.source.offset, r.source.length
	fragmentLength := r.layout.GetFragmentLength(int(chunk.GetLength()))
	result := core.Blocks{Data: make([]byte, length)}
	reads, ctx := errgroup.WithContext(ctx)
	for position := offset; position < offset+length; position += fragmentLength - position%fragmentLength {
		reads.Go(func() error {
			run, start := fragmentRun{index: position / fragmentLength}, position%fragmentLength
			run.start, run.end = stripe.AlignRange(start, start+offset+length-position, fragmentLength)
			blocks, err := r.readRun(ctx, run)
			if err != nil {
				return err
			}
			copy(result.Data[position-offset:], blocks.Data[start-run.start:])
			if position == offset {
				result.Table = stripe.GetChunkTable(chunk, blocks.Table)
			}
			return nil
		})
	}
	err := reads.Wait()
	if err == nil {
		err = result.Verify(chunk, offset, length)
	}
	if err != nil {
		return core.Blocks{}, err
	}
	return result, nil
}

// readRun falls back to one block at a time, since more fragments may be corrupt within run than in any one block.
func (r *stripeReader) readRun(ctx context.Context, run fragmentRun) (core.Blocks, error) {
	result, err := r.readOrReconstruct(ctx, run)
	if core.GetKind(err) != core.KindCorrupt {
		return result, err
	}
	for start := run.start; start < run.end; start += core.BlockSize {
		block, err := r.readOrReconstruct(ctx, fragmentRun{run.index, start, min(start+core.BlockSize, run.end)})
		if err != nil {
			return core.Blocks{}, err
		}
		result = core.Blocks{Table: block.Table, Data: append(result.Data, block.Data...)}
	}
	return result, nil
}

// readOrReconstruct reconstructs run only if its holder fails or is suspected.
func (r *stripeReader) readOrReconstruct(ctx context.Context, run fragmentRun) (core.Blocks, error) {
	attempts := append(r.listAttempts(ctx, run), peers.Attempt[indexedBlocks]{
		Monitor: r.server.network.Self.Monitor, Run: func(context.Context) (indexedBlocks, error) { return r.reconstructRun(ctx, run) },
	})
	result, err := peers.Hedge(ctx, slices.Values(attempts))
	return result.Blocks, err
}

type indexedBlocks struct {
	core.Blocks
	index int
}

// listAttempts returns the attempt to read run from a volume that stores it, or none. The read is shared, and so ends only with ctx.
func (r *stripeReader) listAttempts(ctx context.Context, run fragmentRun) []peers.Attempt[indexedBlocks] {
	holder, monitor := r.holders[run.index], r.server.network.Self.Monitor
	if holder != nil && (!r.skipsSilent || !holder.IsSilent()) {
		monitor = holder.Monitor
	} else if holder = nil; r.listAlternates == nil {
		return nil
	}
	read, _ := r.reads.LoadOrStore(run, sync.OnceValues(func() (core.Blocks, error) { return r.readStoredRun(ctx, holder, run) }))
	return []peers.Attempt[indexedBlocks]{{Monitor: monitor, Run: func(context.Context) (indexedBlocks, error) {
		blocks, err := read.(func() (core.Blocks, error))()
		return indexedBlocks{blocks, run.index}, err
	}}}
}

// readStoredRun asks holder, which may be nil, and the alternates in turn. A lagging holder is last, because writers avoid it.
func (r *stripeReader) readStoredRun(ctx context.Context, holder *peers.Peer, run fragmentRun) (core.Blocks, error) {
	request := r.source
	request.fragment, request.offset, request.length = r.layout.GetFragment(run.index), run.start, run.end-run.start
	var readErr error
	for peer := range r.listSources(holder, run.index) {
		ctx, cancel := holding.CancelOnSilenceIf(ctx, peer, (r.skipsSilent || peer != holder) && !r.server.network.IsSelf(peer))
		blocks, err := r.server.readFragment(ctx, peer, request)
		cancel()
		if err == nil {
			return blocks, nil
		}
		if peer == holder || core.GetKind(err) == core.KindCorrupt { // That an alternate fails shows nothing about the fragment.
			readErr = peers.SelectError(readErr, err)
		}
	}
	return core.Blocks{}, peers.SelectError(readErr, core.Errorf(core.KindChunkMissing, "no expected volume has %v of chunk %v", request.fragment, request.getID()))
}

func (r *stripeReader) listSources(holder *peers.Peer, index int) iter.Seq[*peers.Peer] {
	return func(yield func(*peers.Peer) bool) {
		isHolderLast := holder != nil && holder.IsLagging()
		if holder != nil && !isHolderLast && !yield(holder) {
			return
		}
		if r.listAlternates != nil {
			for _, alternate := range r.listAlternates(index) {
				if !yield(alternate) {
					return
				}
			}
		}
		if isHolderLast {
			yield(holder)
		}
	}
}

// reconstructRun returns run with the table of another fragment.
func (r *stripeReader) reconstructRun(ctx context.Context, run fragmentRun) (indexedBlocks, error) {
	var attempts []peers.Attempt[indexedBlocks]
	for index := range r.holders {
		if index != run.index {
			attempts = append(attempts, r.listAttempts(ctx, fragmentRun{index, run.start, run.end})...)
		}
	}
	others, err := peers.HedgeQuorum(ctx, r.layout.GetRequiredCount(), slices.Values(attempts))
	if err != nil {
		return indexedBlocks{}, err
	}
	if !r.layout.IsCoded() {
		return others[0], nil
	}
	blocksByIndex := map[uint8]core.Blocks{}
	for _, other := range others {
		blocksByIndex[uint8(other.index)] = other.Blocks
	}
	fragmentReads.WithLabelValues("reconstruction").Inc()
	data, err := r.layout.GetFragment(run.index).Reconstruct(r.source.chunk, blocksByIndex, run.start, run.end-run.start)
	return indexedBlocks{core.Blocks{Table: others[0].Table, Data: data}, run.index}, err
}
