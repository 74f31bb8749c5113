package workload

import (
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devtools/history"
)

const (
	limitedDirectory = "limited"
	// ByteLimit is the quota that a run gives each limited directory. It holds about half of limitedFileCount files.
	ByteLimit        = 512 << 10
	limitedFileCount = 16
)

// GetLimitedDirectory returns the client's directory that needs a quota of ByteLimit, with HasQuota.
func (o Options) GetLimitedDirectory() string {
	return filepath.Join(o.getRunDirectory(), formatPath(o.Index, limitedDirectory, ""))
}

func isLimitedPath(filePath string) bool { return path.Base(path.Dir(filePath)) == limitedDirectory }

// saveLimitedFile creates or overwrites a file in a directory that is near its limit, once statfs shows that limit.
func (c *client) saveLimitedFile() {
	save := newOperation(history.KindSave, c.chooseHost(), limitedDirectory, rand.N(limitedFileCount))
	var space unix.Statfs_t
	if unix.Statfs(filepath.Join(c.runDirectory, path.Dir(save.Path)), &space) != nil || space.Blocks*uint64(space.Bsize) != ByteLimit {
		return
	}
	c.pathLocks.tryRun(save.Path, func() {
		save.Version, save.Size, save.ByteLimit = c.newVersion(), inlineSize+rand.N(uncodedSize), ByteLimit
		c.recordOperation(save, func(operation call) error {
			err := operation.editFile(operation.getPath(), os.O_WRONLY|os.O_TRUNC, func(file *os.File) error {
				operation.beginSave()
				_, err := file.Write(content{Version: save.Version, Size: save.Size}.encode())
				return err
			})
			return convertToRefusal(err, unix.EDQUOT)
		})
	})
}
