package namespace

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// In offline mode a site commits chunks that only it holds. Each enters the site-local backlog, and the own stream
// is withheld from the first record with such a chunk on. A record cannot name a copy that is made after its hash, and
// a later record would leave a dangling name if the site died between the two. The deferred copies therefore travel beside
// the record, and an import applies both at once. The record's own site applies them to its later state. The results
// are equal, because no other site knows the chunk until then, and no location of a chunk with two can be dropped.
//
// A chunk that is lost before its copy is skipped once no current version names it. Its version must never become
// current elsewhere, so its record leaves, and is imported, together with those that have superseded or removed it.

// offlineRevisionBit distinguishes the revision of a SiteState in offline mode, which changes no settings.
const offlineRevisionBit = 1 << 63

// BacklogEntry is a chunk that awaits its second copy.
type BacklogEntry struct {
	*pb.StoredBacklogEntry
	// Allowed and Preferred follow the active policy. Held are the allowed locations to which placement has copied the chunk.
	Allowed, Preferred, Held core.LocationSet
	// Path is empty unless the current version of a file that this site can remove names the chunk.
	Path string
}

func (v *View) isOffline() bool { return v.loadLocalState().Offline != nil }

func (v *View) getSiteStateRevision() uint64 {
	if v.isOffline() {
		return v.loadSettings().Revision | offlineRevisionBit
	}
	return v.loadSettings().Revision
}

func makeBacklogKey(chunkID []byte) []byte { return append(tableBacklog.makeKey(), chunkID...) }

func makeBacklogOrderKey(entry *pb.StoredBacklogEntry) []byte {
	return append(tableBacklogOrder.makeKey(entry.GetPosition()), entry.GetChunk().GetId()...)
}

// ListBacklog returns, in stream order, up to limit entries that follow after, which may be nil.
func (v *View) ListBacklog(after *pb.StoredBacklogEntry, limit int) ([]BacklogEntry, error) {
	pairs := v.scanAfter(tableBacklogOrder.makeKey(), makeBacklogOrderKey(after))
	return finishRead(v, collectPage(pairs, limit, func(key, _ []byte) BacklogEntry {
		return v.describeBacklogEntry(decodeMessage[pb.StoredBacklogEntry](v, v.readBytes(makeBacklogKey(getKeySuffix(key, 1)))))
	}), nil)
}

func (v *View) describeBacklogEntry(stored *pb.StoredBacklogEntry) BacklogEntry {
	entry := BacklogEntry{StoredBacklogEntry: stored, Allowed: core.LocationSet(stored.AllowedLocations) & v.getActiveLocations()}
	node := v.findInode(stored.Inode)
	if node == nil {
		return entry
	}
	objective := v.getObjective(node, node.CommitTime)
	entry.Allowed, entry.Preferred = objective.Allowed&v.getActiveLocations(), objective.PlaceOn
	for _, e := range v.listChunkExtents(node, stored.Chunk.GetId()) {
		entry.Held = core.GetLocations(e.Chunk) &^ core.GetLocations(stored.Chunk) & entry.Allowed
		if e.lastVersion == currentVersion && node.isLinked() && core.GetLocations(stored.Chunk).Contains(v.getObject(node).Owner.Location()) {
			entry.Path = v.getPath(node.getLink())
		}
	}
	return entry
}

func (p *planner) planBeginOfflineMode() error {
	if !p.isOffline() {
		p.localChange = func(t *transaction) { t.setOfflineState(&pb.OfflineState{StartTime: p.now}) }
	}
	return p.requireClusterVersion("site offline", core.ClusterVersion3)
}

func (p *planner) planEndOfflineMode() error {
	p.localChange = func(t *transaction) { t.setOfflineState(nil) }
	return p.checkBacklogIsEmpty()
}

func (v *View) checkBacklogIsEmpty() error {
	if count := v.loadLocalState().Offline.GetChunkCount(); count > 0 {
		return core.Errorf(core.KindUnprotected, "the site is in offline mode, and %d chunks await their second copy", count)
	}
	return nil
}

func (t *transaction) setOfflineState(state *pb.OfflineState) {
	t.loadLocalState().Offline = state
	t.writeLocalState()
	t.result.ControlChanged = true
}

// deferSecondCopy reports whether offline mode admits chunk, which has one location, to the next version.
func (p *versionPlan) deferSecondCopy(chunk *pb.Chunk) bool {
	if !p.isOffline() || p.origin != p.site {
		return false
	}
	if !chunk.New {
		return p.hasKey(makeBacklogKey(chunk.Id))
	}
	if p.lease == nil || core.GetLocations(chunk) != core.NewLocationSet(p.site.Location()) {
		return false
	}
	p.record.DeferredCopyCount++
	p.backlog = append(p.backlog, &pb.StoredBacklogEntry{
		Inode: p.node.id, Chunk: copyChunk(chunk, 0), Lease: p.lease.Lease.GetId(), AllowedLocations: uint64(p.objective.Allowed),
	})
	return true
}

// extendBacklog adds the chunks of the record that was just emitted.
func (t *transaction) extendBacklog(entries []*pb.StoredBacklogEntry) {
	if len(entries) == 0 {
		return
	}
	state := t.loadLocalState().Offline
	for _, entry := range entries {
		entry.Position, entry.Digested = t.record.Position, t.record.Format >= core.ClusterVersion4
		t.writeMessage(makeBacklogKey(entry.Chunk.Id), entry)
		t.setIndexKey(makeBacklogOrderKey(entry), true)
		state.ChunkCount++
		state.ByteCount += uint64(entry.Chunk.Length)
	}
	if state.WithheldPosition == 0 {
		state.WithheldPosition, t.result.ControlChanged = t.record.Position, true
	}
	t.writeLocalState()
}

