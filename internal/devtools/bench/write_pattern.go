package bench

import (
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
)

// The sizes of real frames are log-normal. With this deviation of their logarithm,
// 90% of frames with a mean of 13 MB have 4 to 29 MB.
const (
	frameSizeSigma     = 0.6
	maxFrameSizeFactor = 16 // Over the mean.
)

// How OpenEXR writes a picture of 2048 x 858 pixels, as traced in journal/real-peak.md.
const (
	zipsBlockCount   = 858 // One scan line per block.
	zipBlockCount    = 54  // 16 scan lines per block.
	offsetTableStart = 354
	offsetEntrySize  = 8
	// A C++ stream combines smaller blocks into calls of streamBufferSize.
	streamBufferSize = 8 << 10
	// stdio fills its buffer from each block, flushes it, and writes the rest of the block directly.
	stdioBufferSize = 4 << 10
	// One frame in stdioPeriod is written as by OpenImageIO: through stdio, under a temporary name.
	stdioPeriod = 4
)

const maxCallSize = 1 << 20

type callBuffer [maxCallSize]byte

var callBuffers = sync.Pool{New: func() any { return new(callBuffer) }}

// drawFrameSize returns a log-normal size with the given mean.
func drawFrameSize(random *rand.Rand, mean int64) int64 {
	factor := math.Exp(frameSizeSigma*random.NormFloat64() - frameSizeSigma*frameSizeSigma/2)
	return max(contentHeaderSize, int64(float64(mean)*min(factor, maxFrameSizeFactor)))
}

// writePattern is the system calls with which a program writes a file. The result does not depend on it.
type writePattern struct {
	callSize int64 // At most maxCallSize.
	// leadingCallSize, if not zero, splits each call in two. It is less than callSize.
	leadingCallSize int64
	// tableSize bytes at offsetTableStart are written as zeros, and rewritten last. Zero means none.
	tableSize int64
	isRenamed bool // From a temporary name, after the close.
}

// drawEXRPattern returns the pattern of one of the traced programs and compression methods.
func drawEXRPattern(random *rand.Rand, size int64) writePattern {
	blockCount := []int64{zipsBlockCount, zipBlockCount}[random.IntN(2)]
	pattern := writePattern{callSize: min(max(size/blockCount, streamBufferSize), maxCallSize), tableSize: blockCount * offsetEntrySize}
	if random.IntN(stdioPeriod) == 0 {
		pattern.leadingCallSize, pattern.isRenamed = stdioBufferSize, true
	}
	return pattern
}

// saveTimes are the durations of the steps of one save.
type saveTimes struct{ open, write, close, rename time.Duration }

// writeFile creates or overwrites path with the content of header.
func (p writePattern) writeFile(path string, header contentHeader) (times saveTimes, err error) {
	stepStartTime := time.Now()
	endStep := func(duration *time.Duration) {
		*duration = time.Since(stepStartTime)
		stepStartTime = stepStartTime.Add(*duration)
	}
	writtenPath := path
	if p.isRenamed {
		writtenPath += ".tmp"
	}
	file, err := createUnpolledFile(writtenPath)
	endStep(&times.open)
	if err != nil {
		return times, err
	}
	err = p.writeBytes(file, header)
	endStep(&times.write)
	err = errors.Join(err, file.Close())
	endStep(&times.close)
	if err == nil && p.isRenamed {
		err = os.Rename(writtenPath, path)
		endStep(&times.rename)
	}
	return times, err
}

// frameFile is the part of *os.File that a writePattern calls.
type frameFile interface {
	io.Writer
	io.WriterAt
}

func (p writePattern) writeBytes(file frameFile, header contentHeader) error {
	buffer := callBuffers.Get().(*callBuffer)
	defer callBuffers.Put(buffer)
	content := header.newReader()
	var table []byte
	for offset := int64(0); offset < header.Size; offset += p.callSize {
		block := buffer[:min(p.callSize, header.Size-offset)]
		_, _ = io.ReadFull(content, block) // The generator cannot fail.
		if tableEnd := min(offsetTableStart+p.tableSize, int64(len(block))); offset == 0 && tableEnd > offsetTableStart {
			table = slices.Clone(block[offsetTableStart:tableEnd])
			clear(block[offsetTableStart:tableEnd])
		}
		split := min(p.leadingCallSize, int64(len(block)))
		for _, part := range [][]byte{block[:split], block[split:]} {
			if len(part) == 0 {
				continue
			}
			if _, err := file.Write(part); err != nil {
				return err
			}
		}
	}
	_, err := file.WriteAt(table, offsetTableStart) // It makes no call for an empty table.
	return err
}
