package pattern

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// A run of adjacent reads becomes sequential at this length: sooner from the start of the file,
	// where a tile reader reads only its header, and backward, where the kernel reads nothing ahead.
	minRunLengthFromStart = 256 << 10
	minBackwardRunLength  = 512 << 10
	minRunLength          = 2 << 20
	// minDescentCount reads in a row extend a backward run. One can be a reordered request of the kernel.
	minDescentCount = 2
	// The window is this many times what the reader has consumed of the stream.
	windowFactorFromStart = 64
	windowFactor          = 2
	// maxReorderDistance is how far the kernel's concurrent read-ahead requests
	// may be from the end of a sequential run and still continue it.
	maxReorderDistance = 4 << 20
	// strideTolerance covers the kernel's rounding of reads to pages of 4 KiB.
	strideTolerance = 4 << 10
	// strideStepCount equal steps between the starts of runs make a strided stream.
	strideStepCount = 3
	// maxRecordCount bounds the window of a strided stream, in which each record is a request.
	maxRecordCount = 256
	maxRunCount    = 32
)

// Limits bound the windows of all the streams of a file together.
type Limits struct {
	Size       int64 // Of the file.
	ForwardEnd int64 // No forward window passes it. It is at most Size.
	NearWindow int64
	FarWindow  int64
}

// Prediction lists the ranges that no earlier Prediction of the stream had, in the expected order of their reads.
// The reader needs those of Near first.
type Prediction struct {
	Near, Far  []Range
	IsBackward bool // The reader takes each range from its end.
}

// run is a sequence of adjacent reads. It is a forward or backward stream, or one record of a strided stream.
type run struct {
	Range
	descentCount int
	isBackward   bool
	near, far    Range // What has been predicted.
}

// stridedStream is a progression of records with equal lengths.
type stridedStream struct {
	firstStart, lastStart int64
	stepCount             int64
	recordLength          int64
	padding               int64 // Nonzero if the steps differ.
	nearCount, farCount   int64 // The records after lastStart that have been predicted.
}

// Tracker follows the interleaved streams of reads of one file. Until reads form one it predicts nothing,
// so that a tile reader moves only the blocks that it reads. The zero value is ready for use.
type Tracker struct {
	runs      []*run // Both lists end with the most recently used.
	strided   []*stridedStream
	newRuns   []*run // In the order of their creation, as are runStarts.
	runStarts []int64
}

// RecordRead takes a non-empty read. With expectsWholeFile, the first few runs get the largest forward window at once.
func (t *Tracker) RecordRead(read Range, limits Limits, expectsWholeFile bool) Prediction {
	current, isNew := t.extendRun(read)
	var strided *stridedStream
	if isNew {
		strided = t.extendStridedStream(current)
	}
	streamCount := int64(max(t.countStreams(), 1))
	limits.NearWindow, limits.FarWindow = limits.NearWindow/streamCount, limits.FarWindow/streamCount
	switch length := getLength(current.Range); {
	case current.descentCount >= minDescentCount && length >= minBackwardRunLength:
		return current.predictBackward(windowFactor*length, limits)
	case strided != nil:
		return strided.predictRecords(limits)
	case expectsWholeFile && len(t.runs) <= maxLag:
		return current.predictForward(limits.FarWindow, limits)
	case current.Start == 0 && length >= minRunLengthFromStart:
		return current.predictForward(windowFactorFromStart*length, limits)
	case length >= minRunLength && current.descentCount == 0 && !t.isRecord(current):
		return current.predictForward(windowFactor*length, limits)
	}
	return Prediction{}
}

// RecordExpectedRead is RecordRead for a read that was predicted otherwise. It predicts nothing.
func (t *Tracker) RecordExpectedRead(read Range) { t.extendRun(read) }

// IsSequentialFromStart reports whether the last read continued a sequential run from the start of the file.
func (t *Tracker) IsSequentialFromStart() bool {
	last := t.runs[len(t.runs)-1]
	return last.Start == 0 && last.End >= minRunLengthFromStart && !last.isBackward
}

// countStreams counts the streams with a window among the most recently used.
func (t *Tracker) countStreams() (count int) {
	for _, recent := range t.runs[max(len(t.runs)-maxLag, 0):] {
		if recent.far != (Range{}) {
			count++
		}
	}
	return max(count, len(t.strided))
}

// isRecord reports whether current is the last record of a strided stream, and not much longer than the others.
func (t *Tracker) isRecord(current *run) bool {
	return slices.ContainsFunc(t.strided, func(stream *stridedStream) bool {
		return stream.lastStart == current.Start && getLength(current.Range) <= 2*stream.recordLength
	})
}

// extendRun adds read to the run that it continues, or else to a new one.
func (t *Tracker) extendRun(read Range) (current *run, isNew bool) {
	for index, candidate := range slices.Backward(t.runs) {
		if candidate.addRead(read) {
			t.runs = append(slices.Delete(t.runs, index, index+1), candidate)
			return candidate, false
		}
	}
	current = &run{Range: read}
	t.runs = AppendBounded(t.runs, current, maxRunCount)
	t.newRuns, t.runStarts = AppendBounded(t.newRuns, current, HistoryLength), AppendBounded(t.runStarts, read.Start, HistoryLength)
	return current, true
}

