package consensus

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	diskCheckInterval = 250 * time.Millisecond
	diskStallTimeout  = 750 * time.Millisecond
	// maxReservedBytes is the free space below which a node refuses commands. Pebble
	// cannot continue after a failed log write, and needs space to flush and compact.
	maxReservedBytes = 512 << 20

	// maxUnflushedBytes of applied entries bound the replay after a crash.
	maxUnflushedBytes = 16 << 20
	// The log retains 1/logRetentionDivisor of the state's size, and at least minRetainedLogBytes.
	// A node that is further behind catches up sooner from a checkpoint.
	logRetentionDivisor = 32
	minRetainedLogBytes = 32 << 20
)

// diskStatus is the condition of the disk under Options.Directory.
type diskStatus struct {
	writeStartTime atomic.Pointer[time.Time] // Of the log write in progress.
	writeLatency   writeLatency
	usedBytes      atomic.Uint64 // By the state and the log.
	nearlyFull     atomic.Bool   // Less than the reserve is free.
	// full means that less than half the reserve is free. Until then a follower
	// accepts entries, so that a site whose disks fill together can still elect a leader.
	full atomic.Bool
}

func (d *diskStatus) isStalled() bool {
	startTime := d.writeStartTime.Load()
	return startTime != nil && time.Since(*startTime) > diskStallTimeout
}

func (d *diskStatus) isHealthy() bool { return !d.nearlyFull.Load() && !d.isStalled() }

func (d *diskStatus) acceptsEntries() bool { return !d.full.Load() && !d.isStalled() }

func (g *Group) checkFreeSpace() error {
	// A file system that does not report its usage counts as having space.
	if usage, err := g.options.FileSystem.GetDiskUsage(g.options.Directory); err == nil {
		reservedBytes := min(maxReservedBytes, usage.TotalBytes/8)
		g.disk.full.Store(usage.AvailBytes < reservedBytes/2)
		if nearlyFull := usage.AvailBytes < reservedBytes; !g.disk.nearlyFull.Swap(nearlyFull) && nearlyFull {
			g.logger.Error("the disk is nearly full: this node refuses changes until space is freed",
				"directory", g.options.Directory, "available_bytes", usage.AvailBytes, "reserved_bytes", reservedBytes)
		}
		availableBytesGauge.Set(float64(usage.AvailBytes))
		capacityBytesGauge.Set(float64(usage.TotalBytes))
	}
	return nil
}

// flushDatabase is pebble.DB.Flush with cancellation: on a full disk Pebble retries indefinitely.
func flushDatabase(ctx context.Context, database *pebble.DB) error {
	flushed, err := database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// chooseFlushThreshold returns between two thirds and all of maxBytes. Replicas apply the same entries,
// so with equal thresholds they would flush together, and no quorum would be left with idle disks.
func chooseFlushThreshold(maxBytes uint64) uint64 { return maxBytes - rand.N(maxBytes/3) }

func (g *Group) compactLogIfDue() error {
	if g.unflushedBytes.Load() < g.flushThreshold {
		return nil
	}
	g.unflushedBytes.Store(0)
	return g.compactLog(max(minRetainedLogBytes, g.disk.usedBytes.Load()/logRetentionDivisor))
}

// compactLog makes the applied state durable and then truncates the log behind it,
// except for retainedBytes and the entries that follow an offered checkpoint.
func (g *Group) compactLog(retainedBytes uint64) error {
	var durableIndex uint64
	if err := g.useSnapshot(func(snapshot *stateSnapshot) error {
		durableIndex = snapshot.position.GetIndex()
		return flushDatabase(g.lifetime, snapshot.store.database)
	}); err != nil {
		return err
	}
	return g.runShared(func() error {
		g.export.mutex.Lock()
		defer g.export.mutex.Unlock()
		if g.export.checkpoint != nil {
			durableIndex = min(durableIndex, g.export.checkpoint.GetIndex())
		}
		return g.log.truncatePrefix(durableIndex, retainedBytes)
	})
}

// measureDiskUsage runs periodically, because Pebble's metrics can wait for a stalled disk.
func (g *Group) measureDiskUsage() error {
	return g.useSnapshot(func(snapshot *stateSnapshot) error {
		g.disk.usedBytes.Store(snapshot.store.database.Metrics().DiskSpaceUsage() + g.log.database.Metrics().DiskSpaceUsage())
		return nil
	})
}
