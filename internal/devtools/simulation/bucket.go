package simulation

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const bucketRoundTrip = 100 * time.Millisecond

var errBucketUnreachable = core.Errorf(core.KindUnreachable, "the bucket did not answer")

// bucket is the state of a protocol.FenceStore.
type bucket struct {
	fenceWriters [core.MaxSiteID + 1]core.LocationSet // By fenced site.
	cutSites     core.LocationSet
}

func (s *simulation) createBucket() { s.bucket = &bucket{} }

func (l *leader) callBucket(done func(error)) {
	l.scheduleEvent(bucketRoundTrip, func() {
		var err error
		if l.bucket.cutSites.Contains(l.id.Location()) {
			err = errBucketUnreachable
		}
		l.stepEngine(func() { done(err) })
	})
}

func (l *leader) HasBucket() bool { return l.bucket != nil }

func (l *leader) PutFence(site core.SiteID, _ []byte, done func(error)) {
	l.callBucket(func(err error) {
		if err == nil {
			l.bucket.fenceWriters[site] = l.bucket.fenceWriters[site].With(l.id.Location())
		}
		done(err)
	})
}

func (l *leader) FindOwnFence(_ []byte, done func(writers core.LocationSet, err error)) {
	l.callBucket(func(err error) {
		var writers core.LocationSet
		if err == nil {
			writers = l.bucket.fenceWriters[l.id]
		}
		done(writers, err)
	})
}
