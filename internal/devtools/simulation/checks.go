package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// history is what an observer of all clients and sites has seen.
type history struct {
	requests          map[uint64]*request   // By sequence.
	saves             map[uint64]*save      // By version ID.
	records           map[string]*pb.Record // By hash; includes those that were lost with a site.
	acknowledgedLines map[core.InodeID][]string
	versionSaves      map[versionKey]*save // Nil for a version that no pending save committed.
}

type versionKey struct{ inode, number uint64 }

type request struct {
	mutation   *pb.Mutation
	seenVector core.Vector  // What the client's site had applied when the client sent it.
	executions []*pb.Record // The records that completed it.
	succeeded  bool
	// isUnprotected lasts from an acknowledgement in offline mode until the mode ends.
	isUnprotected bool
}

func newHistory() history {
	return history{saves: map[uint64]*save{}, requests: map[uint64]*request{}, records: map[string]*pb.Record{}, acknowledgedLines: map[core.InodeID][]string{},
		versionSaves: map[versionKey]*save{}}
}

// checkEmittedRecord checks causality and loans as a record is emitted.
func (s *simulation) checkEmittedRecord(record *pb.Record) {
	s.countEvent("record", "site", record.GetSite(), "position", record.GetPosition(), "dependencies", record.GetDependencies(), "effects", record.GetEffects())
	s.records[string(record.GetHash())] = record
	for _, effect := range record.GetEffects() {
		if effect.GetSetOwner().GetHome() != 0 {
			s.counts["loan"]++
			if !s.isUpgraded && slices.Contains(s.fixtures, core.InodeID(effect.GetInode())) {
				s.failf("site %d lent directory %d, which is never empty", record.GetSite(), effect.GetInode())
			}
		}
		if version := effect.GetAddVersion().GetVersion(); version != nil {
			s.versionSaves[versionKey{effect.GetInode(), version.GetNumber()}] = s.saves[version.GetId()]
		}
		tracked := s.requests[effect.GetCompleteRequest().GetId().GetSequence()]
		if committed := s.saves[effect.GetAddVersion().GetVersion().GetId()]; committed != nil {
			completion := record.GetEffects()[len(record.GetEffects())-1].GetCompleteRequest()
			tracked, committed.seenVector = &committed.request, committed.seenVectors[completion.GetId().GetSequence()]
			s.checkReplacedVersion(committed, versionKey{effect.GetInode(), effect.GetAddVersion().GetVersion().GetNumber()})
			if committed.seenVector == nil {
				s.failf("the save %v was committed by request %v, which its client never sent", committed.state, completion.GetId())
			}
		}
		if tracked != nil {
			tracked.executions = append(tracked.executions, record)
			if !core.Vector(record.GetDependencies()).Covers(tracked.seenVector) {
				s.failf("the record of %v has dependencies %v, but its client had seen %v", tracked.mutation, record.GetDependencies(), tracked.seenVector)
			}
		}
	}
}

// checkReplacedVersion checks that a failed save, which has committed version, replaces none that began after its failure.
func (s *simulation) checkReplacedVersion(committed *save, version versionKey) {
	replaced := s.versionSaves[versionKey{version.inode, version.number - 1}]
	isOverwrite := committed.state.GetCommit().GetMode() == pb.CommitMode_COMMIT_MODE_REPLACE
	if isOverwrite && committed.waitEndTime != 0 && replaced != nil && replaced.startTime > committed.waitEndTime && !s.hasLostSite() {
		s.failf("the failed save %v replaced the later save %v", committed.state, replaced.state)
	}
}

// hasLostSite reports whether a stream may have forked, so that a version number may have been used twice.
func (s *simulation) hasLostSite() bool { return slices.ContainsFunc(s.sites, (*site).hasLostState) }

