package replication

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/internal/rpc/tracing"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxTimedChangeCount bounds the changes between their preparation and their commit. Older ones lose spans.
const maxTimedChangeCount = 4096

// preparer implements protocol.Preparer. It recalls delegations, and traces each publish from there to its commit.
// Only the engine's goroutine uses it.
type preparer struct {
	delegations *delegation.Table
	wakeEngine  func()
	// preparations has the key *pb.Mutation or recordKey.
	preparations *simplelru.LRU[any, *preparation]
}

type recordKey struct {
	site     uint32
	position uint64
}

type preparation struct {
	startTime time.Time
	endTime   atomic.Pointer[time.Time] // Nil unless a recall has ended.
}

func newPreparer(delegations *delegation.Table, wakeEngine func()) *preparer {
	preparations, _ := simplelru.NewLRU[any, *preparation](maxTimedChangeCount, nil) // It fails only for a size below 1.
	return &preparer{delegations: cmp.Or(delegations, &delegation.Table{}), wakeEngine: wakeEngine, preparations: preparations}
}

// PrepareRecord implements protocol.Preparer.
func (p *preparer) PrepareRecord(record *pb.Record) (isReady func() bool) {
	started, isReady := p.startRecall(func(onDone func()) bool { return p.delegations.RecallForRecord(record, onDone) })
	if _, isPublish := tracing.FindTraceID(record); isPublish {
		p.preparations.Add(recordKey{record.GetSite(), record.GetPosition()}, started)
	}
	return isReady
}

// PrepareMutation implements protocol.Preparer.
func (p *preparer) PrepareMutation(mutation *pb.Mutation) (isReady func() bool) {
	started, isReady := p.startRecall(func(onDone func()) bool { return p.delegations.RecallForMutation(mutation, onDone) })
	if isReady != nil {
		p.preparations.Add(mutation, started)
	}
	return isReady
}

func (p *preparer) startRecall(recall func(onDone func()) (isPending bool)) (_ *preparation, isReady func() bool) {
	started := &preparation{startTime: time.Now()}
	if recall(func() {
		started.endTime.Store(new(time.Now()))
		p.wakeEngine()
	}) {
		isReady = func() bool { return started.endTime.Load() != nil }
	}
	return started, isReady
}

// traceCommit records the spans of the publishes that command has just committed.
func (p *preparer) traceCommit(command *pb.Command, result *namespace.Result, proposalTime, commitTime time.Time) {
	if result == nil {
		return
	}
	for _, record := range result.Records {
		id, isPublish := tracing.FindTraceID(record)
		if !isPublish {
			continue
		}
		if mutation := command.GetMutation(); mutation != nil {
			p.finishPreparation(mutation, id)
			tracing.RecordSpan(id, tracing.StageRaft, proposalTime, commitTime)
			continue
		}
		if prepared := p.finishPreparation(recordKey{record.GetSite(), record.GetPosition()}, id); prepared != nil {
			tracing.RecordSpan(id, tracing.StageWAN, time.Unix(0, record.GetTime()), prepared.startTime)
			tracing.RecordSpan(id, tracing.StageImportQueue, prepared.startTime, proposalTime)
		}
		tracing.RecordSpan(id, tracing.StageImport, proposalTime, commitTime)
	}
}

// finishPreparation removes and returns the preparation with key, which may be nil, and records its recall.
func (p *preparer) finishPreparation(key any, id tracing.TraceID) *preparation {
	prepared, _ := p.preparations.Peek(key)
	if p.preparations.Remove(key) && prepared.endTime.Load() != nil {
		tracing.RecordSpan(id, tracing.StageRecall, prepared.startTime, *prepared.endTime.Load())
	}
	return prepared
}
