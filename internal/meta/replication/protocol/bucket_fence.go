package protocol

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// A fence travels in heartbeats. A retirement also writes it to the bucket, so that a site that reaches no peer stops serving too.

const (
	// fencePollDelay is the silence of all peers from which a site looks for its fence. It exceeds an election.
	fencePollDelay    = 3 * time.Second
	fencePollInterval = time.Second
	// fenceTimeout bounds the wait of a retirement or a sync for the bucket, which neither requires.
	fenceTimeout = 2 * time.Second
)

// FenceStore is the bucket. Its methods do not block, and the caller of the Engine's methods later calls done.
type FenceStore interface {
	// HasBucket reports whether a bucket is configured.
	HasBucket() bool
	PutFence(site core.SiteID, streamID []byte, done func(error))
	// FindOwnFence yields the sites that have written a fence for this one.
	FindOwnFence(streamID []byte, done func(writers core.LocationSet, err error))
}

// bucketContact is what pollFence has learned of the link to the bucket. Times are uptimes.
type bucketContact struct {
	usableSince, usableUntil time.Duration
	isUnreachable            bool // The latest attempt of this outage has failed.
}

// supportsBucketFences includes version 4, at which a site stays if it was retired before the raise.
func (e *Engine) supportsBucketFences() bool {
	return e.FenceStore != nil && e.state.clusterVersion >= core.ClusterVersion4 && e.FenceStore.HasBucket()
}

// writesBucketFences is false while a volume may run the release of version 4, which would store a fence under the writer's own prefix.
func (e *Engine) writesBucketFences() bool {
	return e.supportsBucketFences() && e.state.clusterVersion >= core.ClusterVersion5
}

// putFence precedes the retirement of site.
func (t *task) putFence(site core.SiteID) error {
	if !t.writesBucketFences() {
		return nil
	}
	hasEnded := false
	t.FenceStore.PutFence(site, t.state.streamIDs[uint32(site)], func(err error) {
		hasEnded = true
		if err != nil {
			t.Logger.Warn("cannot write the fence of a retired site to the bucket: stop its nodes", "site", t.getSiteName(site), "error", err)
		}
	})
	return t.waitAtMost(fenceTimeout, func() bool { return hasEnded })
}

// fenceWriter writes the fence of each retired site once per term, because its retirement may have had no bucket, or preceded version 5.
type fenceWriter struct{ writtenSites siteSet }

func (w *fenceWriter) writeMissingFences(t *task) error {
	if err := t.waitUntil(func() bool {
		return t.state.retired&^w.writtenSites != 0 && t.checkServing() == nil && t.writesBucketFences()
	}); err != nil {
		return err
	}
	pendingCount := 0
	for site := range (t.state.retired &^ w.writtenSites).all() {
		streamID := t.state.streamIDs[uint32(site)]
		if len(streamID) == 0 { // In a wrongly configured bucket, its fence would match another cluster's site.
			w.writtenSites = w.writtenSites.with(site)
			continue
		}
		pendingCount++
		t.FenceStore.PutFence(site, streamID, func(err error) {
			if pendingCount--; err == nil {
				w.writtenSites = w.writtenSites.with(site)
			}
		})
	}
	if err := t.waitUntil(func() bool { return pendingCount == 0 }); err != nil {
		return err
	}
	return t.sleep(fencePollInterval)
}

// adoptOwnFence stops this site if the bucket has its fence, and reports whether the bucket has answered within timeout.
func (t *task) adoptOwnFence(timeout time.Duration) bool {
	var hasEnded, hasAnswered bool
	t.FenceStore.FindOwnFence(t.state.streamIDs[uint32(t.Site)], func(writers core.LocationSet, err error) {
		hasEnded, hasAnswered = true, err == nil
		// After a mutual retirement, the bucket keeps a fence for the site that the operator has kept.
		if siteSet(writers)&^t.state.retired != 0 {
			t.adoptFences(siteSet(0).with(t.Site))
		}
	})
	return t.waitAtMost(timeout, func() bool { return hasEnded }) == nil && hasAnswered
}

func (e *Engine) isFencePollDue() bool {
	for site := range e.getActivePeers().all() {
		if e.getTimeSinceContact(site) < fencePollDelay {
			return false
		}
	}
	return e.getActivePeers() != 0 && e.checkServing() == nil && e.supportsBucketFences()
}

// pollFence waits until no peer answers, and looks for the fence for as long as none does.
func (t *task) pollFence() error {
	err := t.waitUntil(t.isFencePollDue)
	for ; err == nil && t.isFencePollDue(); err = t.sleep(fencePollInterval) {
		t.bucket.isUnreachable = !t.adoptOwnFence(core.RemoteTimeout)
		if t.bucket.isUnreachable || t.state.offline {
			continue
		}
		if t.uptime >= t.bucket.usableUntil {
			t.bucket.usableSince = t.uptime
		}
		t.bucket.usableUntil = t.uptime + core.OutageTimeout
	}
	t.bucket.isUnreachable = false
	return err
}

// checkNotRetired is checkServing that first looks for the fence if no peer has answered, unless the bucket is unreachable too.
func (t *task) checkNotRetired(unanswered siteSet) error {
	if peers := t.getActivePeers(); peers != 0 && peers&^unanswered == 0 && t.supportsBucketFences() && !t.bucket.isUnreachable {
		t.adoptOwnFence(fenceTimeout)
	}
	return t.checkServing()
}
