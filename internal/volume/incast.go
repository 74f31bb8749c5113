package volume

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxConcurrentSenders is the number of connections from this site on which uploads may start at once.
	maxConcurrentSenders = 4
	// maxTurnDuration is what a paused or slow sender costs the others.
	maxTurnDuration = 250 * time.Millisecond
)

// isGatedCopy reports whether the sender of a StoreChunk call waits for the response header before it sends the data.
func isGatedCopy(scope pb.VolumeScope, byteCount int) bool {
	return scope == scopeNode && byteCount >= volumeclient.MinGatedSize
}

// senderTurn is one connection's use of a senderGate.
type senderTurn struct {
	sender      netip.AddrPort
	uploadCount int
	started     chan struct{}
	timer       *time.Timer // Nil until started is closed.
}

// senderGate prevents incast: when dozens of machines send to a full link at once, losses
// drive TCP's retransmission timeouts to many seconds. Connections get turns in FIFO order, and
// all uploads of one connection share its turn. The zero value is ready for concurrent use.
type senderGate struct {
	mutex        sync.Mutex
	turnBySender map[netip.AddrPort]*senderTurn
	queue        []*senderTurn // Those not yet started. Ended ones are skipped.
	startedCount int
}

// waitForTurn returns once sender may upload byteCount bytes, or ctx has ended. The caller calls
// release, at least once, when the first piece has arrived or on any error.
func (g *senderGate) waitForTurn(ctx context.Context, sender netip.AddrPort, byteCount int) (release func()) {
	if byteCount < volumeclient.MinGatedSize {
		return func() {}
	}
	turn := g.joinTurn(sender)
	release = sync.OnceFunc(func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if turn.uploadCount--; turn.uploadCount == 0 {
			g.endTurnLocked(turn)
		}
	})
	select {
	case <-turn.started:
	case <-ctx.Done():
	}
	return release
}

func (g *senderGate) joinTurn(sender netip.AddrPort) *senderTurn {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.turnBySender == nil {
		g.turnBySender = map[netip.AddrPort]*senderTurn{}
	}
	turn := g.turnBySender[sender]
	if turn == nil {
		turn = &senderTurn{sender: sender, started: make(chan struct{})}
		g.turnBySender[sender], g.queue = turn, append(g.queue, turn)
		g.startTurnsLocked()
	}
	turn.uploadCount++
	return turn
}

func (g *senderGate) endTurnLocked(turn *senderTurn) {
	if g.turnBySender[turn.sender] != turn {
		return
	}
	delete(g.turnBySender, turn.sender)
	if turn.timer != nil {
		turn.timer.Stop()
		g.startedCount--
		g.startTurnsLocked()
	}
}

func (g *senderGate) startTurnsLocked() {
	for ; len(g.queue) > 0 && g.startedCount < maxConcurrentSenders; g.queue = g.queue[1:] {
		if turn := g.queue[0]; g.turnBySender[turn.sender] == turn {
			g.startedCount++
			close(turn.started)
			turn.timer = time.AfterFunc(maxTurnDuration, func() {
				g.mutex.Lock()
				defer g.mutex.Unlock()
				g.endTurnLocked(turn)
			})
		}
	}
}
