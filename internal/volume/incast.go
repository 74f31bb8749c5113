package volume

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
)

const (
	// maxConcurrentSenders is the number of connections from this site on which uploads may start at once.
	maxConcurrentSenders = 4
	// maxSlotDuration bounds how long a paused or slow sender blocks other senders.
	maxSlotDuration = 250 * time.Millisecond
)

// senderSlot is one connection's use of a senderGate.
type senderSlot struct {
	sender      netip.AddrPort
	uploadCount int
	granted     chan struct{}
	timer       *time.Timer // Nil until granted is closed.
}

// senderGate prevents incast: when dozens of machines send to a full link at once, losses
// drive TCP's retransmission timeouts to many seconds. Connections get slots in FIFO order, and
// all uploads of one connection share its slot. The zero value is ready for concurrent use.
type senderGate struct {
	uploadShares uploadShares // A save takes its share before it waits for memory and a slot.

	mutex        sync.Mutex
	slotBySender map[netip.AddrPort]*senderSlot
	queue        []*senderSlot // Those not yet granted. Ended ones are skipped.
	grantedCount int
}

// acquireSlot returns once sender may upload byteCount bytes, or ctx has ended. The caller calls
// release, at least once, when the first piece has arrived or on any error.
func (g *senderGate) acquireSlot(ctx context.Context, sender netip.AddrPort, byteCount int) (release func()) {
	if byteCount < volumeclient.MinGatedSize {
		return func() {}
	}
	slot := g.joinSlot(sender)
	release = sync.OnceFunc(func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		slot.uploadCount--
		if slot.uploadCount == 0 {
			g.releaseSlotLocked(slot)
		}
	})
	select {
	case <-slot.granted:
	case <-ctx.Done():
	}
	return release
}

func (g *senderGate) joinSlot(sender netip.AddrPort) *senderSlot {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.slotBySender == nil {
		g.slotBySender = map[netip.AddrPort]*senderSlot{}
	}
	slot := g.slotBySender[sender]
	if slot == nil {
		slot = &senderSlot{sender: sender, granted: make(chan struct{})}
		g.slotBySender[sender], g.queue = slot, append(g.queue, slot)
		g.grantSlotsLocked()
	}
	slot.uploadCount++
	return slot
}

func (g *senderGate) releaseSlotLocked(slot *senderSlot) {
	if g.slotBySender[slot.sender] != slot {
		return
	}
	delete(g.slotBySender, slot.sender)
	if slot.timer != nil {
		slot.timer.Stop()
		g.grantedCount--
		g.grantSlotsLocked()
	}
}

func (g *senderGate) grantSlotsLocked() {
	for ; len(g.queue) > 0 && g.grantedCount < maxConcurrentSenders; g.queue = g.queue[1:] {
		if slot := g.queue[0]; g.slotBySender[slot.sender] == slot {
			g.grantedCount++
			close(slot.granted)
			slot.timer = time.AfterFunc(maxSlotDuration, func() {
				g.mutex.Lock()
				defer g.mutex.Unlock()
				g.releaseSlotLocked(slot)
			})
		}
	}
}
