package peers

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// hedgeInterval is the period at which the peers of running attempts are probed.
	hedgeInterval = 125 * time.Millisecond
	retryInterval = 100 * time.Millisecond
	// maxProbeLag is how long a call may take to suspect two peers in turn, after which it probes all.
	maxProbeLag = 2 * (2*hedgeInterval + maxMargin + suspicionDelay)
)

// Attempt is one way to get a result. Run must be idempotent, and may still be
// running, with a canceled context, after Hedge has returned.
type Attempt[Result any] struct {
	Monitor *Monitor // The peer that Run depends on.
	Run     func(context.Context) (Result, error)
}

// NewAttempts yields one call for each peer, in order.
func NewAttempts[Result any](peers []*Peer, call func(context.Context, *Peer) (Result, error)) iter.Seq[Attempt[Result]] {
	return func(yield func(Attempt[Result]) bool) {
		for _, peer := range peers {
			if !yield(Attempt[Result]{peer.Monitor, func(ctx context.Context) (Result, error) { return call(ctx, peer) }}) {
				return
			}
		}
	}
}

// Hedge returns the result of the first attempt that succeeds. See HedgeQuorum.
func Hedge[Result any](ctx context.Context, attempts iter.Seq[Attempt[Result]]) (Result, error) {
	results, err := HedgeQuorum(ctx, 1, attempts)
	if err != nil {
		var zero Result
		return zero, err
	}
	return results[0], nil
}

