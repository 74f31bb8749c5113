package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/proto/pb"
)

// copySourcePrefix starts the name of a file that exists only to be copied.
const copySourcePrefix = "copy-source-"

// copyMethods overwrite the file of a call with the file at sourcePath.
var copyMethods = []func(c call, sourcePath string) error{copyByRange, copyByReading, copyByTreeJob}

// copyFrame overwrites a frame with a copy of a new file, and removes that file. Later reads show whether the copy depends on it.
func (c *client) copyFrame() {
	c.recordSaveBy(newOperation(history.KindSave, c.index, framesDirectory, rand.N(coldFrame+1)), func(c call) error {
		sourcePath := filepath.Join(filepath.Dir(c.getPath()), "..", racesDirectory, targetsDirectory, fmt.Sprint(copySourcePrefix, c.Version.Time))
		if err := c.saveContent(sourcePath, os.O_TRUNC, content{Version: c.Version, Size: c.Size}); err != nil {
			return err
		}
		c.beginCall()
		if err := copyMethods[rand.N(len(copyMethods))](c, sourcePath); err != nil {
			return err
		}
		c.beginCall()
		return unix.Unlink(sourcePath) // After an EIO, os.Remove would return the ENOENT of its rmdir.
	})
}

func copyByRange(c call, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	c.beginCall()
	return c.editFile(c.getPath(), os.O_TRUNC|os.O_WRONLY, func(file *os.File) error {
		copyErr := copyFileRange(file, source)
		if copyErr == nil {
			return nil
		}
		c.beginCall() // As on any file system, closing the file now would save a partial copy.
		_, err := file.WriteAt(content{Version: c.Version, Size: c.Size}.encode(), 0)
		return errors.Join(copyErr, err)
	})
}

// copyFileRange differs from io.Copy, which hides an EIO by reading and writing instead.
func copyFileRange(destination, source *os.File) error {
	for {
		byteCount, err := unix.CopyFileRange(int(source.Fd()), nil, int(destination.Fd()), nil, math.MaxInt32, 0)
		if byteCount <= 0 && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("copy_file_range", err)
		}
	}
}

func copyByReading(c call, sourcePath string) error {
	if _, err := os.ReadFile(sourcePath); err != nil {
		return err
	}
	c.beginCall()
	return writeFile(c)
}

func copyByTreeJob(c call, sourcePath string) error {
	c.beginSave()
	return mountcontrol.CopyTree(context.Background(), sourcePath, c.getPath(), 0, func(*pb.JobProgress) {})
}
