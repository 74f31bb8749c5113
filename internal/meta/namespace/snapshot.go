package namespace

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file creates and deletes snapshots. snapshot_preserve.go keeps what they show, and snapshot_read.go reads it.
//
// The record that begins a snapshot is a marker, as in the algorithm of Chandy and Lamport: the snapshot
// is the state after exactly those records that do not follow the marker causally. That set is closed
// under causality, uses no clock, and has every change that returned before the marker was committed.
//
// An epoch counts, by site, the markers that a site has applied. Each record has the epoch of its site, and
// each inode and entry that of the record that last wrote it. A snapshot is pending until every owner in its
// tree has applied the marker. The record that completes it depends on all that those owners emitted before.

const snapshotSiteBitCount = 8

func makeSnapshotID(site core.SiteID, number uint64) uint64 {
	return number<<snapshotSiteBitCount | uint64(site)
}

func splitSnapshotID(id uint64) (site core.SiteID, number uint64) {
	return core.SiteID(id & (1<<snapshotSiteBitCount - 1)), id >> snapshotSiteBitCount
}

// coversSnapshot reports whether a record with epoch follows the marker of snapshot id.
func coversSnapshot(epoch core.Vector, id uint64) bool {
	site, number := splitSnapshotID(id)
	return epoch.Get(site) >= number
}

func sumEpoch(epoch core.Vector) (sum uint64) {
	for _, count := range epoch {
		sum += count
	}
	return sum
}

func makeSnapshotNameKey(directory uint64, name []byte) []byte {
	return append(tableSnapshotName.makeKey(directory), name...)
}

func (v *View) findSnapshot(id uint64) *pb.Snapshot {
	return readMessage[pb.Snapshot](v, tableSnapshot.makeKey(id))
}

func (v *View) findSnapshotByName(directory uint64, name []byte) *pb.Snapshot {
	if value := v.readBytes(makeSnapshotNameKey(directory, name)); value != nil {
		return v.findSnapshot(getTrailingNumber(value))
	}
	return nil
}

// loadSnapshot returns a snapshot that another key or an effect refers to. Its absence is a storage error.
func (v *View) loadSnapshot(id uint64) *pb.Snapshot {
	if snapshot := v.findSnapshot(id); snapshot != nil {
		return snapshot
	}
	v.recordError(fmt.Errorf("referenced snapshot %d is missing", id))
	return &pb.Snapshot{}
}

func (v *View) isSnapshotPending(id uint64) bool {
	return slices.Contains(v.loadSettings().PendingSnapshots, id)
}

// SnapshotCounts has another value after each creation, completion or deletion of a snapshot.
type SnapshotCounts struct{ Begun, Existing, Pending uint64 }

// CountSnapshots counts the snapshots of all directories.
func (v *View) CountSnapshots() (SnapshotCounts, error) {
	settings := v.loadSettings()
	return finishRead(v, SnapshotCounts{sumEpoch(settings.SnapshotEpoch), settings.SnapshotCount, uint64(len(settings.PendingSnapshots))}, nil)
}

// GetSnapshotByName returns a snapshot, which may be pending, or KindNotFound.
func (v *View) GetSnapshotByName(directory core.InodeID, name []byte) (*pb.Snapshot, error) {
	if snapshot := v.findSnapshotByName(uint64(directory), name); snapshot != nil {
		return finishRead(v, snapshot, nil)
	}
	return finishRead[*pb.Snapshot](v, nil, core.Errorf(core.KindNotFound, "directory %d has no snapshot %q", directory, name))
}

// ListSnapshots returns the complete snapshots of a directory, in the order of their creation.
func (v *View) ListSnapshots(directory core.InodeID) ([]*pb.Snapshot, error) {
	return readFromInode(v, directory, func(node *inode) []*pb.Snapshot {
		return slices.DeleteFunc(v.loadSnapshots(node.SnapshotIds), (*pb.Snapshot).GetPending)
	})
}

// ListPendingSnapshots returns the snapshots of all directories that are neither complete nor aborted.
func (v *View) ListPendingSnapshots() ([]*pb.Snapshot, error) {
	return finishRead(v, v.loadSnapshots(v.loadSettings().PendingSnapshots), nil)
}

