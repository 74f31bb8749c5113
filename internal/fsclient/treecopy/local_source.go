package treecopy

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// CopyLocalTree is Export from a local path. With a path inside a mount it needs no key, since the kernel checks permissions.
// checkFile, unless nil, can refuse each regular file of source once it is open.
func CopyLocalTree(ctx context.Context, source, destination string, checkFile func(context.Context, string) error, statistics *Statistics) error {
	source, err := filepath.EvalSymlinks(source)
	if err != nil {
		return err
	}
	return exportTree(ctx, localSource{checkFile}, readLocalEntry(source), destination, statistics)
}

type localSource struct {
	checkFile func(ctx context.Context, path string) error
}

func readLocalEntry(path string) exportedEntry {
	inode, id, err := readLocalInode(path)
	return exportedEntry{path, inode, id, err}
}

func (localSource) listEntries(_ context.Context, directory exportedEntry) iter.Seq2[exportedEntry, error] {
	return func(yield func(exportedEntry, error) bool) {
		for name, err := range listLocalNames(directory.sourcePath) {
			if !yield(readLocalEntry(filepath.Join(directory.sourcePath, name)), err) {
				return
			}
		}
	}
}

// openContent takes the size and the attributes from the descriptor. Closing it fails if the content has changed since.
func (s localSource) openContent(ctx context.Context, file *exportedEntry, writeAt func([]byte, int64) error) (sparseCopy, func() error, error) {
	if file.source.GetType() != pb.FileType_FILE_TYPE_REGULAR {
		return sparseCopy{}, nil, errDeviceFile
	}
	input, err := os.OpenFile(file.sourcePath, os.O_RDONLY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return sparseCopy{}, nil, err
	}
	opened, err := readOpenInode(input)
	if err == nil && s.checkFile != nil {
		err = s.checkFile(ctx, file.sourcePath)
	}
	if err != nil || opened.GetType() != pb.FileType_FILE_TYPE_REGULAR {
		return sparseCopy{}, nil, errors.Join(cmp.Or(err, errSourceChanged), input.Close())
	}
	file.source = opened
	return newLocalCopy(input, int64(opened.GetVersion().GetSize()), writeAt), func() error {
		copied, err := readOpenInode(input)
		if err == nil && (copied.GetModifyTime() != opened.GetModifyTime() || copied.GetVersion().GetSize() != opened.GetVersion().GetSize()) {
			err = errSourceChanged
		}
		return errors.Join(err, input.Close())
	}, nil
}

var (
	errDeviceFile    = core.Errorf(core.KindUnsupported, "device files are not supported")
	errSourceChanged = core.Errorf(core.KindConflict, "the file changed while it was copied")
)

func listLocalNames(directoryPath string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		directory, err := os.Open(directoryPath)
		if err == nil {
			defer directory.Close()
		}
		for err == nil {
			var names []string
			names, err = directory.Readdirnames(directoryPageSize)
			for _, name := range names {
				if !yield(name, nil) {
					return
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			yield("", err)
		}
	}
}

func newLocalCopy(input *os.File, size int64, writeAt func([]byte, int64) error) sparseCopy {
	return sparseCopy{
		size: size,
		findExtent: func(offset int64) (start, end int64, err error) {
			start, err = input.Seek(offset, unix.SEEK_DATA)
			if err == nil {
				end, err = input.Seek(start, unix.SEEK_HOLE)
			} else if errors.Is(err, unix.ENXIO) {
				err = nil
			}
			return start, end, err
		},
		readAt: func(buffer []byte, offset int64) error {
			_, err := input.ReadAt(buffer, offset)
			return err
		},
		writeAt: writeAt,
	}
}
