// Most records of a catch-up create a file. What such a record stores, other than in the parent and the lease, follows from
// the record and the settings alone. So other goroutines apply those effects ahead of the Machine, by the same code, to a
// state that fails every read. The Machine merges the result in stream order. See journal/catch-up.md.
//
// Replicas precompute different records, so the stored bytes must not depend on whether a record was precomputed.

package namespace

import (
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

// precomputedCreation is a verified record that creates one regular file, with the effects that need no state applied.
// It has copies of what the Machine reads, because each pointer into a record that another core has decoded costs a cache miss.
type precomputedCreation struct {
	// settings is the Machine.sharedSettings on which the result depends.
	settings      *pb.StoredSettings
	writes        pebbleio.WriteRange
	id            uint64
	charge        totals
	isUnprotected bool
	// saveTime is that of the save outcome in writes, or math.MaxInt64. The result requires a horizon that is not above it.
	saveTime int64
	// node is nil unless another record of the command changes the file.
	node *inode

	// The Machine applies these.
	link             pb.Link
	hasForeignParent bool
	snapshotEpoch    core.Vector
	request          pb.RequestEffect
	requestID        pb.RequestId
}

var errStateUnavailable = errors.New("a precomputation cannot read the state")

// unavailableState is a pebbleio.Reader whose reads all fail.
type unavailableState struct{}

func (unavailableState) Get([]byte) ([]byte, io.Closer, error) { return nil, nil, errStateUnavailable }

func (unavailableState) NewIter(*pebble.IterOptions) (*pebble.Iterator, error) {
	return nil, errStateUnavailable
}

// refreshSharedSettings returns an immutable copy of the settings, which keeps its identity until they change.
// It omits the lease numbers, so that the grant of a lease voids no precomputation.
func (t *transaction) refreshSharedSettings() *pb.StoredSettings {
	if m := t.machine; !m.hasCurrentSharedSettings {
		m.hasCurrentSharedSettings = true
		settings := proto.CloneOf(t.loadSettings())
		for _, site := range settings.Sites {
			site.LastLeaseNumber = 0
		}
		if !proto.Equal(settings, m.sharedSettings.Load()) {
			m.sharedSettings.Store(settings)
		}
	}
	return t.machine.sharedSettings.Load()
}

// Precompute does the work of an import that needs no more of the state than the settings. It may run concurrently with any method of m.
func (m *Machine) Precompute(command *Command) {
	settings := m.sharedSettings.Load()
	if settings.GetFormat() < core.ClusterVersion5 || len(command.imports) == 0 {
		return
	}
	const usualWriteCount, usualFileSize = 5, 400 // Of one record, beside its own bytes.
	size := 0
	for _, imported := range command.imports {
		size += len(imported.value) + usualFileSize
	}
	writes := pebbleio.NewWriteLog(len(command.imports)*usualWriteCount, size)
	scratch := &Machine{writes: writes, view: View{
		reader: unavailableState{}, settings: settings, usageCursor: new(uint64), saveHorizon: new(int64), cache: newInodeCache(), usage: &usageCache{},
	}}
	t := &transaction{View: &scratch.view, machine: scratch, result: &Result{}}
	parent := &inode{StoredInode: &pb.StoredInode{Type: pb.FileType_FILE_TYPE_DIRECTORY}}
	creations, changedInodes := make([]precomputedCreation, len(command.imports)), map[uint64]bool{}
	for index := range command.imports {
		imported, creation := &command.imports[index], &creations[index]
		id, link, request := parseCreation(imported.Record)
		if link == nil {
			for _, effect := range imported.GetEffects() {
				changedInodes[effect.GetInode()] = true
			}
			continue
		}
		if imported.err != nil || imported.Format < core.ClusterVersion5 || len(t.findSite(core.SiteID(imported.Site)).GetStreamId()) == 0 || !t.isIntact(imported) {
			continue
		}
		parent.id = link.GetAddLink().GetParent()
		t.cache.inodes[parent.id] = parent
		creation.settings, creation.id, creation.link.Parent, creation.hasForeignParent = settings, id, parent.id, link.HasForeignParent
		if t.precomputeCreation(imported, request, creation); t.err != nil {
			break
		}
		imported.creation = creation
	}
	for index := range creations {
		if !changedInodes[creations[index].id] {
			creations[index].node = nil
		}
	}
}

// parseCreation returns a nil link unless record creates one regular file with one name and new chunks, and has no effect on any other.
func parseCreation(record *pb.Record) (id uint64, link *pb.Effect, request *pb.RequestEffect) {
	versionCount := 0
	for index, effect := range record.GetEffects() {
		isAccepted := id != 0 && effect.GetInode() == id
		switch change := effect.GetChange().(type) {
		case *pb.Effect_Snapshot:
			isAccepted = index == 0 && change.Snapshot.GetSetEpoch() != nil
		case *pb.Effect_Create:
			isAccepted, id = id == 0 && change.Create.GetType() == pb.FileType_FILE_TYPE_REGULAR, effect.Inode
		case *pb.Effect_AddLink:
			isAccepted, link = isAccepted && link == nil && change.AddLink.GetParent() != id, effect
		case *pb.Effect_AddVersion:
			versionCount++
			isAccepted = isAccepted && versionCount == 1 && change.AddVersion.GetMergedTail() == nil
		case *pb.Effect_SetAttributes:
		case *pb.Effect_CompleteRequest:
			isAccepted, request = request == nil, change.CompleteRequest
		default:
			isAccepted = false
		}
		if !isAccepted {
			return 0, nil, nil
		}
	}
	if record.GetDeferredCopyCount() > 0 {
		return 0, nil, nil
	}
	return id, link, request
}

// precomputeCreation completes creation. It needs a placeholder for the parent in the cache, and empties the cache.
func (t *transaction) precomputeCreation(imported *importedRecord, request *pb.RequestEffect, creation *precomputedCreation) {
	firstWriteIndex := t.machine.writes.GetWriteCount()
	t.record, t.recordScope = imported.Record, recordScope{}
	t.writeRecord(imported.Record, imported.value)
	for _, effect := range imported.Effects {
		if effect.GetCompleteRequest() == nil {
			t.applyEffect(effect)
		}
	}
	t.updateSaveOutcomes(request)
	node := t.loadInode(creation.id)
	creation.node, t.dirtyInodes = node, append(t.dirtyInodes[:0], node)
	t.flushInodes()
	clear(t.cache.inodes)
	t.cache.size = 0

	creation.writes, creation.snapshotEpoch, creation.isUnprotected = t.machine.writes.GetRangeFrom(firstWriteIndex), t.snapshotEpoch, node.isUnprotected()
	t.usage.scratch = t.usage.scratch[:0]
	t.usage.scratch.addInode(node, node.content)
	creation.charge = slices.Clone(t.usage.scratch)
	if creation.saveTime = math.MaxInt64; request.GetSaveId() != nil {
		creation.saveTime = request.SaveId.Time
	}
	if id := request.GetId(); id != nil {
		creation.requestID.Lease, creation.requestID.Sequence, creation.requestID.CompletedBelow = id.Lease, id.Sequence, id.CompletedBelow
		creation.request.Id, creation.request.Outcome = &creation.requestID, request.Outcome
	}
}

// canMergeCreation accepts nil.
func (t *transaction) canMergeCreation(creation *precomputedCreation) bool {
	if creation == nil || creation.settings != t.refreshSharedSettings() || creation.saveTime < t.readSaveHorizon() || t.cache.inodes[creation.id] != nil {
		return false
	}
	// The ID may have expired in this command, whose end would then delete the new file's key in tableUnprotected.
	return !creation.isUnprotected || !slices.ContainsFunc(t.dirtyInodes, func(node *inode) bool { return node.id == creation.id })
}

// mergeCreation has the result of applyRecord.
func (t *transaction) mergeCreation(record *pb.Record, creation *precomputedCreation) {
	t.record = record
	t.machine.writes.AddRange(creation.writes)
	if creation.node != nil {
		t.cache.addInode(creation.node, creation.writes.GetSize())
	}
	if parent := t.modifyParent(&creation.link, creation.hasForeignParent); creation.snapshotEpoch != nil && !creation.hasForeignParent {
		parent.SnapshotEpoch = creation.snapshotEpoch
	}
	if creation.id <= t.getUsageCursor() {
		t.usage.addToAncestry(t.loadTree(creation.link.Parent), creation.charge, 1)
	}
	if creation.request.Id != nil {
		t.completeRequest(&creation.request)
	}
	t.advanceVector(record)
}
