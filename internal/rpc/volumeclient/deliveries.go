package volumeclient

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A delivery is late after twice the duration of the median one and minDeliveryLateness, which lets TCP repair a loss.
const minDeliveryLateness = 250 * time.Millisecond

type delivery struct {
	startTime    time.Time // Of the latest attempt.
	runningCount int
	isDone       bool
	isRepeated   bool
	err          error
}

// deliveryTracker follows the data fragments of one stripe on their way to its assembler, which needs them all.
type deliveryTracker struct {
	changed chan struct{} // Signals a failure, or that lateDuration is known.

	mutex        sync.Mutex
	deliveries   []delivery
	doneCount    int
	lateDuration time.Duration // Zero until half are done.
}

func newDeliveryTracker(dataCount int) *deliveryTracker {
	return &deliveryTracker{changed: make(chan struct{}, 1), deliveries: make([]delivery, dataCount)}
}

// beginDelivery returns the function that takes the result of a new attempt, or nil if the assembler does not need the fragment at index.
func (t *deliveryTracker) beginDelivery(index int) (report func(error)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index >= len(t.deliveries) || t.deliveries[index].isDone {
		return nil
	}
	d, startTime := &t.deliveries[index], time.Now()
	d.startTime, d.runningCount = startTime, d.runningCount+1
	return func(err error) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		d.runningCount, d.err = d.runningCount-1, err
		if err == nil && !d.isDone {
			d.isDone, t.doneCount = true, t.doneCount+1
		}
		isMedian := t.lateDuration == 0 && 2*t.doneCount >= len(t.deliveries)
		if isMedian {
			t.lateDuration = 2*time.Since(startTime) + minDeliveryLateness
		}
		if isMedian || err != nil {
			select {
			case t.changed <- struct{}{}:
			default:
			}
		}
	}
}

// waitForResult returns the value of finished. Meanwhile it calls repeat, at most once per
// fragment, for those that are late or have failed. It fails if a repeated one does.
func (t *deliveryTracker) waitForResult(ctx context.Context, finished <-chan core.LocationSet, repeat func(index int)) (core.LocationSet, error) {
	for {
		dueIndexes, nextDelay, err := t.takeDueIndexes()
		if err != nil {
			return 0, err
		}
		for _, index := range dueIndexes {
			repeat(index)
		}
		select {
		case locations := <-finished:
			return locations, nil
		case <-t.changed:
		case <-time.Tick(nextDelay): // It is nil for zero.
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

// takeDueIndexes returns the fragments to repeat now, and the time until the next will be late, or zero.
func (t *deliveryTracker) takeDueIndexes() (dueIndexes []int, nextDelay time.Duration, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.deliveries {
		d := &t.deliveries[index]
		switch delay := t.lateDuration - time.Since(d.startTime); {
		case d.isDone:
		case d.isRepeated && d.runningCount == 0:
			return nil, 0, d.err
		case d.isRepeated:
		case d.runningCount == 0 || t.lateDuration > 0 && delay <= 0:
			d.isRepeated, dueIndexes = true, append(dueIndexes, index)
		case t.lateDuration > 0 && (nextDelay == 0 || delay < nextDelay):
			nextDelay = delay
		}
	}
	return dueIndexes, nextDelay, nil
}

// assemblerRoute is the offSiteRoute on which one volume of the other site receives the data fragments.
type assemblerRoute struct {
	upload     *stripeUpload
	deliveries *deliveryTracker
}

func (r assemblerRoute) beginForward(index int, header *pb.FragmentHeader) func(error) {
	report := r.deliveries.beginDelivery(index)
	if report != nil {
		header.Assembler, header.AssemblyId = r.upload.plan.GetAssembler(), r.upload.plan.GetAssemblyId()
	}
	return report
}

func (r assemblerRoute) waitForCopy(ctx context.Context) (map[string]uint32, error) {
	_, err := r.deliveries.waitForResult(ctx, r.upload.finished, func(index int) { r.upload.repeatForward(ctx, index) })
	return nil, err
}
