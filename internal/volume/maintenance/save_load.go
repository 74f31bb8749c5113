package maintenance

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// A volume has saves, or is busy, for LoadLifetime after a second in which it has stored these bytes of new chunks.
	activeSaveRate = 1 << 20
	busySaveRate   = 32 << 20
	// LoadLifetime is how long a sample of the load stays valid.
	LoadLifetime = 5 * time.Second
)

// SaveLoad is the recent rate of a volume's saves, to which maintenance yields. The zero value is ready for concurrent use.
type SaveLoad struct {
	ActiveTime, BusyTime core.Progress // The latest samples of activeSaveRate and of busySaveRate.
	readMutex            sync.Mutex    // See AcquireReadTurn.
}

// RunSamples records when saves arrive in localStore at each rate.
func (l *SaveLoad) RunSamples(ctx context.Context, localStore *store.Store) {
	previousBytes, previousTime := localStore.GetSavedBytes(), time.Now()
	for core.Sleep(ctx, time.Second) == nil {
		savedBytes := localStore.GetSavedBytes()
		saveRate := float64(savedBytes-previousBytes) / time.Since(previousTime).Seconds()
		if saveRate >= activeSaveRate {
			l.ActiveTime.Record()
		}
		if saveRate >= busySaveRate {
			l.BusyTime.Record()
		}
		previousBytes, previousTime = savedBytes, time.Now()
	}
}

func (l *SaveLoad) hasSaves() bool { return time.Since(l.ActiveTime.GetTime()) < LoadLifetime }
func (l *SaveLoad) isBusy() bool   { return time.Since(l.BusyTime.GetTime()) < LoadLifetime }

// AcquireReadTurn lets a volume with saves read one copy at a time for repairs, moves and scrubs. Every rebuild reads eight disks, so
// each disk would otherwise queue about eight reads ahead of a save's write, and again ahead of its sync (journal/repair-and-saves.md).
func (l *SaveLoad) AcquireReadTurn(class pb.TrafficClass) (release func()) {
	if class != classRepair || !l.hasSaves() {
		return func() {}
	}
	l.readMutex.Lock()
	return l.readMutex.Unlock
}