// ListAllSnapshots returns up to limit snapshots, pending ones included, with IDs above afterID.
func (v *View) ListAllSnapshots(afterID uint64, limit int) ([]*pb.Snapshot, error) {
	pairs := v.scanAfter(tableSnapshot.makeKey(), tableSnapshot.makeKey(afterID))
	return finishRead(v, collectPage(pairs, limit, func(_, value []byte) *pb.Snapshot { return decodeMessage[pb.Snapshot](v, value) }), nil)
}

func (v *View) loadSnapshots(ids []uint64) []*pb.Snapshot {
	snapshots := make([]*pb.Snapshot, len(ids))
	for index, id := range ids {
		snapshots[index] = v.loadSnapshot(id)
	}
	return snapshots
}

func (p *planner) addSnapshotEffect(effect *pb.SnapshotEffect) {
	p.addEffect(wrapSnapshotEffect(effect))
}

func wrapSnapshotEffect(effect *pb.SnapshotEffect) *pb.Effect {
	return &pb.Effect{Change: &pb.Effect_Snapshot{Snapshot: effect}}
}

// planSnapshotMutation plans the mutations of this file and of snapshot_release.go. All are idempotent.
func (p *planner) planSnapshotMutation(mutation *pb.Mutation) error {
	if err := p.requireClusterVersion("a snapshot", core.ClusterVersion5); err != nil {
		return err
	}
	p.caller = mutation.GetCaller()
	switch operation := mutation.GetOperation().(type) {
	case *pb.Mutation_CreateSnapshot:
		return p.planCreateSnapshot(operation.CreateSnapshot)
	case *pb.Mutation_FinishSnapshot:
		return p.planFinishSnapshot(operation.FinishSnapshot)
	case *pb.Mutation_DeleteSnapshot:
		return p.planDeleteSnapshot(operation.DeleteSnapshot)
	default:
		p.planReviewPreserved(mutation.GetReviewPreserved())
		return nil
	}
}

// requireSnapshotDirectory requires ownership of the directory, whose owner orders the changes to its snapshots.
func (p *planner) requireSnapshotDirectory(id uint64) (*inode, error) {
	directory, err := p.requireInode(id)
	if err := cmp.Or(err, checkDirectory(id, directory)); err != nil {
		return nil, err
	}
	caller, permissions := p.getCaller(), directory.getPermissions()
	if !caller.IsOwner(permissions) {
		return nil, core.Errorf(core.KindNotPermitted, "uid %d cannot change the snapshots of a directory of uid %d", caller.UID, directory.Uid)
	}
	return directory, nil
}

func (p *planner) planCreateSnapshot(request *pb.CreateSnapshot) error {
	if err := core.ValidateName(request.GetName()); err != nil {
		return err
	}
	if request.Nonce == 0 {
		return core.Errorf(core.KindInvalid, "the nonce of snapshot %q is zero", request.Name)
	}
	directory, err := p.requireSnapshotDirectory(request.Directory)
	if err != nil {
		return err
	}
	if directory.isStaged() {
		return newInodeNotFoundError(directory.id)
	}
	switch existing := p.findSnapshotByName(directory.id, request.Name); {
	case existing.GetNonce() == request.Nonce:
		return nil
	case existing.GetPending(): // Its creator may have failed, and otherwise fails now.
		p.addSnapshotEffect(&pb.SnapshotEffect{Change: &pb.SnapshotEffect_Delete{Delete: existing.Id}})
	case existing != nil:
		return core.Errorf(core.KindExists, "snapshot %q exists", request.Name)
	case len(directory.SnapshotIds) >= core.MaxSnapshotCount:
		return core.Errorf(core.KindTooLarge, "the directory has reached the limit of %d snapshots", core.MaxSnapshotCount)
	}
	p.addSnapshotEffect(&pb.SnapshotEffect{Change: &pb.SnapshotEffect_Begin{Begin: &pb.Snapshot{
		Id:        makeSnapshotID(p.site, core.Vector(p.loadSettings().SnapshotEpoch).Get(p.site)+1),
		Directory: directory.id, Name: request.Name, Nonce: request.Nonce,
		CreateTime: p.now, KeepUntilTime: request.KeepUntilTime, Schedule: request.Schedule, Pending: true,
	}}})
	return checkLinked(directory)
}

// requireSnapshot returns nil if directory has no snapshot id.
func (p *planner) requireSnapshot(directoryID, id uint64) (*pb.Snapshot, error) {
	directory, err := p.requireSnapshotDirectory(directoryID)
	if err != nil || !slices.Contains(directory.SnapshotIds, id) {
		return nil, err
	}
	return p.loadSnapshot(id), nil
}

