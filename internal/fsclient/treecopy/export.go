package treecopy

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Export makes the local path destination a copy of the namespace path source. It
// overwrites files that differ and deletes nothing else. The parent of destination must exist.
func Export(ctx context.Context, client *fsclient.Client, source, destination string, statistics *Statistics) error {
	ctx, inode, err := client.Meta().ResolveSource(ctx, source)
	if err != nil {
		return err
	}
	return exportTree(ctx, namespaceSource{client}, newNamespaceEntry(source, inode), destination, statistics)
}

func exportTree(ctx context.Context, source exportSource, root exportedEntry, destination string, statistics *Statistics) error {
	if resolved, err := filepath.EvalSymlinks(destination); err == nil {
		destination = resolved
	} else { // Joining a child's name would remove ".." lexically.
		parent, name := filepath.Split(strings.TrimRight(destination, "/"))
		if name == "" {
			return err
		}
		if parent, err = filepath.EvalSymlinks(parent + "."); err != nil {
			return err
		}
		destination = filepath.Join(parent, name)
	}
	return walkTree(ctx, "copy", &exportTask{&exporter{tree: source, statistics: statistics}, root, destination}, statistics)
}

// exportSource is a tree that is copied to a local path.
type exportSource interface {
	listEntries(ctx context.Context, directory exportedEntry) iter.Seq2[exportedEntry, error]
	// openContent returns a copy of file through writeAt, and may update file to the version that it opened.
	openContent(ctx context.Context, file *exportedEntry, writeAt func([]byte, int64) error) (content sparseCopy, closeFile func() error, err error)
}

type exportedEntry struct {
	sourcePath  string
	source      *pb.Inode
	sourceID    localID
	sourceError error // Why source could not be read.
}

func newNamespaceEntry(sourcePath string, source *pb.Inode) exportedEntry {
	return exportedEntry{sourcePath: sourcePath, source: source, sourceID: localID{inode: source.GetId()}}
}

func (e *exportedEntry) getSourcePath() string { return e.sourcePath }

func (e *exportedEntry) isDirectory() bool { return e.sourceError == nil && core.IsDirectory(e.source) }

type namespaceSource struct{ client *fsclient.Client }

func (s namespaceSource) listEntries(ctx context.Context, directory exportedEntry) iter.Seq2[exportedEntry, error] {
	return func(yield func(exportedEntry, error) bool) {
		for entry, err := range s.client.Meta().ListAll(ctx, core.InodeID(directory.source.GetId()), true) {
			if !yield(newNamespaceEntry(path.Join(directory.sourcePath, string(entry.GetName())), entry.GetInode()), err) {
				return
			}
		}
	}
}

func (s namespaceSource) openContent(ctx context.Context, file *exportedEntry, writeAt func([]byte, int64) error) (sparseCopy, func() error, error) {
	input, err := s.client.Open(ctx, &fsclient.Entry{Inode: file.source}, fsclient.OpenOptions{})
	if err != nil {
		return sparseCopy{}, nil, err
	}
	file.source = input.GetEntry().Inode // It may be newer than the listing.
	return newFileCopy(ctx, input, writeAt), func() error { return input.Close(ctx) }, nil
}

type exporter struct {
	tree       exportSource
	statistics *Statistics
	links      onceTable[localID, string]
	sources    sourceTable
	// leftovers has, by destination directory, the temporary names that preceded this export.
	leftovers onceTable[string, []string]
}

type exportTask struct {
	*exporter
	exportedEntry
	destinationPath string
}

// enterDirectory refuses a symbolic link, which would lead outside the destination tree.
func (t *exportTask) enterDirectory(context.Context) error {
	info, err := os.Lstat(t.destinationPath)
	if err != nil || !info.IsDir() {
		mkdirErr := os.Mkdir(t.destinationPath, 0o700)
		if !errors.Is(mkdirErr, fs.ErrExist) {
			return mkdirErr
		}
		if info, err = os.Lstat(t.destinationPath); err != nil || !info.IsDir() { // A concurrent copy may have created it.
			return mkdirErr
		}
	}
	return os.Chmod(t.destinationPath, info.Mode()|0o700)
}

func (t *exportTask) listChildren(ctx context.Context) iter.Seq2[task, error] {
	return func(yield func(task, error) bool) {
		for entry, err := range t.tree.listEntries(ctx, t.exportedEntry) {
			if !yield(&exportTask{t.exporter, entry, filepath.Join(t.destinationPath, path.Base(entry.sourcePath))}, err) {
				return
			}
		}
	}
}

func (t *exportTask) finishDirectory(context.Context) error {
	return writeLocalAttributes(t.destinationPath, t.source)
}

func (t *exportTask) visitFile(ctx context.Context) (isCopied bool, err error) {
	if t.sourceError != nil {
		return false, t.sourceError
	}
	existing, existingID, err := readLocalInode(t.destinationPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	updateInode := func() (string, error) {
		isCopied = !isUpToDate(t.source, existing, os.Geteuid() == 0) || !t.sources.claimDestination(existing, existingID, t.sourceID)
		if !isCopied {
			return t.destinationPath, nil
		}
		return t.destinationPath, t.replaceDestination(func(temporaryPath string) error { return t.writeInode(ctx, temporaryPath) })
	}
	if t.source.GetLinkCount() == 1 {
		_, err = updateInode()
		return isCopied, err
	}
	firstPath, err := t.links.computeOnce(t.sourceID, updateInode)
	if err != nil {
		return false, err
	}
	if _, firstID, err := readLocalInode(firstPath); err != nil || isCopied || firstID == existingID {
		return isCopied, err
	}
	return true, t.replaceDestination(func(temporaryPath string) error { return os.Link(firstPath, temporaryPath) })
}

// replaceDestination renames the result of create into place. It first removes what a killed export of the same file left.
func (t *exportTask) replaceDestination(create func(temporaryPath string) error) error {
	directory, name := filepath.Split(t.destinationPath)
	// A directory that cannot be listed may still be writable.
	leftovers, _ := t.leftovers.computeOnce(directory, func() ([]string, error) { return listTemporaryNames(directory + ".") })
	for _, leftover := range leftovers {
		if strings.HasPrefix(leftover, getTemporaryPrefix(name)) {
			_ = os.Remove(directory + leftover) // One that stays does no harm.
		}
	}
	temporaryPath := directory + newTemporaryName(name)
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

func (t *exportTask) writeRegularFile(ctx context.Context, outputPath string) error {
	output, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	content, closeInput, err := t.tree.openContent(ctx, &t.exportedEntry, func(buffer []byte, offset int64) error {
		_, err := output.WriteAt(buffer, offset)
		return err
	})
	if err != nil {
		return errors.Join(err, output.Close())
	}
	// Without the fsync, a power loss could leave an incomplete file that looks up to date.
	return errors.Join(content.run(t.statistics), closeInput(), output.Truncate(content.size), output.Sync(), output.Close())
}
