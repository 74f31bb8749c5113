package store

import "time"

const (
	// targetGroupDuration is the time at the disk up to which pre-sync fills a group. A save waits for two groups at most.
	targetGroupDuration = 100 * time.Millisecond
	// maxGroupGrowth keeps a device's write cache, which absorbs a small group at once, from admitting a large one.
	maxGroupGrowth = 2
	// Pre-sync adds at least 1/minPresyncShareDivisor to the bytes of the other requests, so it never stops.
	minPresyncShareDivisor = 8
)

// presyncBudget bounds the bytes of pre-sync in each group by the rate of the previous groups. A store writes one group at a
// time, so the device has no longer queue however suddenly it slows down. A stall shrinks the next group, and the
// following ones double, each in its own write time. Only the committer uses it. See journal/shot-delivery.md.
type presyncBudget struct {
	groupSize      int64 // What the disk writes in targetGroupDuration.
	availableBytes int64 // Negative after a request that exceeded it, which later groups make up for.
}

// beginGroup sets availableBytes for a group whose other requests have urgentBytes.
func (b *presyncBudget) beginGroup(urgentBytes int64) {
	if urgentBytes == 0 {
		b.availableBytes = max(b.groupSize, 1)
		return
	}
	b.availableBytes = min(b.availableBytes, 0) + max(b.groupSize-urgentBytes, urgentBytes/minPresyncShareDivisor)
}

// recordGroup ignores a small group that was in time, whose rate is that of its sync and not of the disk.
func (b *presyncBudget) recordGroup(byteCount int64, duration time.Duration) {
	size := byteCount * int64(targetGroupDuration) / int64(max(duration, targetGroupDuration/maxGroupGrowth))
	if duration > targetGroupDuration || size > b.groupSize {
		b.groupSize = size
	}
}
