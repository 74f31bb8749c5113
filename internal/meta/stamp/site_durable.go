package stamp

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// Only the stamps show a save with `durability: site` once the meta disks are missing, and they lag the namespace. So the first
// save of a burst waits until they announce further saves. They return to an exact position when the burst ends.

const (
	// burstIdleTimeout is the time without such a save that ends a burst.
	burstIdleTimeout = 250 * time.Millisecond
	// burstStampTimeout bounds the wait for silent volumes, from the start of the burst.
	burstStampTimeout = time.Second
)

// saveBurst tracks the latest burst. It is safe for concurrent use.
type saveBurst struct {
	started, updated core.Signal

	mutex              sync.Mutex
	startTime, endTime time.Time
	updateTimes        map[*store]time.Time // The start of each volume's last update, unless that failed.
}

func (b *saveBurst) getTimes() (startTime, endTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.startTime, b.endTime
}

func (b *saveBurst) isActive() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Now().Before(b.endTime)
}

// addSave extends the burst or starts one, and returns its start.
func (b *saveBurst) addSave() time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if !now.Before(b.endTime) {
		b.startTime = now
		b.started.Broadcast()
	}
	b.endTime = now.Add(burstIdleTimeout)
	return b.startTime
}

// beginTerm ends the burst, because another leader may have replaced the stamps.
func (b *saveBurst) beginTerm() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.endTime, b.updateTimes = time.Time{}, map[*store]time.Time{}
}

func (b *saveBurst) recordUpdate(volume *store, updateTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.updateTimes[volume] = updateTime
	b.updated.Broadcast()
}

func (b *saveBurst) removeVolume(volume *store) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.updateTimes, volume)
	b.updated.Broadcast()
}

// isStampedSince reports whether over half of the volumes that answer have been updated since startTime.
func (b *saveBurst) isStampedSince(startTime time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pendingCount := 0
	for _, updateTime := range b.updateTimes {
		if updateTime.Before(startTime) {
			pendingCount++
		}
	}
	return pendingCount == 0 || 2*pendingCount < len(b.updateTimes)
}

// waitForNextUpdate waits for a tick of interval, or until a burst has started or ended after updateTime.
func (b *saveBurst) waitForNextUpdate(ctx context.Context, interval time.Duration, updateTime time.Time) {
	delay := core.GetTickDelay(interval)
	if _, endTime := b.getTimes(); endTime.After(updateTime) {
		delay = min(delay, time.Until(endTime))
	}
	ctx, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	_ = b.started.WaitUntil(ctx, func() bool { // The timeout is the usual end.
		startTime, _ := b.getTimes()
		return startTime.After(updateTime)
	})
}

// RecordSiteDurableSave must be called on the leader between the commit and the acknowledgement of a save that waits for no second site.
func (k *Keeper) RecordSiteDurableSave(ctx context.Context) {
	k.hasSiteDurableSave.Store(true)
	if k.options.GetSiteState().GetClusterVersion() < core.ClusterVersion5 || !k.options.Replicator.HasPeers() {
		return
	}
	startTime := k.burst.addSave()
	ctx, cancel := context.WithDeadline(ctx, startTime.Add(burstStampTimeout))
	defer cancel()
	_ = k.burst.updated.WaitUntil(ctx, func() bool { return k.burst.isStampedSince(startTime) }) // The save is committed regardless.
}
