package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestBatchRateIsBounded(t *testing.T) {
	const regularCount, urgentCount = int(time.Second / saveInterval), int(time.Second/urgentBatchInterval) + urgentBatchBurst
	for isUrgent, maxCount := range map[bool]int{false: regularCount, true: regularCount + urgentCount} {
		var limiter batchLimiter
		count, demand := 0, batchDemand{interval: saveInterval, isUrgent: isUrgent}
		for now := time.Duration(0); now <= time.Second; now += 100 * time.Microsecond {
			if now >= limiter.getDueTime(demand) {
				limiter.recordBatch(now, demand)
				count++
			}
		}
		require.GreaterOrEqual(t, count, regularCount)
		require.LessOrEqual(t, count, maxCount)
	}
}

func TestOnlyTheNearestPeersImportPromptly(t *testing.T) {
	const stream = core.SiteID(1)
	heartbeat := &pb.SiteHeartbeat{InboundLinks: []*pb.InboundLink{
		{Site: 2, Direct: true, RoundTrip: 80}, {Site: 3, RoundTrip: 85}, {Site: 4, Direct: true, RoundTrip: 90}, {Site: 5, Direct: true, RoundTrip: 140},
	}}
	for site, expected := range map[core.SiteID]time.Duration{
		2: acknowledgementInterval, 4: acknowledgementInterval, 5: bulkInterval, 6: acknowledgementInterval,
	} {
		engine := &Engine{Options: Options{Site: site}}
		engine.peers[stream].heartbeat = heartbeat
		engine.getInbox(stream).addRecord(&pb.Record{Position: 1, Effects: []*pb.Effect{{Change: &pb.Effect_AddVersion{AddVersion: &pb.VersionEffect{}}}}})
		delay, _ := engine.GetAdvanceDelay()
		require.Equal(t, expected, delay, "site %d", site)
	}
}

func TestOnlyBulkRecordsAreDeferred(t *testing.T) {
	const stream = core.SiteID(2)
	save := []*pb.Effect{{Change: &pb.Effect_AddVersion{AddVersion: &pb.VersionEffect{}}}}
	for name, trigger := range map[string]func(*Engine){
		"inline file": func(e *Engine) {
			e.getInbox(stream).addRecord(&pb.Record{Position: 2, Effects: save, InlineData: [][]byte{{1}}})
		},
		"rename": func(e *Engine) {
			e.getInbox(stream).addRecord(&pb.Record{Position: 2, Effects: []*pb.Effect{{Change: &pb.Effect_AddLink{}}}})
		},
		"full segment": func(e *Engine) {
			e.getInbox(stream).addRecord(&pb.Record{Position: 2, Effects: save, Hash: make([]byte, segmentSize)})
		},
		"waiting operation": func(e *Engine) { e.markUrgent(core.Vector{}.With(stream, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			engine := &Engine{}
			engine.SetUptime(time.Millisecond)
			engine.getInbox(stream).addRecord(&pb.Record{Position: 1, Effects: save})
			_, isDeferred := engine.GetAdvanceDelay()
			require.True(t, isDeferred)
			trigger(engine)
			_, isDeferred = engine.GetAdvanceDelay()
			require.False(t, isDeferred)
		})
	}
}
