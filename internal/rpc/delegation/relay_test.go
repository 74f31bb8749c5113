package delegation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestLeaderCostDoesNotGrowWithHolders(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // On several processors, this test crashes the race detector itself.
	runWithFixture(t, func(t *testing.T, f *fixture) {
		holders := make([]*fixture, 1000)
		for index := range holders {
			holders[index] = f.addBusyHolder()
			holders[index].holder.AcquireGrant(frameKey)
			time.Sleep(renewalInterval / 1000)
		}
		time.Sleep(time.Second - renewalInterval)
		for _, added := range holders {
			require.True(t, added.isUsable(added.holder.AcquireGrant(frameKey)))
		}
		require.LessOrEqual(t, f.confirmationCount.Load(), int64(time.Second/relayInterval))
		f.service.Table.mutex.Lock()
		defer f.service.Table.mutex.Unlock()
		require.Equal(t, 1, f.service.Table.keyCount)
	})
}

func TestPausedHolderDelaysOnlyChangesOfItsKeys(t *testing.T) {
	runWithFixture(t, func(t *testing.T, paused *fixture) {
		running := paused.addBusyHolder()
		other := running.waitForGrant(MakeNameKey(core.RootInode, "other"))
		paused.waitForGrant(frameKey)
		paused.recallDelay.Store(int64(time.Minute))
		var isRecalled atomic.Bool
		require.True(t, paused.service.Table.RecallForMutation(newRemoval("frame"), func() { isRecalled.Store(true) }))

		require.Zero(t, running.prepareMutation(newRemoval("other")))
		require.False(t, running.isUsable(other))
		require.False(t, isRecalled.Load())

		running.holder.AcquireGrant(frameKey)
		require.Positive(t, running.prepareMutation(newRemoval("frame")), "a second change must wait for the first one's recall")
		require.True(t, isRecalled.Load())
		require.Nil(t, running.holder.AcquireGrant(frameKey))
		running.waitForGrant(frameKey)
	})
}

func TestRelayReleasesTheKeysOfEndedSessions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.waitForGrant(frameKey)
		require.False(t, f.service.Table.isEmpty())
		f.addBusyHolder()
		time.Sleep(idleTimeout + time.Second)
		require.True(t, f.service.Table.isEmpty())
	})
}

// Holders cache versions of a few names while those change, and while holders stop answering recalls.
func TestNoHolderUsesAnOutdatedVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		type cachedVersion struct {
			grant   *Grant
			version int64
		}
		const holderCount, nameCount = 6, 8
		var versions [nameCount]atomic.Int64
		var hitCount atomic.Int64
		// A token stands for the Raft queue, which a confirmation of leadership waits for.
		queue := make(chan struct{}, 1)
		f.service.ConfirmLeadership = func(context.Context) (uint64, uint64, error) {
			queue <- struct{}{}
			<-queue
			return 1, 1, nil
		}
		holders := make([]*fixture, holderCount)
		for index := range holders {
			added := f.addBusyHolder()
			holders[index] = added
			var cache [nameCount]cachedVersion
			go core.RunPeriodically(t.Context(), 3*time.Millisecond, func() {
				for name := range cache {
					if expected := versions[name].Load(); added.isUsable(cache[name].grant) {
						hitCount.Add(1)
						assert.Equal(t, expected, cache[name].version)
					} else {
						grant := added.holder.AcquireGrant(MakeNameKey(core.RootInode, fmt.Sprint(name)))
						cache[name] = cachedVersion{grant, versions[name].Load()}
					}
				}
			})
		}
		random := rand.New(rand.NewPCG(1, 1))
		for range 300 {
			time.Sleep(time.Duration(random.Int64N(int64(leaseDuration))))
			holders[random.IntN(holderCount)].recallDelay.Store(random.Int64N(2) * random.Int64N(int64(time.Second)))
			f.service.Table.RecallForMutation(newRemoval(fmt.Sprint(random.IntN(nameCount))), func() {})
			name := random.IntN(nameCount)
			queue <- struct{}{}
			f.prepareMutation(newRemoval(fmt.Sprint(name)))
			versions[name].Add(1)
			<-queue
		}
		require.Greater(t, hitCount.Load(), int64(10_000))
	})
}
