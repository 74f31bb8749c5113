package protocol

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// tailDelay is the age of the peer's outage from which the tail is written. It exceeds an election, and
	// leaves time to learn whether the bucket works before the outage is known.
	tailDelay = 3 * time.Second
	// tailInterval separates the appends for which nobody waits.
	tailInterval = time.Second
	// tailRemovalInterval separates the attempts to delete segments.
	tailRemovalInterval = 10 * time.Second
)

// tailProgress is what this leader knows of the tails in the bucket.
type tailProgress struct {
	isHeadKnown        bool
	position           uint64 // The bucket protects the own stream up to here.
	requestedPosition  uint64 // The highest for which a change has waited.
	usableSince        time.Duration
	usableUntil        time.Duration // An uptime. Changes wait for the bucket until then.
	isRemovalDue       bool
	isCompared         bool                            // See hasUnreadTail.
	permitTime         time.Duration                   // The uptime before which no permit is granted.
	hasDiscardedBranch bool                            // See recoverTail.
	imports            [core.MaxSiteID + 1]*tailImport // The latest of each stream.
}

// findTailPeer returns the peer that the bucket must replace now, or zero. A state that is not confirmed
// may come from a backup, and its records would then be discarded when that peer returns.
func (e *Engine) findTailPeer() core.SiteID {
	if peer := e.findOnlyPeer(); peer != 0 && e.getOutageDuration(peer) >= tailDelay && !e.state.offline && e.checkServing() == nil &&
		e.state.tailSites.contains(e.Site) && e.supportsTails() && e.hasServed(peer) && e.TailStore.IsStateConfirmed() {
		return peer
	}
	return 0
}

// findOnlyPeer returns zero unless the cluster has two members.
func (e *Engine) findOnlyPeer() core.SiteID {
	if peers := e.state.members.without(e.Site); core.LocationSet(peers).Len() == 1 {
		for peer := range peers.all() {
			return peer
		}
	}
	return 0
}

// canProtectRecords reports whether a peer or the bucket can take a new record.
func (e *Engine) canProtectRecords() bool {
	return !e.isIsolated() || e.uptime < e.tail.usableUntil && e.findTailPeer() != 0
}

// writeTail waits until a tail is needed, and extends it for as long as it is.
func (t *task) writeTail() error {
	err := t.waitUntil(func() bool { return t.findTailPeer() != 0 })
	t.tail.isHeadKnown = false
	t.tail.usableUntil = max(t.tail.usableUntil, tailDelay) // A new leader inherits the outage, but must try the bucket itself.
	for hasFailed := false; err == nil && t.findTailPeer() != 0; {
		failure := t.appendTailSegment(t.findTailPeer())
		if failure == nil {
			if t.uptime >= t.tail.usableUntil {
				t.tail.usableSince = t.uptime
			}
			t.tail.usableUntil = t.uptime + core.OutageTimeout
			err = t.waitAtMost(tailInterval, func() bool { return t.tail.requestedPosition > t.tail.position })
		} else {
			if !hasFailed && !t.stopped {
				t.Logger.Warn("the bucket cannot replace the other site", "error", failure)
			}
			err = t.sleep(retryInterval)
		}
		hasFailed = failure != nil
	}
	return err
}

func (t *task) appendTailSegment(peer core.SiteID) error {
	epoch, position := t.state.epoch, t.tail.position
	if !t.tail.isHeadKnown {
		keys, err := t.listTailSegments(t.Site, math.MaxUint64)
		if err != nil {
			return err
		}
		position = 0
		if len(keys) > 0 && keys[0].epoch == epoch && t.hasRecord(t.Site, keys[0].position, keys[0].hash) {
			position = keys[0].position
		}
	}
	if t.findTailPeer() != peer || t.state.epoch != epoch {
		return t.newUnreachableError(peer)
	}
	segment, err := namespace.ReadView(t.Environment.View, func(view *namespace.View) (*pb.TailSegment, error) {
		return view.BuildTailSegment(t.Site, peer, position, t.replicatedPrefix, 4*segmentSize)
	})
	if position = max(position, t.state.applied.Get(t.Site)); segment != nil && err == nil {
		position, err = t.putTailSegment(segment)
	}
	if err != nil {
		return err
	}
	fences, err := t.listTailObjects(t.Site, tailFencePrefix, "", tailPageSize)
	switch {
	case err != nil:
		return err
	case slices.Contains(fences, t.getTailFenceKey(t.Site)) || slices.Contains(fences, tailFencePrefix):
		t.tail.usableUntil = 0
		return errRetired
	case t.isRecovering() || t.state.epoch != epoch:
		return errRecovering
	}
	t.tail.isHeadKnown, t.tail.position = true, position
	return nil
}

// putTailSegment returns the position of the segment's last record.
func (t *task) putTailSegment(segment *pb.TailSegment) (uint64, error) {
	last, err := core.UnpackRecord(segment.GetRecords()[len(segment.GetRecords())-1])
	if err != nil {
		return 0, err
	}
	data, err := proto.Marshal(segment)
	if err != nil {
		return 0, err
	}
	key := tailKey{epoch: t.state.epoch, position: last.GetPosition(), hash: last.GetHash(), streamID: t.state.streamIDs[uint32(t.Site)]}
	err = t.awaitResult(func(done func(error)) { t.TailStore.PutObject(t.Site, key.String(), data, done) })
	t.tail.isRemovalDue = true
	return key.position, err
}

// removeTails deletes the tails of this site and of the retired ones, once every site has all that this one has now.
func (t *task) removeTails() error {
	if err := t.waitUntil(func() bool {
		return t.tail.isRemovalDue && t.checkServing() == nil && t.supportsTails() && t.TailStore.IsStateConfirmed()
	}); err != nil {
		return err
	}
	t.tail.isRemovalDue = false
	initial := t.state
	for isStable := false; !isStable; {
		if err := t.sleep(stabilityInterval); err != nil {
			return err
		}
		status, err := namespace.ReadView(t.Environment.View, (*namespace.View).GetStatus)
		if err != nil || t.isRecovering() || t.state.epoch != initial.epoch {
			t.tail.isRemovalDue = true
			return err
		}
		isStable = status.StableVector.Covers(initial.applied)
	}
	for site := range initial.retired.with(t.Site).all() {
		if err := t.removeTail(site, &initial); err != nil {
			t.tail.isRemovalDue = true
			return t.sleep(tailRemovalInterval) // The volumes report the bucket's errors.
		}
	}
	return nil
}

// removeTail keeps the fences, because a retired site may run again at any time.
func (t *task) removeTail(site core.SiteID, stable *siteState) error {
	keys, err := t.listTailSegments(site, 0)
	var obsolete []string
	for _, key := range slices.Backward(keys) {
		if stable.streamIDs[uint32(site)] != nil && (site != t.Site || key.epoch < stable.epoch || key.position <= stable.applied.Get(site)) {
			obsolete = append(obsolete, key.String())
		}
	}
	for batch := range slices.Chunk(obsolete, tailPageSize) {
		if err == nil {
			err = t.awaitResult(func(done func(error)) { t.TailStore.DeleteObjects(site, batch, done) })
		}
	}
	return err
}
