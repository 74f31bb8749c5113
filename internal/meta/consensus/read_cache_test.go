package consensus

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
)

type readResult struct {
	value  string
	exists bool
}

func readKey(reader pebbleio.Reader, key []byte) (readResult, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return readResult{}, nil
	}
	if err != nil {
		return readResult{}, err
	}
	result := readResult{string(value), true}
	return result, closer.Close()
}

// compareReads fails if the cache changes the result of reading key.
func compareReads(reader *cachingReader, key []byte) error {
	expected, expectedError := readKey(reader.Snapshot, key)
	actual, err := readKey(reader, key)
	if err := errors.Join(expectedError, err); err != nil || actual == expected {
		return err
	}
	return fmt.Errorf("key %q at index %d is %+v, expected %+v", key, reader.appliedIndex, actual, expected)
}

// cachedDatabase commits batches as stateUpdate.commitBatch does.
type cachedDatabase struct {
	*pebble.DB
	t            *testing.T
	cache        readCache
	appliedIndex uint64
}

func newCachedDatabase(t *testing.T) *cachedDatabase {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return &cachedDatabase{DB: database, t: t}
}

func (d *cachedDatabase) commitWrites(writes *pebbleio.WriteLog) *cachingReader {
	d.appliedIndex++
	d.cache.recordWrites(writes, d.appliedIndex)
	require.NoError(d.t, writes.CommitTo(d.DB))
	reader := &cachingReader{Snapshot: d.NewSnapshot(), appliedIndex: d.appliedIndex, cache: &d.cache}
	d.t.Cleanup(func() { require.NoError(d.t, reader.Close()) })
	return reader
}

func TestReadCacheKeepsSnapshotsAndCollidingKeysApart(t *testing.T) {
	const keyCount = readCacheSlotCount / 4
	database := newCachedDatabase(t)
	var readers []*cachingReader
	for generation := range 2 {
		writes := &pebbleio.WriteLog{}
		for index := range keyCount {
			writes.Set(fmt.Append(nil, index), fmt.Append(nil, index, generation))
		}
		readers = append(readers, database.commitWrites(writes))
	}
	for _, generation := range []int{0, 0, 1, 1, 0} {
		for index := range keyCount {
			actual, err := readKey(readers[generation], fmt.Append(nil, index))
			require.NoError(t, err)
			require.Equal(t, readResult{fmt.Sprint(index, generation), true}, actual)
		}
	}
}

func TestReadCacheKeepsAnUnwrittenKeyAcrossSnapshots(t *testing.T) {
	database, key := newCachedDatabase(t), []byte("key")
	require.NoError(t, compareReads(database.commitWrites(&pebbleio.WriteLog{}), key))
	later := database.commitWrites(&pebbleio.WriteLog{})
	require.NotNil(t, database.cache[pebbleio.HashKey(key)%readCacheSlotCount].findValue(key, later.appliedIndex))
}

func TestReadCacheEqualsItsSnapshotDuringCommits(t *testing.T) {
	const keyCount, batchCount, readerCount = 16, 500, 4
	database, random := newCachedDatabase(t), rand.New(rand.NewPCG(1, 2))
	var snapshots []*cachingReader
	var readers errgroup.Group
	readers.SetLimit(readerCount)
	for batch := range batchCount {
		writes := &pebbleio.WriteLog{}
		writes.Set(fmt.Append(nil, random.IntN(keyCount)), fmt.Append(nil, batch))
		writes.Set(fmt.Append(nil, random.IntN(keyCount)), nil)
		writes.Delete(fmt.Append(nil, random.IntN(keyCount)))
		snapshots = append(snapshots, database.commitWrites(writes))
		for _, reader := range []*cachingReader{snapshots[batch], snapshots[max(0, batch-random.IntN(8))]} {
			readers.Go(func() (err error) {
				for index := 0; err == nil && index < keyCount; index++ {
					err = compareReads(reader, fmt.Append(nil, index))
				}
				return err
			})
		}
	}
	require.NoError(t, readers.Wait())
}

func TestViewSeesTheWritesAndReplacementsOfCachedKeys(t *testing.T) {
	c := newTestCluster(t, 1, withStorageActions(map[uint64]StorageAction{
		3: {BeginsReplacement: true},
		4: {Replacement: &pebbleio.RangeReplacement{Start: []byte("extra"), End: []byte("extrb")}},
	}))
	readCurrent := func(key string) (result readResult) {
		require.NoError(t, c.getProcess("a").View(func(reader pebble.Reader, _ uint64) (err error) {
			result, err = readKey(reader, []byte(key))
			return err
		}))
		return result
	}
	require.False(t, readCurrent("last").exists)
	// chainMachine writes the same keys for every command, so the key of the replaced range is written directly.
	require.NoError(t, c.getProcess("a").snapshot.Load().store.database.Set([]byte("extra"), nil, pebble.NoSync))
	for _, command := range []string{"first", "second", "begin", "replace"} {
		c.commitCommand(command)
		require.Equal(t, readResult{command, true}, readCurrent("last"))
		require.Equal(t, command != "replace", readCurrent("extra").exists, "after the command %q", command)
	}
}
