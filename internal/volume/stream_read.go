package volume

import (
	"context"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/stripereader"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

// readOverStreams reads r from the volumes of its placement group, as a client of this site does.
func (s *server) readOverStreams(ctx context.Context, r chunkRange, layout stripe.Layout) (core.Blocks, error) {
	byteRange := stripereader.Range{Chunk: r.chunk, Offset: r.offset, Length: r.length, Allowed: r.allowed, Class: r.class}
	sources := stripereader.SelectSources(s.network.Directory, s.network.IsUnavailable, r.chunk.GetId(), layout)
	return s.network.SiteClient.GetStripeReader().ReadRange(ctx, byteRange, sources, s.startFragmentRead)
}

// startFragmentRead is a stripereader.StartFunction that reads this volume's own fragments without a connection.
func (s *server) startFragmentRead(node config.Node, read fragmentstream.Read) {
	if node.Name != s.node.Name {
		fragmentReads.WithLabelValues("sibling").Inc()
		s.network.SiteClient.GetReadStreams().StartRead(node, read)
		return
	}
	read.Buffer.Retain()
	go func() {
		blocks, err := s.readFragmentBytes(read.Request, nil)
		copy(read.Destination, blocks.Data)
		blocks.Buffer.Release()
		read.Buffer.Release()
		read.Report(blocks.Table, err)
	}()
}

// readPieceAtHolder is readFromSite for a piece that its receiver verifies. One that lies within a fragment of this volume needs no copy.
func (s *server) readPieceAtHolder(ctx context.Context, piece chunkRange, localErr error) (core.Blocks, error) {
	if !s.mayBeCoded(piece.chunk) {
		return s.readFromSite(ctx, piece, localErr)
	}
	for _, info := range s.disk.listCopies(piece.chunk) {
		offset := piece.offset - int(info.Fragment.Index)*info.GetDataLength()
		if !info.Fragment.IsCoded() || offset < 0 || offset+piece.length > info.GetDataLength() {
			continue
		}
		if blocks, err := s.readFragmentBytes(&pb.FragmentReadRequest{
			Chunk: piece.chunk, Fragment: info.Fragment.Pack(), Offset: uint32(offset), Length: uint32(piece.length), AllowedLocations: uint64(piece.allowed), TrafficClass: piece.class,
		}, nil); err == nil {
			return blocks, nil
		}
	}
	return s.readFromSite(ctx, piece, localErr)
}

// hasUnlistedStripe reports whether the site has stored the chunk of r as a stripe since the reader got its
// locations, and this volume would have to gather r from it.
func (s *server) hasUnlistedStripe(r chunkRange) bool {
	if r.getLocations().Contains(s.location) || !s.mayBeCoded(r.chunk) || !s.acceptsFragmentStreams() || r.getBlocks()&^s.disk.cache.GetBlocks(r.chunk) == 0 {
		return false
	}
	infos := s.disk.listCopies(r.chunk)
	return len(infos) > 0 && infos[0].Fragment.IsCoded()
}
