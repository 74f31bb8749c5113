package pebbleio

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReadKeysAgreesWithPointReadsInEveryLevel(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: NewLogger(slog.Default())})
	require.NoError(t, err)
	defer database.Close()
	random, expected := rand.New(rand.NewPCG(1, 1)), map[string]string{}
	chooseKey := func() []byte { return fmt.Appendf(nil, "%05d%d", random.IntN(8), random.IntN(120)) }
	for round := range 300 {
		for range 20 {
			if key, value := chooseKey(), fmt.Sprint(round); random.IntN(3) == 0 {
				require.NoError(t, database.Set(key, []byte(value), pebble.NoSync))
				expected[string(key)] = value
			} else {
				require.NoError(t, database.Delete(key, pebble.NoSync))
				delete(expected, string(key))
			}
		}
		if random.IntN(10) == 0 {
			require.NoError(t, database.Flush())
		}
		keys := make([][]byte, random.IntN(200))
		for index := range keys {
			keys[index] = chooseKey()
		}
		reads := (*WriteLog)(ReadKeys(database, keys, func(_, _ []byte) []byte { return nil }))
		for _, key := range keys {
			read, isFound := reads.findWrite(key, hashKey(key))
			require.True(t, isFound, "key %s", key)
			require.Equal(t, expected[string(key)], string(reads.getValue(read)), "key %s", key)
			require.Equal(t, expected[string(key)] == "", read.isDeletion, "key %s", key)
		}
	}
}
