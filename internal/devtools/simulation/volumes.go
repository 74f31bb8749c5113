package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// copyKey identifies the durable copy of a chunk at one location.
type copyKey struct {
	location core.Location
	chunk    string
}

// changeLocations copies a chunk of file to this site, or gives up one of its locations.
func (s *site) changeLocations(file *pb.Inode) {
	if len(file.GetVersion().GetChunks()) == 0 {
		return
	}
	chunk := drawElement(s.simulation, file.GetVersion().GetChunks())
	locations, stamp := core.GetLocations(chunk), &pb.ChunkStamp{Id: chunk.GetId(), Generation: chunk.GetGeneration()}
	changes := []*pb.LocationChange{{Inode: file.GetId(), Location: uint32(s.id), Chunks: []*pb.ChunkStamp{stamp}}}
	if !locations.Contains(s.id.Location()) {
		s.copies[copyKey{s.id.Location(), string(chunk.GetId())}] = stamp
		s.submitMutation(&pb.Mutation{Operation: &pb.Mutation_AddLocations{AddLocations: &pb.AddLocations{Changes: changes}}}, ignoreOutcome)
		return
	}
	changes[0].Location = uint32(drawElement(s.simulation, slices.Collect(locations.All())))
	for location := range locations.All() {
		if s.copies[copyKey{location, string(chunk.GetId())}] != nil {
			changes[0].ConfirmedLocations |= uint64(core.NewLocationSet(location))
		}
	}
	s.submitMutation(&pb.Mutation{Operation: &pb.Mutation_DropLocations{DropLocations: &pb.DropLocations{Changes: changes}}}, ignoreOutcome)
}

// startCollector carries out the namespace's decisions to expire versions and delete copies.
func (s *site) startCollector() {
	s.scheduleRepeatedly(2*time.Second, func() bool {
		if s.leader != nil && s.isServing() {
			s.expireVersions()
			s.expireSaveOutcomes()
			if !s.isUnconfirmed {
				s.drainDeletionQueue()
				s.deleteOrphans(drawElement(s.simulation, []core.Location{s.id.Location(), core.LocationBucket}))
			}
		}
		return !s.destroyed
	})
}

func (s *site) expireVersions() {
	expiries, err := s.getView().ListExpiries(namespace.Expiry{}, s.leader.GetTime().UnixNano(), core.MaxListCount)
	s.checkError(err)
	expire := &pb.ExpireVersions{}
	for _, expiry := range expiries {
		if expiry.Owner == s.id {
			expire.Versions = append(expire.Versions, &pb.Pin{Inode: uint64(expiry.Inode), VersionNumber: expiry.VersionNumber})
		}
	}
	if len(expire.Versions) > 0 {
		s.submitMutation(&pb.Mutation{Operation: &pb.Mutation_ExpireVersions{ExpireVersions: expire}}, ignoreOutcome)
	}
}

// saveOutcomeRetention makes some outcomes expire before their saves are retried.
const saveOutcomeRetention = faultDuration / 2

func (s *site) expireSaveOutcomes() {
	expire := &pb.ExpireSaveOutcomes{BeforeTime: s.leader.GetTime().Add(-saveOutcomeRetention).UnixNano()}
	isDue, err := s.getView().HasSaveOutcomeBefore(expire.GetBeforeTime())
	s.checkError(err)
	if isDue && !s.workloadStopped {
		s.submitMutation(&pb.Mutation{Operation: &pb.Mutation_ExpireSaveOutcomes{ExpireSaveOutcomes: expire}}, ignoreOutcome)
	}
}

func (s *site) drainDeletionQueue() {
	deletions, err := s.getView().ListExecutableDeletions(s.id, 0, core.MaxListCount)
	s.checkError(err)
	if len(deletions) == 0 {
		return
	}
	for _, deletion := range deletions {
		if deletion.FromVolumes {
			s.executeDeletion(s.id.Location(), deletion.Chunk)
		}
		if deletion.FromBucket {
			s.executeDeletion(core.LocationBucket, deletion.Chunk)
		}
	}
	acknowledge := &pb.AcknowledgeDeletions{TrimThrough: deletions[len(deletions)-1].Sequence}
	s.submitMutation(&pb.Mutation{Operation: &pb.Mutation_AcknowledgeDeletions{AcknowledgeDeletions: acknowledge}}, ignoreOutcome)
}

func (s *site) executeDeletion(location core.Location, deletion *pb.ChunkDeletion) {
	key := copyKey{location, string(deletion.GetId())}
	if stamp := s.copies[key]; stamp != nil && (deletion.GetBelowGeneration() == 0 || stamp.GetGeneration() < deletion.GetBelowGeneration()) {
		s.deleteCopy(key, "queued deletion")
	}
}

func (s *simulation) listCopies(location core.Location) []*pb.ChunkStamp {
	var stamps []*pb.ChunkStamp
	for key, stamp := range s.copies {
		if key.location == location {
			stamps = append(stamps, stamp)
		}
	}
	slices.SortFunc(stamps, func(a, b *pb.ChunkStamp) int { return bytes.Compare(a.GetId(), b.GetId()) })
	return stamps
}

func (s *site) deleteOrphans(location core.Location) {
	stamps := s.listCopies(location)
	statuses, err := s.getView().CheckChunks(location, stamps)
	s.checkError(err)
	for index, chunkStatus := range statuses {
		if chunkStatus == pb.ChunkStatus_CHUNK_STATUS_GARBAGE {
			s.deleteCopy(copyKey{location, string(stamps[index].GetId())}, "orphan deletion")
		}
	}
}

// deleteCopy checks that no site lists the copy, and that no client has opened a version that does.
func (s *site) deleteCopy(key copyKey, reason string) {
	s.countEvent(reason, "site", s.id, "location", key.location, "chunk", core.ChunkID([]byte(key.chunk)))
	delete(s.copies, key)
	namesCopy := func(chunk *pb.Chunk) bool {
		return string(chunk.GetId()) == key.chunk && core.GetLocations(chunk).Contains(key.location)
	}
	// The pins of an excluded site hold back nothing, but a client that has a chunk's inline bytes needs no copy.
	pinsCopy := func(chunk *pb.Chunk) bool {
		return namesCopy(chunk) && (s.exclusionTimeout == 0 || len(chunk.GetInlineData()) == 0)
	}
	for _, other := range s.listTrustedSites() {
		if chunk, inode, err := other.getView().FindChunk(core.ChunkID([]byte(key.chunk))); err == nil && other.getShownLocations(inode, chunk).Contains(key.location) {
			s.failf("%s by site %d of chunk %x at location %d, which site %d references", reason, s.id, key.chunk, key.location, other.id)
		}
		for _, reader := range other.clients {
			if _, err := other.getView().GetLease(core.LeaseID(reader.lease.GetId())); err == nil && slices.ContainsFunc(reader.pinned.GetVersion().GetChunks(), pinsCopy) {
				s.failf("%s by site %d of chunk %x at location %d, which a client of site %d has pinned", reason, s.id, key.chunk, key.location, other.id)
			}
		}
	}
}
