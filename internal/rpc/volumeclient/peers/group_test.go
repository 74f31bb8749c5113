package peers

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestChunksOfAGroupShareHoldersAndSpares(t *testing.T) {
	directory := newMachineDirectory(t, 12, 2)
	layout, placer := directory.GetLayout(), directory.NewPlacer(directory.IsInactive)
	for range 50 {
		id := core.NewChunkID()
		other := core.NewChunkIDInGroup(id.GetGroup())
		group := placer.SelectGroup(id[:], layout)
		require.Equal(t, group.Holders, placer.SelectHolders(other[:], layout))
		require.NotEqual(t, group.Holders, placer.WithoutGroups().SelectHolders(id[:], layout))
		require.Same(t, group.Holders[0], directory.Rank(1, other[:])[0])
		for index, holder := range group.Holders {
			spares := group.ListSpares(index)
			require.Equal(t, spares, placer.SelectGroup(other[:], layout).ListSpares(index))
			require.Len(t, spares, 3, "the holder's neighbor, and the two machines without a holder")
			require.Equal(t, holder.Node.Machine, spares[0].Node.Machine)
			require.Len(t, SelectMachines(slices.Concat(group.Holders, spares[1:])), 12)
			require.Equal(t, spares, placer.Without(group.Holders[(index+1)%len(group.Holders)]).SelectGroup(id[:], layout).ListSpares(index))
		}
	}
}

func TestDrawnGroupsAvoidALaggingVolume(t *testing.T) {
	directory := newMachineDirectory(t, 20, 1)
	layout, placer, lagging := directory.GetLayout(), directory.NewPlacer(directory.IsInactive), directory.List(1)[3]
	directory.AdoptLagReport(1, []string{lagging.Node.Name})
	hitCount := 0
	for range 200 {
		if id := placer.DrawChunkID(layout); slices.Contains(placer.SelectHolders(id[:], layout), lagging) {
			hitCount++
		}
	}
	require.Less(t, hitCount, 20, "half of all groups have it, and 1 in 256 searches finds only such groups")
	require.Same(t, lagging, AvoidLagging(directory.List(1))[19])
	require.Equal(t, []string{lagging.Node.Name}, directory.BuildLagReport())
	directory.AdoptLagReport(1, nil)
	require.False(t, lagging.IsLagging())
}

func TestPeerLagsAfterLateAnswersUntilItIsPunctualOrUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tolerance Tolerance
		peer := NewMonitor("volume", 0, nil)
		recordAnswers := func(isLate bool, count int) {
			for range count {
				tolerance.RecordAnswer(peer, isLate)
			}
		}
		recordAnswers(true, 1)
		require.False(t, peer.IsLagging())
		recordAnswers(true, 100)
		require.True(t, peer.IsLagging())
		require.Less(t, tolerance.GetLateDuration(0), 2*minLateness, "a lagging peer does not raise the limit")
		recordAnswers(false, 10)
		require.False(t, peer.IsLagging())
		recordAnswers(true, 10)
		time.Sleep(scoreHalfLife + time.Second)
		require.False(t, peer.IsLagging())
	})
}

func TestToleranceRisesUntilFewAnswersAreLateAndFallsAfterTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tolerance Tolerance
		lateCount := 0
		for index := range 20_000 {
			isLate := time.Duration(index*7919%400)*time.Millisecond > tolerance.GetLateDuration(0)
			tolerance.RecordAnswer(NewMonitor("volume", 0, nil), isLate)
			if isLate {
				lateCount++
			}
		}
		require.Less(t, lateCount, 400, "seven in eight answers take longer than minLateness")
		time.Sleep(5 * excessHalfLife)
		require.Less(t, tolerance.GetLateDuration(0), 3*minLateness/2)
	})
}
