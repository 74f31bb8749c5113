package diskcache

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var testData = bytes.Repeat([]byte("frame"), 20)

func openCache(t testing.TB, directory string) *Cache {
	t.Helper()
	c, err := Open(directory)
	require.NoError(t, err)
	return c
}

func addChunk(t testing.TB, c *Cache) *pb.Chunk {
	t.Helper()
	chunk := core.NewChunk(0, testData)
	require.NoError(t, c.Write(chunk, 0, core.Blocks{Table: core.ComputeChecksumTable(testData), Data: testData}))
	return chunk
}

func TestTrimEvictsTheLeastRecentlyUsedChunk(t *testing.T) {
	c := openCache(t, t.TempDir())
	used, unused := addChunk(t, c), addChunk(t, c)
	c.GetBlocks(used)
	require.NoError(t, c.Trim(c.GetSize()-1))
	require.NotZero(t, c.GetBlocks(used))
	require.Zero(t, c.GetBlocks(unused))
	require.NoFileExists(t, c.getPath(core.ChunkID(unused.GetId())))
}

func TestPinSurvivesARestartUntilItExpires(t *testing.T) {
	c := openCache(t, t.TempDir())
	pinned, end := addChunk(t, c), time.Unix(1000, 0)
	sizeLimit := c.GetSize()
	require.NoError(t, c.Pin(pinned, end, sizeLimit))
	require.Equal(t, core.KindNoSpace, core.GetKind(c.Pin(addChunk(t, c), end, sizeLimit)))
	c = openCache(t, c.directory)
	for _, now := range []time.Time{end.Add(-time.Second), end} {
		c.ExpirePins(now)
		addChunk(t, c)
		require.NoError(t, c.Trim(sizeLimit))
		require.Equal(t, now.Before(end), c.GetBlocks(pinned) != 0)
	}
}

// FuzzTornFile checks that whatever a power loss leaves in a file reads as the right bytes or as a miss.
func FuzzTornFile(f *testing.F) {
	original := openCache(f, f.TempDir())
	chunk := addChunk(f, original)
	path := original.getPath(core.ChunkID(chunk.GetId()))
	intact, err := os.ReadFile(path)
	require.NoError(f, err)
	for _, seed := range [][]byte{intact, nil, intact[:tablePosition], bytes.ReplaceAll(intact, []byte("frame"), make([]byte, 5))} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		c := openCache(t, original.directory)
		if blocks, ok := c.Read(chunk, 0, len(testData)); ok || bytes.Equal(content, intact) {
			require.Equal(t, testData, blocks.Data)
		} else {
			require.Zero(t, c.GetBlocks(chunk).GetRunLength(0), "after a miss the block is fetched again")
		}
	})
}

func TestUncachedWritesOfAlignedAndUnalignedRunsReadBack(t *testing.T) {
	const alignedLength = 4 * core.BlockSize
	c, data := openCache(t, t.TempDir()), bytes.Repeat(testData, 4000)
	chunk, table := core.NewChunk(0, data), core.ComputeChecksumTable(data)
	require.NoError(t, c.WriteUncached(chunk, alignedLength, core.Blocks{Table: table, Data: data[alignedLength:]}))
	require.NoError(t, c.WriteUncached(chunk, 0, core.Blocks{Table: table, Data: data[:alignedLength]}))
	blocks, isCached := openCache(t, c.directory).Read(chunk, 0, len(data))
	require.True(t, isCached)
	require.True(t, bytes.Equal(data, blocks.Data))
}
