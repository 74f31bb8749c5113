package namespace

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

// applyInBatches applies commands as a busy meta node does: in batches of random sizes, with
// reads ahead of them, and with each batch committed at some time during the next. It precomputes
// a random precomputedShare of the commands before their batch, and returns how many records that covered.
func (s *testSite) applyInBatches(commands []*pb.Command, precomputedShare float64) (precomputedCount int) {
	var buffer pebbleio.WriteBuffer
	var uncommitted *pebbleio.WriteLog
	commitPreviousBatch := func() {
		if uncommitted != nil {
			require.NoError(s.t, uncommitted.CommitTo(s.db))
		}
		uncommitted = nil
	}
	for len(commands) > 0 {
		base := s.db.NewIndexedBatch()
		buffer.StartBatch(base, uncommitted != nil)
		var batch []*Command
		var keys [][]byte
		for range 1 + s.random.IntN(min(len(commands), 40)) {
			prepared := PrepareCommand(commands[0])
			if s.random.Float64() < precomputedShare {
				s.machine.Precompute(prepared)
			}
			for _, imported := range prepared.imports {
				if imported.creation != nil {
					precomputedCount++
				}
			}
			batch, keys, commands = append(batch, prepared), append(keys, prepared.ListReadKeys()...), commands[1:]
		}
		buffer.UseReadSet(pebbleio.ReadKeys(s.db, keys, GetReferencedKey))
		for _, command := range batch {
			if s.random.IntN(20) == 0 {
				commitPreviousBatch()
			}
			mustGet(s.machine.ApplyPrepared(&buffer, 1, command))
		}
		require.NoError(s.t, s.machine.FinishBatch(&buffer))
		require.NoError(s.t, base.Close())
		commitPreviousBatch()
		uncommitted = buffer.GetWrites()
	}
	commitPreviousBatch()
	return precomputedCount
}

func TestStoredBytesDoNotDependOnBatches(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount / 2 {
		c := newTestCluster(t)
		c.random = rand.New(rand.NewPCG(seed, 1))
		c.runRandomSteps(300)
		c.retireSite(c.mum, c.van)
		c.replicateAll()
		c.runRandomSteps(100)
		for _, site := range c.sites {
			replica := (&testCluster{t: t, random: c.random}).openSite(site.id)
			replica.applyInBatches(site.appliedCommands, 0)
			require.Equal(t, site.computeStoreChecksum(), replica.computeStoreChecksum(), "seed %d, site %d", seed, site.id)
		}
	}
}
