package policy

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	snapshotKey = "snapshot"
	// minSnapshotInterval is the resolution of the time in the name of a scheduled snapshot.
	minSnapshotInterval = time.Second
	// maxScheduledSnapshotCount leaves a directory some of its core.MaxSnapshotCount for other snapshots.
	maxScheduledSnapshotCount = 1000
)

var snapshotKeys = []string{"every", "keep"}

// SnapshotSchedule is the value of a rule's snapshot key.
type SnapshotSchedule struct {
	Interval, Retention time.Duration
}

// HasSnapshot reports whether the rule has the snapshot key.
func (r *Rule) HasSnapshot() bool { return r.hasSnapshot }

// GetSnapshotSchedule is meaningful only if HasSnapshot is true.
func (r *Rule) GetSnapshotSchedule() SnapshotSchedule { return r.snapshot }

func (r *Rule) validateSnapshot() error {
	switch schedule := r.snapshot; {
	case !r.hasSnapshot:
	case schedule.Interval < minSnapshotInterval || schedule.Retention < minSnapshotInterval:
		return r.newError("needs both every and keep in snapshot, each at least %v, such as {every: 1h, keep: 7d}", minSnapshotInterval)
	case schedule.Retention/schedule.Interval > maxScheduledSnapshotCount:
		return r.newError("would keep %d snapshots of each directory, the limit is %d", schedule.Retention/schedule.Interval, maxScheduledSnapshotCount)
	case r.hasCondition():
		return r.newError("cannot combine when with snapshot, which applies to whole directories")
	}
	return nil
}

// CheckClusterVersion fails if a node that may run at version would not know one of the policy's keys.
func (p *Policy) CheckClusterVersion(version core.ClusterVersion) error {
	if len(p.SelectRules((*Rule).HasSnapshot).Rules()) == 0 {
		return nil
	}
	return core.RequireClusterVersion("the rule key snapshot", version, core.ClusterVersion5)
}
