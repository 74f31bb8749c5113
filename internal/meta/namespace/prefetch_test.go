package namespace

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

// chunkReadRecorder lists the IDs that are read from the chunk index.
type chunkReadRecorder struct {
	pebbleio.Reader
	chunkIDs [][]byte
}

func (r *chunkReadRecorder) Get(key []byte) ([]byte, io.Closer, error) {
	if table(key[0]) == tableChunk {
		r.chunkIDs = append(r.chunkIDs, getKeySuffix(key, 0))
	}
	return r.Reader.Get(key)
}

// listPrefetchedChunks runs the prefetches of command on the site's state.
func (s *testSite) listPrefetchedChunks(command *pb.Command) [][]byte {
	recorder := &chunkReadRecorder{Reader: s.db}
	for _, prefetch := range PrepareCommand(command).ListPrefetches() {
		require.NoError(s.t, NewView(recorder).RunPrefetch(prefetch))
	}
	return recorder.chunkIDs
}

func TestPrefetchReachesTheChunksThatAreReplacedOrExpire(t *testing.T) {
	c := newTestCluster(t)
	c.lon.applyPolicy(keepNothingRule)
	saveChunks := func() (ids [][]byte) {
		locations := core.NewLocationSet(1, 2)
		chunks := []*pb.Chunk{c.newChunk("first", locations), c.newChunk("second", locations), c.newChunk("third", locations)}
		c.lon.requireSuccess(c.lon.newCommit("/frame", chunks...))
		return [][]byte{chunks[0].Id, chunks[1].Id, chunks[2].Id}
	}
	firstIDs := saveChunks()
	c.lon.requireSuccess(c.lon.newExpiry())
	secondIDs := saveChunks()
	c.lon.requireSuccess(c.lon.newExpiry())
	c.lon.requireSuccess(c.lon.newRemove("/frame"))
	c.lon.requireSuccess(c.lon.newExpiry())
	for range c.lon.getVector().Get(c.lon.id) - c.van.getVector().Get(c.lon.id) {
		c.van.importBytesFrom(c.lon, 0)
	}

	for _, site := range []*testSite{c.lon, c.van} {
		replica := (&testCluster{t: t}).openSite(site.id)
		var prefetched [][][]byte
		for _, command := range site.appliedCommands {
			if ids := replica.listPrefetchedChunks(command); len(ids) > 0 {
				prefetched = append(prefetched, ids)
			}
			replica.commitCommand(command)
		}
		require.Equal(t, [][][]byte{firstIDs, firstIDs, secondIDs}, prefetched, "site %d", site.id)
	}
}

// A prefetch races with the apply goroutine, so it may meet any earlier or later state.
func TestPrefetchToleratesTheStatesOfOtherCommands(t *testing.T) {
	c := newTestCluster(t)
	for range 3 {
		c.runRandomSteps(100)
		for _, command := range c.lon.appliedCommands {
			c.lon.listPrefetchedChunks(command)
			c.van.listPrefetchedChunks(command)
		}
	}
}
