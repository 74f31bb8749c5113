package protocol

import (
	"fmt"

	"github.com/tallowmere/shotfs/internal/core"
)

// In a cluster of two sites, the bucket replaces a peer that has an outage. The other site writes the tail of its stream there:
// the records that are not stable. Together with the peer's state, the tail has every acknowledged change. So whatever relies on
// the peers for a site's acknowledged records also reads that site's tail: its retirement, its recovery, its restart, and a sync.
//
// A retirement writes a fence and then lists the segments. The writer adds a segment, and then lists the fences before it
// acknowledges anything. So either the retirement adopts a record, or its writer has not acknowledged it.

const (
	tailSegmentPrefix = core.TailPrefix + "segment-"
	tailFencePrefix   = core.TailPrefix + "fence-"
	tailPageSize      = 1000
)

// TailStore is the bucket, with a key space for each site. Its methods do not block, and the caller of the Engine's methods later calls done.
type TailStore interface {
	// HasBucket reports whether a bucket is configured.
	HasBucket() bool
	// IsFounder reports whether site has had a state from the start.
	IsFounder(site core.SiteID) bool
	// IsStateConfirmed reports whether ConfirmState has succeeded since all voters of this site last restarted.
	IsStateConfirmed() bool
	// PutObject succeeds without a change if key exists.
	PutObject(site core.SiteID, key string, data []byte, done func(error))
	GetObjects(site core.SiteID, keys []string, done func([][]byte, error))
	// ListObjects returns, in ascending order, up to limit keys that have prefix and follow afterKey.
	ListObjects(site core.SiteID, prefix, afterKey string, limit int, done func([]string, error))
	DeleteObjects(site core.SiteID, keys []string, done func(error))
}

// tailKey names a segment by its last record. The highest epoch, and in it the highest position, sorts first.
type tailKey struct {
	epoch    uint64 // Each recovery raises it, and may give the positions of unacknowledged records to others.
	position uint64
	hash     []byte
	streamID []byte // A misconfigured bucket may have the tail of another namespace.
}

const tailKeyFormat = tailSegmentPrefix + "%016x-%016x-%x-%x"

func (k tailKey) String() string {
	return fmt.Sprintf(tailKeyFormat, ^k.epoch, ^k.position, k.hash, k.streamID)
}

func parseTailKey(text string) (key tailKey, err error) {
	_, err = fmt.Sscanf(text, tailKeyFormat, &key.epoch, &key.position, &key.hash, &key.streamID)
	key.epoch, key.position = ^key.epoch, ^key.position
	return key, err
}

// getTailFenceKey returns tailFencePrefix alone if this site has no record of site.
func (e *Engine) getTailFenceKey(site core.SiteID) string {
	return fmt.Sprintf("%s%x", tailFencePrefix, e.state.streamIDs[uint32(site)])
}

func (e *Engine) supportsTails() bool {
	return e.TailStore != nil && len(e.state.sites) >= 2 && e.state.clusterVersion >= core.ClusterVersion4 && e.TailStore.HasBucket()
}

// hasServed is false for a new site until it has recovered, which emits a record. Every member has applied its addition by then.
func (e *Engine) hasServed(site core.SiteID) bool {
	return e.state.applied.Get(site) > 0 || e.TailStore.IsFounder(site)
}

// mayHaveTail is false if site has two remaining peers, and so needs no bucket.
func (e *Engine) mayHaveTail(site core.SiteID) bool {
	if !e.supportsTails() {
		return false
	}
	peerCount := 0
	for other := range (e.state.members &^ e.state.fenced).without(site).all() {
		if e.hasServed(other) {
			peerCount++
		}
	}
	return peerCount < 2
}

// awaitValue calls start, and waits until that has called done.
func awaitValue[Value any](t *task, start func(done func(Value, error))) (Value, error) {
	var value, zero Value
	var result *error
	start(func(doneValue Value, err error) { value, result = doneValue, &err })
	if err := t.waitUntil(func() bool { return result != nil }); err != nil {
		return zero, err
	}
	return value, *result
}

// awaitResult is awaitValue without a value.
func (t *task) awaitResult(start func(done func(error))) error {
	_, err := awaitValue(t, func(done func(struct{}, error)) { start(func(err error) { done(struct{}{}, err) }) })
	return err
}

func (t *task) listTailObjects(site core.SiteID, prefix, afterKey string, limit int) ([]string, error) {
	return awaitValue(t, func(done func([]string, error)) { t.TailStore.ListObjects(site, prefix, afterKey, limit, done) })
}

// listTailSegments returns the segments of site in key order. Each epoch ends with its first one at or below position after.
func (t *task) listTailSegments(site core.SiteID, after uint64) (keys []tailKey, _ error) {
	for afterKey := ""; ; {
		page, err := t.listTailObjects(site, tailSegmentPrefix, afterKey, tailPageSize)
		for _, text := range page {
			if text <= afterKey {
				continue
			}
			afterKey = text
			streamID := t.state.streamIDs[uint32(site)]
			if key, err := parseTailKey(text); err == nil && (streamID == nil || string(streamID) == string(key.streamID)) {
				keys = append(keys, key)
				if key.position <= after {
					afterKey = tailKey{epoch: key.epoch}.String()
				}
			}
		}
		if err != nil || len(page) < tailPageSize {
			return keys, err
		}
	}
}

// hasRecord also accepts a trimmed record, which was stable.
func (e *Engine) hasRecord(stream core.SiteID, position uint64, hash []byte) bool {
	actual, err := e.readHash(stream, position)
	return core.GetKind(err) == core.KindCursorExpired || err == nil && string(actual) == string(hash)
}
