// Package inputs resolves the list of a job's inputs in the namespace.
//
// A list has absolute paths of the client's machine, and aliases that map the local directories at which those paths enter a
// mount. The leader resolves it, because the kernel would need a barrier for each name.
package inputs

import (
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/tallowmere/shotfs/internal/core"
)

// The limits of one list.
const (
	MaxPathCount = 2_000_000
	MaxListSize  = 256 << 20
)

const terminator = "\x00"

// EncodePaths returns pb.InputList.compressed_paths.
func EncodePaths(paths []string) ([]byte, error) {
	text := strings.Join(paths, terminator)
	if err := checkListSize(text); err != nil {
		return nil, err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	return encoder.EncodeAll([]byte(text), nil), nil
}

func decodePaths(compressed []byte) ([]string, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxListSize), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	decoded, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return nil, core.Errorf(core.KindInvalid, "decode compressed_paths: %w", err)
	}
	text := string(decoded)
	if err := checkListSize(text); err != nil {
		return nil, err
	}
	return strings.Split(text, terminator), nil
}

func checkListSize(text string) error {
	if pathCount := strings.Count(text, terminator) + 1; pathCount > MaxPathCount || len(text) > MaxListSize {
		return core.Errorf(core.KindInvalid, "the list has %d paths in %d bytes, the limits are %d and %d; name directories or frame patterns instead",
			pathCount, len(text), MaxPathCount, MaxListSize)
	}
	return nil
}
