package consensus

import (
	"math"
	"sync/atomic"
	"time"
)

// Every commit and barrier waits for the leader, so a leader that is starved of CPU delays its whole site. Its stalls
// can each be too short for an election. It passes leadership to a voter that runs on time.

const (
	// tickRateWindow is the time constant of the average. One stall counts for at most half of it, and so causes no transfer.
	tickRateWindow = 2 * time.Second
	// A leader is starved below starvedTickRate. Its successor needs minSuccessorTickRate, and twice the leader's rate.
	starvedTickRate, minSuccessorTickRate = 0.45, 0.6
	// starvationPenalty is how long a node that was starved as the leader is no successor. If the
	// leader's own work is what starves it, the role would otherwise circulate.
	starvationPenalty = time.Minute
)

// tickMeter measures the fraction of its ticks that this process runs. It has one writer and any number of readers.
type tickMeter struct {
	tickTime, penaltyEndTime time.Time
	missedFraction           float64
	reportedPercent          atomic.Uint32 // The rate that peers learn. It is zero during the penalty.
}

func (m *tickMeter) addTick(now time.Time) {
	if elapsed := min(now.Sub(m.tickTime), tickRateWindow/2); !m.tickTime.IsZero() && elapsed > 0 {
		weight := 1 - math.Exp(-elapsed.Seconds()/tickRateWindow.Seconds())
		m.missedFraction += weight * (max(0, 1-tickInterval.Seconds()/elapsed.Seconds()) - m.missedFraction)
	}
	m.tickTime = now
	if now.Before(m.penaltyEndTime) {
		m.reportedPercent.Store(0)
	} else {
		m.reportedPercent.Store(uint32(100 * m.getRate()))
	}
}

func (m *tickMeter) getRate() float64 { return 1 - m.missedFraction }

// avoidStarvation runs on each tick.
func (r *replica) avoidStarvation(now time.Time) {
	meter, peers := &r.group.tickMeter, r.group.peers
	meter.addTick(now)
	if !r.isLeader() || meter.getRate() >= starvedTickRate {
		return
	}
	isSuccessor := func(name string) bool {
		return name != r.group.options.Name && peers.isHealthy(name) &&
			float64(peers.getStream(streamKey{name: name}).tickPercent.Load())/100 >= max(minSuccessorTickRate, 2*meter.getRate())
	}
	if r.transferLeadership(isSuccessor) {
		if !now.Before(meter.penaltyEndTime) {
			r.group.logger.Warn("passing leadership on, because this process is starved of CPU", "tick_rate", meter.getRate())
		}
		meter.penaltyEndTime = now.Add(starvationPenalty)
	}
}
