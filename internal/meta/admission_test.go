package meta

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func fillQueue(t *testing.T, queue *admissionQueue, key flow, count int) (releases []func()) {
	t.Helper()
	for range count {
		release, err := queue.admitMutation(t.Context(), key)
		require.NoError(t, err)
		releases = append(releases, func() { release(true) })
	}
	return releases
}

func TestBurstDoesNotDelayLowRateClientOrDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue admissionQueue
		burst := flow{lease: 1, inode: 10}
		releases := fillQueue(t, &queue, burst, bulkSlotCount+lightConcurrency)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := queue.admitMutation(ctx, burst)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		releases = append(releases, fillQueue(t, &queue, flow{lease: 2, inode: 10}, 1)...)
		releases = append(releases, fillQueue(t, &queue, flow{lease: 1, inode: 11}, 1)...)
		for _, release := range releases {
			release()
		}
		require.Zero(t, queue.usedSlotCount)
		require.Empty(t, queue.waiters)
		require.Empty(t, queue.pendingByLease)
		require.Empty(t, queue.pendingByInode)
	})
}

func TestSavesThatWaitForAnOutageDoNotDelayOtherMutations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s server
		burst := flow{lease: 1, inode: 10}
		save := &pb.Mutation{Durable: true, Operation: &pb.Mutation_CommitFile{CommitFile: &pb.CommitFile{}}}
		fillQueue(t, s.selectAdmissionQueue(save), burst, bulkSlotCount+lightConcurrency)
		for _, isDurable := range []bool{false, true} {
			fillQueue(t, s.selectAdmissionQueue(&pb.Mutation{Durable: isDurable, Operation: &pb.Mutation_Flush{}}), burst, 1)
		}
	})
}

func TestBulkFlowsAreServedRoundRobin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue admissionQueue
		first, second := flow{lease: 1, inode: 10}, flow{lease: 2, inode: 20}
		releases := fillQueue(t, &queue, first, bulkSlotCount+lightConcurrency)[lightConcurrency:]
		fillQueue(t, &queue, second, lightConcurrency)

		admitted := make(chan flow)
		for _, key := range []flow{first, first, first, second, second} {
			go func() {
				if _, err := queue.admitMutation(t.Context(), key); err == nil {
					admitted <- key
				}
			}()
			synctest.Wait()
		}
		for index, expected := range []flow{first, second, first, second, first} {
			releases[index]()
			require.Equal(t, expected, <-admitted)
		}
	})
}

func TestTinyFramesCannotSpendTheManifestsInlineBudget(t *testing.T) {
	const seconds, frameSize = 20, 8 << 10
	budget, now := newInlineBudget(), time.Unix(0, 0)
	acceptedBytes := 0
	for step := range seconds * 1000 {
		now = now.Add(time.Millisecond)
		if budget.consumeBytes(now, flow{lease: 1, inode: 10}, frameSize) == nil {
			acceptedBytes += frameSize
		}
		if step%1000 == 999 {
			for _, key := range []flow{{lease: 2, inode: 20}, {lease: 1, inode: 30}, {lease: 3, inode: 10}} {
				require.NoError(t, budget.consumeBytes(now, key, core.MaxInlineSize), "flow %v", key)
			}
		}
	}
	require.InEpsilon(t, seconds*inlineBytesPerSecond, acceptedBytes, 0.2)
}
