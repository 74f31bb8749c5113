package volume

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestBucketSlotsFollowTheCapacityOfTheService(t *testing.T) {
	for serviceTime, expectedCount := range map[time.Duration]int{time.Millisecond: maxBucketUploadCount, targetSlotDuration / 20: 20} {
		synctest.Test(t, func(t *testing.T) {
			slots, server, chunk := newAdaptiveSlots(maxBucketUploadCount), make(chan struct{}, 1), core.NewChunk(0, []byte("small"))
			var requests sync.WaitGroup
			for range 2000 {
				requests.Go(func() {
					release, err := slots.acquireSlot(t.Context(), classRepair, chunk)
					assert.NoError(t, err)
					defer release()
					server <- struct{}{}
					time.Sleep(serviceTime)
					<-server
				})
			}
			requests.Wait()
			require.InEpsilon(t, expectedCount, slots.count, 0.75)
		})
	}
}
