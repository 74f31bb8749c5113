package pattern

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

var testLimits = Limits{Size: 1024 * mebibyte, ForwardEnd: 1024 * mebibyte, NearWindow: 32 * mebibyte, FarWindow: 256 * mebibyte}

// listReads rounds to pages, as the kernel does, and splits each record into requests of at most 1 MiB.
func listReads(start, step, length int64, count int) (reads []Range) {
	const pageSize = 4 * kibibyte
	for index := range int64(count) {
		end := (start + index*step + length + pageSize - 1) / pageSize * pageSize
		for offset := (start + index*step) / pageSize * pageSize; offset < end; offset += mebibyte {
			reads = append(reads, Range{Start: offset, End: min(offset+mebibyte, end)})
		}
	}
	return reads
}

func interleaveReads(streams ...[]Range) (reads []Range) {
	for index := range streams[0] {
		for _, stream := range streams {
			reads = append(reads, stream[index])
		}
	}
	return reads
}

// replayReads returns the number of reads that were not predicted, and the predicted bytes that were not read.
func replayReads(t *testing.T, reads []Range) (missCount int, wastedBytes int64) {
	var tracker Tracker
	var predicted content.RangeSet
	for _, read := range reads {
		if !predicted.Contains(read) {
			missCount++
		}
		predicted = predicted.Add(read)
		prediction := tracker.RecordRead(read, testLimits, false)
		for _, r := range slices.Concat(prediction.Near, prediction.Far) {
			require.True(t, 0 <= r.Start && r.Start < r.End && r.End <= testLimits.Size, "predicted %v", r)
			predicted = predicted.Add(r)
		}
	}
	for _, read := range reads {
		predicted = predicted.Remove(read)
	}
	return missCount, CountBytes(predicted)
}

func TestStreamsArePredictedWithBoundedWaste(t *testing.T) {
	const callSize = 256 * kibibyte
	for _, test := range []struct {
		name         string
		reads        []Range
		maxMissCount int
	}{
		{"forward", listReads(100*mebibyte, callSize, callSize, 200), 8},
		{"backward", listReads(500*mebibyte, -callSize, callSize, 200), 3},
		{"backward in unaligned calls", listReads(500*mebibyte, -100_000, 100_000, 200), 6},
		{"backward in records of several requests", listReads(500*mebibyte, -4*mebibyte, 4*mebibyte, 30), 14},
		{"stride", listReads(5000, 2_000_001, 100_000, 100), 4},
		{"stride backward", listReads(900*mebibyte, -2*mebibyte, 64*kibibyte, 100), 4},
		{"two strides", interleaveReads(listReads(0, mebibyte, 64*kibibyte, 100), listReads(999*mebibyte, -3*mebibyte, 64*kibibyte, 100)), 8},
		{"forward and backward", interleaveReads(listReads(mebibyte, callSize, callSize, 100), listReads(999*mebibyte, -callSize, callSize, 100)), 11},
	} {
		missCount, wastedBytes := replayReads(t, test.reads)
		require.LessOrEqual(t, missCount, test.maxMissCount, test.name)
		require.LessOrEqual(t, wastedBytes, 4*CountBytes(test.reads), test.name)
	}
}

func TestRandomTilesPredictAlmostNothing(t *testing.T) {
	var reads []Range
	for _, tile := range rand.New(rand.NewPCG(1, 1)).Perm(512)[:128] {
		reads = append(reads, Range{Start: int64(tile) * core.BlockSize, End: int64(tile+1) * core.BlockSize})
	}
	_, wastedBytes := replayReads(t, reads)
	require.LessOrEqual(t, wastedBytes, CountBytes(reads)/50)
}

func TestExtentsOfASparseFileAreOneStream(t *testing.T) {
	version := &pb.Version{}
	var extents []Range
	for _, offset := range []int64{mebibyte, 7 * mebibyte, 1 << 32, 1 << 40} {
		version.Chunks = append(version.Chunks, &pb.Chunk{Offset: uint64(offset), Length: 1000})
		extents = append(extents, Range{Start: offset, End: offset + 1000})
	}
	layout, limits := NewLayout(version), testLimits
	limits.Size, limits.ForwardEnd = layout.Size, layout.Size
	var tracker Tracker
	require.Empty(t, tracker.RecordRead(layout.ConvertToPositions(extents[0]), limits, false).Near)
	prediction := tracker.RecordRead(layout.ConvertToPositions(extents[1]), limits, false)
	require.Len(t, prediction.Near, 1)
	require.Equal(t, Range{Start: extents[2].Start, End: extents[3].End}, layout.ConvertToOffsets(prediction.Near[0]))
	require.Zero(t, getLength(layout.ConvertToPositions(Range{Start: 2 * mebibyte, End: 3 * mebibyte})))
}

func TestPartsFollowTheSizeOfEachFile(t *testing.T) {
	listParts := func(size int64) []Range {
		return []Range{{End: 1000}, {Start: size / 2, End: size/2 + size/10}, {Start: size - 1000, End: size}}
	}
	readFile := func(size, tileOffset int64) *Footprint {
		footprint := NewFootprint(size)
		for _, read := range append(listParts(size), Range{Start: tileOffset, End: tileOffset + 1000}) {
			require.False(t, footprint.RecordRead(read))
		}
		return footprint
	}
	const size = 3_000_000
	ranges := FindCommonParts(readFile(1_000_000, 10_000), readFile(2_000_000, 300_000)).ListRanges(size)
	require.Len(t, ranges, 3, "the tile is no common part")
	for _, expected := range listParts(size) {
		require.True(t, ranges.Contains(expected), "%v lacks %v", ranges, expected)
	}
	require.Less(t, CountBytes(ranges), CountBytes(listParts(size))*4/3)
}

func TestRandomReadsEndTheExpectationOfAWholeFile(t *testing.T) {
	var tracker Tracker
	for index, offset := range []int64{900, 20, 610, 333, 70, 801, 150} {
		prediction := tracker.RecordRead(Range{Start: offset * mebibyte, End: offset*mebibyte + 1}, testLimits, true)
		require.Equal(t, index < maxLag, len(prediction.Near) > 0, "read %d", index)
	}
}
