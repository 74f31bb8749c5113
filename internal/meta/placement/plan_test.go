package placement

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// TestRandomPlansConvergeSafely lets sites act in random order on random objectives and locations.
func TestRandomPlansConvergeSafely(t *testing.T) {
	existing := core.NewLocationSet(1, 2, 3, 4, core.LocationBucket)
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawSet := func() core.LocationSet { return core.LocationSet(random.Uint64()) & existing }
		drawSparseSet := func() core.LocationSet { return drawSet() & core.LocationSet(random.Uint64()) }
		objective := policy.Objective{Allowed: core.AllLocations, EvictOrigin: random.IntN(2) == 0, SiteDurability: random.IntN(4) == 0}
		if allowed := drawSet(); allowed.Len() >= core.FailureDomainCount && random.IntN(2) == 0 {
			objective.Allowed, objective.Confined = allowed, true
		}
		objective.PlaceOn = drawSparseSet() & objective.Allowed
		chunk := &pb.Chunk{Locations: uint64(cmp.Or(drawSparseSet(), inlineSet))}
		f := &file{inode: &pb.Inode{Id: seed, OwnerSite: 1}, objective: objective, current: &pb.Version{Origin: 2, Chunks: []*pb.Chunk{chunk}}}
		view := *newTopology(0, existing, nil)

		actionCount := 0
		for range 20 {
			for _, index := range random.Perm(4) {
				view.self = core.Location(index + 1)
				switch w, locations := view.planWork(f, 0), core.GetLocations(chunk); {
				case len(w.copies) > 0:
					require.True(t, objective.Allowed.Contains(view.self), "seed %d: an excluded site handled the bytes", seed)
					chunk.Locations, actionCount = uint64(locations.With(w.copies[0].location)), actionCount+1
				case len(w.drops) > 0:
					require.EqualValues(t, f.inode.GetOwnerSite(), view.self, "seed %d: a site other than the owner dropped", seed)
					require.True(t, locations.Without(w.drops[0].location).SurvivesSiteLoss(), "seed %d", seed)
					chunk.Locations, actionCount = uint64(locations.Without(w.drops[0].location)), actionCount+1
				}
			}
		}
		final := view.planChunk(f, chunk, true)
		require.Equal(t, final.desired, final.held, "seed %d", seed)
		require.Equal(t, objective.PlaceOn, final.held&objective.PlaceOn, "seed %d", seed)
		require.Zero(t, final.held&^objective.Allowed, "seed %d", seed)
		require.True(t, objective.SiteDurability || final.held.SurvivesSiteLoss(), "seed %d", seed)
		require.LessOrEqual(t, actionCount, existing.Len()+1, "seed %d: a location changed more than once", seed)
	}
}
