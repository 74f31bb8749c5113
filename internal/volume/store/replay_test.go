package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReplayContinuesAfterACorruptRecord(t *testing.T) {
	for name, corruptOffset := range map[string]int64{"magic": 0, "header": 10, "data": 500} {
		for _, length := range []int{1000, 100_000} {
			fileSystem := vfs.NewCrashableMem()
			s := openStore(t, fileSystem, "chunks")
			copies := []Copy{newTestCopy(length), newTestCopy(length), newTestCopy(length)}
			require.NoError(t, s.Put(copies...))
			corrupt, err := getEntry(s.index, copies[1].GetKey())
			require.NoError(t, err)

			crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
			segment, err := crashed.OpenReadWrite(s.getSegmentPath(corrupt.Extent.Segment), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			position := corrupt.Extent.Position + corruptOffset
			_, err = segment.WriteAt([]byte{readSegments(t, s)[position] ^ 1}, position)
			require.NoError(t, err)
			require.NoError(t, segment.Close())

			s = openStore(t, crashed, "chunks")
			require.EqualValues(t, 2, s.GetUsage().ChunkCount, "corrupt %s, length %d", name, length)
			requireContent(t, s, copies[0])
			requireContent(t, s, copies[2])
		}
	}
}
