package collector

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/meta/namespace"
)

func TestConsumersGetEveryDeletionFromOneReadOfTheQueue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var lastSequence, readCount uint64
	tail := &queueTail{readPage: func(afterSequence uint64) (page []namespace.Deletion, _ error) {
		for sequence := afterSequence + 1; sequence <= lastSequence && len(page) < deletionPageSize; sequence++ {
			page = append(page, namespace.Deletion{Sequence: sequence})
		}
		readCount += uint64(len(page))
		return page, nil
	}}
	cursors := make([]uint64, 20)
	drainQueue := func(consumer int) {
		for cursors[consumer] < lastSequence {
			page, err := tail.getPage(cursors[consumer])
			require.NoError(t, err)
			require.NotEmpty(t, page)
			require.LessOrEqual(t, len(page), deletionPageSize)
			require.Equal(t, cursors[consumer]+1, page[0].Sequence)
			cursors[consumer] = page[len(page)-1].Sequence
			require.EqualValues(t, len(page)-1, cursors[consumer]-page[0].Sequence)
		}
	}
	for lastSequence < 3*maxTailLength { // Consumer 0 is down, and each other one misses some passes.
		lastSequence += random.Uint64N(2 * deletionPageSize)
		tail.setBounds(slices.Min(cursors), lastSequence)
		for consumer := 1; consumer < len(cursors); consumer++ {
			if random.IntN(4) > 0 || consumer == 1 {
				drainQueue(consumer)
			}
		}
		require.LessOrEqual(t, len(tail.deletions), maxTailLength)
	}
	require.Equal(t, lastSequence, readCount)
	for consumer := range cursors {
		drainQueue(consumer)
	}
	tail.setBounds(lastSequence, lastSequence)
	require.Empty(t, tail.deletions)
}
