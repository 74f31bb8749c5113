// Package namespace is the deterministic state machine of one site: the whole
// directory tree, file versions, ownership, leases and streams, stored in Pebble.
// It uses no network, clock, goroutine or map iteration order.
//
// A mutation runs in two phases. A planner reads the state, checks that this site
// owns every object involved, and produces effects. A transaction then applies
// the effects, by the same code that applies a record imported from another site.
// Concurrent records commute, because each field of the state is either written
// only by the owner of one object, or merged by an order-independent function.
package namespace

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Result describes one applied command. For a mutation, exactly one of Outcome,
// Refusal and Required is set. Its contents must not be modified, except Outcome.
type Result struct {
	// Outcome is the result of a mutation that succeeded, now or as an earlier
	// request with the same ID. Outcome.Inode has no chunks.
	Outcome *pb.MutationResult
	// Refusal is the reason why the command was refused.
	Refusal error
	// Required lists every object that the mutation needs, in inode order, if
	// this site does not own them all.
	Required []Object
	// Remainder accompanies the Outcome of AddLocations or SetOwner, whose parts are
	// independent. It has the parts that other sites own, to be submitted next.
	Remainder *pb.Mutation

	// Records are the records emitted or imported, in order.
	Records []*pb.Record
	// Vector is the applied vector after the command.
	Vector core.Vector
	// ApplyDuration is how long an import took to apply. The caller of the Machine may set it.
	ApplyDuration time.Duration
	// ChangedDirectories were moved, removed, replaced or changed in permissions.
	ChangedDirectories []core.InodeID
	// ControlChanged reports a change to what GetStatus, GetSiteState or ListBorrowed return,
	// other than the vectors.
	ControlChanged bool
	// StateReplaced reports the beginning or the end of an installation: anything may have changed.
	StateReplaced, InstallBegan bool
	// Replacement is an installed page. The caller must apply it before it commits the batch.
	Replacement *pebbleio.RangeReplacement
	// Export is an accepted command. The caller must retain the state after it.
	Export *pb.ExportCommand
	// MoreGarbage reports that a StabilityCommand reached its work limit and should be repeated.
	MoreGarbage bool
}

// Machine applies the commands of one site's Raft log. It is not safe for concurrent use.
type Machine struct {
	site core.SiteID

	// The remaining fields mirror the stored state, including the batch in progress.
	view       View
	vector     core.Vector
	headHashes map[core.SiteID][]byte

	encodeBuffer []byte
	writes       *pebbleio.WriteLog   // Of the batch in progress.
	ownBuffer    pebbleio.WriteBuffer // For Apply.

	// sharedSettings is what Precompute assumes. See refreshSharedSettings.
	sharedSettings           atomic.Pointer[pb.StoredSettings]
	hasCurrentSharedSettings bool
}

// NewMachine returns the Machine of site for an empty store. For any other, call Reset first.
func NewMachine(site core.SiteID) *Machine {
	machine := &Machine{site: site}
	machine.clearCaches(nil)
	return machine
}

// Reset discards cached state. Call it at start and whenever the store has changed
// other than by the batches given to Apply. It refuses any other storage format.
func (m *Machine) Reset(reader pebble.Reader) error { return m.loadState(reader) }

func (m *Machine) loadState(reader pebbleio.Reader) error {
	m.clearCaches(reader)
	m.view.loadSettings()
	m.vector = m.view.readVector()
	return m.view.err
}

func (m *Machine) clearCaches(reader pebbleio.Reader) {
	m.view = View{reader: reader, cache: newInodeCache(), writtenLeases: map[uint64]*pb.StoredLease{}, dirtyLeases: map[uint64]struct{}{}}
	m.view.usage = &usageCache{trees: map[uint64]*cachedTree{}}
	m.headHashes, m.hasCurrentSharedSettings = map[core.SiteID][]byte{}, false
}

// Apply applies command, the Raft entry at index, to batch, which must be indexed.
// It does not modify command. An error is fatal: the batch must not be committed.
func (m *Machine) Apply(batch *pebble.Batch, index uint64, command *pb.Command) (*Result, error) {
	m.ownBuffer.StartBatch(batch, false)
	prepared := PrepareCommand(command)
	m.Precompute(prepared)
	result, err := m.ApplyPrepared(&m.ownBuffer, index, prepared)
	if err == nil {
		err = errors.Join(m.FinishBatch(&m.ownBuffer), m.ownBuffer.GetWrites().WriteTo(batch))
	}
	return finishRead(&m.view, result, err)
}

