package faultrun

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
)

func TestScheduleDependsOnlyOnItsSeedAndHasEveryKind(t *testing.T) {
	describeSchedule := func(seed uint64) (descriptions []string) {
		schedule := newSchedule(Options{Cluster: devcluster.Options{Topology: devcluster.NewSixSiteTopology()}, Seed: seed, FaultCount: 500})
		kinds, destroyedSites := map[string]bool{}, map[string]bool{}
		for sequences := schedule.planRound(); sequences != nil; sequences = schedule.planRound() {
			for _, fault := range slices.Concat(sequences...) {
				require.False(t, destroyedSites[fault.site], "%s at the destroyed site %s", fault.kind.name, fault.site)
				kinds[fault.kind.name], destroyedSites[fault.site] = true, fault.newSite != ""
				descriptions = append(descriptions, fmt.Sprint(fault.kind.name, fault.site, fault.otherSite, fault.choice, fault.duration))
			}
		}
		require.ElementsMatch(t, ListKinds(), slices.Collect(maps.Keys(kinds)))
		require.Len(t, descriptions, 500)
		return descriptions
	}
	first := describeSchedule(1)
	require.Equal(t, first, describeSchedule(1))
	require.NotEqual(t, first, describeSchedule(2))
}
