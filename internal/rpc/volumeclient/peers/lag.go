package peers

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Two late answers in a row make a peer lag, and so do a quarter of its answers in the long run.
const (
	lateGain      = 1.0 / 3
	punctualDecay = 0.9
	laggingScore  = 0.5
	scoreHalfLife = 30 * time.Second // Without answers, so that an avoided peer is tried again.
	// reportLifetime spans the time between the frames of a render machine.
	reportLifetime = 2 * time.Minute
)

// lagScore tells a peer that answers late from one that does not. Unlike a suspected peer, a
// lagging one is never a reason to fail: it only gets less work while others can take it.
type lagScore struct {
	scoreMutex sync.Mutex
	score      float64
	scoreTime  time.Time
	reportTime atomic.Pointer[time.Time] // Nil unless the latest report names the peer.
}

// updateScore returns the new score.
func (l *lagScore) updateScore(update func(float64) float64) float64 {
	l.scoreMutex.Lock()
	defer l.scoreMutex.Unlock()
	if l.score = update(applyDecay(l.score, l.scoreTime, scoreHalfLife)); l.score > 0 {
		l.scoreTime = time.Now()
	}
	return l.score
}

func (l *lagScore) scoreAnswer(isLate bool) {
	l.updateScore(func(score float64) float64 {
		if isLate {
			return score + (1-score)*lateGain
		}
		return score * punctualDecay
	})
}

// IsLagging reports whether many of the peer's recent answers were late, here or according to a volume of its site.
func (l *lagScore) IsLagging() bool {
	if reportTime := l.reportTime.Load(); reportTime != nil && time.Since(*reportTime) < reportLifetime {
		return true
	}
	return l.updateScore(func(score float64) float64 { return score }) > laggingScore
}

// AnswersProbesLate is IsLagging by heartbeats alone, on which the volumes of a site agree far more often.
func (m *Monitor) AnswersProbesLate() bool { return m.probeLag.IsLagging() }

// Condition orders peers for work that any of them can do, best first.
type Condition int

// The values of Condition.
const (
	ConditionGood Condition = iota
	ConditionLagging
	ConditionDegraded
	ConditionSilent
)

// GetCondition combines the peer's health and lag.
func (m *Monitor) GetCondition() Condition {
	switch peerHealth := m.getHealth(); {
	case peerHealth == healthSilent:
		return ConditionSilent
	case peerHealth == healthDegraded:
		return ConditionDegraded
	case m.IsLagging():
		return ConditionLagging
	}
	return ConditionGood
}

// AvoidLagging stably sorts the volumes of one site by Condition, and returns them. It leaves
// the order at a site that is too small for stripes, and so has no volume to spare.
func AvoidLagging(volumes []*Peer) []*Peer {
	if slices.ContainsFunc(volumes, (*Peer).IsLagging) && stripe.ChooseLayout(len(SelectMachines(volumes))).IsCoded() {
		SortByCost(volumes, (*Peer).GetCondition)
	}
	return volumes
}

// ListNames returns the names of the volumes of the directory's own site that satisfy condition.
func (d *Directory) ListNames(condition func(*Peer) bool) []string {
	return d.ListSiteNames(d.site, func(peer *Peer) bool { return d.GetState(peer) != pb.NodeState_NODE_STATE_REMOVED && condition(peer) })
}

// ListSiteNames returns the names of the configured volumes of site that satisfy condition, removed ones included.
func (d *Directory) ListSiteNames(site core.SiteID, condition func(*Peer) bool) (names []string) {
	for _, peer := range d.loadPeers(site) {
		if condition(peer) {
			names = append(names, peer.Node.Name)
		}
	}
	return names
}

// BuildLagReport returns the names of the volumes of the own site that writers should avoid. If
// that is most of them the delay is this volume's own, or common to all, and it returns none.
func (d *Directory) BuildLagReport() []string {
	names := d.ListNames(func(peer *Peer) bool { return peer.GetCondition() != ConditionGood })
	if 2*len(names) > len(d.loadPeers(d.site)) {
		return nil
	}
	return names
}

// AdoptLagReport replaces the previous report about site. The volumes there probe each other every second, unlike a client or another site.
func (d *Directory) AdoptLagReport(site core.SiteID, names []string) {
	now := time.Now()
	for _, peer := range d.loadPeers(site) {
		if slices.Contains(names, peer.Node.Name) {
			peer.reportTime.Store(&now)
		} else {
			peer.reportTime.Store(nil)
		}
	}
}
