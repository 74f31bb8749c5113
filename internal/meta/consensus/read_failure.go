package consensus

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readCheckingFileSystem reports each failed read of a table. Pebble ends the process if a block
// is corrupt, but passes an I/O error to the one reader, so the node would go on failing its clients.
// Pass it as a pointer, because Pebble compares file systems.
type readCheckingFileSystem struct {
	vfs.FS
	onReadError func(error)
}

type readCheckingFile struct {
	vfs.File
	onReadError func(error)
}

func (f readCheckingFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return readCheckingFile{file, f.onReadError}, nil
}

func (f readCheckingFileSystem) Unwrap() vfs.FS { return f.FS }

func (f readCheckingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		f.onReadError(err)
	}
	return byteCount, err
}

func (g *Group) stopOnReadError(err error) {
	g.hasReadError.Store(true)
	g.endLifetime(fmt.Errorf("the disk of node %s failed: %w", g.options.Name, err))
}

// checkReadError replaces the result of a read, which may have put the disk's error into an answer, so that its caller asks another node.
func (g *Group) checkReadError(result error) error {
	if g.hasReadError.Load() {
		return errStopped
	}
	return result
}
