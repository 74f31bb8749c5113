// Package pacer paces bulk traffic on WAN links.
package pacer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// BulkShare is the part of a link's bandwidth that chunk bytes may use. The rest
	// covers packet headers (5% at an MTU of 1500) and metadata, so no queue builds up.
	BulkShare = 0.92
	// grantOverhead is charged with each grant, for the checksum table and the request's headers.
	grantOverhead = 768
	// maxBurst is the idle time that a link may make up for.
	maxBurst = 5 * time.Millisecond
	// maxTimerDelay is the lateness of its timer that a backlogged link may make up for.
	maxTimerDelay = 25 * time.Millisecond
	// congestionDelay exceeds the queue of the few frames that arrive together on a link with spare capacity.
	congestionDelay = 50 * time.Millisecond
	// Each lost byte takes the time of lossPenalty bytes, up to maxLossPause at once. Random loss
	// of 0.1% costs 0.8% of the rate; a path that carries half of the bandwidth drops about 10%.
	lossPenalty  = 8
	maxLossPause = 250 * time.Millisecond
)

// weightByClass is the ratio in which backlogged classes share a link.
var weightByClass = [...]float64{
	pb.TrafficClass_TRAFFIC_CLASS_DEMAND:         64,
	pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_HIGH:   16,
	pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_NORMAL: 4,
	pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_LOW:    1,
	pb.TrafficClass_TRAFFIC_CLASS_REPAIR:         0.5,
	pb.TrafficClass_TRAFFIC_CLASS_BULK_SAVE:      64,
}

// Pacer admits transfers to one direction of one link, by start-time fair queueing
// between classes and between the shows of a class, and in arrival order within a show. It is safe for concurrent use.
type Pacer struct {
	getBandwidth func() float64

	fairQueue
	idleTime   time.Time // When the bytes granted so far will have left.
	isTimerSet bool
}

// fairQueue orders waiters. Its methods other than waitForGrant need mutex.
type fairQueue struct {
	mutex       sync.Mutex
	classes     [len(weightByClass)]classQueue
	virtualTime float64
}

type classQueue struct {
	waiters     []*waiter // Ordered by showTime.
	virtualTime float64   // The start tag of the first waiter.
	// The shows of the class have a virtual time of their own, in bytes.
	showTime         int64
	finishTimeByShow map[core.Show]int64
}

type waiter struct {
	chunkID   core.ChunkID
	byteCount int
	showTime  int64 // Its start tag among the shows.
	granted   chan struct{}
}

// New returns the Pacer of a link whose bandwidth, in bytes per second, getBandwidth returns.
func New(getBandwidth func() float64) *Pacer { return &Pacer{getBandwidth: getBandwidth} }

// Acquire waits until byteCount bytes of a chunk may enter the link. With a
// byteCount of zero it only moves the chunk's less urgent waiters to class.
func (p *Pacer) Acquire(ctx context.Context, class pb.TrafficClass, chunkID core.ChunkID, byteCount int) error {
	if class < 0 || int(class) >= len(weightByClass) {
		return core.Errorf(core.KindInvalid, "unknown traffic class %d", class)
	}
	if byteCount == 0 {
		p.promoteWaiters(class, chunkID)
		return nil
	}
	w := &waiter{chunkID: chunkID, byteCount: byteCount, granted: make(chan struct{})}
	p.mutex.Lock()
	if earliest := time.Now().Add(-maxBurst); !p.isTimerSet && p.idleTime.Before(earliest) {
		p.idleTime = earliest
	}
	p.enqueueWaiter(class, w)
	p.grantWaiters()
	p.mutex.Unlock()
	return p.waitForGrant(ctx, w)
}

// IsCongested reports whether the link needs more than congestionDelay for the granted and the waiting bytes.
func (p *Pacer) IsCongested() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	spareBytes := (congestionDelay - max(time.Until(p.idleTime), 0)).Seconds() * p.getBandwidth() * BulkShare
	for class := range p.classes {
		for _, w := range p.classes[class].waiters {
			if spareBytes -= float64(w.byteCount); spareBytes < 0 {
				return true
			}
		}
	}
	return spareBytes < 0
}

