package pacer

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	testBandwidth = 125e6
	testPieceSize = 512 << 10
	pieceDuration = 4600 * time.Microsecond

	classDemand = pb.TrafficClass_TRAFFIC_CLASS_DEMAND
	classLow    = pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_LOW
)

func newTestPacer() *Pacer { return New(func() float64 { return testBandwidth }) }

// saturateLink keeps 100 waiters of class queued until ctx ends, and returns the bytes granted.
func saturateLink(ctx context.Context, pacer *Pacer, class pb.TrafficClass) float64 {
	var grantedBytes atomic.Int64
	var senders sync.WaitGroup
	for range 100 {
		senders.Go(func() {
			for pacer.Acquire(ctx, class, core.ChunkID{}, testPieceSize) == nil {
				grantedBytes.Add(testPieceSize)
			}
		})
	}
	senders.Wait()
	return float64(grantedBytes.Load())
}

func TestBackloggedClassesShareTheLinkByWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newTestPacer()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		const expectedBytes = 60 * testBandwidth * BulkShare
		require.InEpsilon(t, expectedBytes, saturateLink(ctx, pacer, classLow), 0.01, "one class alone gets the whole share")

		ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var grantedBytes [len(weightByClass)]float64
		var classes sync.WaitGroup
		totalWeight := 0.0
		for class, weight := range weightByClass {
			totalWeight += weight
			classes.Go(func() { grantedBytes[class] = saturateLink(ctx, pacer, pb.TrafficClass(class)) })
		}
		classes.Wait()
		for class, weight := range weightByClass {
			require.InEpsilon(t, expectedBytes*weight/totalWeight, grantedBytes[class], 0.05, "class %d", class)
		}
	})
}

func TestBackloggedShowsShareTheirClassEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newTestPacer()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go saturateLink(ctx, pacer, classDemand)
		time.Sleep(30 * time.Second) // The second show earns nothing while it is idle.
		var grantedBytes atomic.Int64
		var senders sync.WaitGroup
		for range 8 {
			senders.Go(func() {
				for pacer.Acquire(ctx, classDemand, core.NewChunkID().WithShow(1), testPieceSize/4) == nil {
					grantedBytes.Add(testPieceSize / 4)
				}
			})
		}
		senders.Wait()
		require.InEpsilon(t, 30*testBandwidth*BulkShare/2, grantedBytes.Load(), 0.02)
	})
}

func TestDemandAndPromotedWaitersOvertakeABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, id := newTestPacer(), core.NewChunkID()
		go saturateLink(t.Context(), pacer, classLow)
		synctest.Wait()
		start := time.Now()
		require.NoError(t, pacer.Acquire(t.Context(), classDemand, id, testPieceSize))
		require.LessOrEqual(t, time.Since(start), pieceDuration)

		time.AfterFunc(time.Microsecond, func() { _ = pacer.Acquire(t.Context(), classDemand, id, 0) })
		require.NoError(t, pacer.Acquire(t.Context(), classLow, id, testPieceSize))
		require.LessOrEqual(t, time.Since(start), 2*pieceDuration)
	})
}

func TestLossesBringTheRateNearWhatThePathCarries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, carriedBytes = 100 * time.Millisecond, testBandwidth / 10 / 2
		pacer := newTestPacer()
		var sentBytes, queuedBytes, lostBytes float64
		for range 600 {
			ctx, cancel := context.WithTimeout(t.Context(), interval)
			grantedBytes := saturateLink(ctx, pacer, classDemand)
			cancel()
			queuedBytes = max(queuedBytes+grantedBytes-carriedBytes, 0)
			droppedBytes := max(queuedBytes-2*carriedBytes, 0)
			pacer.RecordLoss(uint64(droppedBytes))
			sentBytes, queuedBytes, lostBytes = sentBytes+grantedBytes, queuedBytes-droppedBytes, lostBytes+droppedBytes
		}
		require.Less(t, lostBytes/sentBytes, 0.15)
		require.Greater(t, sentBytes-lostBytes, 0.9*600*carriedBytes)

		pacer.RecordLoss(math.MaxUint64)
		start := time.Now()
		require.NoError(t, pacer.Acquire(t.Context(), classDemand, core.ChunkID{}, testPieceSize))
		require.InDelta(t, maxLossPause, time.Since(start), float64(time.Microsecond))
	})
}
