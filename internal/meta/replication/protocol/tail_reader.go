package protocol

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// tailReadCount is the number of segments that are downloaded at once.
	tailReadCount = 32
	// tailProbeTimeout bounds the wait of a retirement for a bucket that it should not need.
	tailProbeTimeout = 2 * time.Second
)

var errTailDetached = core.Errorf(core.KindCorrupt, "records in the bucket do not continue this site's state")

// tailImport outlasts the deadlines of its callers, so that a repeated retirement finishes a long tail.
type tailImport struct {
	isFinished bool
	err        error
}

// importTail applies the records that the tail of site had before the call.
func (t *task) importTail(site core.SiteID) error {
	previous := t.tail.imports[site]
	if err := t.waitUntil(func() bool { return previous == nil || previous.isFinished }); err != nil {
		return err
	}
	current := t.tail.imports[site]
	if current == previous {
		current = &tailImport{}
		t.tail.imports[site] = current
		t.startTask(noDeadline, func(t *task) {
			current.err = t.importTailSegments(site)
			current.isFinished = true
		})
	}
	if err := t.waitUntil(func() bool { return current.isFinished }); err != nil {
		return err
	}
	return current.err
}

// importTailSegments prefers the highest epoch, because the recovery that began it has read the lower ones.
func (t *task) importTailSegments(site core.SiteID) error {
	keys, err := t.listTailSegments(site, t.state.applied.Get(site))
	if err != nil || len(keys) == 0 || site == t.Site && keys[0].epoch < t.state.epoch {
		return err
	}
	newest := keys[0]
	slices.SortFunc(keys, func(a, b tailKey) int {
		return cmp.Or(cmp.Compare(b.epoch, a.epoch), cmp.Compare(a.position, b.position))
	})
	var names []string
	for _, key := range keys {
		if key.position > t.state.applied.Get(site) {
			names = append(names, key.String())
		}
	}
	for batch := range slices.Chunk(names, tailReadCount) {
		objects, err := awaitValue(t, func(done func([][]byte, error)) { t.TailStore.GetObjects(site, batch, done) })
		if err != nil {
			return err
		}
		for _, data := range objects {
			if err := t.importTailSegment(site, data); err != nil && !errors.Is(err, errTailDetached) {
				return err
			}
		}
	}
	if !t.hasRecord(site, newest.position, newest.hash) {
		return errTailDetached
	}
	return nil
}

func (t *task) importTailSegment(site core.SiteID, data []byte) error {
	segment := &pb.TailSegment{}
	if err := proto.Unmarshal(data, segment); err != nil {
		return core.Errorf(core.KindCorrupt, "decode a segment of site %s in the bucket: %w", t.getSiteName(site), err)
	}
	if t.recovery.importsPaused || !t.canImport(site) {
		return errRecovering
	}
	// A peer that was restored without its site's help has given those positions to other records.
	if !t.hasRecord(core.SiteID(segment.GetPeerSite()), segment.GetPeerPosition(), segment.GetPeerHash()) {
		return errTailDetached
	}
	start := t.state.applied.Get(site)
	end := start
	for _, packed := range segment.GetRecords() {
		record, err := core.UnpackRecord(packed)
		switch {
		case err != nil:
			return err
		case record.GetPosition() <= start:
			continue
		case end == start && (record.GetPosition() != start+1 || !t.hasRecord(site, start, record.GetPreviousHash())):
			return errTailDetached
		}
		t.compareOwnSuccessor(record)
		t.getInbox(site).addRecord(record)
		end = record.GetPosition()
	}
	t.markUrgent(core.Vector(nil).With(site, end))
	isApplied := func() bool { return t.state.applied.Get(site) >= end }
	if err := t.waitAtMost(core.RemoteTimeout, isApplied); err != nil || isApplied() {
		return err
	}
	return core.Errorf(core.KindTimeout, "record %d of site %s, from the bucket, has not been applied", end, t.getSiteName(site))
}

// acceptDetachedTail explains an error of importTail. A tail is detached only if a second site has lost state too, and no later attempt could apply it.
func (e *Engine) acceptDetachedTail(site core.SiteID, err error) error {
	if errors.Is(err, errTailDetached) {
		e.Logger.Error("giving up records in the bucket, which do not continue this site's state", "stream", e.getSiteName(site))
	} else if err != nil {
		return core.Errorf(core.KindUnreachable, "the bucket may have saves of site %s that no other site has, and has not been read to its end: %v", e.getSiteName(site), err)
	}
	return nil
}

// adoptTail precedes the retirement of site.
func (t *task) adoptTail(site core.SiteID) error {
	if !t.supportsTails() {
		return nil
	}
	if !t.mayHaveTail(site) { // A site that was added after the fence is unknown to it.
		var keys *[]string
		t.TailStore.ListObjects(site, tailSegmentPrefix, "", 1, func(listed []string, _ error) { keys = &listed })
		if err := t.waitAtMost(tailProbeTimeout, func() bool { return keys != nil }); err != nil || keys == nil || len(*keys) == 0 {
			return err
		}
	}
	err := t.awaitResult(func(done func(error)) { t.TailStore.PutObject(site, t.getTailFenceKey(site), nil, done) })
	if err == nil {
		err = t.importTail(site)
	}
	return t.acceptDetachedTail(site, err)
}

// recoverTail follows the recovery of the streams. If this site has emitted other records since an unannounced restore, it gives those up.
func (t *task) recoverTail() error {
	if !t.mayHaveTail(t.Site) || !t.hasServed(t.Site) {
		return nil
	}
	err := t.importTail(t.Site)
	source := t.chooseStateSource()
	if errors.Is(err, errTailDetached) && source == 0 && t.isAnyPeerSilent() { // Its state may be the one that the tail continues.
		return err
	}
	if errors.Is(err, errTailDetached) && source != 0 && !t.tail.hasDiscardedBranch && t.peers[source].applied.Get(t.Site) < t.state.applied.Get(t.Site) {
		t.recovery.brokenChain, t.tail.hasDiscardedBranch = true, true
		return err
	}
	t.tail.hasDiscardedBranch = false
	return t.acceptDetachedTail(t.Site, err)
}

func (e *Engine) isAnyPeerSilent() bool {
	return slices.ContainsFunc(slices.Collect(e.getActivePeers().all()), func(site core.SiteID) bool { return !e.hasHeartbeatWithin(site, linkTimeout) })
}

// compareOwnTail starts a recovery if the bucket has a record that this site lacks, and that no recovery has given up.
func (t *task) compareOwnTail() error {
	if t.isOnlySite() || !t.mayHaveTail(t.Site) {
		return nil
	}
	keys, err := t.listTailSegments(t.Site, math.MaxUint64)
	if len(keys) > 0 && keys[0].epoch >= t.state.epoch && !t.hasRecord(t.Site, keys[0].position, keys[0].hash) {
		t.requireRecovery("the bucket has more of this site's stream than this site", t.Site)
	}
	return err
}

// syncTails returns the bucket, as if it were a site, if it may have records of unsynced that this site has not applied.
func (t *task) syncTails(unsynced siteSet) []core.SiteID {
	for site := range unsynced.all() {
		if t.mayHaveTail(site) && t.hasServed(site) && t.importTail(site) != nil {
			return []core.SiteID{core.SiteID(core.LocationBucket)}
		}
	}
	return nil
}
