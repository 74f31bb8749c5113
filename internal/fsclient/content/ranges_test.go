package content

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeSetMatchesABitMask(t *testing.T) {
	getMask := func(ranges ...Range) (mask uint64) {
		for index, r := range ranges {
			require.True(t, index == 0 || ranges[index-1].End < r.Start, "ranges %v touch", ranges)
			mask |= 1<<r.End - 1<<r.Start
		}
		return mask
	}
	random := rand.New(rand.NewPCG(1, 0))
	var set RangeSet
	var expected uint64
	for range 5000 {
		start := random.Int64N(48)
		r := Range{start, start + random.Int64N(16)}
		require.Equal(t, getMask(r)&expected, getMask(set.Intersect(r)...))
		require.Equal(t, getMask(r)&^expected, getMask(set.ListGaps(r)...))
		if random.IntN(2) == 0 {
			set, expected = set.Add(r), expected|getMask(r)
		} else {
			set, expected = set.Remove(r), expected&^getMask(r)
		}
		require.Equal(t, expected, getMask(set...))
	}
}
