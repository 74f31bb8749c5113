// Package stripewriter stores the fragments of one stripe on the volumes of its placement group. Mounts and volumes share it.
//
// A fragment goes to a spare if its holder is known to lag or is suspected, and again to another if its volume fails or
// is late. Late is relative to the stripe's other fragments, so a load that slows all volumes repeats nothing.
//
// Invariant: no machine is ever sent two different fragments, because a failed or late transfer may still be stored.
package stripewriter

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
)

const (
	// probeInterval is the period at which the volumes of unfinished transfers are probed.
	probeInterval = 125 * time.Millisecond
	// A stripe that depends on a suspected volume fails once no transfer has succeeded
	// for minStallTimeout, and for stallFactor times the duration of the latest that did.
	minStallTimeout = 5 * time.Second
	stallFactor     = 2
	// maxTransfersPerFragment covers its holder and all spares.
	maxTransfersPerFragment = 8
)

var repeatedFragments = promauto.NewCounter(prometheus.CounterOpts{
	Name: "shotfs_repeated_fragments_total", Help: "Fragments that were sent again, to a spare, because their volume was late or failed.",
})

// SendFunction starts to store the fragment at index on peer. It must not block, and must call report once.
type SendFunction func(ctx context.Context, peer *peers.Peer, index int, report func(error))

type transfer struct {
	peer      *peers.Peer
	index     int
	startTime time.Time
	cancel    context.CancelFunc
	isOver    bool
	isLate    bool // A spare has been sought.
}

type result struct {
	*transfer
	duration time.Duration
	err      error
}

// Writer is the storing of one stripe. It is not safe for concurrent use.
type Writer struct {
	lifetime  context.Context
	group     peers.Group
	tolerance *peers.Tolerance
	send      SendFunction
	results   chan result

	transfers      []*transfer
	indexByMachine map[string]int
	isStored       []bool
	storedCount    int
	lateDuration   time.Duration // Zero until half of the fragments are stored.
	stallDeadline  time.Time     // Zero until one is.
	err            error         // Of the latest failed transfer.
}

// New returns a Writer whose transfers end with lifetime.
func New(lifetime context.Context, group peers.Group, tolerance *peers.Tolerance, send SendFunction) *Writer {
	width := len(group.Holders)
	w := &Writer{
		lifetime: lifetime, group: group, tolerance: tolerance, send: send, results: make(chan result, width*maxTransfersPerFragment),
		indexByMachine: map[string]int{}, isStored: make([]bool, width),
	}
	for index, holder := range group.Holders {
		if holder != nil {
			w.indexByMachine[holder.Node.Machine] = index
		}
	}
	return w
}

// StartSending sends each fragment once, in order and interval apart. It sends none if too few machines answer.
func (w *Writer) StartSending(ctx context.Context, interval time.Duration) error {
	selected := slices.Clone(w.group.Holders)
	for _, condition := range []peers.Condition{peers.ConditionSilent, peers.ConditionDegraded, peers.ConditionLagging} { // The worst get the best spares.
		for index, holder := range w.group.Holders {
			if selected[index] != holder || getCondition(holder) != condition {
				continue
			}
			if spare := w.takeSpare(index, condition); spare != nil {
				selected[index] = spare
			} else if condition == peers.ConditionSilent {
				return core.Errorf(core.KindUnavailable, "fewer than %d machines can take a fragment", len(selected))
			}
		}
	}
	startTime := time.Now()
	for index, peer := range selected {
		if delay := time.Until(startTime.Add(time.Duration(index) * interval)); delay > 0 {
			if err := core.Sleep(ctx, delay); err != nil {
				return err
			}
		}
		w.startTransfer(peer, index)
	}
	return nil
}

// getCondition also probes a suspected peer, so that its recovery is noticed.
func getCondition(peer *peers.Peer) peers.Condition {
	if peer == nil {
		return peers.ConditionSilent
	}
	condition := peer.GetCondition()
	if condition >= peers.ConditionDegraded {
		peer.StartProbe()
	}
	return condition
}

// takeSpare reserves the best untried spare for index whose condition is better than limit. It returns nil if there is none.
func (w *Writer) takeSpare(index int, limit peers.Condition) (best *peers.Peer) {
	for _, spare := range append(w.group.ListSpares(index), w.group.Holders[index]) {
		if spare == nil || slices.ContainsFunc(w.transfers, func(t *transfer) bool { return t.peer == spare }) {
			continue
		}
		if reservedIndex, isReserved := w.indexByMachine[spare.Node.Machine]; isReserved && reservedIndex != index {
			continue
		}
		if condition := getCondition(spare); condition < limit {
			best, limit = spare, condition
		}
	}
	if best != nil {
		w.indexByMachine[best.Node.Machine] = index
	}
	return best
}

func (w *Writer) startTransfer(peer *peers.Peer, index int) {
	ctx, cancel := context.WithCancel(w.lifetime)
	started := &transfer{peer: peer, index: index, startTime: time.Now(), cancel: cancel}
	w.transfers = append(w.transfers, started)
	w.send(ctx, peer, index, func(err error) { w.results <- result{started, time.Since(started.startTime), err} })
}

