package peers

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
)

func TestAddedVolumeTakesOnlyItsShareOfChunks(t *testing.T) {
	const keyCount = 10_000
	cluster := transporttest.NewCluster(t, transporttest.Options{VolumeCount: 8})
	directory := NewDirectory(cluster.NewEndpoint("lon-mount"), 1)
	listPrimaries := func() (names []string) {
		for key := range keyCount {
			names = append(names, directory.Rank(1, []byte(strconv.Itoa(key)))[0].Node.Name)
		}
		return names
	}
	before := listPrimaries()
	cluster.Update(func(edited *config.Cluster) {
		site := &edited.Sites[0]
		for index := range site.Nodes {
			site.Nodes[index].Capacity = 1 << 40
		}
		added := cluster.NewNode(1, config.RoleVolume, "added")
		added.Capacity = 2 << 40
		site.Nodes = append(site.Nodes, added)
	})
	movedCount := 0
	for key, name := range listPrimaries() {
		if name != before[key] {
			require.Equal(t, "added", name)
			movedCount++
		}
	}
	require.InEpsilon(t, keyCount*2/10, movedCount, 0.1)
}

func TestHoldersAreTheFirstRankedVolumesOfDifferentMachines(t *testing.T) {
	cluster := transporttest.NewCluster(t, transporttest.Options{VolumeCount: 9})
	cluster.Update(func(edited *config.Cluster) {
		for index := range edited.Sites[0].Nodes {
			edited.Sites[0].Nodes[index].Machine = "machine-" + strconv.Itoa(index%3)
		}
	})
	directory := NewDirectory(cluster.NewEndpoint("lon-mount"), 1)
	for index := range 100 {
		key := []byte(strconv.Itoa(index))
		ranked := directory.Rank(1, key)
		second := slices.IndexFunc(ranked, func(peer *Peer) bool { return peer.Node.Machine != ranked[0].Node.Machine })
		require.Equal(t, []*Peer{ranked[0], ranked[second]}, directory.NewPlacer(directory.IsInactive).SelectHolders(key, stripe.Layout{}))
	}
}