// checkSuccessfulRequest checks that the client's site, and for a durable request a second one, has applied the request.
func (s *site) checkSuccessfulRequest(tracked *request) {
	tracked.succeeded = true
	s.counts["successful request"]++
	hasApplied := func(holder *site) bool {
		vector := holder.getStatus().Vector
		return holder.outdated || slices.ContainsFunc(tracked.executions, func(record *pb.Record) bool {
			return vector.Get(core.SiteID(record.GetSite())) >= record.GetPosition()
		})
	}
	if !hasApplied(s) {
		s.failf("%v succeeded before site %d applied it", tracked.mutation, s.id)
	}
	tracked.isUnprotected = s.isOffline()
	s.runOnceProtected(tracked, func() {
		tracked.isUnprotected = false
		hasSecondSite := slices.ContainsFunc(s.sites, func(other *site) bool { return other != s && hasApplied(other) })
		wasPeer := func(peer *pb.SiteInfo) bool {
			return peer.GetId() != uint32(s.id) && !peer.GetRetired() && !s.wasAddedAfter(peer, tracked)
		}
		if tracked.mutation.GetDurable() && !hasSecondSite && !slices.ContainsFunc(tracked.executions, s.bucket.hasRecord) && slices.ContainsFunc(s.getStatus().Sites, wasPeer) {
			s.failf("%v succeeded before a second site applied it", tracked.mutation)
		}
	})
}

// wasAddedAfter reports whether the addition of peer depends on the last execution of tracked.
func (s *simulation) wasAddedAfter(peer *pb.SiteInfo, tracked *request) bool {
	for _, record := range s.records {
		if len(tracked.executions) > 0 && slices.ContainsFunc(record.GetEffects(), func(effect *pb.Effect) bool { return effect.GetAddSite().GetSite() == peer.GetId() }) {
			execution := tracked.executions[len(tracked.executions)-1]
			if core.Vector(record.GetDependencies()).Get(core.SiteID(execution.GetSite())) >= execution.GetPosition() {
				return true
			}
		}
	}
	return false
}

func (s *site) hasLostState() bool { return s.retiring || s.restored }

// exceedsFaultTolerance reports whether more than one site has been lost, so that durable changes may be too.
func (s *simulation) exceedsFaultTolerance() bool { return len(s.sites)-len(s.listSurvivors()) > 1 }

// checkLog checks that the log in directory has each of expectedLines, and no line twice.
func (s *site) checkLog(directory core.InodeID, expectedLines []string) {
	lineCounts := map[string]int{}
	for _, chunk := range s.findInode(newLink(directory, logName)).GetVersion().GetChunks() {
		for line := range strings.Lines(string(chunk.GetInlineData())) {
			lineCounts[line]++
			if lineCounts[line] > 1 {
				s.failf("the log in directory %d at site %d has line %q twice", directory, s.id, line)
			}
		}
	}
	for _, line := range expectedLines {
		if lineCounts[line] == 0 && !s.exceedsFaultTolerance() {
			s.failf("the log in directory %d at site %d lacks acknowledged line %q", directory, s.id, line)
		}
	}
}

// checkTrustedSites checks what must hold at every instant.
func (s *simulation) checkTrustedSites() {
	owners, trusted := map[uint64]core.SiteID{}, s.listTrustedSites()
	for _, checked := range trusted {
		for _, inode := range checked.listInodes() {
			if core.SiteID(inode.GetOwnerSite()) != checked.id {
				continue
			}
			if other, isOwned := owners[inode.GetId()]; isOwned {
				s.failf("sites %d and %d both own inode %d", other, checked.id, inode.GetId())
			}
			owners[inode.GetId()] = checked.id
		}
	}
	if len(trusted) > 0 {
		drawElement(s, trusted).checkState()
	}
}

// checkState checks the namespace's invariants, which exclude cycles, and that every listed copy exists.
func (s *site) checkState() {
	if err := s.getView().CheckInvariants(context.Background()); err != nil {
		s.failf("site %d: %w", s.id, err)
	}
	s.checkCopies()
}

func (s *site) checkCopies() {
	view := s.getView()
	for _, inode := range s.listInodes() {
		current, retained, err := view.ListChunks(core.InodeID(inode.GetId()))
		s.checkError(err)
		for _, chunk := range slices.Concat(current, retained) {
			for location := range (core.GetLocations(chunk) | core.GetLocations(s.locatedChunks[string(chunk.GetId())])).Without(core.LocationInline).All() {
				wasErased := location.IsSite() && s.getSite(core.SiteID(location)).hasLostState()
				if s.copies[copyKey{location, string(chunk.GetId())}] != nil || wasErased {
					continue
				}
				if s.getShownLocations(core.InodeID(inode.GetId()), chunk).Contains(location) {
					s.failf("site %d references chunk %x at location %d, which has no copy", s.id, chunk.GetId(), location)
				}
				s.counts["hidden reference to a deleted copy"]++
			}
		}
	}
}