func (r *run) addRead(read Range) (isAdjacent bool) {
	var tolerance int64
	if r.far != (Range{}) && !r.isBackward {
		tolerance = min(getLength(r.Range), maxReorderDistance)
	}
	switch {
	case read.Start < r.Start && read.End >= r.Start:
		r.Start, r.descentCount = read.Start, r.descentCount+1
	case read.Start < max(r.Start, r.End-maxReorderDistance) || read.Start > r.End+tolerance:
		return false
	case read.End > r.End:
		r.descentCount = 0
	}
	r.End = max(r.End, read.End)
	return true
}

func roundDownToChunk(position int64) int64 {
	return max(position, 0) / core.MaxChunkSize * core.MaxChunkSize
}

// RoundUpToChunk returns the next multiple of core.MaxChunkSize.
func RoundUpToChunk(position int64) int64 { return roundDownToChunk(position + core.MaxChunkSize - 1) }

func appendNonEmpty(ranges []Range, start, end int64) []Range {
	if start < end {
		return append(ranges, Range{Start: start, End: end})
	}
	return ranges
}

func (r *run) predictForward(window int64, limits Limits) (prediction Prediction) {
	window = min(window, limits.FarWindow)
	nearEnd, farEnd := min(RoundUpToChunk(r.End+min(window, limits.NearWindow)), limits.ForwardEnd), min(RoundUpToChunk(r.End+window), limits.ForwardEnd)
	prediction.Near, prediction.Far = appendNonEmpty(nil, max(r.near.End, r.End), nearEnd), appendNonEmpty(nil, max(r.far.End, nearEnd), farEnd)
	r.isBackward, r.near, r.far = false, Range{Start: r.Start, End: max(r.near.End, nearEnd)}, Range{Start: r.Start, End: max(r.far.End, farEnd)}
	return prediction
}

func (r *run) predictBackward(window int64, limits Limits) Prediction {
	if !r.isBackward {
		r.isBackward, r.near, r.far = true, r.Range, r.Range
	}
	window = min(window, limits.FarWindow)
	nearStart, farStart := roundDownToChunk(r.Start-min(window, limits.NearWindow)), roundDownToChunk(r.Start-window)
	prediction := Prediction{
		Near: appendNonEmpty(nil, nearStart, min(r.near.Start, r.Start)), Far: appendNonEmpty(nil, farStart, min(r.far.Start, nearStart)), IsBackward: true,
	}
	r.near.Start, r.far.Start = min(r.near.Start, nearStart), min(r.far.Start, farStart)
	return prediction
}

// extendStridedStream returns the stream whose next record is the new run current, or nil.
func (t *Tracker) extendStridedStream(current *run) *stridedStream {
	for index, stream := range slices.Backward(t.strided) {
		if stream.addRecord(current.Start) {
			t.strided = append(slices.Delete(t.strided, index, index+1), stream)
			return stream
		}
	}
	_, lag, isFound := FindStride(t.runStarts, strideStepCount, strideTolerance)
	if !isFound {
		return nil
	}
	last := len(t.newRuns) - 1
	first := t.runStarts[last-strideStepCount*lag]
	stream := &stridedStream{firstStart: first, lastStart: t.runStarts[last-(strideStepCount-1)*lag], stepCount: 1}
	for index := last - (strideStepCount-2)*lag; index <= last; index += lag {
		stream.recordLength = max(stream.recordLength, getLength(t.newRuns[index-lag].Range))
		stream.advanceTo(t.runStarts[index], 1)
	}
	t.strided = AppendBounded(t.strided, stream, maxLag)
	return stream
}

// getRecordStart extrapolates with the mean step, whose rounding error shrinks as the stream grows.
func (s *stridedStream) getRecordStart(distance int64) int64 {
	return s.lastStart + int64(float64(s.lastStart-s.firstStart)/float64(s.stepCount)*float64(distance))
}

// addRecord accepts one of the next few records: the kernel's cache hides some, and threads skip others.
func (s *stridedStream) addRecord(start int64) (isRecord bool) {
	for distance := int64(1); distance <= maxLag; distance++ {
		if abs(start-s.getRecordStart(distance)) <= 2*strideTolerance {
			s.advanceTo(start, distance)
			return true
		}
	}
	return false
}

func (s *stridedStream) advanceTo(start, distance int64) {
	if start != s.getRecordStart(distance) {
		s.padding = 4 * strideTolerance
	}
	s.lastStart, s.stepCount = start, s.stepCount+distance
	s.nearCount, s.farCount = max(s.nearCount-distance, 0), max(s.farCount-distance, 0)
}

func (s *stridedStream) predictRecords(limits Limits) (prediction Prediction) {
	cost := s.recordLength + core.BlockSize
	farCount := min(windowFactor*(s.stepCount+1), max(limits.FarWindow/cost, 1), maxRecordCount)
	nearCount := min(farCount, limits.NearWindow/cost)
	listRecords := func(predictedCount, count int64) (records []Range) {
		for distance := predictedCount + 1; distance <= count; distance++ {
			start := s.getRecordStart(distance)
			records = appendNonEmpty(records, max(start-s.padding, 0), min(start+s.recordLength+s.padding, limits.Size))
		}
		return records
	}
	prediction.Near, prediction.Far = listRecords(s.nearCount, nearCount), listRecords(max(s.farCount, nearCount), farCount)
	s.nearCount, s.farCount = max(s.nearCount, nearCount), max(s.farCount, farCount)
	return prediction
}

// IsNearRecentRead reports whether r overlaps or touches a recent run of reads, or its window.
func (t *Tracker) IsNearRecentRead(r Range) bool {
	return slices.ContainsFunc(t.runs, func(recent *run) bool {
		return r.Start <= max(recent.End, recent.far.End) && r.End >= recent.Start
	})
}
