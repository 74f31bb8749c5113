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
	// A peer is suspected once a probe is this much later than its round trip.
	suspicionDelay = 500 * time.Millisecond
	probeTimeout   = 2 * time.Second
	// A peer is down after downDelay of silence and downFailureCount failed probes.
	// One failure is not enough: it may be this process that was paused.
	downDelay        = 4 * time.Second
	downFailureCount = 2
)

// health orders peers, best first.
type health int

const (
	healthGood health = iota
	healthDegraded
	healthSilent
)

// errDegraded is the result of a probe whose peer answers but should be avoided.
var errDegraded = errors.New("the peer is degraded")

// Monitor is the failure detector of one peer. It probes only when StartProbe is
// called, so an idle client sends nothing. It is safe for concurrent use.
type Monitor struct {
	name  string
	probe func(context.Context) error

	mutex        sync.Mutex
	isProbing    bool
	isDegraded   bool
	probeTime    time.Time // The start of the latest probe.
	silentSince  time.Time // The start of the first probe after the latest answer, or zero.
	failureCount int       // Since the latest answer.
	roundTrip    time.Duration
	sampleCount  int
}

// NewMonitor returns a Monitor that calls probe. roundTrip is a first estimate, or zero.
func NewMonitor(name string, roundTrip time.Duration, probe func(context.Context) error) *Monitor {
	return &Monitor{name: name, probe: probe, roundTrip: roundTrip}
}

// StartProbe probes in the background, unless a probe is running or has just started.
func (m *Monitor) StartProbe() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isProbing || time.Since(m.probeTime) < hedgeInterval {
		return
	}
	m.isProbing, m.probeTime = true, time.Now()
	if m.silentSince.IsZero() {
		m.silentSince = m.probeTime
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout+m.roundTrip)
	go func() {
		defer cancel()
		m.finishProbe(m.probe(ctx))
	}()
}

func (m *Monitor) finishProbe(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isProbing, m.isDegraded = false, errors.Is(err, errDegraded)
	if err != nil && !m.isDegraded {
		m.failureCount++
		return
	}
	m.silentSince, m.failureCount = time.Time{}, 0
	m.sampleCount++
	// Handshakes and queues only add delay, so the estimate falls at once and rises slowly.
	if sample := time.Since(m.probeTime); m.roundTrip == 0 || sample < m.roundTrip {
		m.roundTrip = sample
	} else {
		m.roundTrip += min(sample-m.roundTrip, m.roundTrip) / 16
	}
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
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for core.Sleep(ctx, hedgeInterval) == nil && !m.IsSilent() {
			m.StartProbe()
		}
	}()
	return ctx, cancel
}

func (m *Monitor) getHealth() health {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.failureCount > 0 || m.isProbing && time.Since(m.probeTime) > m.roundTrip+suspicionDelay:
		return healthSilent
	case m.isDegraded:
		return healthDegraded
	}
	return healthGood
}

// IsSuspected reports whether the peer is silent or degraded.
func (m *Monitor) IsSuspected() bool { return m.getHealth() != healthGood }

// IsSilent reports whether the latest probe has failed or is overdue.
func (m *Monitor) IsSilent() bool { return m.getHealth() == healthSilent }

// IsDown reports whether the peer's outage is known, so that calls to it fail at once.
func (m *Monitor) IsDown() bool { return m.IsSilentFor(downDelay) }

// IsSilentFor reports whether probes have been failing for at least duration.
func (m *Monitor) IsSilentFor(duration time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.failureCount >= downFailureCount && time.Since(m.silentSince) >= duration
}
