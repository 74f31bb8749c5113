package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestBatchRateIsBounded(t *testing.T) {
	for isUrgent, maxCount := range map[bool]int{false: 100, true: 200 + urgentBatchBurst} {
		var limiter batchLimiter
		count := 0
		for now := time.Duration(0); now < time.Second; now += 100 * time.Microsecond {
			if limiter.allowsBatch(now, isUrgent) {
				limiter.recordBatch(now)
				count++
			}
		}
		require.GreaterOrEqual(t, count, 100)
		require.LessOrEqual(t, count, maxCount)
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
			engine.batchLimiter.recordBatch(0)
			engine.SetUptime(time.Millisecond)
			engine.getInbox(stream).addRecord(&pb.Record{Position: 1, Effects: save})
			require.False(t, engine.isBatchDue())
			delay, _ := engine.GetBatchDelay()
			require.Equal(t, batchInterval-time.Millisecond, delay)
			trigger(engine)
			require.True(t, engine.isBatchDue())
		})
	}
}
