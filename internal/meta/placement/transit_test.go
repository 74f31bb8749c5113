package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestTransitSiteKeepsOnlyCopiesThatCannotMove(t *testing.T) {
	origin, transit, distant := core.NewLocationSet(1), core.NewLocationSet(2), core.NewLocationSet(3)
	for name, test := range map[string]struct{ held, lost, excluded, placeOn, expected core.LocationSet }{
		"a copy moves on":                          {held: origin | transit, expected: origin | distant},
		"it stays while the long links are down":   {held: origin | transit, lost: distant, expected: origin | transit},
		"it stays if residency allows no other":    {held: origin | transit, excluded: distant, expected: origin | transit},
		"a rule can name the transit site":         {held: origin | transit, placeOn: transit, expected: origin | transit},
		"repair does not fill the site with files": {held: origin | distant, lost: distant, expected: origin},
	} {
		view := newTopology(1, origin|transit|distant, &pb.PlacementTopology{Lost: uint64(test.lost), Transit: uint64(transit)})
		f := &file{current: &pb.Version{Origin: 1}, objective: policy.Objective{Allowed: core.AllLocations &^ test.excluded, PlaceOn: test.placeOn}}
		require.Equal(t, test.expected, view.planChunk(f, &pb.Chunk{Locations: uint64(test.held)}, true).desired, name)
	}
}
