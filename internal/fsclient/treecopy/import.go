package treecopy

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const directoryPageSize = 1024

// Import makes the namespace path destination a copy of the local path source. It
// overwrites files that differ and deletes nothing else. The parent of destination must exist.
func Import(ctx context.Context, client *fsclient.Client, source, destination string, statistics *Statistics) error {
	source, err := filepath.EvalSymlinks(source)
	if err != nil {
		return err
	}
	entry, err := client.ResolveName(ctx, destination, true)
	if err != nil {
		return err
	}
	root := (&importer{client: client, statistics: statistics}).newTask(source, entry.Link)
	if err := walkTree(ctx, "copy", root, statistics); err != nil {
		return err
	}
	// Directories, links and attributes have so far been committed at this site only.
	return client.SyncDirectory(ctx, cmp.Or(root.directory, entry.Link.Parent))
}

type importer struct {
	client     *fsclient.Client
	statistics *Statistics
	links      linkTable[localID, core.InodeID]
}

type importTask struct {
	*importer
	sourcePath  string
	source      *pb.Inode
	sourceID    localID
	sourceError error
	link        fsclient.Link // Zero for the root of the namespace.
	directory   core.InodeID  // Set by enterDirectory.
}

func (i *importer) newTask(sourcePath string, link fsclient.Link) *importTask {
	created := &importTask{importer: i, sourcePath: sourcePath, link: link}
	created.source, created.sourceID, created.sourceError = readLocalInode(sourcePath)
	return created
}

func (t *importTask) getSourcePath() string { return t.sourcePath }

func (t *importTask) isDirectory() bool { return t.sourceError == nil && core.IsDirectory(t.source) }

// findDestination returns nil if the destination does not exist.
func (t *importTask) findDestination(ctx context.Context) (*pb.Inode, error) {
	if t.link.Parent == 0 {
		return t.client.Meta().GetInode(ctx, core.RootInode)
	}
	entry, err := t.client.Lookup(ctx, t.link)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return entry.Inode, nil
}

// buildAttributes returns the change that gives existing, which may be nil, the attributes of the source.
func (t *importTask) buildAttributes(existing *pb.Inode) *pb.AttributeChange {
	source := t.source
	change := &pb.AttributeChange{
		Mode: &source.Mode, Uid: &source.Uid, Gid: &source.Gid, AccessTime: &source.AccessTime, ModifyTime: &source.ModifyTime, SetXattrs: source.GetXattrs(),
	}
	for _, xattr := range existing.GetXattrs() {
		change.RemoveXattrs = append(change.RemoveXattrs, xattr.GetName())
	}
	return change
}

func (t *importTask) enterDirectory(ctx context.Context) error {
	existing, err := t.findDestination(ctx)
	t.directory = core.InodeID(existing.GetId())
	if err != nil || core.IsDirectory(existing) {
		return err
	}
	entry, err := t.client.CreateInode(ctx, t.link, t.source.GetType(), t.buildAttributes(nil), "")
	if err == nil {
		t.directory = entry.ID()
	}
	return err
}

func (t *importTask) listChildren(context.Context) iter.Seq2[task, error] {
	return func(yield func(task, error) bool) {
		for name, err := range listLocalNames(t.sourcePath) {
			if !yield(t.newTask(filepath.Join(t.sourcePath, name), fsclient.Link{Parent: t.directory, Name: name}), err) {
				return
			}
		}
	}
}

func (t *importTask) finishDirectory(ctx context.Context) error {
	existing, err := t.findDestination(ctx)
	if err != nil || isUpToDate(t.source, existing, true) {
		return err
	}
	_, err = t.client.SetAttributes(ctx, t.directory, t.buildAttributes(existing))
	return err
}

func (t *importTask) visitFile(ctx context.Context) (isCopied bool, err error) {
	if t.sourceError != nil {
		return false, t.sourceError
	}
	existing, err := t.findDestination(ctx)
	if err != nil {
		return false, err
	}
	updateInode := func() (core.InodeID, error) {
		isCopied = !isUpToDate(t.source, existing, true)
		if !isCopied {
			return core.InodeID(existing.GetId()), nil
		}
		return t.writeInode(ctx, existing)
	}
	if t.source.GetLinkCount() == 1 {
		_, err = updateInode()
		return isCopied, err
	}
	id, err := t.links.copyOnce(t.sourceID, updateInode)
	if err != nil || isCopied || uint64(id) == existing.GetId() {
		return isCopied, err
	}
	if err := t.removeDestination(ctx, existing); err != nil {
		return false, err
	}
	_, err = t.client.CreateLink(ctx, id, t.link)
	return true, err
}

func (t *importTask) removeDestination(ctx context.Context, existing *pb.Inode) error {
	if existing == nil {
		return nil
	}
	return t.client.Remove(ctx, t.link, false)
}

func (t *importTask) writeInode(ctx context.Context, existing *pb.Inode) (core.InodeID, error) {
	fileType := t.source.GetType()
	if fileType == pb.FileType_FILE_TYPE_UNSPECIFIED {
		return 0, errDeviceFile
	}
	isRegular := fileType == pb.FileType_FILE_TYPE_REGULAR
	if isNextVersion := isRegular && existing.GetType() == fileType && existing.GetLinkCount() == 1; !isNextVersion {
		if err := t.removeDestination(ctx, existing); err != nil {
			return 0, err
		}
	}
	if isRegular {
		return t.writeRegularFile(ctx, existing)
	}
	entry, err := t.client.CreateInode(ctx, t.link, fileType, t.buildAttributes(nil), string(t.source.GetSymlinkTarget()))
	if err != nil {
		return 0, err
	}
	return entry.ID(), nil
}

func (t *importTask) writeRegularFile(ctx context.Context, existing *pb.Inode) (core.InodeID, error) {
	file, err := t.client.Create(ctx, t.link, nil, fsclient.OpenOptions{Truncate: true, Hidden: true})
	if err != nil {
		return 0, err
	}
	err = t.copyContent(ctx, file)
	if err == nil {
		err = file.SetAttributes(ctx, t.buildAttributes(existing))
	}
	if err != nil {
		file.Discard()
	}
	err = errors.Join(err, file.Close(ctx))
	return file.GetEntry().ID(), err
}

func (t *importTask) copyContent(ctx context.Context, output *fsclient.File) error {
	input, err := os.OpenFile(t.sourcePath, os.O_RDONLY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer input.Close()
	size := int64(t.source.GetVersion().GetSize())
	if err := output.Truncate(ctx, size); err != nil {
		return err
	}
	return newLocalCopy(input, size, func(buffer []byte, offset int64) error { return output.WriteAt(ctx, buffer, offset) }).run(t.statistics)
}
