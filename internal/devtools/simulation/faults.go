package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/proto/pb"
)

// startFaults schedules transient faults, at most one kind of loss of a site, and perhaps a new site.
func (s *simulation) startFaults() {
	s.faultRate = drawElement(s, []float64{0, 0.002, 0.02, 0.1})
	s.scheduleRepeatedly(drawElement(s, []time.Duration{2 * time.Second, 8 * time.Second}), func() bool {
		if !s.faultsStopped {
			drawElement(s, s.sites).injectTransientFault()
		}
		return !s.faultsStopped
	})
	victim, delay := drawElement(s, s.sites), s.drawDuration(faultDuration/2)
	switch s.random.IntN(6) {
	case 0, 1:
		s.scheduleEvent(delay, victim.injectRetirement)
	case 2:
		s.scheduleEvent(delay, victim.injectRetirement)
		s.scheduleEvent(delay+s.drawDuration(2*time.Second), drawElement(s, s.sites).injectRetirement)
	case 3, 4:
		s.scheduleEvent(delay, victim.injectRestore)
	}
	if s.drawChance(0.3) {
		s.scheduleEvent(s.drawDuration(faultDuration/2), func() { s.addSite().startClients() })
	}
}

func (s *simulation) stopFaults() { s.faultsStopped, s.faultRate = true, 0 }

func (s *site) injectTransientFault() {
	duration := s.drawDuration(drawElement(s.simulation, []time.Duration{time.Second, 10 * time.Second}))
	faults := []struct {
		name   string
		inject func() (repair func())
	}{
		{"isolation", func() func() { return s.isolateSite(s) }},
		{"one-way cut", func() func() { return s.cutLink(s, drawElement(s.simulation, s.sites)) }},
		{"random cuts", func() func() { return s.cutLinksWhere(func(link) bool { return s.drawChance(0.4) }) }},
		{"leader crash", func() func() { s.stopLeaders(); return s.electLeader }},
		{"deposed leader", s.replaceLeader},
		{"power loss", func() func() { s.losePower(); return s.electLeader }},
	}
	fault := drawElement(s.simulation, faults)
	s.countEvent(fault.name, "site", s.id, "duration", duration)
	s.scheduleEvent(duration, fault.inject())
}

// replaceLeader elects a leader while its predecessor keeps running until stop is called.
func (s *site) replaceLeader() (stop func()) {
	previous := s.leader
	if previous == nil {
		return func() {}
	}
	s.deposeLeader()
	s.electLeader()
	return previous.stop
}

// losePower drops uncommitted proposals and all writes to the store since its checkpoint, and replays the log.
func (s *site) losePower() {
	s.stopLeaders()
	expected := s.computeStateHash()
	s.loadCheckpoint(s.checkpoint)
	for index := s.checkpoint.logLength; index < len(s.log); index++ {
		s.applyEntry(index)
	}
	if s.computeStateHash() != expected {
		s.failf("site %d has a different state after replaying its log", s.id)
	}
	s.checkpoint = s.createCheckpoint()
}

// injectRetirement retires the site while it is destroyed, cut off or healthy.
func (s *site) injectRetirement() {
	others := slices.DeleteFunc(s.listTrustedSites(), func(other *site) bool { return other == s })
	if s.retiring || len(others) == 0 {
		return
	}
	s.retiring = true
	s.countEvent("retirement", "site", s.id)
	switch s.random.IntN(3) {
	case 0:
		s.destroy()
	case 1:
		s.scheduleEvent(s.drawDuration(faultDuration/2), s.isolateSite(s))
	}
	for range 2 { // Two administrators, who may name different heirs.
		s.submitAdminMutation(func() *pb.Mutation { return newRetireSite(s, drawElement(s.simulation, s.listSurvivors())) })
	}
}

func newRetireSite(retired, heir *site) *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_RetireSite{RetireSite: &pb.RetireSite{Site: uint32(retired.id), Heir: uint32(heir.id)}}}
}

func (s *site) destroy() {
	s.stopLeaders()
	s.destroyed, s.retiring = true, true
}

// submitAdminMutation submits a mutation at random survivors until it succeeds.
func (s *simulation) submitAdminMutation(newMutation func() *pb.Mutation) {
	s.activeCount++
	s.scheduleEvent(s.drawDuration(time.Second), func() {
		s.activeCount--
		mutation, chosen := newMutation(), drawElement(s, s.listSurvivors())
		chosen.submitMutation(mutation, func(_ *pb.MutationResult, err error) {
			s.logEvent("response", "mutation", mutation, "error", err)
			// A later retirement of the site that committed it can still void it, so it is repeated while faults last.
			if err != nil {
				s.submitAdminMutation(newMutation)
			} else if !s.faultsStopped {
				s.scheduleEvent(5*time.Second, func() { s.submitAdminMutation(newMutation) })
			}
		})
	})
}

func (s *simulation) addSite() *site {
	added := s.createSite()
	s.countEvent("new site", "site", added.id)
	added.electLeader()
	added.startCollector()
	s.submitAdminMutation(func() *pb.Mutation {
		return &pb.Mutation{Operation: &pb.Mutation_AddSite{AddSite: &pb.AddSite{Site: uint32(added.id), Name: added.getName()}}}
	})
	return added
}

// injectRestore takes a backup now and restores it later.
func (s *site) injectRestore() {
	backup, position := s.createCheckpoint(), s.getStatus().Vector.Get(s.id)
	s.scheduleEvent(s.drawDuration(drawElement(s.simulation, []time.Duration{2 * time.Second, faultDuration / 2})), func() {
		// An unannounced restore is repairable only if no peer can accept the branch that it starts.
		couldForkPeers := slices.ContainsFunc(s.sites, func(peer *site) bool { return peer.getStatus().Vector.Get(s.id) <= position })
		s.restoreBackup(backup, couldForkPeers || s.drawChance(0.5))
	})
}

// restoreBackup also erases the site's volumes.
func (s *site) restoreBackup(backup checkpoint, announced bool) {
	s.countEvent("restore", "site", s.id, "announced", announced)
	s.stopLeaders()
	s.loadCheckpoint(backup)
	s.offlineActions = nil
	s.log, s.term, s.restored, s.outdated = s.log[:backup.logLength], backup.term, true, true
	maps.DeleteFunc(s.copies, func(key copyKey, _ *pb.ChunkStamp) bool { return key.location == s.id.Location() })
	if announced {
		s.commitCommand(&pb.Command{Step: &pb.Command_Recovery{Recovery: &pb.RecoveryCommand{Recovering: true}}})
	}
	s.electLeader()
}
