// Package simulation runs the production namespace, replication protocol and save logic of several
// sites on one thread, with a virtual clock, a faulty network and random clients, and
// checks the guarantees of shotfs. A seed determines the whole run.
//
// A site's Raft group is modeled as one log with leader changes, and its volumes as a
// set of stamped copies. Their own packages test their implementations.
package simulation

import (
	"container/heap"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	faultDuration = 30 * time.Second
	// settleTimeout is the time within which a cluster without faults must reach any state that is due.
	settleTimeout = 3 * time.Minute
)

// Summary describes a finished run. Runs with one seed have equal summaries.
type Summary struct {
	// Counts has the number of times that each operation succeeded and each fault struck.
	Counts    map[string]int
	StateHash [32]byte
}

// RunSeed simulates one cluster and returns the first violation. It writes a trace to logger.
func RunSeed(seed uint64, logger *slog.Logger) (Summary, error) {
	return runSeedWith(seed, logger, func(*simulation) {})
}

func runSeedWith(seed uint64, logger *slog.Logger, startOtherFaults func(*simulation)) (Summary, error) {
	return runSeedFaults(seed, logger, func(s *simulation) {
		s.startFaults()
		startOtherFaults(s)
	})
}

func runSeedFaults(seed uint64, logger *slog.Logger, startFaults func(*simulation)) (Summary, error) {
	s := newSimulation(seed, 2+int(seed%5), logger)
	defer s.close()
	s.createFixtures()
	s.startWorkload()
	startFaults(s)
	if isUpgradeSeed(seed) {
		s.scheduleEvent(s.drawDuration(faultDuration), func() { s.submitAdminMutation(newRaiseClusterVersion) })
	}
	s.runFor(faultDuration)
	s.stopFaults()
	s.runFor(5 * time.Second)
	s.workloadStopped = true
	hash := s.checkFinalState()
	if s.finalCheck != nil && s.violation == nil {
		s.finalCheck()
	}
	return Summary{Counts: s.counts, StateHash: hash}, s.violation
}

// isUpgradeSeed selects the clusters that start at the previous cluster version.
func isUpgradeSeed(seed uint64) bool { return seed%7 == 6 }

func newRaiseClusterVersion() *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_RaiseClusterVersion{RaiseClusterVersion: &pb.RaiseClusterVersion{Version: core.MaxClusterVersion}}}
}

type simulation struct {
	network
	history
	exclusionSettings

	random    *rand.Rand
	logger    *slog.Logger
	now       time.Duration
	events    eventQueue
	lastID    uint64
	counts    map[string]int
	violation error

	sites           []*site
	bucket          *bucket // Nil unless the run has one.
	copies          map[copyKey]*pb.ChunkStamp
	fixtures        []core.InodeID // Directories that are never moved or removed, each with a log.
	recordRetention time.Duration  // Of the leaders that are elected from now on.
	isUpgraded      bool           // It started at cluster version 2, where a rename borrows whole directories.
	faultsStopped   bool
	workloadStopped bool
	activeCount     int    // Requests and administrative actions that have not finished.
	finalCheck      func() // Unless nil, it follows checkFinalState.
	// observeMutation, unless nil, precedes each mutation that a site commits, and returns the check of its result.
	observeMutation func(*site, *pb.Mutation) func(*namespace.Result)
}

func newSimulation(seed uint64, siteCount int, logger *slog.Logger) *simulation {
	s := &simulation{
		network: network{cutLinks: map[link]int{}, latencies: map[link]time.Duration{}},
		history: newHistory(),
		random:  rand.New(rand.NewPCG(seed, 0)),
		logger:  logger,
		counts:  map[string]int{},
		copies:  map[copyKey]*pb.ChunkStamp{},
	}
	// With the longer one, a restored site replays records whose garbage its peers have collected.
	s.recordRetention = []time.Duration{faultDuration / 2, time.Second}[seed%2]
	bootstrap := &pb.BootstrapCommand{ClusterVersion: core.MaxClusterVersion}
	if isUpgradeSeed(seed) {
		bootstrap.ClusterVersion, s.isUpgraded = core.MinClusterVersion, true
	}
	for range siteCount {
		added := s.createSite()
		bootstrap.Sites = append(bootstrap.Sites, &pb.SiteInfo{Id: uint32(added.id), Name: added.getName()})
	}
	for _, founder := range s.sites {
		founder.commitCommand(&pb.Command{Step: &pb.Command_Bootstrap{Bootstrap: bootstrap}})
		founder.electLeader()
	}
	return s
}

func (s *simulation) close() {
	for _, closed := range s.sites {
		closed.stopLeaders()
		closed.releaseExports()
		s.checkError(closed.store.Close())
	}
}

func (s *simulation) allocateID() uint64 {
	s.lastID++
	return s.lastID
}

func (s *simulation) logEvent(message string, attributes ...any) {
	s.logger.Info(message, append([]any{"at", s.now}, attributes...)...)
}

func (s *simulation) countEvent(name string, attributes ...any) {
	s.counts[name]++
	s.logEvent(name, attributes...)
}

// failf records a violation, which stops the run.
func (s *simulation) failf(format string, arguments ...any) {
	if s.violation == nil {
		s.violation = fmt.Errorf("at %v: %w", s.now, fmt.Errorf(format, arguments...))
	}
}

func (s *simulation) checkError(err error) {
	if err != nil {
		s.failf("%w", err)
	}
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit))) + 1
}

func drawElement[T any](s *simulation, elements []T) T { return elements[s.random.IntN(len(elements))] }

func (s *simulation) scheduleEvent(delay time.Duration, action func()) {
	heap.Push(&s.events, event{time: s.now + delay, id: s.allocateID(), action: action})
}

// scheduleRepeatedly calls action at random intervals of up to maxInterval, until it returns false.
func (s *simulation) scheduleRepeatedly(maxInterval time.Duration, action func() bool) {
	s.scheduleEvent(s.drawDuration(maxInterval), func() {
		if action() {
			s.scheduleRepeatedly(maxInterval, action)
		}
	})
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for s.violation == nil && len(s.events) > 0 && s.events[0].time <= end {
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.action()
	}
	s.now = end
}

// runUntil polls check until it returns nil. After settleTimeout its error is a violation.
func (s *simulation) runUntil(interval time.Duration, check func() error) {
	for end := s.now + settleTimeout; s.violation == nil; s.runFor(interval) {
		err := check()
		if err == nil {
			return
		}
		if s.now >= end {
			s.failf("no progress within %v: %w", settleTimeout, err)
		}
	}
}

type event struct {
	time   time.Duration
	id     uint64
	action func()
}

// eventQueue implements heap.Interface.
type eventQueue []event

func (q eventQueue) Len() int { return len(q) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].id < q[j].id
}

func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

func (q *eventQueue) Push(element any) { *q = append(*q, element.(event)) }

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
