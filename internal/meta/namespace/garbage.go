package namespace

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxCollectionCount bounds the garbage entries, and the records, that one
	// StabilityCommand processes in each stream.
	maxCollectionCount = 256
	// everyLocation stands for the location of a release, which concerns all copies.
	everyLocation core.Location = 0
	// pinnedStream is the queue of garbage that is stable but was pinned. It is
	// scanned cyclically, so that the real streams' queues are scanned only once.
	pinnedStream core.SiteID = 0
)

// A subject identifies the object that a garbage entry will delete. Its length determines its type.
func makeChunkSubject(chunkID []byte, location core.Location) []byte {
	return append(slices.Clip(chunkID), byte(location))
}

// makeDropSubject includes the generation, so that no later drop has the same subject.
func makeDropSubject(chunkID []byte, location core.Location, generation uint32) []byte {
	return binary.BigEndian.AppendUint32(makeChunkSubject(chunkID, location), generation)
}

func makeLeaseSubject(lease uint64) []byte { return binary.BigEndian.AppendUint64(nil, lease) }

func makeSubjectKey(subject []byte) []byte { return append(tableGarbageSubject.makeKey(), subject...) }

// isGarbagePending reports whether the release or lease end of subject is unstable or pinned.
func (v *View) isGarbagePending(subject []byte) bool { return v.hasKey(makeSubjectKey(subject)) }

// findGarbage returns the entry of subject, or nil unless isGarbagePending.
func (v *View) findGarbage(subject []byte) *pb.StoredGarbage {
	prefix := v.readBytes(makeSubjectKey(subject))
	if prefix == nil {
		return nil
	}
	key := slices.Concat(prefix, subject)
	if garbage := readMessage[pb.StoredGarbage](v, key); garbage != nil {
		return garbage
	}
	return readMessage[pb.StoredGarbage](v, append(tableGarbage.makeKey(uint64(pinnedStream)), key...))
}

// isDropPending is isGarbagePending for any drop of a chunk from location.
func (v *View) isDropPending(chunkID []byte, location core.Location) bool {
	return v.hasPrefix(makeSubjectKey(makeChunkSubject(chunkID, location)))
}

// MayHaveForbiddenGarbage reports whether a copy that a residency rule forbids, and that
// a record within vector dropped or released, may not have reached the deletion queue yet.
func (v *View) MayHaveForbiddenGarbage(vector core.Vector) (bool, error) {
	for site, position := range vector {
		for range v.scanRange(tableGarbage.makeKey(uint64(site), 1), tableGarbage.makeKey(uint64(site), position+1)) {
			return true, nil
		}
	}
	for _, value := range v.scanPrefix(tableGarbage.makeKey(uint64(pinnedStream))) {
		garbage := decodeMessage[pb.StoredGarbage](v, value)
		if node := v.findInode(garbage.Inode); node == nil || core.LocationSet(garbage.Locations)&^v.getObjective(node, 0).Allowed != 0 {
			return finishRead(v, true, nil)
		}
	}
	return finishRead(v, false, nil)
}

// addGarbage queues subject until the current record is stable.
func (t *transaction) addGarbage(subject []byte, garbage *pb.StoredGarbage) {
	garbage.Site, garbage.Exclusions = t.record.Site, t.listGarbageExclusions(garbage)
	prefix := tableGarbage.makeKey(uint64(garbage.Site), t.record.Position)
	t.writeBytes(makeSubjectKey(subject), prefix)
	t.writeMessage(append(prefix, subject...), garbage)
}

func (t *transaction) advanceStability(command *pb.StabilityCommand) error {
	if err := t.checkActive(); err != nil {
		return err
	}
	local := t.loadLocalState()
	stable := core.Vector(local.StableVector).Max(command.GetStableVector()).Min(t.machine.vector)
	local.StableVector = stable
	if local.GarbageCursors == nil {
		local.GarbageCursors = map[uint32][]byte{}
	}
	pins := pinSet{}
	for _, pin := range command.GetPins() {
		if pin.GetVersionNumber() < core.PinLaterVersions || t.hasClusterVersion(core.ClusterVersion4) {
			pins[pin.GetInode()] = append(pins[pin.GetInode()], pin.GetVersionNumber())
		}
	}
	partial := command.GetPartial()
	if partial.GetAbsentSites() != local.AbsentSites || local.PartialGarbageCursors == nil {
		local.AbsentSites, local.PartialGarbageCursors = partial.GetAbsentSites(), map[uint32][]byte{}
	}
	collector := garbageCollector{
		transaction: t, pins: pins, bound: stable.Min(command.GetPinVector()),
		absentSites: partial.GetAbsentSites(), partialBound: t.machine.vector.Min(partial.GetVector()),
	}
	if collector.collectStream(pinnedStream, tableGarbage.makeKey(uint64(pinnedStream)+1), false) {
		delete(local.GarbageCursors, uint32(pinnedStream))
	}
	for _, stored := range t.loadSettings().Sites {
		site := core.SiteID(stored.Info.Id)
		isCollected := collector.collectStream(site, tableGarbage.makeKey(uint64(site), collector.bound.Get(site)+1), false)
		if partial != nil {
			isCollected = collector.collectStream(site, tableGarbage.makeKey(uint64(site), collector.partialBound.Get(site)+1), true) && isCollected
		}
		isTrimmed := t.trimStream(site, stable.Get(site), command.GetTrimBeforeTime())
		t.result.MoreGarbage = t.result.MoreGarbage || !isCollected || !isTrimmed
	}
	t.writeLocalState()
	return nil
}

