// Package pattern extrapolates reads. It does no I/O.
//
// Every prediction is an arithmetic progression: of offsets within a file, or of frame numbers.
// Its window is proportional to what the reader has consumed of it, which bounds the wasted bytes.
package pattern

const (
	// maxLag is the number of progressions that one reader may interleave.
	maxLag = 4
	// interleavedStepCount equal steps prove an interleaved progression. Random reads often contain fewer.
	interleavedStepCount = 3
	// HistoryLength is the number of positions that FindStride examines.
	HistoryLength = maxLag*interleavedStepCount + 1
)

// FindStride reports whether the last of positions continues a progression of stepCount steps that differ by
// at most tolerance. It returns their mean, and the distance in positions between the progression's elements.
func FindStride(positions []int64, stepCount int, tolerance int64) (stride int64, lag int, isFound bool) {
	last := len(positions) - 1
	for lag := 1; lag <= maxLag && stepCount*lag <= last; lag, stepCount = lag+1, max(stepCount, interleavedStepCount) {
		stride := (positions[last] - positions[last-stepCount*lag]) / int64(stepCount)
		isFound := abs(stride) > 2*tolerance
		for index := last; isFound && index > last-stepCount*lag; index -= lag {
			isFound = abs(positions[index]-positions[index-lag]-stride) <= tolerance
		}
		if isFound {
			return stride, lag, true
		}
	}
	return 0, 0, false
}

func abs(value int64) int64 { return max(value, -value) }

// AppendBounded appends element, and drops the first element of a list that has maxLength.
func AppendBounded[Element any](list []Element, element Element, maxLength int) []Element {
	if len(list) == maxLength {
		list = list[:copy(list, list[1:])]
	}
	return append(list, element)
}