func (p *planner) planFinishSnapshot(request *pb.FinishSnapshot) error {
	snapshot, err := p.requireSnapshot(request.GetDirectory(), request.GetId())
	switch {
	case err != nil:
		return err
	case snapshot == nil && !request.Abort:
		return core.Errorf(core.KindConflict, "the snapshot was aborted, or replaced by a concurrent one of the same name")
	case !snapshot.GetPending():
	case request.Abort:
		p.addSnapshotEffect(&pb.SnapshotEffect{Change: &pb.SnapshotEffect_Delete{Delete: snapshot.Id}})
	default:
		p.addSnapshotEffect(&pb.SnapshotEffect{Change: &pb.SnapshotEffect_Complete{Complete: snapshot.Id}})
	}
	return nil
}

func (p *planner) planDeleteSnapshot(request *pb.DeleteSnapshot) error {
	snapshot, err := p.requireSnapshot(request.GetDirectory(), request.GetId())
	if snapshot == nil {
		return err
	}
	if snapshot.KeepUntilTime > p.now {
		return core.Errorf(core.KindNotPermitted, "snapshot %q cannot be deleted before %s", snapshot.Name, time.Unix(0, snapshot.KeepUntilTime).UTC().Format(time.RFC3339))
	}
	p.addSnapshotEffect(&pb.SnapshotEffect{Change: &pb.SnapshotEffect_Delete{Delete: snapshot.Id}})
	return nil
}

func (t *transaction) applySnapshotEffect(effect *pb.SnapshotEffect) {
	switch change := effect.GetChange().(type) {
	case *pb.SnapshotEffect_SetEpoch:
		t.snapshotEpoch = change.SetEpoch.GetCounts()
	case *pb.SnapshotEffect_Begin:
		t.beginSnapshot(change.Begin)
	case *pb.SnapshotEffect_Complete:
		snapshot := t.loadSnapshot(change.Complete)
		snapshot.Pending = false
		t.writeMessage(tableSnapshot.makeKey(snapshot.Id), snapshot)
		t.endPendingSnapshot(snapshot.Id)
	case *pb.SnapshotEffect_Delete:
		t.deleteSnapshot(t.loadSnapshot(change.Delete))
	case *pb.SnapshotEffect_Preserve:
		t.preserve(change.Preserve)
	case *pb.SnapshotEffect_Reassign:
		t.reassignPreserved(change.Reassign)
	case *pb.SnapshotEffect_Release:
		t.releasePreserved(change.Release)
	default:
		t.recordError(fmt.Errorf("record %d of site %s has a snapshot effect of an unknown type", t.record.Position, t.formatSite(core.SiteID(t.record.Site))))
	}
}

// beginSnapshot changes the settings only by operations that commute: a count, a sorted set, and its own site's element of the epoch.
func (t *transaction) beginSnapshot(snapshot *pb.Snapshot) {
	t.writeMessage(tableSnapshot.makeKey(snapshot.GetId()), snapshot)
	t.writeBytes(makeSnapshotNameKey(snapshot.GetDirectory(), snapshot.GetName()), tableSnapshot.makeKey(snapshot.GetId())[1:])
	directory := t.modifyInode(snapshot.GetDirectory())
	directory.SnapshotIds = append(directory.SnapshotIds, snapshot.GetId())

	settings := t.loadSettings()
	settings.SnapshotEpoch = core.Vector(settings.SnapshotEpoch).With(splitSnapshotID(snapshot.GetId()))
	settings.SnapshotCount++
	settings.PendingSnapshots = append(settings.PendingSnapshots, snapshot.GetId())
	slices.Sort(settings.PendingSnapshots)
	t.writeSettings()
}

func (t *transaction) deleteSnapshot(snapshot *pb.Snapshot) {
	t.deleteKey(tableSnapshot.makeKey(snapshot.Id))
	t.deleteKey(makeSnapshotNameKey(snapshot.Directory, snapshot.Name))
	directory := t.modifyInode(snapshot.Directory)
	directory.SnapshotIds = removeID(directory.SnapshotIds, snapshot.Id)
	t.loadSettings().SnapshotCount--
	t.endPendingSnapshot(snapshot.Id)
}

func (t *transaction) endPendingSnapshot(id uint64) {
	t.loadSettings().PendingSnapshots = removeID(t.loadSettings().PendingSnapshots, id)
	t.writeSettings()
}

func removeID(ids []uint64, removed uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return id == removed })
}