// repeatTransfer sends the fragment of t to a spare whose condition is better than limit, if there is one.
func (w *Writer) repeatTransfer(t *transfer, limit peers.Condition) {
	if spare := w.takeSpare(t.index, limit); spare != nil {
		repeatedFragments.Inc()
		w.startTransfer(spare, t.index)
	}
}

// WaitForFragments returns nil once requiredCount different fragments are stored. It fails once that is impossible, or has stalled.
func (w *Writer) WaitForFragments(ctx context.Context, requiredCount int) error {
	probeTime := time.Now().Add(probeInterval)
	timer := time.NewTimer(probeInterval)
	defer timer.Stop()
	for w.storedCount < requiredCount {
		if len(w.results) == 0 {
			if err := w.checkProgress(requiredCount); err != nil {
				return err
			}
			timer.Reset(time.Until(w.findNextDeadline(probeTime)))
		}
		select {
		case finished := <-w.results:
			w.recordResult(finished)
		case <-timer.C:
			if len(w.results) > 0 { // This process was late, and not the volumes.
				continue
			}
			if now := time.Now(); !now.Before(probeTime) {
				probeTime = now.Add(probeInterval)
				w.probeVolumes()
			}
			w.repeatLateTransfers()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// listRunning yields the unfinished transfers of the fragments that are not stored.
func (w *Writer) listRunning() iter.Seq[*transfer] {
	return func(yield func(*transfer) bool) {
		for _, t := range w.transfers {
			if !t.isOver && !w.isStored[t.index] && !yield(t) {
				return
			}
		}
	}
}

func (w *Writer) checkProgress(requiredCount int) error {
	isPossible, hasSuspect := slices.Clone(w.isStored), false
	isStalled := !w.stallDeadline.IsZero() && time.Now().After(w.stallDeadline)
	for t := range w.listRunning() {
		isPossible[t.index], hasSuspect = true, hasSuspect || isStalled && t.peer.IsSuspected()
	}
	if possibleCount := len(slices.DeleteFunc(isPossible, func(value bool) bool { return !value })); possibleCount >= requiredCount && !hasSuspect {
		return nil
	}
	return peers.SelectError(w.err, core.Errorf(core.KindUnreachable, "%d of %d fragments are stored, expected %d", w.storedCount, len(w.isStored), requiredCount))
}

// findNextDeadline returns when the next transfer will be late, or limit if that is earlier.
func (w *Writer) findNextDeadline(limit time.Time) time.Time {
	for t := range w.listRunning() {
		if deadline := t.startTime.Add(w.lateDuration); !t.isLate && w.lateDuration > 0 && deadline.Before(limit) {
			limit = deadline
		}
	}
	return limit
}

func (w *Writer) recordResult(finished result) {
	if finished.err != nil {
		w.recordFailure(finished.transfer, finished.err)
		return
	}
	finished.isOver = true
	if !finished.isLate {
		w.tolerance.RecordAnswer(finished.peer.Monitor, w.lateDuration > 0 && finished.duration > w.lateDuration)
	}
	if w.isStored[finished.index] {
		return
	}
	w.isStored[finished.index], w.storedCount = true, w.storedCount+1
	w.stallDeadline = time.Now().Add(max(stallFactor*finished.duration, minStallTimeout))
	if w.lateDuration == 0 && 2*w.storedCount >= len(w.isStored) {
		w.lateDuration = w.tolerance.GetLateDuration(finished.duration)
	}
}

func (w *Writer) recordFailure(t *transfer, err error) {
	if t.isOver {
		return
	}
	t.cancel()
	t.isOver, w.err = true, err
	t.peer.StartProbe()
	hasOther := slices.ContainsFunc(slices.Collect(w.listRunning()), func(other *transfer) bool { return other.index == t.index && !other.isLate })
	if !w.isStored[t.index] && !hasOther && w.lifetime.Err() == nil {
		w.repeatTransfer(t, peers.ConditionSilent)
	}
}

func (w *Writer) probeVolumes() {
	for t := range w.listRunning() {
		t.peer.StartProbe()
	}
}

func (w *Writer) repeatLateTransfers() {
	for t := range w.listRunning() {
		switch {
		case t.peer.IsSilent():
			w.recordFailure(t, core.Errorf(core.KindUnavailable, "volume %s does not answer", t.peer.Node.Name))
		case t.isLate:
		case t.peer.IsSuspected():
			t.isLate = true
			w.repeatTransfer(t, peers.ConditionDegraded)
		case w.lateDuration > 0 && time.Since(t.startTime) >= w.lateDuration:
			t.isLate = true
			w.tolerance.RecordAnswer(t.peer.Monitor, true)
			w.repeatTransfer(t, peers.ConditionLagging)
		}
	}
}

// ListMissing maps the index of each fragment that is not stored to the volume that it was last sent to.
func (w *Writer) ListMissing() map[int]*peers.Peer {
	peerByIndex := map[int]*peers.Peer{}
	for _, t := range w.transfers {
		if !w.isStored[t.index] {
			peerByIndex[t.index] = t.peer
		}
	}
	return peerByIndex
}
