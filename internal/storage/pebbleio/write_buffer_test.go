package pebbleio

import (
	"errors"
	"log/slog"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func readRange(t *rapid.T, reader Reader, options *pebble.IterOptions) map[string]string {
	iterator, err := reader.NewIter(options)
	require.NoError(t, err)
	pairs := map[string]string{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		pairs[string(iterator.Key())] = string(iterator.Value())
	}
	require.NoError(t, iterator.Close())
	return pairs
}

func TestWriteBufferReadsLikeAMap(t *testing.T) {
	keys, values := rapid.StringMatching("[a-c](0000)?[a-c]?"), rapid.StringMatching("[0-9]{0,3}")
	rapid.Check(t, func(t *rapid.T) {
		database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: NewLogger(slog.Default())})
		require.NoError(t, err)
		defer database.Close()
		var buffer WriteBuffer
		buffer.StartBatch(database.NewIndexedBatch(), false)
		expected, uncommitted := map[string]string{}, &WriteLog{}
		commitPreviousBatch := func(t *rapid.T) {
			require.NoError(t, uncommitted.CommitTo(database))
			uncommitted = &WriteLog{}
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key, value := keys.Draw(t, "key"), values.Draw(t, "value")
				buffer.Set([]byte(key), []byte(value))
				expected[key] = value
			},
			"delete": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				buffer.Delete([]byte(key))
				delete(expected, key)
			},
			"get": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				value, closer, err := buffer.Get([]byte(key))
				expectedValue, exists := expected[key]
				require.Equal(t, !exists, errors.Is(err, pebble.ErrNotFound))
				require.Equal(t, expectedValue, string(value))
				if exists {
					require.NoError(t, closer.Close())
				}
			},
			"scan": func(t *rapid.T) {
				start, end := keys.Draw(t, "start"), keys.Draw(t, "end")
				start, end = min(start, end), max(start, end)
				inRange := maps.Clone(expected)
				maps.DeleteFunc(inRange, func(key, _ string) bool { return key < start || key >= end })
				require.Equal(t, inRange, readRange(t, &buffer, &pebble.IterOptions{LowerBound: []byte(start), UpperBound: []byte(end)}))
			},
			"read ahead": func(t *rapid.T) {
				readKeys := func() *ReadSet {
					return ReadKeys(database, rapid.SliceOf(rapid.Map(keys, func(key string) []byte { return []byte(key) })).Draw(t, "keys"), func(_, _ []byte) []byte { return nil })
				}
				readSet := readKeys()
				readSet.AddReads(readKeys())
				buffer.UseReadSet(readSet)
			},
			"commit the previous batch": commitPreviousBatch,
			"flush":                     func(t *rapid.T) { require.NoError(t, database.Flush()) },
			"start a batch": func(t *rapid.T) {
				commitPreviousBatch(t)
				uncommitted = buffer.GetWrites()
				showsPrevious := rapid.Bool().Draw(t, "showsPrevious")
				if !showsPrevious {
					commitPreviousBatch(t)
					require.Equal(t, expected, readRange(t, database, nil))
				}
				buffer.StartBatch(database.NewIndexedBatch(), showsPrevious)
			},
		})
		require.Equal(t, expected, readRange(t, &buffer, nil))
	})
}
