// Package peers selects the volumes for a chunk, detects the silent ones and
// hedges calls around them. Clients and volumes share it, so they agree on each
// chunk's primary.
package peers

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// Silence is counted in ticks. A ticker drops those that this process misses, so
	// the time for which it is itself paused or starved does not count against a peer.
	silenceTick = 50 * time.Millisecond
	// A peer is suspected after this much silence beyond its round trip, and down after core.OutageTimeout.
	suspicionDelay = 500 * time.Millisecond
	// probeTimeout of silence ends a probe. It exceeds core.OutageTimeout, so that a late answer still counts.
	probeTimeout = core.RemoteTimeout
	// minCountedSilence is how much of core.OutageTimeout the ticks must cover. A busy process misses some, and a paused one all.
	minCountedSilence = core.OutageTimeout * 2 / 3
	// maxSlowTickGap is how much of a gap between ticks counts towards an outage. A slow process still sees answers at each tick.
	maxSlowTickGap = 500 * time.Millisecond
	// One failed probe proves no outage: a connection may have broken while this process was paused.
	downFailureCount = 2

	// Each long silence that turns out to be slowness raises a margin, which expires after marginLifetime.
	// It replaces a shorter round trip. maxMargin keeps a failover under 2 s.
	marginStep     = 250 * time.Millisecond
	maxMargin      = 3 * marginStep
	marginLifetime = 10 * time.Second

	// minRoundTripLifetime outlasts an overload, and lets the minimum follow a change of route.
	minRoundTripLifetime = 10 * time.Minute
)

// health orders peers, best first.
type health int

const (
	healthGood health = iota
	healthDegraded
	healthSilent
)

// ErrDegraded is the result of a probe whose peer answers but should be avoided.
var ErrDegraded = errors.New("the peer is degraded")

// Monitor is the failure detector of one peer. It probes only when StartProbe is
// called, so an idle client sends nothing. A probe may queue behind chunk bytes or
// other work, so the peer is silent only while a probe is unanswered and no other
// bytes arrive from it either. It is safe for concurrent use.
type Monitor struct {
	name         string
	probe        func(context.Context) error
	getReadCount func() uint64 // Its result changes when bytes arrive from the peer.
	lagScore
	probeLag       lagScore   // Counts only probes.
	confirmsLag    bool       // A late probe is repeated at once, instead of at the next heartbeat.
	probeTolerance *Tolerance // Shared by the peers of a site.

	mutex        sync.Mutex
	isProbing    bool
	isDegraded   bool
	probeTime    time.Time // The start of the latest probe.
	silentSince  time.Time // The start of the first probe after the latest answer, or zero.
	failureCount int       // Since the latest answer.
	roundTrip    time.Duration
	minRoundTrip time.Duration // The value of roundTrip at minTime.
	minTime      time.Time
	sampleCount  int
	silence      time.Duration // Within the running probe.
	slowSilence  time.Duration // What the ticks of silence have missed, up to maxSlowTickGap each.
	margin       time.Duration
	marginTime   time.Time // When margin was last raised.
}

// NewMonitor returns a Monitor that calls probe, unless that is nil. roundTrip is a first estimate, or zero.
func NewMonitor(name string, roundTrip time.Duration, probe func(context.Context) error) *Monitor {
	return &Monitor{name: name, probe: probe, getReadCount: func() uint64 { return 0 }, roundTrip: roundTrip, probeTolerance: &Tolerance{}}
}

// StartProbe probes in the background, unless a probe is running or has just started.
func (m *Monitor) StartProbe() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.probe == nil || m.isProbing || time.Since(m.probeTime) < hedgeInterval {
		return
	}
	m.isProbing, m.probeTime = true, time.Now()
	if m.silentSince.IsZero() {
		m.silentSince = m.probeTime
	}
	go m.runProbe()
}

func (m *Monitor) runProbe() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	result := make(chan error)
	go func() { result <- m.probe(ctx) }()
	ticker := time.NewTicker(silenceTick)
	defer ticker.Stop()
	for readCount, tickTime := m.getReadCount(), time.Now(); ; {
		select {
		case err := <-result:
			m.finishProbe(err)
			return
		case <-ticker.C:
			previousCount, previousTime := readCount, tickTime
			readCount, tickTime = m.getReadCount(), time.Now()
			if m.recordTick(readCount != previousCount, tickTime.Sub(previousTime)) >= probeTimeout {
				cancel()
			}
		}
	}
}

// recordTick returns the silence so far.
func (m *Monitor) recordTick(hasReceived bool, gap time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if hasReceived {
		m.endSilence()
		m.silentSince = time.Now()
	} else {
		m.silence += silenceTick
		m.slowSilence += min(gap, maxSlowTickGap) - silenceTick
	}
	return m.silence
}

// endSilence records that the peer is running. The caller holds mutex.
func (m *Monitor) endSilence() {
	if m.failureCount == 0 && m.silence > min(m.roundTrip, marginStep)+marginStep {
		m.margin, m.marginTime = min(m.getMargin()+marginStep, maxMargin), time.Now()
	}
	m.silence, m.slowSilence, m.silentSince, m.failureCount = 0, 0, time.Time{}, 0
}

