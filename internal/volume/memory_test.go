package volume

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core/machine"
)

func TestLinkMemoryFollowsLinksVolumesAndMachine(t *testing.T) {
	const gigabit = 125_000_000
	for _, test := range []struct {
		bandwidth               config.Rate
		volumeCount             int
		machineMemory, expected int64
	}{
		{gigabit, 2, 256 << 30, minLinkMemory},
		{10 * gigabit, 2, 256 << 30, 625_000_000},
		{10 * gigabit, 100, 256 << 30, minLinkMemory},
		{100 * gigabit, 2, 32 << 30, 1 << 30},
		{100 * gigabit, 2, 1 << 30, minLinkMemory},
	} {
		volumes := slices.Repeat([]config.Node{{Role: config.RoleVolume}}, test.volumeCount)
		cluster := &config.Cluster{Bandwidth: test.bandwidth, Sites: []config.Site{{ID: 1, Name: "lon", Nodes: volumes}, {ID: 2, Name: "van"}, {ID: 3, Name: "mum"}}}
		require.Equal(t, test.expected, computeLinkMemory(cluster, 1, test.machineMemory), "%+v", test)
	}
	require.Greater(t, machine.ReadMemorySize(), int64(minLinkMemory))
}
