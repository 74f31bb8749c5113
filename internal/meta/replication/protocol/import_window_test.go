package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const importedStream = 2

type proposedImport struct {
	proposalTime time.Duration
	recordCount  int
	done         func(*namespace.Result, error)
}

// modeledLog is an Environment that commits each import after commitDuration, and takes applyDuration for each record.
type modeledLog struct {
	Environment
	engine                        *Engine
	commitDuration, applyDuration time.Duration
	maxBatchCount                 int // Of imports whose results arrive together.
	imports                       []proposedImport
	longestWait                   time.Duration
}

func (*modeledLog) GetTime() time.Time { return time.Time{} }

func (l *modeledLog) Propose(command *pb.Command, done func(*namespace.Result, error)) {
	l.imports = append(l.imports, proposedImport{l.engine.uptime, len(command.GetImport().GetRecords()), done})
}

func (l *modeledLog) applyBatch() {
	startTime := max(l.engine.uptime, l.imports[0].proposalTime+l.commitDuration)
	count, endTime := 0, startTime
	for ; count < min(len(l.imports), l.maxBatchCount) && l.imports[count].proposalTime+l.commitDuration <= startTime; count++ {
		endTime += time.Duration(l.imports[count].recordCount) * l.applyDuration
	}
	l.engine.SetUptime(endTime)
	l.longestWait = max(l.longestWait, endTime-l.imports[0].proposalTime)
	for _, applied := range l.imports[:count] {
		applied.done(&namespace.Result{Vector: core.Vector{}.With(importedStream, 1<<32), ApplyDuration: time.Duration(applied.recordCount) * l.applyDuration}, nil)
	}
	l.imports = l.imports[count:]
}

func TestCatchUpKeepsTheRaftLogShortAndBusy(t *testing.T) {
	const recordCount = 50_000
	payload := [][]byte{make([]byte, 4<<10)}
	for name, log := range map[string]*modeledLog{
		"fast":                  {commitDuration: 5 * time.Millisecond, applyDuration: 50 * time.Microsecond, maxBatchCount: 8},
		"slow apply":            {commitDuration: 5 * time.Millisecond, applyDuration: 5 * time.Millisecond, maxBatchCount: 1},
		"slow apply in batches": {commitDuration: 5 * time.Millisecond, applyDuration: 5 * time.Millisecond, maxBatchCount: maxImportsInFlight},
		"slow disk":             {commitDuration: 300 * time.Millisecond, applyDuration: time.Millisecond, maxBatchCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			e := &Engine{Options: Options{Environment: log}, unsentHeads: map[core.SiteID]*pb.StreamHead{}}
			log.engine = e
			for queue := e.getInbox(importedStream); queue.proposed < recordCount || len(log.imports) > 0; log.applyBatch() {
				for queue.received < recordCount && queue.size < fetchLimit {
					queue.addRecord(&pb.Record{Site: importedStream, Position: queue.received + 1, InlineData: payload})
				}
				e.proposeImports()
			}
			require.LessOrEqual(t, log.longestWait, log.commitDuration+2*maxImportWork)
			// Each round of a commit and its application imports about maxImportWork.
			roundCount := int(recordCount * log.applyDuration / maxImportWork)
			require.LessOrEqual(t, e.uptime, time.Duration(roundCount)*(log.commitDuration+maxImportWork)*9/8)
		})
	}
}
