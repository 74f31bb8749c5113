package volume

import (
	"context"
	"log/slog"
	"net"
	"net/netip"

	"google.golang.org/grpc/peer"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/volume/tracker"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxConcurrentMirrors bounds the calls to a slow volume. Further blocks are not mirrored.
const maxConcurrentMirrors = 4096

func getCallerAddress(ctx context.Context) netip.AddrPort {
	if caller, ok := peer.FromContext(ctx); ok {
		if address, ok := caller.Addr.(*net.TCPAddr); ok {
			return address.AddrPort()
		}
	}
	return netip.AddrPort{}
}

// findReferral returns nil unless the caller should read r from another mount. A
// mount is listed under the IP address of its connection, so it cannot direct others elsewhere.
func (s *server) findReferral(ctx context.Context, request *pb.ReadChunkRequest, r chunkRange) (*pb.Referral, error) {
	if address, err := netip.ParseAddrPort(request.GetFailedPeerAddress()); err == nil && address.Addr().Zone() == "" {
		s.tracker.ExcludeMount(address.String())
	}
	if request.GetFanoutPort() == 0 || r.length == 0 {
		return nil, nil
	}
	address := netip.AddrPortFrom(getCallerAddress(ctx).Addr().Unmap(), uint16(request.GetFanoutPort()))
	state := s.tracker.GetChunk(r.chunk)
	source, isHot := state.AssignSource(tracker.Mount{Address: address.String(), ServerName: transport.GetPeerIdentity(ctx).GetServerName()}, r.getBlocks())
	if !isHot {
		return nil, nil
	}
	// All readers wait for the WAN together. In GetDigests they would wait for each other.
	if !state.HasDigests(r.getBlocks()) && !s.disk.holdsChunk(r.chunk) {
		if err := s.fetchMissingBlocks(ctx, r); err != nil {
			return nil, err
		}
	}
	digests, checksums, err := state.GetDigests(ctx, r.offset, r.length, func(consume func(core.Blocks) error) error {
		return s.readRange(ctx, r, consume)
	})
	if err != nil {
		return nil, err
	}
	referredBytes.Add(float64(r.length))
	return &pb.Referral{Address: source.Address, ServerName: source.ServerName, Digests: digests, ChecksumTable: checksums}, nil
}

// mirrorIfHot makes the volume that would succeed this one as the chunk's primary cache the
// fetched blocks of a hot chunk too, so that losing this volume repeats no WAN transfer.
func (s *server) mirrorIfHot(ctx context.Context, r chunkRange) {
	if r.class != classDemand || r.getLocations().Contains(s.location) {
		return
	}
	blocks := s.tracker.GetChunk(r.chunk).RecordRead(getCallerAddress(ctx).String(), r.getBlocks())
	for blocks != 0 && s.mirrors.TryAcquire(1) {
		offset := blocks.GetFirstOffset()
		run := newChunkRange(r.chunk, r.allowed, r.class).skipBytes(offset).limitLength(blocks.GetRunLength(offset))
		blocks &^= run.getBlocks()
		s.fetcher.goroutines.Go(func() {
			defer s.mirrors.Release(1)
			if err := s.mirrorRange(s.fetcher.lifetime, run); err != nil {
				slog.Debug("cannot mirror a hot chunk", "error", err)
			}
		})
	}
}

func (s *server) mirrorRange(ctx context.Context, r chunkRange) error {
	volumes := s.network.RankByHealth(s.node.Site, r.chunk.GetId())
	if len(volumes) < 2 || !s.network.IsSelf(volumes[0]) {
		return nil
	}
	request := r.getRemoteRange().EncodeRequest(scopeGlobal, r.getLocations())
	request.Prefetch = true
	return s.network.CallUnlessDown(ctx, wan.Route{Location: s.location, Peer: volumes[1], Scope: scopeGlobal}, func(ctx context.Context) error {
		_, err := volumeclient.ReadBlocks(ctx, volumes[1].Control, request)
		return err
	})
}