// pinSet has the pinned version numbers of each inode.
type pinSet map[uint64][]uint64

// garbageCollector disposes of the garbage of records within bound that no pin names.
type garbageCollector struct {
	*transaction
	pins  pinSet
	bound core.Vector
	// partialBound also applies to the garbage from which all of absentSites are excluded.
	absentSites  uint64
	partialBound core.Vector
}

func (c garbageCollector) isPartiallyCollectable(garbage *pb.StoredGarbage) bool {
	return c.absentSites != 0 && c.absentSites&^uint64(c.findSitesExcludedFromGarbage(garbage)) == 0
}

// collectStream processes a queue from its cursor, and reports whether it reached end.
// If isPartial, it has a cursor of its own, and leaves the garbage that waits for absentSites in the queue.
func (c garbageCollector) collectStream(stream core.SiteID, end []byte, isPartial bool) bool {
	cursors := c.loadLocalState().GarbageCursors
	start := slices.MaxFunc([][]byte{tableGarbage.makeKey(uint64(stream)), cursors[uint32(stream)]}, bytes.Compare)
	if isPartial {
		cursors = c.loadLocalState().PartialGarbageCursors
		start = slices.MaxFunc([][]byte{start, cursors[uint32(stream)]}, bytes.Compare)
	}
	count := 0
	for key, value := range c.scanRange(start, end) {
		count++
		if count > maxCollectionCount {
			return false
		}
		cursors[uint32(stream)] = getNextKey(key)
		originalKey := key
		if stream == pinnedStream {
			originalKey = getKeySuffix(key, 1)
		}
		if garbage := decodeMessage[pb.StoredGarbage](c.View, value); c.isCollectable(garbage, getKeyNumber(originalKey, 1)) {
			c.deleteKey(key)
			c.disposeGarbage(originalKey, garbage)
		} else if stream != pinnedStream && (!isPartial || c.isPartiallyCollectable(garbage)) {
			c.deleteKey(key)
			c.writeBytes(append(tableGarbage.makeKey(uint64(pinnedStream)), key...), value)
		}
	}
	return true
}

// isCollectable checks position too, because a later pin report can be older than the one that found the pin.
func (c garbageCollector) isCollectable(garbage *pb.StoredGarbage, position uint64) bool {
	site := core.SiteID(garbage.Site)
	isStable := position <= c.bound.Get(site) || c.isPartiallyCollectable(garbage) && position <= c.partialBound.Get(site)
	return isStable && !slices.ContainsFunc(c.pins[garbage.Inode], func(number uint64) bool {
		return garbage.FirstVersion <= number && number&^core.PinLaterVersions <= garbage.LastVersion
	})
}

// disposeGarbage deletes this site's share of the copies: its inline bytes, its volumes'
// copies and, if it emitted the record or inherited from the site that did, the bucket's.
func (c garbageCollector) disposeGarbage(key []byte, garbage *pb.StoredGarbage) {
	isDrop := garbage.Deletion.GetBelowGeneration() != 0 // Its subject is unique, which spares a random read.
	if subjectKey := makeSubjectKey(getKeySuffix(key, 2)); isDrop || bytes.HasPrefix(key, c.readBytes(subjectKey)) {
		c.deleteKey(subjectKey)
	}
	if garbage.Deletion == nil {
		return
	}
	site, locations := c.machine.site, core.LocationSet(garbage.Locations)
	if locations.Contains(core.LocationInline) {
		c.deleteKey(makeInlineKey(garbage.Inode, garbage.Deletion.Id))
		c.releaseExpiredPath(garbage.Inode)
	}
	isCacheable := garbage.Deletion.BelowGeneration == 0 && locations.Without(core.LocationInline) != 0
	c.enqueueDeletion(&pb.StoredQueuedDeletion{
		Deletion:    garbage.Deletion,
		FromVolumes: isCacheable || locations.Contains(site.Location()),
		FromBucket:  locations.Contains(core.LocationBucket) && c.resolveSite(core.SiteID(garbage.Site)) == site,
	})
}