// checkFinalState waits until the survivors are idle, checks them, and returns their state hash.
func (s *simulation) checkFinalState() [32]byte {
	s.runUntil(time.Second, s.checkSettled)
	survivors := s.listSurvivors()
	hash := survivors[0].computeStateHash()
	for _, survivor := range survivors {
		if survivor.computeStateHash() != hash {
			s.failf("sites %d and %d have applied the same records but have different states", survivors[0].id, survivor.id)
		}
		for _, directory := range s.fixtures {
			survivor.checkLog(directory, s.acknowledgedLines[directory])
		}
	}
	s.checkTrustedSites()
	s.checkRequests(survivors[0].listAdoptedRecords())
	return hash
}

func (s *simulation) checkSettled() error {
	survivors := s.listSurvivors()
	expected := survivors[0].getStatus().Vector
	for _, survivor := range survivors {
		if status := survivor.getStatus(); !survivor.isServing() || !status.StableVector.Covers(expected) || !expected.Covers(status.Vector) {
			return fmt.Errorf("site %d has status %+v, expected applied and stable vector %v", survivor.id, status, expected)
		}
		if err := survivor.checkNoLeftovers(); err != nil {
			return fmt.Errorf("site %d: %w", survivor.id, err)
		}
	}
	if s.activeCount > 0 {
		return fmt.Errorf("%d operations have not finished", s.activeCount)
	}
	return nil
}

// checkNoLeftovers checks that loans have ended, the stream is trimmed and all garbage is deleted.
func (s *site) checkNoLeftovers() error {
	view := s.getView()
	if borrowed, err := view.ListBorrowed(s.id); err != nil || len(borrowed) > 0 {
		return fmt.Errorf("borrowed objects %v remain (error: %w)", borrowed, err)
	}
	if position := s.getStatus().Vector.Get(s.id); position > 0 {
		if _, err := view.GetRecords(s.id, position-1, 1, 0); core.GetKind(err) != core.KindCursorExpired {
			return fmt.Errorf("record %d has not been trimmed", position)
		}
	}
	for _, stamp := range slices.Concat(s.listCopies(s.id.Location()), s.listCopies(core.LocationBucket)) {
		if _, _, err := view.FindChunk(core.ChunkID(stamp.GetId())); err != nil {
			return fmt.Errorf("a copy with lease %d remains: %w", stamp.GetLease(), err)
		}
	}
	return nil
}

// listAdoptedRecords follows the hash chain of each stream back from this site's head.
func (s *site) listAdoptedRecords() map[*pb.Record]bool {
	adopted := map[*pb.Record]bool{}
	for stream, position := range s.getStatus().Vector {
		hash, err := s.getView().GetRecordHash(core.SiteID(stream), position)
		s.checkError(err)
		for record := s.records[string(hash)]; record != nil; record = s.records[string(record.GetPreviousHash())] {
			adopted[record] = true
		}
	}
	return adopted
}

// checkRequests checks that each request and each save took effect at most once: once if it succeeded, and never while it was rejected.
func (s *simulation) checkRequests(adopted map[*pb.Record]bool) {
	requests := maps.Clone(s.requests)
	for _, versionID := range slices.Sorted(maps.Keys(s.saves)) {
		checked := s.saves[versionID]
		requests[versionID] = &checked.request
		checked.recordContradictions()
		if slices.ContainsFunc(checked.contradictions, func(record *pb.Record) bool { return adopted[record] }) {
			s.failf("the save %v was rejected, but took effect", checked.state)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		tracked := requests[id]
		executionCount := len(slices.DeleteFunc(tracked.executions, func(record *pb.Record) bool { return !adopted[record] }))
		mayBeLost := s.getSite(core.SiteID(tracked.mutation.GetOrigin())).hasLostState() && (!tracked.mutation.GetDurable() || tracked.isUnprotected || s.exceedsFaultTolerance())
		if executionCount > 1 || executionCount == 0 && tracked.succeeded && !mayBeLost {
			s.failf("%v (succeeded: %t) took effect %d times", tracked.mutation, tracked.succeeded, executionCount)
		}
	}
}
