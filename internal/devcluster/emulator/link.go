package emulator

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// queueDuration is the size of a link's queue, as the time to transmit it.
	queueDuration = 100 * time.Millisecond
	// receiveWindowSize is what a flow buffers for a stalled receiver, beyond what its link holds.
	receiveWindowSize = 4 << 20
)

// link is one direction between two locations. Its queue is virtual: segments
// stay in their flows, and the link only assigns their transmission times, in
// order of arrival. Inside a site there is no rate limit.
type link struct {
	source         *config.Source
	from, to       core.Location
	deliveredBytes atomic.Int64

	mutex      sync.Mutex
	cluster    *config.Cluster // The configuration that parameters came from.
	parameters config.Link
	idleTime   time.Time // When the last queued segment has been transmitted.
}

// reservation is the schedule of one segment.
type reservation struct {
	admitTime    time.Time // When the segment fits in the queue. Its sender stalls until then.
	deliveryTime time.Time
	windowSize   int // The most undelivered bytes that one flow may hold.
}

func (l *link) getParametersLocked() config.Link {
	if cluster := l.source.Get(); cluster != l.cluster {
		l.cluster, l.parameters = cluster, cluster.GetLink(l.from, l.to)
	}
	return l.parameters
}

func (l *link) getParameters() config.Link {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getParametersLocked()
}

func (l *link) getDelay() time.Duration { return time.Duration(l.getParameters().RoundTrip) / 2 }

// reserveCapacity appends a segment of size bytes to the queue at time now.
func (l *link) reserveCapacity(now time.Time, size int) reservation {
	if l.from == l.to {
		delay := time.Duration(cmp.Or(l.source.Get().Proxy, &config.Proxy{}).LANRoundTrip) / 2
		return reservation{admitTime: now, deliveryTime: now.Add(delay), windowSize: receiveWindowSize}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	parameters := l.getParametersLocked()
	delay := time.Duration(parameters.RoundTrip) / 2
	if l.idleTime.Before(now) {
		l.idleTime = now
	}
	l.idleTime = l.idleTime.Add(time.Duration(size) * time.Second / time.Duration(parameters.Bandwidth))
	return reservation{
		admitTime:    l.idleTime.Add(-queueDuration),
		deliveryTime: l.idleTime.Add(delay),
		windowSize:   receiveWindowSize + int((queueDuration+delay).Seconds()*float64(parameters.Bandwidth)),
	}
}
