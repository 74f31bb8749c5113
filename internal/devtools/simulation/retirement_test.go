package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRetirementWaitsForANewSiteThatTheCoordinatorDoesNotKnow(t *testing.T) {
	s := newScenario(t)
	s.lon.requireAdministration(&pb.Mutation{Operation: &pb.Mutation_SetOwner{SetOwner: &pb.SetOwner{Inodes: []uint64{1}, Site: uint32(s.van.id)}}})
	s.runFor(time.Second)
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		return envelope.GetSegment() != nil && path.to == s.lon.id
	}
	added := s.createSite()
	added.electLeader()
	added.startCollector()
	s.van.requireAdministration(&pb.Mutation{Operation: &pb.Mutation_AddSite{AddSite: &pb.AddSite{Site: uint32(added.id), Name: added.getName()}}})
	s.runFor(5 * time.Second)
	require.False(t, added.isServing(), "lon has not applied the addition")

	lostSites := []actor{s.van, s.mum, s.syd}
	retire := func(lost actor) error {
		_, err := s.lon.executeMutation(&pb.Mutation{Operation: &pb.Mutation_RetireSite{RetireSite: &pb.RetireSite{Site: uint32(lost.id), Heir: uint32(s.lon.id)}}})
		return err
	}
	for _, lost := range lostSites {
		lost.retiring = true
		s.isolateSite(lost.site)
	}
	for _, lost := range lostSites {
		require.Error(t, retire(lost))
	}
	s.dropsMessage = nil
	for _, lost := range lostSites {
		require.NoError(t, retire(lost))
	}
	require.Len(t, s.lon.getStatus().Sites, 5)
	s.runFor(30 * time.Second)
	require.True(t, added.isServing())
}
