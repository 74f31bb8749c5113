package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	maxTickInterval = 50 * time.Millisecond
)

var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// leader is one term of a site, and the protocol.Environment of its engine.
type leader struct {
	*site

	engine       *protocol.Engine
	startedAt    time.Duration
	stepTime     time.Duration                      // Of the latest input.
	stallEndTime time.Duration                      // Inputs wait until then.
	frozenState  *pebble.EventuallyFileOnlySnapshot // What a deposed leader sees. Unlike a plain snapshot, it outlasts an installation.
	stopped      bool
	proposals    []proposal // Not committed yet.
	callbacks    []func()   // Of committed proposals. The state is ahead of them.
}

type proposal struct {
	command *pb.Command
	done    func(*namespace.Result, error)
}

func (s *site) electLeader() {
	if s.leader != nil || s.destroyed {
		return
	}
	s.term++
	elected := &leader{site: s, startedAt: s.now}
	var previousPeers []*pb.PeerStatus
	var previousPeersAge time.Duration
	if s.deposed != nil {
		previousPeers, previousPeersAge = s.deposed.engine.GetPeerStatus(), s.now-s.deposed.stepTime
	}
	var err error
	elected.engine, err = protocol.NewEngine(protocol.Options{
		Environment:      elected,
		FenceStore:       elected,
		TailStore:        elected,
		Site:             s.id,
		Node:             fmt.Sprintf("%s-meta-%d", s.getName(), s.term%3),
		Term:             s.term,
		Incarnation:      s.random.Uint64(),
		PreviousPeers:    previousPeers,
		PreviousPeersAge: previousPeersAge,
		RecordRetention:  s.recordRetention,
		ExclusionTimeout: s.exclusionTimeout,
		Logger:           s.logger.With("engine", s.id),
	})
	s.checkError(err)
	if err != nil {
		return
	}
	s.leader = elected
	elected.confirmState()
	s.logEvent("election", "site", s.id, "term", s.term)
	s.scheduleRepeatedly(maxTickInterval, func() bool {
		elected.stepEngine(func() {})
		return !elected.stopped
	})
}

func (s *site) listLeaders() []*leader {
	return slices.DeleteFunc([]*leader{s.leader, s.deposed}, func(l *leader) bool { return l == nil || l.stopped })
}

// deposeLeader ends the term without the leader's knowledge. Raft commits some prefix of its proposals.
func (s *site) deposeLeader() {
	if s.leader == nil {
		return
	}
	if s.deposed != nil {
		s.deposed.stop()
	}
	s.leader, s.deposed = nil, s.leader
	s.deposed.frozenState = s.store.NewEventuallyFileOnlySnapshot([]pebble.KeyRange{{Start: []byte{0}, End: []byte{0xff}}})
	for _, survivor := range s.deposed.proposals[:s.random.IntN(len(s.deposed.proposals)+1)] {
		s.commitCommand(survivor.command)
	}
}

func (s *site) stopLeaders() {
	s.deposeLeader()
	if s.deposed != nil {
		s.deposed.stop()
	}
}

// stop requires a deposed leader.
func (l *leader) stop() {
	if !l.stopped {
		l.stopped = true
		l.engine.Close()
		l.checkError(l.frozenState.Close())
	}
}

// stepEngine gives the engine one input.
func (l *leader) stepEngine(input func()) {
	if l.now < l.stallEndTime {
		l.scheduleEvent(l.stallEndTime-l.now, func() { l.stepEngine(input) })
	} else if !l.stopped {
		l.stepTime = l.now
		l.engine.SetUptime(l.now - l.startedAt)
		input()
		l.checkError(l.engine.Advance(l.now - l.startedAt))
	}
}

func (l *leader) Send(site core.SiteID, node string, envelope *pb.Envelope) {
	if !l.stopped {
		l.sendMessage(link{l.id, site}, node, envelope)
	}
}

func (l *leader) Propose(command *pb.Command, done func(*namespace.Result, error)) {
	l.proposals = append(l.proposals, proposal{command, done})
	maxDelay := 4 * time.Millisecond
	if l.drawChance(l.faultRate) {
		maxDelay = 500 * time.Millisecond
	}
	l.scheduleEvent(l.drawDuration(maxDelay), l.commitOldestProposal)
}

func (l *leader) commitOldestProposal() {
	if l.frozenState != nil {
		return
	}
	oldest := l.proposals[0]
	l.proposals = l.proposals[1:]
	result := l.commitCommand(oldest.command)
	l.callbacks = append(l.callbacks, func() { oldest.done(result, nil) })
	l.scheduleEvent(l.drawDuration(2*time.Millisecond), func() {
		callback := l.callbacks[0]
		l.callbacks = l.callbacks[1:]
		l.stepEngine(callback)
	})
}

func (l *leader) View(read func(*namespace.View) error) error {
	if l.frozenState != nil {
		return read(namespace.NewView(l.frozenState))
	}
	return read(l.getView())
}

func (l *leader) GetTime() time.Time { return startTime.Add(l.now + l.clockSkew) }

func (l *leader) GetPinReport() (core.Vector, []*pb.Pin) {
	var pins []*pb.Pin
	for _, holder := range l.clients {
		if holder.pinned != nil {
			pins = append(pins, &pb.Pin{Inode: holder.pinned.GetId(), VersionNumber: holder.pinned.GetVersion().GetNumber()})
		}
	}
	return l.getStatus().Vector, pins
}