// HedgeQuorum starts attempts in order until quorum of them have succeeded. The
// next one starts when one fails or its peer is suspected. A suspected attempt
// keeps running, so a false suspicion wastes work but causes no error; it fails,
// with KindUnreachable, only once its peer is down. Slowness alone starts nothing:
// that would add load to a saturated link.
func HedgeQuorum[Result any](ctx context.Context, quorum int, attempts iter.Seq[Attempt[Result]]) ([]Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nextAttempt, stop := iter.Pull(attempts)
	defer stop()
	ticker := time.NewTicker(hedgeInterval)
	defer ticker.Stop()
	h := hedger[Result]{nextAttempt: nextAttempt, finished: make(chan *execution[Result])}
	for len(h.results) < quorum {
		h.startAttempts(ctx, quorum-len(h.results))
		if len(h.running) == 0 {
			return nil, SelectError(h.err, core.Errorf(core.KindChunkMissing, "too few volumes or locations to try: %d answered, %d needed", len(h.results), quorum))
		}
		select {
		case finished := <-h.finished:
			h.recordOutcome(finished)
		case <-ticker.C:
			h.checkPeers()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return h.results, nil
}

type execution[Result any] struct {
	monitor *Monitor
	health  health
	result  Result
	err     error
}

type hedger[Result any] struct {
	nextAttempt func() (Attempt[Result], bool)
	finished    chan *execution[Result]
	running     []*execution[Result]
	deferred    []Attempt[Result] // Taken from nextAttempt but not started.
	results     []Result
	err         error
}

// countRunning returns the number of running attempts whose peers are no worse than limit.
func (h *hedger[Result]) countRunning(limit health) (count int) {
	for _, running := range h.running {
		if running.health <= limit {
			count++
		}
	}
	return count
}

// startAttempts starts an attempt while fewer than neededCount are running on peers
// as healthy as its own. So when overload makes every peer late, nothing is
// hedged, which would multiply the load.
func (h *hedger[Result]) startAttempts(ctx context.Context, neededCount int) {
	for h.countRunning(healthGood) < neededCount {
		index, peerHealth := h.findBestAttempt()
		if index < 0 || h.countRunning(peerHealth) >= neededCount {
			return
		}
		attempt := h.deferred[index]
		h.deferred = slices.Delete(h.deferred, index, index+1)
		if h.recordIfDown(attempt.Monitor) {
			continue
		}
		started := &execution[Result]{monitor: attempt.Monitor, health: peerHealth}
		h.running = append(h.running, started)
		go func() {
			started.result, started.err = attempt.Run(ctx)
			select {
			case h.finished <- started:
			case <-ctx.Done():
			}
		}()
	}
}

// findBestAttempt returns the index in deferred of the first attempt with the healthiest peer, or -1.
func (h *hedger[Result]) findBestAttempt() (bestIndex int, bestHealth health) {
	bestIndex, bestHealth = -1, healthSilent+1
	for index := 0; bestHealth > healthGood && (index < len(h.deferred) || h.deferNextAttempt()); index++ {
		if peerHealth := h.deferred[index].Monitor.getHealth(); peerHealth < bestHealth {
			bestIndex, bestHealth = index, peerHealth
		}
	}
	return bestIndex, bestHealth
}

func (h *hedger[Result]) deferNextAttempt() bool {
	attempt, ok := h.nextAttempt()
	if ok {
		h.deferred = append(h.deferred, attempt)
	}
	return ok
}

func (h *hedger[Result]) recordOutcome(finished *execution[Result]) {
	h.running = slices.DeleteFunc(h.running, func(running *execution[Result]) bool { return running == finished })
	if finished.err == nil {
		h.results = append(h.results, finished.result)
	}
	h.err = SelectError(h.err, finished.err)
}

func (h *hedger[Result]) checkPeers() {
	h.propagateOutage()
	h.running = slices.DeleteFunc(h.running, func(running *execution[Result]) bool { return h.recordIfDown(running.monitor) })
	for _, running := range h.running {
		running.monitor.StartProbe()
		running.health = running.monitor.getHealth()
	}
	// With two silent peers the fault may be ours. Probing all the others together
	// keeps the time to fail independent of their number.
	for hasMore := len(h.running)-h.countRunning(healthDegraded) >= 2; hasMore; {
		hasMore = h.deferNextAttempt()
	}
	for _, attempt := range h.deferred {
		attempt.Monitor.StartProbe()
	}
}

// propagateOutage marks every peer as down once one is, if the others have been silent since they were
// first probed. Otherwise their later probes would add up to maxProbeLag to the wait for a site's outage.
func (h *hedger[Result]) propagateOutage() {
	var monitors []*Monitor
	for _, running := range h.running {
		monitors = append(monitors, running.monitor)
	}
	if !slices.ContainsFunc(monitors, (*Monitor).IsDown) {
		return
	}
	for _, attempt := range h.deferred {
		monitors = append(monitors, attempt.Monitor)
	}
	if !slices.ContainsFunc(monitors, func(m *Monitor) bool { return m.GetOutageDuration() < core.OutageTimeout-maxProbeLag }) {
		for _, monitor := range monitors {
			monitor.markDown()
		}
	}
}

func (h *hedger[Result]) recordIfDown(monitor *Monitor) bool {
	if !monitor.IsDown() {
		return false
	}
	h.err = SelectError(h.err, core.NewOutageError(monitor.GetOutageDuration(), "%s is unreachable", monitor.name))
	return true
}

// kindsBySignificance lists the kinds that yield to every other, least significant
// first. A chunk is missing only if every source says so, and an operation is
// retried if any source failed transiently.
var kindsBySignificance = []core.ErrorKind{
	core.KindChunkMissing, core.KindCorrupt, core.KindInternal, core.KindUnreachable, core.KindNoSpace,
}

// SelectError returns the error that better explains why two alternatives failed. Either may be nil.
func SelectError(first, second error) error {
	getSignificance := func(err error) int {
		if err == nil {
			return -1
		}
		if index := slices.Index(kindsBySignificance, core.GetKind(err)); index >= 0 {
			return index
		}
		return len(kindsBySignificance)
	}
	isShorterOutage := getSignificance(second) == getSignificance(first) && core.GetOutageDuration(second) < core.GetOutageDuration(first)
	if getSignificance(second) > getSignificance(first) || isShorterOutage {
		return second
	}
	return first
}

// IsTransient reports whether err is the failure of a node or connection that may recover at once.
func IsTransient(err error) bool {
	kind := core.GetKind(err)
	return kind == core.KindUnavailable || kind == core.KindCanceled
}

// Retry repeats operation while shouldRetry accepts its error. If ctx ends, it
// returns the error that caused the latest retry, since that names the cause.
func Retry[Result any](ctx context.Context, shouldRetry func(error) bool, operation func() (Result, error)) (Result, error) {
	var previousErr error
	for {
		result, err := operation()
		if kind := core.GetKind(err); previousErr != nil && (kind == core.KindTimeout || kind == core.KindCanceled && ctx.Err() != nil) {
			return result, previousErr
		}
		if err == nil || !shouldRetry(err) || core.Sleep(ctx, retryInterval) != nil {
			return result, err
		}
		previousErr = err
	}
}
