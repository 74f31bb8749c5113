// The chunk index writes when it opens, and a volume must start in order to delete. So a ballast
// file holds space for the next start or deletion, in case another program fills the file system.

package volume

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	ballastFileName = "ballast"
	// maxBallastSize covers the flush of the index's replayed log.
	maxBallastSize = 8 << 20
	// minStartBytes is the free space below which a volume does not try to open its index.
	minStartBytes = 256 << 10
)

// ballastFileSystem is a pebbleio.SpaceReleaser: a deletion frees nothing until the index has recorded it.
type ballastFileSystem struct {
	vfs.FS
	directory string
}

func (f ballastFileSystem) ReleaseSpace() error { return releaseBallast(f.directory) }

// releaseBallast fails with KindNoSpace if directory has too little space even without its ballast.
func releaseBallast(directory string) error {
	if err := os.RemoveAll(filepath.Join(directory, ballastFileName)); err != nil {
		return err
	}
	if usage, err := vfs.Default.GetDiskUsage(directory); err == nil && usage.TotalBytes-usage.UsedBytes < minStartBytes {
		return core.Errorf(core.KindNoSpace, "the file system of %s is full: free at least %d bytes and start the volume again", directory, maxBallastSize)
	}
	return nil
}

// allocateBallast does nothing while the space is needed for deletions.
func allocateBallast(directory string) {
	path := filepath.Join(directory, ballastFileName)
	usage, err := vfs.Default.GetDiskUsage(directory)
	if _, statErr := os.Stat(path); err != nil || statErr == nil || int64(usage.AvailBytes) < getReservedBytes(usage)/2 {
		return
	}
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, min(maxBallastSize, getReservedBytes(usage)/4)), file.Close())
	}
	if err != nil {
		slog.Warn("cannot reserve space for the next start", "path", path, "error", err)
	}
}
