package push

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	testLease    = core.LeaseID(7)
	testRevision = 3
	chunkLength  = core.BlockSize
	pendingLimit = 2 * chunkLength
)

type testInbox struct {
	*Inbox
	t     *testing.T
	cache *diskcache.Cache
}

type testChunk struct {
	*pb.Chunk
	blocks core.Blocks
}

func newTestChunk() testChunk {
	data := coretest.GenerateData(chunkLength)
	return testChunk{core.NewChunk(0, data), core.Blocks{Table: core.ComputeChecksumTable(data), Data: data}}
}

func openTestInbox(t *testing.T) testInbox {
	cache, err := diskcache.Open(t.TempDir())
	require.NoError(t, err)
	inbox, err := OpenInbox(t.TempDir(), cache)
	require.NoError(t, err)
	inbox.SetResidencyRevision(testRevision)
	return testInbox{inbox, t, cache}
}

// beginChunk returns nil if the chunk is declined, and otherwise a function that caches it.
func (i testInbox) beginChunk(chunk testChunk) (finish func()) {
	end := i.BeginArrival(Arrival{ID: core.ChunkID(chunk.GetId()), Length: chunkLength, Lease: testLease, ResidencyRevision: testRevision}, pendingLimit)
	if end == nil {
		return nil
	}
	return func() {
		require.NoError(i.t, i.cache.Write(chunk.Chunk, 0, chunk.blocks))
		end()
	}
}

func (i testInbox) receiveChunk() testChunk {
	chunk := newTestChunk()
	i.beginChunk(chunk)()
	require.True(i.t, i.isCached(chunk))
	return chunk
}

func (i testInbox) isCached(chunk testChunk) bool { return i.cache.GetBlocks(chunk.Chunk) != 0 }

// collectFor runs the collections of duration, during which every chunk has status.
func (i testInbox) collectFor(duration time.Duration, status pb.ChunkStatus) {
	for range duration / CheckInterval {
		time.Sleep(CheckInterval)
		require.NoError(i.t, i.CollectChunks(i.t.Context(), func(_ context.Context, stamps []*pb.ChunkStamp) (statuses []pb.ChunkStatus, _ error) {
			for range stamps {
				statuses = append(statuses, status)
			}
			return statuses, nil
		}))
	}
}

func (i testInbox) requireEmpty() {
	markers, err := os.ReadDir(i.directory)
	require.NoError(i.t, err)
	require.Empty(i.t, markers)
	require.Empty(i.t, i.entryByID)
	require.Zero(i.t, i.pendingBytes)
}

func TestStatusDecidesWhatStaysCached(t *testing.T) {
	for status, staysCached := range map[pb.ChunkStatus]bool{
		pb.ChunkStatus_CHUNK_STATUS_NEEDED: false, pb.ChunkStatus_CHUNK_STATUS_GARBAGE: false,
		pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN: false, pb.ChunkStatus_CHUNK_STATUS_PENDING: true,
	} {
		synctest.Test(t, func(t *testing.T) {
			inbox := openTestInbox(t)
			chunk := inbox.receiveChunk()
			inbox.collectFor(time.Hour, pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED)
			require.True(t, inbox.isCached(chunk), "the file is still open")
			inbox.collectFor(time.Hour, status)
			require.Equal(t, staysCached, inbox.isCached(chunk), status)
			inbox.requireEmpty()
		})
	}
}

func TestOnlyChunksWithoutAnInstanceCountAgainstTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := openTestInbox(t)
		first := inbox.receiveChunk()
		require.Nil(t, inbox.beginChunk(first), "a second offer")
		inbox.receiveChunk()
		require.Nil(t, inbox.beginChunk(newTestChunk()))
		inbox.collectFor(CheckInterval, pb.ChunkStatus_CHUNK_STATUS_NEEDED)
		require.True(t, inbox.isCached(first), "readers may not know of the instance yet")
		inbox.receiveChunk()
	})
}

func TestDiscardRemovesAChunkBeforeDuringAndAfterItsArrival(t *testing.T) {
	inbox := openTestInbox(t)
	before, during, after := newTestChunk(), newTestChunk(), inbox.receiveChunk()
	finish := inbox.beginChunk(during)
	inbox.DiscardChunks(testLease+1, []*pb.Chunk{after.Chunk})
	require.True(t, inbox.isCached(after), "another lease has discarded it")
	inbox.DiscardChunks(testLease, []*pb.Chunk{before.Chunk, during.Chunk, after.Chunk})
	finish()
	require.Nil(t, inbox.beginChunk(before))
	require.Zero(t, inbox.cache.GetSize())
	inbox.requireEmpty()
}

func TestNewResidencyRulesRemoveAndDeclineEarlierPushes(t *testing.T) {
	inbox := openTestInbox(t)
	arrived, finish := inbox.receiveChunk(), inbox.beginChunk(newTestChunk())
	inbox.SetResidencyRevision(testRevision)
	require.True(t, inbox.isCached(arrived))
	inbox.SetResidencyRevision(testRevision + 1)
	finish()
	require.Nil(t, inbox.beginChunk(newTestChunk()))
	require.Zero(t, inbox.cache.GetSize())
	inbox.requireEmpty()
}

func TestRestartRemovesOnlyPushedChunks(t *testing.T) {
	inbox := openTestInbox(t)
	pushed, fetched := inbox.receiveChunk(), newTestChunk()
	require.NoError(t, inbox.cache.Write(fetched.Chunk, 0, fetched.blocks))
	var err error
	inbox.Inbox, err = OpenInbox(inbox.directory, inbox.cache)
	require.NoError(t, err)
	require.False(t, inbox.isCached(pushed))
	require.True(t, inbox.isCached(fetched))
	require.Nil(t, inbox.beginChunk(newTestChunk()), "the residency rules are not known yet")
	inbox.requireEmpty()
}

func TestOutboxIsBounded(t *testing.T) {
	outbox, first, second := NewOutbox(chunkLength), newTestChunk(), newTestChunk()
	require.True(t, outbox.AddChunk(core.ChunkID(first.GetId()), first.blocks))
	require.False(t, outbox.AddChunk(core.ChunkID(second.GetId()), second.blocks))
	blocks, exists := outbox.ReadRange(first.Chunk, 0, chunkLength)
	require.True(t, exists)
	require.Equal(t, first.blocks, blocks)
	outbox.RemoveChunk(core.ChunkID(first.GetId()))
	_, exists = outbox.ReadRange(first.Chunk, 0, chunkLength)
	require.False(t, exists)
	require.True(t, outbox.AddChunk(core.ChunkID(second.GetId()), second.blocks))
}
