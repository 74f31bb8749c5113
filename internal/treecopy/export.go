package treecopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Export makes the local path destination a copy of the namespace path source. It
// overwrites files that differ and deletes nothing else. The parent of destination must exist.
func Export(ctx context.Context, client *fsclient.Client, source, destination string, statistics *Statistics) error {
	entry, err := client.Resolve(ctx, source, true)
	if err != nil {
		return err
	}
	if resolved, err := filepath.EvalSymlinks(destination); err == nil {
		destination = resolved
	}
	shared := &exporter{client: client, statistics: statistics}
	return walkTree(ctx, "copy", &exportTask{exporter: shared, sourcePath: source, source: entry.Inode, destinationPath: destination}, statistics)
}

type exporter struct {
	client     *fsclient.Client
	statistics *Statistics
	links      linkTable[uint64, string]
}

type exportTask struct {
	*exporter
	sourcePath, destinationPath string
	source                      *pb.Inode
}

func (t *exportTask) getSourcePath() string { return t.sourcePath }

func (t *exportTask) isDirectory() bool { return core.IsDirectory(t.source) }

// enterDirectory refuses a symbolic link, which would lead outside the destination tree.
func (t *exportTask) enterDirectory(context.Context) error {
	info, err := os.Lstat(t.destinationPath)
	if err != nil || !info.IsDir() {
		return os.Mkdir(t.destinationPath, 0o700)
	}
	return os.Chmod(t.destinationPath, info.Mode()|0o700)
}

func (t *exportTask) listChildren(ctx context.Context) iter.Seq2[task, error] {
	return func(yield func(task, error) bool) {
		for entry, err := range t.client.Meta().ListAll(ctx, core.InodeID(t.source.GetId()), true) {
			name := string(entry.GetName())
			child := &exportTask{t.exporter, path.Join(t.sourcePath, name), filepath.Join(t.destinationPath, name), entry.GetInode()}
			if !yield(child, err) {
				return
			}
		}
	}
}

func (t *exportTask) finishDirectory(context.Context) error {
	return writeLocalAttributes(t.destinationPath, t.source)
}

func (t *exportTask) visitFile(ctx context.Context) (isCopied bool, err error) {
	existing, existingID, err := readLocalInode(t.destinationPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	updateInode := func() (string, error) {
		if isCopied = !isUpToDate(t.source, existing, os.Geteuid() == 0); !isCopied {
			return t.destinationPath, nil
		}
		return t.destinationPath, t.replaceDestination(func(temporaryPath string) error { return t.writeInode(ctx, temporaryPath) })
	}
	if t.source.GetLinkCount() == 1 {
		_, err = updateInode()
		return isCopied, err
	}
	firstPath, err := t.links.copyOnce(t.source.GetId(), updateInode)
	if err != nil {
		return false, err
	}
	if _, firstID, err := readLocalInode(firstPath); err != nil || isCopied || firstID == existingID {
		return isCopied, err
	}
	return true, t.replaceDestination(func(temporaryPath string) error { return os.Link(firstPath, temporaryPath) })
}

// replaceDestination renames the result of create into place. The temporary name
// is deterministic, so that a resumed export removes what a killed one left.
func (t *exportTask) replaceDestination(create func(temporaryPath string) error) error {
	directory, name := filepath.Split(t.destinationPath)
	temporaryPath := fmt.Sprintf("%s.shotfs-export-%016x", directory, xxhash.Sum64String(name))
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	defer os.Remove(temporaryPath)
	if err := create(temporaryPath); err != nil {
		return err
	}
	return os.Rename(temporaryPath, t.destinationPath)
}

func (t *exportTask) writeInode(ctx context.Context, outputPath string) (err error) {
	switch t.source.GetType() {
	case pb.FileType_FILE_TYPE_SYMLINK:
		err = os.Symlink(string(t.source.GetSymlinkTarget()), outputPath)
	case pb.FileType_FILE_TYPE_FIFO:
		err = unix.Mknod(outputPath, unix.S_IFIFO, 0)
	case pb.FileType_FILE_TYPE_SOCKET:
		err = unix.Mknod(outputPath, unix.S_IFSOCK, 0)
	default:
		err = t.writeRegularFile(ctx, outputPath)
	}
	if err != nil {
		return err
	}
	return writeLocalAttributes(outputPath, t.source)
}

func (t *exportTask) writeRegularFile(ctx context.Context, outputPath string) (err error) {
	input, err := t.client.Open(ctx, &fsclient.Entry{Inode: t.source}, fsclient.OpenOptions{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, input.Close(ctx)) }()
	t.source = input.GetEntry().Inode // It may be newer than the listing.
	output, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	size := int64(t.source.GetVersion().GetSize())
	err = newFileCopy(ctx, input, func(buffer []byte, offset int64) error {
		_, err := output.WriteAt(buffer, offset)
		return err
	}).run(t.statistics)
	// Without the fsync, a power loss could leave an incomplete file that looks up to date.
	return errors.Join(err, output.Truncate(size), output.Sync(), output.Close())
}
