package simulation

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// TestArchiveSeeds leaves chunks only in the bucket, while the workload recalls, reuses and releases them.
// The checks of every run require that no listed or pinned copy is deleted.
func TestArchiveSeeds(t *testing.T) { runSeeds(t, runArchiveSeed) }

func TestArchiveWorkloadLeavesChunksOnlyInTheBucket(t *testing.T) {
	t.Parallel()
	summary, err := runArchiveSeed(1, newLogger(t))
	require.NoError(t, err)
	require.Positive(t, summary.Counts["archived chunk"])
}

func runArchiveSeed(seed uint64, logger *slog.Logger) (Summary, error) {
	return runSeedFaults(seed, logger, func(s *simulation) {
		s.startArchiveWorkload()
		if seed%11 < 3 { // The other choices use the remainders by 2 to 7.
			s.startSnapshotWorkload()
		}
		if seed%13 < 4 {
			s.startExclusionFaults()
			s.runFor(s.exclusionTimeout + faultDuration/3)
		}
		s.startFaults()
		if seed%3 == 0 {
			s.startOfflineFaults()
		}
	})
}

func (s *simulation) startArchiveWorkload() {
	source := policySource + "  - {match: '/**', place_on: bucket, evict_origin: true}\n"
	_, err := s.sites[0].executeMutation(&pb.Mutation{Operation: &pb.Mutation_ApplyPolicy{ApplyPolicy: &pb.ApplyPolicy{Source: []byte(source)}}})
	s.checkError(err)
	s.scheduleRepeatedly(500*time.Millisecond, func() bool {
		if chosen := drawElement(s, s.sites); chosen.leader != nil && chosen.isServing() && !s.workloadStopped {
			chosen.archiveChunks()
		}
		return !s.workloadStopped
	})
}

// archiveChunks verifies the bucket's copies of the files that the site owns, and submits their archival up to a second later.
func (s *site) archiveChunks() {
	request, view := &pb.DropLocations{}, s.getView()
	for _, inode := range s.listInodes() {
		current, retained, err := view.ListChunks(core.InodeID(inode.GetId()))
		s.checkError(err)
		change := &pb.LocationChange{
			Inode: inode.GetId(), Location: uint32(core.LocationBucket), ConfirmedLocations: uint64(core.NewLocationSet(core.LocationBucket)), Archives: true,
		}
		for _, chunk := range slices.Concat(current, retained) {
			if chunk.GetArchived() {
				s.counts["archived chunk"]++
			} else if s.copies[copyKey{core.LocationBucket, string(chunk.GetId())}] != nil {
				change.Chunks = append(change.Chunks, &pb.ChunkStamp{Id: chunk.GetId(), Generation: chunk.GetGeneration()})
			}
		}
		if len(change.Chunks) > 0 && core.SiteID(inode.GetOwnerSite()) == s.id {
			request.Changes = append(request.Changes, change)
		}
	}
	s.scheduleEvent(s.drawDuration(time.Second), func() {
		if len(request.Changes) > 0 && s.leader != nil && s.isServing() {
			s.submitMutation(&pb.Mutation{Operation: &pb.Mutation_DropLocations{DropLocations: request}}, ignoreOutcome)
		}
	})
}
