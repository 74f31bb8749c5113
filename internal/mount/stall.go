package mount

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
)

// The kernel counts an entry's timeout from the reply. A stall of the process can delay that reply beyond its delegation.

const (
	stallCheckInterval = 100 * time.Millisecond
	// minStallDuration is the interval between two checks from which the process counts as having stalled.
	minStallDuration = 500 * time.Millisecond
)

func (fs *fileSystem) watchForStalls(ctx context.Context) {
	for core.Sleep(ctx, stallCheckInterval) == nil {
		fs.runLocked(fs.checkForStallLocked)
		fs.seals.Maintain()
	}
}

// checkForStallLocked assumes, if the process has stalled since its last call, that the replies from before the stall
// arrive now. It blocks the entries that they may have cached, as a recall does.
func (fs *fileSystem) checkForStallLocked() {
	now, previousTime := time.Now(), fs.stallCheckTime
	fs.stallCheckTime = now
	if max(now.Sub(previousTime), now.Round(0).Sub(previousTime.Round(0))) < minStallDuration { // The monotonic clock stops in a suspend.
		return
	}
	fs.seals.RecoverFromStall()
	for _, n := range fs.nodes {
		if n.directory != nil && n.directory.cachedUntil.After(previousTime) {
			n.directory.cachedUntil = now.Add(delegation.MaxRecallDuration)
			fs.blockParentLocked(n)
		}
	}
}
