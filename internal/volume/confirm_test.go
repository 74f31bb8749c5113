package volume

import (
	"context"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestConfirmationAsksALaggingVolumeInALaterRound(t *testing.T) {
	network := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2}).servers["lon-volume-1"].network
	site := core.SiteID(lon)
	network.AdoptLagReport(site, []string{"lon-volume-2"})
	own, lagging := network.Find(site, "lon-volume-1"), network.Find(site, "lon-volume-2")
	c := &confirmation{locations: []uint64{0}, remainingVolumes: map[int][]*peers.Peer{0: {own, lagging}}, roundSizes: map[int]int{0: 2}}
	for _, expected := range []*peers.Peer{own, lagging} {
		round := c.planRound(site.Location())
		require.Len(t, round, 1)
		require.Equal(t, []int{0}, round[expected])
	}
}

// delayedVolume answers ConfirmChunks after delay.
type delayedVolume struct {
	pb.VolumeClient
	delay time.Duration
}

func (v delayedVolume) ConfirmChunks(ctx context.Context, _ *pb.ConfirmChunksRequest, _ ...grpc.CallOption) (*pb.ConfirmChunksResponse, error) {
	return &pb.ConfirmChunksResponse{}, core.Sleep(ctx, v.delay)
}

func TestVerificationOnSiblingOutlastsSilenceButNotAnOutage(t *testing.T) {
	const answerDelay = time.Minute
	for name, test := range map[string]struct {
		verify           bool
		probeDelay       time.Duration
		expectedDuration time.Duration
	}{
		"verification on a slow volume": {true, 2 * time.Second, answerDelay},
		"verification on a down volume": {true, time.Hour, core.OutageTimeout},
		"confirmation on a slow volume": {false, 2 * time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				monitor := peers.NewMonitor(name, 0, func(ctx context.Context) error { return core.Sleep(ctx, test.probeDelay) })
				peer, startTime := &peers.Peer{Monitor: monitor, Control: delayedVolume{delay: answerDelay}}, time.Now()
				_, err := confirmOnSibling(t.Context(), peer, &pb.ConfirmChunksRequest{Verify: test.verify})
				duration := time.Since(startTime)
				time.Sleep(2 * core.RemoteTimeout) // The running probe must end inside the bubble.
				require.InDelta(t, test.expectedDuration.Seconds(), duration.Seconds(), 0.5)
				require.Equal(t, test.expectedDuration == answerDelay, err == nil, "error: %v", err)
			})
		})
	}
}

func TestVerificationQueuesSeveralReadsAndReportsEachCopy(t *testing.T) {
	t.Parallel()
	const name, corruptIndex = "lon-volume-1", 3
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1})
	var chunks []*pb.Chunk
	for index := range maxExtraVerificationReads + 2 {
		chunk := c.saveChunk(frameSize)
		if index == corruptIndex {
			flipBit(t, c.GetNode(name).DataDirectory, chunk, 0)
		}
		chunks = append(chunks, chunk.Chunk)
	}
	s := c.servers[name]
	s.saveLoad.ActiveTime.Record()                                        // Reads take turns for the next LoadLifetime.
	releaseTurn := sync.OnceFunc(s.saveLoad.AcquireReadTurn(classRepair)) // As the read of a move does.
	defer releaseTurn()
	var intact []core.LocationSet
	result := make(chan error, 1)
	go func() {
		var err error
		intact, err = c.clients[lon].Verify(t.Context(), chunks)
		result <- err
	}()
	c.waitUntil("concurrent reads", func() bool {
		s.saveLoad.ActiveTime.Record()
		var stacks strings.Builder
		require.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
		return strings.Count(stacks.String(), "AcquireReadTurn") > maxExtraVerificationReads
	})
	releaseTurn()
	require.NoError(t, <-result)
	for index, locations := range intact {
		require.Equal(t, index != corruptIndex, locations.Contains(lon), "chunk %d", index)
	}
	require.True(t, s.extraVerificationReads.TryAcquire(maxExtraVerificationReads))
}