// addDeferredCopies skips a copy that the policy has come to forbid, and the loss of a chunk that a file still needs.
func (t *transaction) addDeferredCopies(copies []*pb.DeferredCopy) {
	state := t.loadLocalState().Offline
	if state == nil {
		return
	}
	for _, deferred := range copies {
		stored := readMessage[pb.StoredBacklogEntry](t.View, makeBacklogKey(deferred.GetChunkId()))
		if stored == nil || stored.Inode != deferred.Inode || !t.describeBacklogEntry(stored).acceptsLocation(core.Location(deferred.Location)) {
			continue
		}
		t.deleteKey(makeBacklogKey(deferred.ChunkId))
		t.setIndexKey(makeBacklogOrderKey(stored), false)
		state.ChunkCount--
		state.ByteCount -= uint64(stored.Chunk.GetLength())
		deferred = &pb.DeferredCopy{Inode: deferred.Inode, ChunkId: deferred.ChunkId, Location: deferred.Location}
		if deferred.Location == 0 && t.hasClusterVersion(core.ClusterVersion4) {
			deferred.SupersededPosition = t.machine.vector.Get(t.machine.site)
			state.LossSite, state.SupersededPosition = uint32(t.machine.site), deferred.SupersededPosition
			state.LossPosition = min(cmp.Or(state.LossPosition, stored.Position), stored.Position)
		}
		t.applyDeferredCopy(t.machine.site, stored.Position, deferred)
		if stored.Digested {
			hash, err := t.GetRecordHash(t.machine.site, stored.Position)
			t.recordError(err)
			t.digestDeferredCopy(&pb.StreamHead{Site: uint32(t.machine.site), Position: stored.Position, Hash: hash}, deferred)
		}
	}
	first := t.findFirstKey(tableBacklogOrder.makeKey(), tableBacklogOrder.makeKey(state.WithheldPosition))
	state.WithheldPosition = 0
	if first != nil {
		state.WithheldPosition = getKeyNumber(first, 0)
	}
	if first != nil && state.WithheldPosition <= state.SupersededPosition {
		state.WithheldPosition = min(state.WithheldPosition, state.LossPosition)
	} else {
		state.LossSite, state.LossPosition, state.SupersededPosition = 0, 0, 0
	}
	t.setOfflineState(state)
}

func (e BacklogEntry) acceptsLocation(location core.Location) bool {
	if location == 0 {
		return e.Path == ""
	}
	return location != core.LocationInline && (e.Allowed &^ core.GetLocations(e.Chunk)).Contains(location)
}

func (t *transaction) applyDeferredCopy(site core.SiteID, position uint64, deferred *pb.DeferredCopy) {
	t.writeMessage(append(tableDeferredCopy.makeKey(uint64(site), position), deferred.GetChunkId()...), deferred)
	if deferred.GetLocation() != 0 && t.findInode(deferred.GetInode()) != nil {
		t.addLocation(t.modifyInode(deferred.Inode), &pb.LocationChange{Location: deferred.Location, Chunks: []*pb.ChunkStamp{{Id: deferred.ChunkId}}})
	}
}

func makeDeferredCopyDigestKey(site uint32) []byte { return tableDeferredCopy.makeKey(0, uint64(site)) }

func (t *transaction) digestDeferredCopy(record *pb.StreamHead, deferred *pb.DeferredCopy) {
	key := makeDeferredCopyDigestKey(record.Site)
	digest := cmp.Or(readMessage[pb.DeferredCopyDigest](t.View, key), &pb.DeferredCopyDigest{})
	if record.Position > digest.LastRecord.GetPosition() {
		digest.LastRecord = record
	}
	hash := sha256.Sum256(binary.BigEndian.AppendUint32(slices.Clip(deferred.GetChunkId()), deferred.GetLocation()))
	digest.Checksum += binary.BigEndian.Uint64(hash[:])
	t.writeMessage(key, digest)
}

// GetDeferredCopyDigest returns nil if the stream of site has no deferred copy, or this site is in offline mode.
func (v *View) GetDeferredCopyDigest(site core.SiteID) (*pb.DeferredCopyDigest, error) {
	if v.isOffline() {
		return nil, v.err
	}
	return finishRead(v, readMessage[pb.DeferredCopyDigest](v, makeDeferredCopyDigestKey(uint32(site))), nil)
}

// attachDeferredCopies fills in record.DeferredCopies, and reports whether the record may leave this site.
func (v *View) attachDeferredCopies(record *pb.Record) bool {
	if record.DeferredCopyCount > 0 {
		if state := v.loadLocalState().Offline; record.Site == state.GetLossSite() && record.Position >= state.GetLossPosition() {
			return false
		}
		pairs := v.scanPrefix(tableDeferredCopy.makeKey(uint64(record.Site), record.Position))
		record.DeferredCopies = collectPage(pairs, math.MaxInt, func(_, value []byte) *pb.DeferredCopy { return decodeMessage[pb.DeferredCopy](v, value) })
	}
	return hasDeferredCopies(record)
}

func hasDeferredCopies(record *pb.Record) bool {
	return len(record.DeferredCopies) == int(record.DeferredCopyCount)
}

// discardBacklog ends offline mode when a peer's state replaces the records that it withheld.
func (t *transaction) discardBacklog() {
	t.loadLocalState().Offline = nil
	t.deleteKeys(tableBacklog.makeKey(), getPrefixEnd(tableBacklogOrder.makeKey()))
}
