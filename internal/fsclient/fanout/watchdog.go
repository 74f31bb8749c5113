package fanout

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	watchdogTick      = 50 * time.Millisecond
	// silenceTimeout bounds the delay that a paused or unreachable peer adds to a read.
	silenceTimeout = time.Second
	// transferTimeout is the time that a peer may take to send blocks that it holds.
	transferTimeout = 4 * time.Second
	// loadTimeout is the time that a peer may wait for its own source. It exceeds the others, so
	// that only the readers next to a failed mount turn to the volumes, not all those behind them.
	loadTimeout = 5 * time.Second
	// maxLinkShareCount bounds the factor by which concurrent peers extend these timeouts.
	maxLinkShareCount = 4
)

// watchdog decides when a read from a peer has taken too long. Peers that send at once share
// the reader's link, so each is charged only its share of the time. Otherwise a saturated
// link would make every peer slow, and all readers would turn to the volumes together.
type watchdog struct {
	mutex                           sync.Mutex
	isLoading                       bool // According to the latest response.
	silence, transferTime, loadTime time.Duration
}

// watchRead cancels a read that exceeds a timeout. A ticker drops the ticks that this
// process misses, so the time for which it is itself starved is not charged.
func (w *watchdog) watchRead(ctx context.Context, cancel context.CancelCauseFunc, countActivePeers func() int) {
	ticker := time.NewTicker(watchdogTick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if err := w.chargeTick(countActivePeers()); err != nil {
				cancel(err)
			}
		}
	}
}

func (w *watchdog) recordResponse(isLoading bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.silence, w.isLoading = 0, isLoading
}

// chargeTick returns an error once a timeout has passed. KindChunkMissing means that the peer is not at fault.
func (w *watchdog) chargeTick(activePeerCount int) error {
	share := watchdogTick / time.Duration(min(max(activePeerCount, 1), maxLinkShareCount))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.silence += share
	if w.isLoading {
		w.loadTime += share
	} else {
		w.transferTime += share
	}
	switch {
	case w.silence >= silenceTimeout:
		return core.Errorf(core.KindUnreachable, "the peer was silent for %v", silenceTimeout)
	case w.transferTime >= transferTimeout:
		return core.Errorf(core.KindTimeout, "the peer did not send its blocks within %v", transferTimeout)
	case w.loadTime >= loadTimeout:
		return core.Errorf(core.KindChunkMissing, "the peer did not load its blocks within %v", loadTimeout)
	}
	return nil
}
