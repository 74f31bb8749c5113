package load

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/proto/pb"
)

func TestReportIsBoundedAndSumsToTheWholeLoad(t *testing.T) {
	const sourceCount = 100_000
	var tracker Tracker
	tracker.Record(Source{UID: 7, Directory: 9}, Amount{ReadBytes: 1 << 40})
	for index := range sourceCount {
		tracker.Record(Source{UID: 1000, Directory: uint64(100 + index)}, Amount{Operations: 1})
		tracker.Record(Source{UID: uint32(2000 + index), Directory: 5}, Amount{Operations: 1})
	}
	require.LessOrEqual(t, len(tracker.counts), 2*maxTrackedCount+1)
	report := tracker.TakeReport(time.Now(), 2*time.Second)
	require.Len(t, report, MaxReportSize)
	require.Equal(t, Source{7, 9}, Source{report[0].GetUid(), report[0].GetDirectory()})
	var total Amount
	byUser := Ranking[uint32]{}
	for _, source := range report {
		total = total.Add(Decode(source.GetLoad()))
		byUser.Add(source.GetUid(), Decode(source.GetLoad()))
	}
	require.Equal(t, Amount{Operations: sourceCount, ReadBytes: 1 << 39}, total)
	require.Equal(t, Amount{Operations: sourceCount / 2}, byUser[1000], "a user who visits many directories is still named")
	require.Empty(t, tracker.TakeReport(time.Now(), time.Second))
}

func TestDecodeIgnoresInvalidRates(t *testing.T) {
	require.Equal(t, Amount{WANSentBytes: 1}, Decode(&pb.Load{Operations: float32(math.NaN()), ReadBytes: -1, WrittenBytes: float32(math.Inf(1)), WanSentBytes: 1}))
}
