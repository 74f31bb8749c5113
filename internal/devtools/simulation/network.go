package simulation

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxMessageDelay exceeds every timeout of the protocol.
const maxMessageDelay = 12 * time.Second

// link is one direction between two sites.
type link struct{ from, to core.SiteID }

type network struct {
	cutLinks  map[link]int // The number of faults that cut each link.
	latencies map[link]time.Duration
	// faultRate is the probability of each of loss, duplication and a long delay. Above zero, messages also reorder.
	faultRate float64
	// dropsMessage, unless nil, sees every message and selects more to lose.
	dropsMessage func(link, *pb.Envelope) bool
}

func (s *simulation) getLatency(path link) time.Duration {
	if s.latencies[path] == 0 {
		latency := 40*time.Millisecond + s.drawDuration(85*time.Millisecond)
		s.latencies[path], s.latencies[link{path.to, path.from}] = latency, latency
	}
	return s.latencies[path]
}

func (s *simulation) sendMessage(path link, node string, envelope *pb.Envelope) {
	if int(max(uint32(path.to), envelope.GetSource())) > len(s.sites) {
		return // No such site is configured.
	}
	if s.cutLinks[path] > 0 || s.drawChance(s.faultRate) || s.dropsMessage != nil && s.dropsMessage(path, envelope) {
		return
	}
	if s.drawChance(s.faultRate) {
		s.sendMessage(path, node, envelope)
	}
	delay := s.getLatency(path)
	if s.drawChance(s.faultRate) {
		delay += s.drawDuration(maxMessageDelay)
	} else if s.faultRate > 0 {
		delay += s.drawDuration(20 * time.Millisecond)
	}
	source := s.getSite(core.SiteID(envelope.GetSource()))
	wasRestored := source.restored
	s.scheduleEvent(delay, func() {
		if source.restored == wasRestored { // No message outlasts the restore of its source.
			s.deliverMessage(path, node, envelope)
		}
	})
}

func (s *simulation) deliverMessage(path link, node string, envelope *pb.Envelope) {
	for _, receiver := range s.getSite(path.to).listLeaders() {
		if node == "" || node == receiver.engine.Node {
			receiver.stepEngine(func() { receiver.engine.Receive(path.from, envelope) })
		}
	}
}

// cutLink cuts one direction until heal is called.
func (s *simulation) cutLink(from, to *site) (heal func()) {
	return s.cutLinksWhere(func(path link) bool { return path == link{from.id, to.id} })
}

func (s *simulation) cutLinksWhere(isCut func(link) bool) (heal func()) {
	var paths []link
	for _, from := range s.sites {
		for _, to := range s.sites {
			if path := (link{from.id, to.id}); from != to && isCut(path) {
				s.cutLinks[path]++
				paths = append(paths, path)
			}
		}
	}
	return func() {
		for _, path := range paths {
			s.cutLinks[path]--
		}
	}
}

func (s *simulation) isolateSite(isolated *site) (heal func()) {
	return s.cutLinksWhere(func(path link) bool { return path.from == isolated.id || path.to == isolated.id })
}
