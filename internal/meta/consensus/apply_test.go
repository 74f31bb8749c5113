package consensus

import (
	"encoding/binary"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
)

// counterMachine increments the key that a command names, and returns its previous value.
type counterMachine struct{ chainMachine }

func (counterMachine) Decode(data []byte) (Command, error) {
	return Command{Value: data, ReadKeys: [][]byte{data}}, nil
}

func (counterMachine) Apply(buffer *pebbleio.WriteBuffer, _ uint64, command any) (any, error) {
	key, _ := command.([]byte)
	var count uint64
	if value, closer, err := buffer.Get(key); err == nil {
		count = binary.BigEndian.Uint64(value)
		_ = closer.Close()
	}
	buffer.Set(key, binary.BigEndian.AppendUint64(nil, count+1))
	return count, nil
}

// A key recurs after 1 to 3 batches, so its last write is in each stage of the pipeline when it is read ahead.
func TestReadAheadSeesEveryEarlierBatch(t *testing.T) {
	const commandCount = 40 * maxBatchEntryCount
	c := newTestCluster(t, 1, func(options *Options) { options.StateMachine = counterMachine{} })
	leader := c.getProcess(c.waitForLeader())
	for _, keyCount := range []int{maxBatchEntryCount, 2*maxBatchEntryCount - 50, 3 * maxBatchEntryCount} {
		results, errs := make([]any, commandCount), make([]error, commandCount)
		var pending sync.WaitGroup
		pending.Add(commandCount)
		for index := range commandCount {
			leader.ProposeAsync(fmt.Appendf(nil, "key-%d-%d", keyCount, index%keyCount), func(result any, err error) {
				results[index], errs[index] = result, err
				pending.Done()
			})
		}
		pending.Wait()
		for index, result := range results {
			require.NoError(t, errs[index])
			require.Equal(t, uint64(index/keyCount), result, "command %d with %d keys", index, keyCount)
		}
	}
}
