package simulation

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestMoveBorrowsItsTreeWhileAnAncestorsOwnerIsLost(t *testing.T) {
	s := newScenario(t)
	take, comp := s.lon.makeDirectory(s.lon.directory, "take"), s.lon.makeDirectory(s.van.directory, "comp")
	s.runFor(roundTrip)
	var frames core.InodeID
	for index := range 100 {
		frames = s.mum.makeDirectory(take, fmt.Sprint("frames", index))
	}
	s.isolateSite(s.van.site)
	s.lon.requireSuccess(newRename(newLink(s.lon.directory, "take"), newLink(comp, "take")))
	s.runFor(time.Second)
	require.Equal(t, s.mum.id, s.mum.getOwner(frames))
}

func TestSitesThatAreCutOffCannotMoveTheirTreesIntoEachOther(t *testing.T) {
	s := newScenario(t)
	lonTree, vanTree := s.lon.makeDirectory(s.lon.directory, "tree"), s.van.makeDirectory(s.van.directory, "tree")
	s.runFor(roundTrip)
	lonPart, vanPart := s.lon.makeDirectory(vanTree, "part"), s.van.makeDirectory(lonTree, "part")
	s.cutLinksWhere(func(path link) bool { return path.from%2 != path.to%2 })
	s.lon.requireFailure(core.KindUnreachable, newRename(newLink(s.lon.directory, "tree"), newLink(lonPart, "tree")))
	s.van.requireFailure(core.KindUnreachable, newRename(newLink(s.van.directory, "tree"), newLink(vanPart, "tree")))
}

// TestTreeLoanSeeds runs the random workload, whose checks exclude cycles, on both sides of a long partition.
func TestTreeLoanSeeds(t *testing.T) {
	runSeeds(t, func(seed uint64, logger *slog.Logger) (Summary, error) {
		s := newSimulation(seed, 4, logger)
		defer s.close()
		s.createFixtures()
		for range 40 {
			creator := drawElement(s, s.sites).clients[0]
			_, _ = creator.executeRequest(creator.newMakeDirectory(creator.drawLink())) // The name may exist.
		}
		lastSite := core.SiteID(1 + s.random.IntN(3))
		heal := s.cutLinksWhere(func(path link) bool { return path.from <= lastSite != (path.to <= lastSite) })
		s.runFor(outageDuration)
		s.startWorkload()
		s.runFor(faultDuration / 2)
		heal()
		s.runFor(5 * time.Second)
		s.stopFaults()
		s.workloadStopped = true
		s.checkFinalState()
		return Summary{Counts: s.counts}, s.violation
	})
}
