package consensus

import (
	"slices"
	"sync/atomic"
	"time"
)

// A leader applies only what its own log has, so its slow disk would delay every commit of the site, unlike a
// follower's. It passes leadership to a voter with a much faster disk. Disks that are all slow cause no transfer.

const (
	writeLatencySampleCount = 15
	// A disk is slow above slowWriteLatency, and above slowDiskFactor times another voter's latency.
	slowWriteLatency = 20 * time.Millisecond
	slowDiskFactor   = 5
	// slowDiskTicks exceeds a compaction's burst, and the age of the other voters' reports.
	slowDiskTicks = int(3 * time.Second / tickInterval)
)

// writeLatency has one writer and any number of readers.
type writeLatency struct {
	samples     [writeLatencySampleCount]time.Duration
	sampleCount int
	median      atomic.Int64
}

func (w *writeLatency) addSample(latency time.Duration) {
	w.samples[w.sampleCount%len(w.samples)] = latency
	w.sampleCount++
	sorted := w.samples
	slices.Sort(sorted[:])
	w.median.Store(int64(sorted[len(sorted)/2]))
}

// avoidSlowDisk runs on each tick of a leader.
func (r *replica) avoidSlowDisk() {
	ownLatency := r.group.disk.writeLatency.median.Load()
	isMuchFaster := func(name string) bool {
		latency := r.group.peers.getStream(streamKey{name: name}).writeLatency.Load()
		return latency > 0 && slowDiskFactor*latency < ownLatency && r.group.peers.isHealthy(name)
	}
	isSlow := false
	for id, name := range r.membership.GetVoters() {
		isSlow = isSlow || ownLatency > int64(slowWriteLatency) && id != r.id && isMuchFaster(name)
	}
	if !isSlow {
		r.ticksWithSlowDisk = 0
		return
	}
	r.ticksWithSlowDisk++
	if r.ticksWithSlowDisk >= slowDiskTicks && r.transferLeadership(isMuchFaster) {
		r.group.logger.Warn("passing leadership on, because the disk is slow", "write_latency", time.Duration(ownLatency))
		r.ticksWithSlowDisk = 0
	}
}
