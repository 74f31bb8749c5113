package peers

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
)

func newMachineDirectory(t testing.TB, machineCount, volumesPerMachine int) *Directory {
	cluster := transporttest.NewCluster(t, transporttest.Options{VolumeCount: machineCount * volumesPerMachine})
	cluster.Update(func(edited *config.Cluster) {
		for index := range edited.Sites[0].Nodes {
			edited.Sites[0].Nodes[index].Machine = "machine-" + strconv.Itoa(index/volumesPerMachine)
		}
	})
	return NewDirectory(cluster.NewEndpoint("lon-mount"), 1)
}

func TestStripesSpanMachinesEvenlyAndALossMovesOnlyItsFragments(t *testing.T) {
	const keyCount = 5000
	directory := newMachineDirectory(t, 10, 3)
	layout, countByPeer := directory.GetLayout(), map[*Peer]int{}
	isLost := func(peer *Peer) bool { return peer.Node.Machine == "machine-4" }
	for index := range keyCount {
		key := []byte(strconv.Itoa(index))
		holders, remaining := directory.NewPlacer(directory.IsInactive).SelectHolders(key, layout), directory.NewPlacer(isLost).SelectHolders(key, layout)
		require.Same(t, directory.Rank(1, key)[0], holders[0])
		require.Len(t, SelectMachines(holders), 9)
		require.Len(t, SelectMachines(remaining), 9)
		require.False(t, slices.ContainsFunc(remaining, isLost))
		for position, holder := range holders {
			require.True(t, isLost(holder) || holder == remaining[position])
			countByPeer[holder]++
		}
	}
	for _, peer := range directory.List(1) {
		require.InEpsilon(t, keyCount*9/30, countByPeer[peer], 0.1)
	}
}

// BenchmarkSelectHolders also reports the fragments per stripe of 8+2 that a twelfth machine moves. The minimum is 10/12.
func BenchmarkSelectHolders(b *testing.B) {
	before, after := newMachineDirectory(b, 11, 14), newMachineDirectory(b, 12, 14)
	layout, oldPlacer, newPlacer, movedCount := after.GetLayout(), before.NewPlacer(before.IsInactive), after.NewPlacer(after.IsInactive), 0
	for index := 0; b.Loop(); index++ {
		key := []byte(strconv.Itoa(index))
		oldHolders := oldPlacer.SelectHolders(key, layout)
		for position, holder := range newPlacer.SelectHolders(key, layout) {
			if holder.Node.Name != oldHolders[position].Node.Name {
				movedCount++
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(2*b.N), "ns/op")
	b.ReportMetric(float64(movedCount)/float64(b.N), "moved/stripe")
}
