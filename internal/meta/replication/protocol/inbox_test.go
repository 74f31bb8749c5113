package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/shotfs/proto/pb"
)

func TestInboxYieldsEachRecordOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue inbox
		queue.resetTo(0)
		added, taken := map[uint64]bool{}, uint64(0)
		for _, position := range rapid.SliceOf(rapid.Uint64Range(0, 10)).Draw(t, "positions") {
			queue.addRecord(&pb.Record{Position: position})
			added[position] = true
			for queue.proposed < queue.received {
				taken++
				require.Equal(t, taken, queue.takeRecord().record.GetPosition())
			}
			require.False(t, added[taken+1])
		}
	})
}

func TestFullInboxStillAcceptsTheRecordsThatFillItsGap(t *testing.T) {
	const recordSize, gapLength = 1 << 20, 100
	var queue inbox
	queue.resetTo(0)
	data := [][]byte{make([]byte, recordSize)}
	addRecords := func(first uint64) {
		for offset := range uint64(gapLength) {
			queue.addRecord(&pb.Record{Position: first + offset, InlineData: data})
		}
	}
	addRecords(gapLength + 1)
	require.Less(t, queue.size, fetchLimit, "out-of-order records must not prevent a fetch")
	addRecords(1)
	require.GreaterOrEqual(t, queue.received, uint64(fetchSize/recordSize))
	require.Less(t, queue.size, inboxLimit+2*recordSize)
}