// ApplyPrepared is Apply for one of the commands of a batch, which FinishBatch ends.
func (m *Machine) ApplyPrepared(buffer *pebbleio.WriteBuffer, index uint64, command *Command) (*Result, error) {
	if err := core.CheckClusterVersion("a command in the Raft log", command.GetFormat()); err != nil {
		return nil, err
	}
	t := m.startTransaction(buffer, command.GetTime())
	t.result.Refusal = t.applyCommand(command)
	if t.result.Outcome != nil {
		t.result.Outcome.Index = index
	}
	t.flushInodes()
	if len(t.result.Records) > 0 {
		t.writeVector()
	}
	t.result.Vector = m.vector
	return finishRead(t.View, t.result, nil)
}

// FinishBatch writes the state that changes with most commands and that a batch therefore stores only once.
// Replicas divide the log into different batches, so the stored state must not depend on where a batch ends.
func (m *Machine) FinishBatch(buffer *pebbleio.WriteBuffer) error {
	t := m.startTransaction(buffer, 0)
	t.flushLeases()
	t.flushUsage()
	return t.err
}

func (m *Machine) startTransaction(buffer *pebbleio.WriteBuffer, now int64) *transaction {
	m.writes, m.view.reader = buffer.GetWrites(), buffer
	return &transaction{View: &m.view, machine: m, now: now, result: &Result{}}
}

// transaction is the application of one command.
type transaction struct {
	*View
	machine *Machine
	now     int64
	result  *Result
	// record is the record whose effects are being applied.
	record      *pb.Record
	dirtyInodes []*inode
	recordScope
}

// applyCommand returns the command's refusal, if any.
func (t *transaction) applyCommand(command *Command) error {
	switch step := command.GetStep().(type) {
	case *pb.Command_Bootstrap:
		return t.bootstrapSite(step.Bootstrap)
	case *pb.Command_Mutation:
		return t.executePlan(func(p *planner) error { return p.planMutation(step.Mutation) })
	case *pb.Command_Import:
		defer t.refreshSharedSettings()
		return t.importRecords(command.imports)
	case *pb.Command_Transfer:
		return t.executePlan(func(p *planner) error { return p.planTransfer(step.Transfer) })
	case *pb.Command_Fence:
		if step.Fence.GetAdmitsSecondSite() {
			t.setAwaitsSecondSite(false)
		}
		return t.fenceSites(step.Fence.GetSites())
	case *pb.Command_Retire:
		return t.executePlan(func(p *planner) error { return p.planRetireSite(step.Retire) })
	case *pb.Command_Recovery:
		if epoch := step.Recovery.GetArchiveEpoch(); epoch != 0 {
			t.completeRebuild(epoch)
		}
		return t.setRecovering(step.Recovery.GetRecovering())
	case *pb.Command_Stability:
		return t.advanceStability(step.Stability)
	case *pb.Command_ExcludeSites:
		return t.executePlan(func(p *planner) error { return p.planExcludedSites(step.ExcludeSites) })
	case *pb.Command_SetTailPermit:
		return t.executePlan(func(p *planner) error { return p.planTailPermit(step.SetTailPermit) })
	case *pb.Command_Install:
		return t.installState(step.Install)
	case *pb.Command_Export:
		return t.exportState(step.Export)
	}
	// Skipping the entry would make this replica diverge from those that understand it.
	t.recordError(errors.New("the Raft log has a command of an unknown type: upgrade shotfs on this node"))
	return nil
}

// encodeMessage returns a buffer that is valid until its next call.
func (t *transaction) encodeMessage(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(t.machine.encodeBuffer[:0], message)
	t.recordError(err)
	t.machine.encodeBuffer = encoded
	return encoded
}

func (t *transaction) writeBytes(key, value []byte) {
	if table(key[0]) == tableSettings {
		t.machine.hasCurrentSharedSettings = false
	}
	t.machine.writes.Set(key, value)
}

func (t *transaction) writeMessage(key []byte, message proto.Message) {
	t.writeBytes(key, t.encodeMessage(message))
}

func (t *transaction) deleteKey(key []byte) { t.machine.writes.Delete(key) }

// setIndexKey adds or removes a key without a value.
func (t *transaction) setIndexKey(key []byte, present bool) {
	if present {
		t.writeBytes(key, nil)
	} else {
		t.deleteKey(key)
	}
}

// deleteKeys uses point deletions, because each range tombstone slows down all reads of its memtable.
func (t *transaction) deleteKeys(start, end []byte) {
	for key := range t.scanRange(start, end) {
		t.deleteKey(key)
	}
}