// waitForGrant fails only if w has not been granted, and then removes it.
func (p *fairQueue) waitForGrant(ctx context.Context, w *waiter) error {
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if core.IsClosed(w.granted) {
			return nil
		}
		p.removeWaiters(0, func(other *waiter) bool { return other == w })
		return ctx.Err()
	}
}

// RecordLoss delays the next grant because the path dropped byteCount bytes. That drains
// the senders' socket buffers, which would otherwise keep the path's queue full for seconds.
func (p *Pacer) RecordLoss(byteCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	busySeconds := max(p.idleTime.Sub(now).Seconds(), 0)
	pauseSeconds := min(float64(byteCount)*lossPenalty/p.getBandwidth(), max(maxLossPause.Seconds()-busySeconds, 0))
	p.idleTime = now.Add(time.Duration((busySeconds + pauseSeconds) * float64(time.Second)))
}

func (p *Pacer) promoteWaiters(class pb.TrafficClass, chunkID core.ChunkID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeWaiters(class+1, func(w *waiter) bool {
		if w.chunkID == chunkID {
			p.enqueueWaiter(class, w)
		}
		return w.chunkID == chunkID
	})
}

func (p *fairQueue) removeWaiters(firstClass pb.TrafficClass, condition func(*waiter) bool) {
	for class := int(firstClass); class < len(p.classes); class++ {
		p.classes[class].waiters = slices.DeleteFunc(p.classes[class].waiters, condition)
	}
}

func (p *fairQueue) enqueueWaiter(class pb.TrafficClass, w *waiter) {
	queue := &p.classes[class]
	queue.virtualTime = max(queue.virtualTime, p.virtualTime) // An idle class earns no credit.
	if queue.finishTimeByShow == nil {
		queue.finishTimeByShow = map[core.Show]int64{}
	} else if len(queue.waiters) == 0 { // No show owes for the bytes that it sent while no other was waiting.
		clear(queue.finishTimeByShow)
	}
	show := w.chunkID.GetShow()
	w.showTime = max(queue.finishTimeByShow[show], queue.showTime)
	queue.finishTimeByShow[show] = w.showTime + int64(w.byteCount+grantOverhead)
	index, _ := slices.BinarySearchFunc(queue.waiters, w.showTime+1, func(other *waiter, target int64) int { return cmp.Compare(other.showTime, target) })
	queue.waiters = slices.Insert(queue.waiters, index, w)
}

// selectQueue returns the backlogged class with the earliest start tag, or nil.
func (p *fairQueue) selectQueue() (selected *classQueue, weight float64) {
	for class := range p.classes {
		if queue := &p.classes[class]; len(queue.waiters) > 0 && (selected == nil || queue.virtualTime < selected.virtualTime) {
			selected, weight = queue, weightByClass[class]
		}
	}
	return selected, weight
}

func (p *fairQueue) grantFirstWaiter(queue *classQueue, weight float64) (cost float64) {
	w := queue.waiters[0]
	queue.waiters, queue.showTime = queue.waiters[1:], w.showTime
	cost = float64(w.byteCount + grantOverhead)
	p.virtualTime = queue.virtualTime
	queue.virtualTime += cost / weight
	close(w.granted)
	return cost
}

// grantWaiters grants while the link is idle, and sets the timer if waiters remain.
func (p *Pacer) grantWaiters() {
	for queue, weight := p.selectQueue(); queue != nil && !p.isTimerSet; queue, weight = p.selectQueue() {
		now := time.Now()
		busyDuration := p.idleTime.Sub(now)
		if busyDuration > 0 {
			p.isTimerSet = true
			time.AfterFunc(busyDuration, p.handleTimer)
			return
		}
		cost := p.grantFirstWaiter(queue, weight)
		transmissionTime := time.Duration(cost / (p.getBandwidth() * BulkShare) * float64(time.Second))
		p.idleTime = now.Add(max(busyDuration, -maxTimerDelay) + transmissionTime)
	}
}

func (p *Pacer) handleTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isTimerSet = false
	p.grantWaiters()
}
