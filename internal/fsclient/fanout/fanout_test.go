package fanout

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

// cacheFunction implements Cache.
type cacheFunction func(context.Context, chunkcache.Range) ([]byte, error)

func (f cacheFunction) ReadCachedPrefix(ctx context.Context, byteRange chunkcache.Range) ([]byte, bool, error) {
	data, err := f(ctx, byteRange)
	return data, err != nil, err
}

// fixture has one chunk, and implements Volumes by referring every reader that accepts it to one peer.
type fixture struct {
	*transporttest.Cluster
	t             *testing.T
	data          []byte
	chunk         *pb.Chunk
	referral      *pb.Referral
	directRequest *pb.ReadChunkRequest
	hedgedSize    int // The bytes that arrive before the referral.
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	data := coretest.GenerateData(core.MaxChunkSize - 1)
	cluster := transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon", "mtl"}, VolumeCount: 1})
	return &fixture{Cluster: cluster, t: t, data: data, chunk: core.NewChunk(0, data)}
}

func (f *fixture) StreamOrRefer(_ context.Context, request *pb.ReadChunkRequest, consume func(core.Blocks)) (volumeclient.ReadResult, error) {
	if request.GetFanoutPort() != 0 {
		consume(core.Blocks{Data: f.data[:f.hedgedSize]})
		return volumeclient.ReadResult{Referral: f.referral}, nil
	}
	f.directRequest = request
	consume(core.Blocks{Data: f.data[request.GetOffset():][:request.GetLength()]})
	return volumeclient.ReadResult{}, nil
}

func (f *fixture) readCached(_ context.Context, byteRange chunkcache.Range) ([]byte, error) {
	return slices.Clone(f.data[byteRange.Offset:][:byteRange.Length]), nil
}

func (f *fixture) startPeer(endpoint *transport.Endpoint, cache cacheFunction) *Server {
	server, err := Listen(endpoint, 0)
	require.NoError(f.t, err)
	server.Start(cache)
	f.t.Cleanup(server.Close)
	f.referral = &pb.Referral{
		Address: server.listener.Addr().String(), ServerName: endpoint.Identity().GetServerName(), Digests: core.ComputeBlockDigests(f.data),
	}
	return server
}

func (f *fixture) requireCorrectRead() {
	reader := NewReader(f.NewEndpoint("lon-mount"), f, 1)
	defer reader.Close()
	var data []byte
	consume := func(piece core.Blocks) { data = append(data, piece.Data...) }
	require.NoError(f.t, reader.ReadRange(f.t.Context(), chunkcache.Range{Chunk: f.chunk, Length: len(f.data)}, consume))
	require.True(f.t, bytes.Equal(f.data, data), "the read returned wrong bytes")
}

// callPeer returns the error of request, sent with the certificate called name.
func (f *fixture) callPeer(name string, request *pb.ReadCachedRequest) error {
	connections := newConnectionPool(f.NewEndpoint(name))
	defer connections.closeAll()
	peer, release, err := connections.acquireClient(f.referral)
	require.NoError(f.t, err)
	defer release()
	stream, err := peer.ReadCached(f.t.Context(), request)
	require.NoError(f.t, err)
	_, err = stream.Recv()
	return err
}

func TestReferredReadUsesOnlyThePeer(t *testing.T) {
	f := newFixture(t)
	f.startPeer(f.NewEndpoint("lon-mount"), f.readCached)
	f.requireCorrectRead()
	require.Nil(t, f.directRequest)
}

func TestReferralAfterBlocksOfAHedgedReadContinuesBehindThem(t *testing.T) {
	f := newFixture(t)
	for _, f.hedgedSize = range []int{volumeclient.PieceSize, len(f.data)} {
		f.startPeer(f.NewEndpoint("lon-mount"), f.readCached)
		f.requireCorrectRead()
		require.Nil(t, f.directRequest)
	}
}

func TestWatchdogChargesAPeerItsShareOfTheTime(t *testing.T) {
	for name, test := range map[string]struct {
		isSilent, isLoading bool
		activePeerCount     int
		expectedKind        core.ErrorKind
		expectedDuration    time.Duration
	}{
		"silent":            {true, false, 1, core.KindUnreachable, silenceTimeout},
		"silent among many": {true, false, 100, core.KindUnreachable, maxLinkShareCount * silenceTimeout},
		"slow":              {false, false, 1, core.KindTimeout, transferTimeout},
		"slow among two":    {false, false, 2, core.KindTimeout, 2 * transferTimeout},
		"loading":           {false, true, 1, core.KindChunkMissing, loadTimeout},
	} {
		var timeouts watchdog
		var err error
		var duration time.Duration
		for ; err == nil; duration += watchdogTick {
			if !test.isSilent {
				timeouts.recordResponse(test.isLoading)
			}
			err = timeouts.chargeTick(test.activePeerCount)
		}
		require.Equal(t, test.expectedKind, core.GetKind(err), name)
		require.Equal(t, test.expectedDuration, duration, name)
	}
}