// getObservedSilence returns the silence during which this process was not paused. The caller holds mutex.
func (m *Monitor) getObservedSilence() time.Duration { return m.silence + max(m.slowSilence, 0) }

// getMargin returns the margin unless it has expired. The caller holds mutex.
func (m *Monitor) getMargin() time.Duration {
	if m.margin == 0 || time.Since(m.marginTime)-m.silence > marginLifetime {
		return 0
	}
	return m.margin
}

func (m *Monitor) finishProbe(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isProbing, m.isDegraded = false, errors.Is(err, ErrDegraded)
	if err != nil && !m.isDegraded {
		m.failureCount++
		if m.getObservedSilence() >= core.OutageTimeout {
			m.failureCount = max(m.failureCount, downFailureCount)
		}
		m.silence, m.slowSilence = 0, 0
		return
	}
	m.endSilence()
	m.sampleCount++
	// Handshakes and queues only add delay, so the estimate falls at once and rises slowly.
	sample := time.Since(m.probeTime)
	if m.sampleCount > 1 { // The first includes the handshakes.
		isLate := sample > m.minRoundTrip+m.probeTolerance.GetLateDuration(0)
		m.probeTolerance.RecordAnswer(m, isLate)
		m.probeLag.scoreAnswer(isLate)
		if isLate && m.confirmsLag && !m.AnswersProbesLate() {
			time.AfterFunc(hedgeInterval, m.StartProbe)
		}
	}
	if m.roundTrip == 0 || sample < m.roundTrip {
		m.roundTrip = sample
	} else {
		m.roundTrip += min(sample-m.roundTrip, m.roundTrip) / 16
	}
	if m.roundTrip <= m.minRoundTrip || time.Since(m.minTime) > minRoundTripLifetime {
		m.minRoundTrip, m.minTime = m.roundTrip, time.Now()
	}
}

// GetMinRoundTrip returns the lowest recent result of GetRoundTrip, which an overload does not raise. It is zero before the first answer.
func (m *Monitor) GetMinRoundTrip() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.minRoundTrip
}

// GetRoundTrip returns the estimated round trip without queueing.
func (m *Monitor) GetRoundTrip() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.roundTrip
}

// HasRoundTripSamples reports whether a probe on an established connection has measured the round trip.
func (m *Monitor) HasRoundTripSamples() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sampleCount > 1
}

// CancelOnSilence returns a context that also ends when the peer is found silent.
func (m *Monitor) CancelOnSilence(ctx context.Context) (context.Context, context.CancelFunc) {
	return m.probeUntil(ctx, m.IsSilent)
}

// CancelOnOutage returns a context that also ends when the peer is found down.
func (m *Monitor) CancelOnOutage(ctx context.Context) (context.Context, context.CancelFunc) {
	return m.probeUntil(ctx, m.IsDown)
}

// probeUntil probes the peer until condition holds, and then cancels the returned context.
func (m *Monitor) probeUntil(ctx context.Context, condition func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for core.Sleep(ctx, hedgeInterval) == nil && !condition() {
			m.StartProbe()
		}
	}()
	return ctx, cancel
}

func (m *Monitor) getHealth() health {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.failureCount > 0 || m.silence > max(m.roundTrip, m.getMargin())+suspicionDelay:
		return healthSilent
	case m.isDegraded:
		return healthDegraded
	}
	return healthGood
}

// IsAnswerPending reports whether the latest probe is still running or has failed.
func (m *Monitor) IsAnswerPending() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isProbing || m.failureCount > 0
}

// IsSuspected reports whether the peer is silent or degraded.
func (m *Monitor) IsSuspected() bool { return m.getHealth() != healthGood }

// IsSilent reports whether the latest probe has failed, or is overdue while nothing else arrives.
func (m *Monitor) IsSilent() bool { return m.getHealth() == healthSilent }

// IsDown reports whether the peer's outage is known, so that calls to it fail at once.
func (m *Monitor) IsDown() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isSilentByClock := m.getObservedSilence() >= minCountedSilence && time.Since(m.silentSince) >= core.OutageTimeout
	return m.silence >= core.OutageTimeout || isSilentByClock || m.hasFailedFor(core.OutageTimeout)
}

// markDown makes IsDown true until the peer answers, unless it just has.
func (m *Monitor) markDown() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if limit := time.Now().Add(-core.OutageTimeout); m.silentSince.After(limit) {
		m.silentSince = limit
	}
	if !m.silentSince.IsZero() {
		m.failureCount = max(m.failureCount, downFailureCount)
	}
}

// GetOutageDuration returns the time since the first probe that the peer has not answered, or zero.
func (m *Monitor) GetOutageDuration() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.silentSince.IsZero() {
		return 0
	}
	if m.failureCount < downFailureCount {
		return m.getObservedSilence() // Unlike the clock, it leaves out a pause of this process.
	}
	return time.Since(m.silentSince)
}

// IsSilentFor reports whether probes have been failing for at least duration.
func (m *Monitor) IsSilentFor(duration time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasFailedFor(duration)
}

func (m *Monitor) hasFailedFor(duration time.Duration) bool {
	return m.failureCount >= downFailureCount && time.Since(m.silentSince) >= duration
}
