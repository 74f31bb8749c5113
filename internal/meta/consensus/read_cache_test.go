package consensus

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReadCacheKeepsSnapshotsAndCollidingKeysApart(t *testing.T) {
	const keyCount = readCacheSlotCount / 4
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	cache := &readCache{}
	var readers []*cachingReader
	for generation := range 2 {
		for index := range keyCount {
			require.NoError(t, database.Set(fmt.Append(nil, index), fmt.Append(nil, index, generation), pebble.NoSync))
		}
		readers = append(readers, &cachingReader{Snapshot: database.NewSnapshot(), cache: cache})
	}
	for _, generation := range []int{0, 0, 1, 1, 0} {
		for index := range keyCount {
			value, closer, err := readers[generation].Get(fmt.Append(nil, index))
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(index, generation), string(value))
			require.NoError(t, closer.Close())
		}
	}
	for _, reader := range readers {
		require.NoError(t, reader.Close())
	}
	require.NoError(t, database.Close())
}
