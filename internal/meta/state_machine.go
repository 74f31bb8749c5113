package meta

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

// stateMachine is the namespace as a consensus.StateMachine, with the in-memory
// state that follows it on every replica.
type stateMachine struct {
	machine      *namespace.Machine
	prefetcher   *prefetcher // May be nil.
	directoryLog directoryLog
	siteState    atomic.Pointer[pb.SiteState]
	summary      atomic.Pointer[namespace.Summary]
	// recordsApplied fires just before the records become readable: pass a barrier after it.
	recordsApplied core.Signal
	onResults      func([]*namespace.Result)

	onClusterVersion func(core.ClusterVersion)
}

// minPrecomputedRecordCount is the size from which an import suggests a backlog. A smaller one is decoded by the goroutine that applies it.
const minPrecomputedRecordCount = 32

func (m *stateMachine) Decode(data []byte) (consensus.Command, error) {
	command := &pb.Command{}
	if err := proto.Unmarshal(data, command); err != nil {
		return consensus.Command{}, fmt.Errorf("decode the command: %w", err)
	}
	prepared := namespace.PrepareCommand(command)
	m.prefetcher.prefetchCommand(prepared)
	if len(command.GetImport().GetRecords()) >= minPrecomputedRecordCount {
		m.machine.Precompute(prepared)
	}
	return consensus.Command{Value: prepared, ReadKeys: prepared.ListReadKeys()}, nil
}

func (*stateMachine) GetReferencedKey(key, value []byte) []byte {
	return namespace.GetReferencedKey(key, value)
}

func (m *stateMachine) Apply(buffer *pebbleio.WriteBuffer, index uint64, untypedCommand any) (any, error) {
	command, _ := untypedCommand.(*namespace.Command)
	startTime := time.Now()
	result, err := m.machine.ApplyPrepared(buffer, index, command)
	if err == nil && command.GetImport() != nil {
		result.ApplyDuration = time.Since(startTime)
	}
	if err == nil && (result.ControlChanged || result.StateReplaced) {
		err = m.loadSiteState(buffer)
	}
	return result, err
}

func (m *stateMachine) FinishBatch(buffer *pebbleio.WriteBuffer) error {
	return m.machine.FinishBatch(buffer)
}

func getStorageAction(untypedResult any) consensus.StorageAction {
	result, _ := untypedResult.(*namespace.Result)
	action := consensus.StorageAction{BeginsReplacement: result.InstallBegan, Replacement: result.Replacement}
	if export := result.Export; export != nil {
		action.Retention = &consensus.Retention{Slot: export.GetRecipient(), ID: export.GetExportId(), IsRenewal: export.GetRenewal()}
	}
	return action
}

func (m *stateMachine) Publish(index uint64, untypedResults []any) {
	hasRecords := false
	results := make([]*namespace.Result, 0, len(untypedResults))
	for _, untypedResult := range untypedResults {
		result, _ := untypedResult.(*namespace.Result)
		results = append(results, result)
		if result.StateReplaced {
			m.directoryLog.resetToIndex(index)
		}
		m.directoryLog.appendChanges(index, result.ChangedDirectories)
		hasRecords = hasRecords || len(result.Records) > 0
	}
	m.onResults(results)
	if hasRecords {
		m.recordsApplied.Broadcast()
	}
}

func (m *stateMachine) Reset(reader pebble.Reader, index uint64) error {
	m.directoryLog.resetToIndex(index)
	if err := m.machine.Reset(reader); err != nil {
		return err
	}
	return m.loadSiteState(reader)
}

func (m *stateMachine) loadSiteState(reader pebbleio.Reader) error {
	view := namespace.NewView(reader)
	summary, err := view.GetSummary()
	if err != nil {
		return err
	}
	siteState, err := view.GetSiteState()
	if err == nil {
		m.summary.Store(&summary)
		m.siteState.Store(siteState)
		m.onClusterVersion(siteState.GetClusterVersion())
	}
	return err
}
