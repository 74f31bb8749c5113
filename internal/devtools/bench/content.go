package bench

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	contentHeaderSize = 32
	maxBlockSize      = 256 << 10
)

// The kinds of wrong read. One of them voids a run.
var (
	errStale    = errors.New("stale read")
	errTorn     = errors.New("torn read")
	errDangling = errors.New("dangling reference")
)

// contentHeader starts a file and seeds the incompressible bytes that follow it,
// so a reader can verify every byte of whichever generation it finds.
type contentHeader struct {
	RunID, FileID, Generation uint64
	Size                      int64 // At least contentHeaderSize.
}

func (h contentHeader) newReader() io.Reader {
	var seed [contentHeaderSize]byte
	_, _ = binary.Encode(seed[:], binary.BigEndian, h) // seed has exactly the encoded size.
	block, _ := aes.NewCipher(seed[:])                 // That is also the size of a key.
	return io.LimitReader(io.MultiReader(bytes.NewReader(seed[:]), keyStream{cipher.NewCTR(block, make([]byte, aes.BlockSize))}), h.Size)
}

// keyStream is an endless reader. The generators of math/rand are slower than a link of 10 Gbit/s.
type keyStream struct{ cipher.Stream }

func (s keyStream) Read(buffer []byte) (int, error) {
	clear(buffer)
	s.XORKeyStream(buffer, buffer)
	return len(buffer), nil
}

// writeContent overwrites path in place, as renderers do, and returns how long close took.
func writeContent(path string, header contentHeader) (closeLatency time.Duration, err error) {
	times, err := writePattern{callSize: maxBlockSize}.writeFile(path, header)
	return times.close, err
}

// verifyContent reads path, which must hold one whole generation of the expected
// file, no older than expected.Generation. It returns that generation.
func verifyContent(path string, expected contentHeader) (generation uint64, err error) {
	return verifyGeneration(path, expected.Generation, func(generation uint64) contentHeader {
		return contentHeader{RunID: expected.RunID, FileID: expected.FileID, Generation: generation, Size: expected.Size}
	})
}

// verifyGeneration is verifyContent for a file whose size may depend on its generation.
func verifyGeneration(path string, minGeneration uint64, newHeader func(generation uint64) contentHeader) (generation uint64, err error) {
	expected := newHeader(minGeneration)
	file, err := os.Open(path)
	if err != nil {
		return 0, convertToDangling(err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	blockSize := min(expected.Size+1, maxBlockSize) // The extra byte detects a longer file.
	buffer := callBuffers.Get().(*callBuffer)
	defer callBuffers.Put(buffer)
	actualBlock, expectedBlock := buffer[:blockSize], buffer[blockSize:2*blockSize]
	var content io.Reader
	for offset := int64(0); offset <= expected.Size; offset += blockSize {
		length, err := io.ReadFull(file, actualBlock)
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return 0, err
		}
		if content == nil {
			clear(actualBlock[length:]) // The buffer is reused.
			generation = decodeGeneration(actualBlock)
			expected = newHeader(generation)
			content = expected.newReader()
		}
		if expectedLength, _ := io.ReadFull(content, expectedBlock); !bytes.Equal(actualBlock[:length], expectedBlock[:expectedLength]) {
			return 0, fmt.Errorf("%w: %s differs from generation %d in the block at offset %d", errTorn, path, generation, offset)
		}
	}
	if generation < minGeneration {
		return 0, fmt.Errorf("%w: %s has generation %d, expected at least %d", errStale, path, generation, minGeneration)
	}
	return generation, nil
}

func decodeGeneration(block []byte) uint64 {
	var header contentHeader
	_, _ = binary.Decode(block, binary.BigEndian, &header) // A block is longer than a header.
	return header.Generation
}

// convertToDangling classifies the error of an access to a name that must exist.
func convertToDangling(err error) error {
	if isNotExist(err) {
		return fmt.Errorf("%w: %w", errDangling, err)
	}
	return err
}

func isWrongRead(err error) bool {
	return errors.Is(err, errStale) || errors.Is(err, errTorn) || errors.Is(err, errDangling)
}

// WrongReads counts the answers that broke a promise.
type WrongReads struct {
	Stale    int    `json:"stale"`
	Torn     int    `json:"torn"`
	Dangling int    `json:"dangling"`
	First    string `json:"first,omitempty"`
}

// checkNone returns an error if there was a wrong read.
func (w WrongReads) checkNone() error {
	if w != (WrongReads{}) {
		return fmt.Errorf("the run is void: %s", w.First)
	}
	return nil
}

type wrongReadRecorder struct {
	mutex  sync.Mutex
	counts WrongReads
}

// recordResult counts err if it is a wrong read, and returns it.
func (r *wrongReadRecorder) recordResult(err error) error {
	if !isWrongRead(err) {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case errors.Is(err, errStale):
		r.counts.Stale++
	case errors.Is(err, errTorn):
		r.counts.Torn++
	default:
		r.counts.Dangling++
	}
	if r.counts.First == "" {
		r.counts.First = err.Error()
	}
	return err
}

// verifyOnArrival is verifyContent for a file that was saved at another site, and that no manifest
// names. So it may be absent or stale until ctx ends.
func (r *wrongReadRecorder) verifyOnArrival(ctx context.Context, path string, expected contentHeader) error {
	var readErr error
	_ = retryWhile(ctx, isDelayed, func() error { // Its error would hide the kind of readErr.
		_, readErr = verifyContent(path, expected)
		return readErr
	})
	return r.recordResult(readErr)
}
