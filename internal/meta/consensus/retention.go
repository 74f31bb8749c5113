package consensus

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/core"
)

// retentionTimeout is how long a snapshot outlasts its latest Retention.
const retentionTimeout = 10 * time.Minute

// Retention names a snapshot that every running replica keeps. A replica loses it when
// it restarts or its state is replaced.
type Retention struct {
	Slot uint32 // A new snapshot replaces the one in its slot.
	ID   uint64 // Never reused.
	// IsRenewal only restarts retentionTimeout, on the replicas that have the snapshot.
	IsRenewal bool
}

type retainedSnapshot struct {
	*stateSnapshot

	id          uint64
	renewalTime time.Time
}

type retainedSnapshots struct {
	mutex  sync.Mutex
	bySlot map[uint32]*retainedSnapshot
}

func (r *retainedSnapshots) retainSnapshot(retention Retention, current *stateSnapshot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.bySlot[retention.Slot]
	if retention.IsRenewal {
		if previous != nil && previous.id == retention.ID {
			previous.renewalTime = time.Now()
		}
		return
	}
	if previous != nil {
		previous.releaseReference()
	}
	current.referenceCount.Add(1)
	r.bySlot[retention.Slot] = &retainedSnapshot{stateSnapshot: current, id: retention.ID, renewalTime: time.Now()}
}

// releaseSnapshots releases the snapshots that have not been renewed for timeout.
func (r *retainedSnapshots) releaseSnapshots(timeout time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for slot, retained := range r.bySlot {
		if time.Since(retained.renewalTime) >= timeout {
			retained.releaseReference()
			delete(r.bySlot, slot)
		}
	}
}

func (r *retainedSnapshots) acquireSnapshot(slot uint32, id uint64) *stateSnapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	retained := r.bySlot[slot]
	if retained == nil || retained.id != id {
		return nil
	}
	retained.referenceCount.Add(1)
	return retained.stateSnapshot
}

// ViewRetained is View for the snapshot of a Retention. It fails with
// core.KindCursorExpired if this replica does not have that snapshot.
func (g *Group) ViewRetained(slot uint32, id uint64, read func(reader pebble.Reader, appliedIndex uint64) error) error {
	snapshot := g.retained.acquireSnapshot(slot, id)
	if snapshot == nil {
		return core.Errorf(core.KindCursorExpired, "node %s does not have snapshot %#x", g.options.Name, id)
	}
	defer snapshot.releaseReference()
	return g.checkReadError(snapshot.runRead(read))
}
