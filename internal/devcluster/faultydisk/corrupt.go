package faultydisk

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// meanFlipDistance is the mean number of bytes between two flipped bits.
const meanFlipDistance = 256 << 10

// FlipBits flips random bits in the files below directory whose names match
// pattern. The files may be in use. Holes stay holes.
func FlipBits(directory, pattern string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if matches, _ := filepath.Match(pattern, filepath.Base(path)); err == nil && matches && entry.Type().IsRegular() {
			err = flipFileBits(path)
		}
		if errors.Is(err, fs.ErrNotExist) && path != directory {
			return nil
		}
		return err
	})
}

func flipFileBits(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var value [1]byte
	for offset := rand.Int64N(meanFlipDistance); err == nil; offset += 1 + rand.Int64N(2*meanFlipDistance) {
		if length, _ := file.ReadAt(value[:], offset); length == 0 {
			break
		}
		if value[0] != 0 {
			_, err = file.WriteAt([]byte{value[0] ^ 1<<rand.N(8)}, offset)
		}
	}
	return errors.Join(err, file.Close())
}
