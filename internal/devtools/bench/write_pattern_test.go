package bench

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// callRecorder is a frameFile that keeps the size of each call, and the bytes of the first.
type callRecorder struct {
	callSizes      []int
	firstCall      []byte
	rewrittenBytes []byte
}

func (r *callRecorder) Write(data []byte) (int, error) {
	if r.callSizes = append(r.callSizes, len(data)); len(r.callSizes) == 1 {
		r.firstCall = slices.Clone(data)
	}
	return len(data), nil
}

func (r *callRecorder) WriteAt(data []byte, _ int64) (int, error) {
	r.rewrittenBytes = data
	return len(data), nil
}

func TestEXRPatternWritesSmallCallsAndItsTableLast(t *testing.T) {
	var calls callRecorder
	pattern := writePattern{callSize: 15_000, leadingCallSize: stdioBufferSize, tableSize: 432}
	require.NoError(t, pattern.writeBytes(&calls, contentHeader{Size: 31_000}))
	require.Equal(t, []int{4096, 10_904, 4096, 10_904, 1000}, calls.callSizes)
	require.Equal(t, make([]byte, 432), calls.firstCall[offsetTableStart:offsetTableStart+432])
	require.Len(t, calls.rewrittenBytes, 432)
}

func TestEveryEXRPatternWritesTheSameContent(t *testing.T) {
	random, directory := rand.New(rand.NewPCG(1, 1)), t.TempDir()
	path := filepath.Join(directory, "frame.exr")
	for _, size := range []int64{contentHeaderSize, offsetTableStart, offsetTableStart + 1, 5000, streamBufferSize + 1, 1_000_000} {
		for generation := range uint64(16) {
			header := contentHeader{Generation: generation, Size: size}
			_, err := drawEXRPattern(random, size).writeFile(path, header)
			require.NoError(t, err)
			_, err = verifyContent(path, header)
			require.NoError(t, err)
		}
	}
	require.NoFileExists(t, path+".tmp")
}

func TestFrameSizesAreSkewedAroundTheRequestedMean(t *testing.T) {
	random, sizes := rand.New(rand.NewPCG(1, 1)), make([]int64, 100_000)
	var totalSize int64
	for index := range sizes {
		sizes[index] = drawFrameSize(random, MeanFrameSize)
		totalSize += sizes[index]
	}
	slices.Sort(sizes)
	require.InEpsilon(t, MeanFrameSize, totalSize/int64(len(sizes)), 0.01)
	require.InEpsilon(t, 4e6, sizes[len(sizes)*5/100], 0.03)
	require.InEpsilon(t, 29e6, sizes[len(sizes)*95/100], 0.03)
}
