package simulation

import (
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// backlogPageSize is small, so that faults strike during a drain.
const backlogPageSize = 3

func newBeginOfflineMode() *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_BeginOfflineMode{BeginOfflineMode: &pb.BeginOfflineMode{}}}
}

func (s *site) isOffline() bool { return s.getStatus().Offline != nil }

// startOfflineFaults cuts off sites whose administrators then begin offline mode.
func (s *simulation) startOfflineFaults() {
	s.scheduleRepeatedly(faultDuration/4, func() bool {
		if !s.faultsStopped {
			victim := drawElement(s, s.sites)
			s.scheduleEvent(2*time.Second+s.drawDuration(faultDuration/2), s.isolateSite(victim))
			s.scheduleEvent(2*time.Second, func() { victim.submitMutation(newBeginOfflineMode(), ignoreOutcome) })
			victim.startBacklogDrainer()
		}
		return !s.faultsStopped
	})
}

// startBacklogDrainer models placement.BacklogDrainer, with copies that fail at random.
func (s *site) startBacklogDrainer() {
	s.scheduleRepeatedly(time.Second, func() bool {
		if s.leader != nil && s.isServing() {
			s.drainBacklog(func(namespace.BacklogEntry) bool { return s.drawChance(0.7) })
		}
		return !s.destroyed
	})
}

// drainBacklog copies the selected chunks of the first page. It removes a file that has lost its bytes, as an administrator would.
func (s *site) drainBacklog(isSelected func(namespace.BacklogEntry) bool) {
	page, err := s.getView().ListBacklog(nil, backlogPageSize)
	s.checkError(err)
	request := &pb.AddDeferredCopies{}
	for _, entry := range page {
		id := entry.GetChunk().GetId()
		deferred := &pb.DeferredCopy{Inode: entry.GetInode(), ChunkId: id}
		switch candidates := s.listReachableLocations(entry.Allowed); {
		case len(candidates) == 0 || !isSelected(entry):
			continue
		case s.copies[copyKey{s.id.Location(), string(id)}] != nil:
			location := drawElement(s.simulation, candidates)
			s.copies[copyKey{location, string(id)}], deferred.Location = &pb.ChunkStamp{Id: id, Lease: entry.GetLease()}, uint32(location)
		case entry.Path != "":
			link, err := s.getView().GetLatestLink(core.InodeID(entry.GetInode()))
			s.checkError(err)
			s.submitMutation(newRemove(link, false), func(_ *pb.MutationResult, err error) {
				if core.GetKind(err) == core.KindUnreachable && s.workloadStopped { // It has a hard link in another site's directory.
					s.saveAgain(link)
				}
			})
		}
		request.Copies = append(request.Copies, deferred)
	}
	if len(request.Copies) > 0 {
		s.submitMutation(&pb.Mutation{Operation: &pb.Mutation_AddDeferredCopies{AddDeferredCopies: request}}, ignoreOutcome)
	}
}

// saveAgain replaces the content of the file at link, under a lease of its own.
func (s *site) saveAgain(link *pb.Link) {
	s.submitMutation(newGrantLease(), func(result *pb.MutationResult, err error) {
		if err != nil {
			return
		}
		writer, file := &client{site: s, lease: result.GetLease()}, s.findInode(link)
		commit := writer.newCommit(nil, pb.CommitMode_COMMIT_MODE_REPLACE, file.GetVersion(), writer.newInlineChunk())
		commit.GetCommitFile().Inode = file.GetId()
		writer.submitRequest(commit, func(*pb.MutationResult, error) { writer.abandonLease() })
	})
}

// listReachableLocations counts the bucket as reachable if any other site is.
func (s *site) listReachableLocations(allowed core.LocationSet) []core.Location {
	var reachable core.LocationSet
	for _, other := range s.sites {
		if other != s && s.cutLinks[link{s.id, other.id}] == 0 {
			reachable = reachable.With(other.id.Location()).With(core.LocationBucket)
		}
	}
	return slices.Collect((reachable & allowed).All())
}

// runOnceProtected calls action at once, unless tracked was acknowledged in offline mode: then when the mode has ended.
func (s *site) runOnceProtected(tracked *request, action func()) {
	if tracked.isUnprotected {
		s.offlineActions = append(s.offlineActions, action)
	} else {
		action()
	}
}

// checkOfflineCommand checks the invariants of offline mode after command.
func (s *site) checkOfflineCommand(command *pb.Command, result *namespace.Result) {
	switch {
	case result.InstallBegan:
		if len(s.offlineActions) > 0 && !s.hasLostState() {
			s.failf("site %d discards changes that it acknowledged offline, without a restore", s.id)
		}
		s.offlineActions = nil
	case command.GetMutation().GetEndOfflineMode() != nil && result.Refusal == nil:
		s.countEvent("end of offline mode", "site", s.id)
		for _, action := range s.offlineActions {
			action()
		}
		s.offlineActions = nil
	case command.GetImport() != nil:
		for _, record := range result.Records {
			s.checkSecondCopies(record)
		}
	}
}

// checkSecondCopies checks that this site, which has just imported record, could read its chunks without the record's site.
func (s *site) checkSecondCopies(record *pb.Record) {
	origin := s.getSite(core.SiteID(record.GetSite()))
	if origin.restored || slices.ContainsFunc(s.sites, func(other *site) bool { return other != origin && other.hasLostState() }) {
		return // The second copy may be what was lost.
	}
	for _, effect := range record.GetEffects() {
		for _, added := range effect.GetAddVersion().GetVersion().GetChunks() {
			chunk, inode, err := s.getView().FindChunk(core.ChunkID(added.GetId()))
			if err != nil || core.GetLocations(added).SurvivesSiteLoss() || s.getShownLocations(inode, chunk) == 0 {
				continue
			}
			s.counts["import of a deferred copy"]++
			hasCopy := func(location core.Location) bool { return s.copies[copyKey{location, string(chunk.GetId())}] != nil }
			if !slices.ContainsFunc(slices.Collect(s.getShownLocations(inode, chunk).Without(origin.id.Location()).All()), hasCopy) {
				s.failf("site %d has imported chunk %x, which it can read only from site %d", s.id, chunk.GetId(), origin.id)
			}
		}
	}
}