func TestVolumeCompletesWhatAPeerFailsToDeliver(t *testing.T) {
	for name, test := range map[string]struct {
		alterPiece func(ctx context.Context, piece []byte) ([]byte, error)
		isReported bool
	}{
		"evicted": {func(context.Context, []byte) ([]byte, error) {
			return nil, core.Errorf(core.KindChunkMissing, "not cached")
		}, false},
		"flipped bit": {func(_ context.Context, piece []byte) ([]byte, error) {
			piece[len(piece)-1] ^= 1
			return piece, nil
		}, true},
		"truncated block": {func(_ context.Context, piece []byte) ([]byte, error) { return piece[:1], nil }, true},
		"skipped block":   {func(_ context.Context, piece []byte) ([]byte, error) { return piece[core.BlockSize:], nil }, true},
		"extra byte":      {func(_ context.Context, piece []byte) ([]byte, error) { return append(piece, 0), nil }, true},
		"slow": {func(ctx context.Context, piece []byte) ([]byte, error) {
			<-ctx.Done()
			return piece[:core.BlockSize], nil
		}, true},
		"stalled load": {func(ctx context.Context, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, core.Errorf(core.KindChunkMissing, "not cached")
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.startPeer(f.NewEndpoint("lon-mount"), func(ctx context.Context, byteRange chunkcache.Range) ([]byte, error) {
				piece, err := f.readCached(ctx, byteRange)
				if byteRange.Offset == 0 {
					return piece, err
				}
				return test.alterPiece(ctx, piece)
			})
			f.requireCorrectRead()
			require.GreaterOrEqual(t, int(f.directRequest.GetOffset()), volumeclient.PieceSize, "the verified piece is kept")
			require.Equal(t, test.isReported, f.directRequest.GetFailedPeerAddress() == f.referral.GetAddress())
		})
	}
}

func TestPausedPeerIsReported(t *testing.T) {
	f := newFixture(t)
	f.startPeer(f.NewEndpoint("lon-mount"), func(context.Context, chunkcache.Range) ([]byte, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	})
	f.requireCorrectRead()
	require.Equal(t, f.referral.GetAddress(), f.directRequest.GetFailedPeerAddress())
}

func TestStoppedPeerIsReported(t *testing.T) {
	f := newFixture(t)
	f.referral = &pb.Referral{Address: f.AllocateAddress(), ServerName: "stopped"}
	f.requireCorrectRead()
	require.Equal(t, f.referral.GetAddress(), f.directRequest.GetFailedPeerAddress())
}

func TestChunkIDReachesOnlyTheReferredCertificate(t *testing.T) {
	f := newFixture(t)
	referred := transport.Identity{Name: "render", Role: config.RoleMount, Site: 1, Subtree: "/show"}
	for _, test := range []struct {
		serverName string
		actual     transport.Identity
	}{
		{referred.GetServerName(), transport.Identity{Name: "render", Role: config.RoleMount, Site: 1, Subtree: "/other"}},
		{referred.GetServerName(), transport.Identity{Name: "render", Role: config.RoleMount, Site: 2, Subtree: "/show"}},
		{"lon-volume-2", transport.Identity{Name: "lon-volume-2", Role: config.RoleMount, Site: 1}},
	} {
		var wasCalled atomic.Bool
		f.startPeer(f.IssueEndpoint(test.actual), func(ctx context.Context, byteRange chunkcache.Range) ([]byte, error) {
			wasCalled.Store(true)
			return f.readCached(ctx, byteRange)
		})
		f.referral.ServerName = test.serverName
		f.requireCorrectRead()
		require.False(t, wasCalled.Load(), "%+v", test.actual)
	}
}

func TestServerRefusesOtherSitesAndInvalidRanges(t *testing.T) {
	f := newFixture(t)
	f.startPeer(f.NewEndpoint("lon-mount"), f.readCached)
	valid := &pb.ReadCachedRequest{Chunk: f.chunk, Length: core.BlockSize}
	require.NoError(t, f.callPeer("lon-mount", valid))
	require.Equal(t, core.KindPermission, core.GetKind(f.callPeer("mtl-mount", valid)))
	for _, request := range []*pb.ReadCachedRequest{
		{},
		{Chunk: &pb.Chunk{Id: []byte{1}, Length: 1}, Length: 1},
		{Chunk: f.chunk, Offset: 1, Length: core.BlockSize - 1},
		{Chunk: f.chunk, Length: core.MaxChunkSize},
	} {
		require.Equal(t, core.KindInvalid, core.GetKind(f.callPeer("lon-mount", request)), "%v", request)
	}
}

func (f *fixture) GetExpectedLayout(*pb.Chunk) stripe.Layout { return stripe.Layout{} }

func (f *fixture) ReadDirectly(context.Context, *pb.ReadChunkRequest) (core.Blocks, bool) {
	return core.Blocks{}, false
}
