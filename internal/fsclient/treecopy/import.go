package treecopy

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const directoryPageSize = 1024

// ImportHooks are the optional callbacks of Import.
type ImportHooks struct {
	CheckFile   func(ctx context.Context, localPath string) error // See CopyLocalTree.
	OnOverwrite func(core.InodeID)                                // Follows each new version of an existing file.
}

// Import makes the namespace path destination a copy of the local path source. It
// overwrites files that differ and deletes nothing else. The parent of destination must exist.
func Import(ctx context.Context, client *fsclient.Client, source, destination string, hooks ImportHooks, statistics *Statistics) error {
	source, err := filepath.EvalSymlinks(source)
	if err != nil {
		return err
	}
	entry, err := client.ResolveName(ctx, destination, true)
	if err != nil {
		return err
	}
	root := (&importer{client: client, hooks: hooks, statistics: statistics}).newTask(source, entry.Link)
	if err := walkTree(ctx, "copy", root, statistics); err != nil {
		return err
	}
	// Directories, links and attributes have so far been committed at this site only.
	return cmp.Or(client.SyncDirectory(ctx, cmp.Or(root.directory, entry.Link.Parent)), client.FlushGlobalSubtrees(ctx, destination))
}

type importer struct {
	client     *fsclient.Client
	hooks      ImportHooks
	statistics *Statistics
	links      onceTable[localID, core.InodeID]
	sources    sourceTable
	leftovers  onceTable[core.InodeID, []string] // By directory.
}

type importTask struct {
	*importer
	exportedEntry
	link      fsclient.Link // Zero for the root of the namespace.
	directory core.InodeID  // Set by enterDirectory.
}

func (i *importer) newTask(sourcePath string, link fsclient.Link) *importTask {
	return &importTask{importer: i, exportedEntry: readLocalEntry(sourcePath), link: link}
}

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
	entry, err := t.client.CreateInode(ctx, t.link, t.source.GetType(), splitAttributeChange(t.buildAttributes(nil))[0], "") // finishDirectory sets the rest.
	if err == nil {
		t.directory = entry.ID()
	} else if core.GetKind(err) == core.KindExists { // A concurrent copy may have created it.
		if existing, _ = t.findDestination(ctx); core.IsDirectory(existing) {
			t.directory, err = core.InodeID(existing.GetId()), nil
		}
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
	for _, part := range splitAttributeChange(t.buildAttributes(existing)) {
		if _, err := t.client.SetAttributes(ctx, t.directory, part); err != nil {
			return err
		}
	}
	return nil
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
		isCopied = !isUpToDate(t.source, existing, true) || !t.sources.claimDestination(existing, localID{inode: existing.GetId()}, t.sourceID)
		if !isCopied {
			return core.InodeID(existing.GetId()), nil
		}
		return t.writeInode(ctx, existing)
	}
	if t.source.GetLinkCount() == 1 {
		_, err = updateInode()
		return isCopied, err
	}
	id, err := t.links.computeOnce(t.sourceID, updateInode)
	if err != nil || isCopied || uint64(id) == existing.GetId() {
		return isCopied, err
	}
	return true, t.replaceDestination(ctx, existing, func(link fsclient.Link) error {
		_, err := t.client.CreateLink(ctx, id, link)
		return err
	})
}

// replaceDestination gives the result of create the destination's name. It replaces existing, unless that is nil, in one step.
func (t *importTask) replaceDestination(ctx context.Context, existing *pb.Inode, create func(fsclient.Link) error) error {
	if existing == nil {
		return create(t.link)
	}
	if core.IsDirectory(existing) {
		return core.Errorf(core.KindIsDirectory, "the destination %q is a directory", t.link.Name)
	}
	t.removeLeftovers(ctx)
	temporary := fsclient.Link{Parent: t.link.Parent, Name: newTemporaryName(t.link.Name)}
	if err := create(temporary); err != nil {
		return err
	}
	if err := t.client.Rename(ctx, temporary, t.link, fsclient.RenameOptions{}); err != nil {
		return errors.Join(err, t.client.Remove(context.WithoutCancel(ctx), temporary, false))
	}
	return nil
}

// removeLeftovers removes the temporary names that a killed import of this file left. One that stays does no harm.
func (t *importTask) removeLeftovers(ctx context.Context) {
	leftovers, _ := t.leftovers.computeOnce(t.link.Parent, func() (names []string, err error) {
		for entry, err := range t.client.Meta().ListAll(ctx, t.link.Parent, true) {
			if err != nil {
				return names, err
			}
			if name := string(entry.GetName()); strings.HasPrefix(name, temporaryNamePrefix) {
				names = append(names, name)
			}
		}
		return names, nil
	})
	for _, name := range leftovers {
		if !strings.HasPrefix(name, getTemporaryPrefix(t.link.Name)) {
			continue
		}
		if _, err := os.Lstat(filepath.Join(filepath.Dir(t.sourcePath), name)); errors.Is(err, fs.ErrNotExist) { // Otherwise it is part of the source.
			_ = t.client.Remove(ctx, fsclient.Link{Parent: t.link.Parent, Name: name}, false)
		}
	}
}

func (t *importTask) writeInode(ctx context.Context, existing *pb.Inode) (id core.InodeID, err error) {
	fileType := t.source.GetType()
	if fileType == pb.FileType_FILE_TYPE_UNSPECIFIED {
		return 0, errDeviceFile
	}
	isRegular := fileType == pb.FileType_FILE_TYPE_REGULAR
	if isNextVersion := isRegular && existing.GetType() == fileType && existing.GetLinkCount() == 1; isNextVersion {
		return t.writeRegularFile(ctx, t.link, existing)
	}
	err = t.replaceDestination(ctx, existing, func(link fsclient.Link) (err error) {
		if isRegular {
			id, err = t.writeRegularFile(ctx, link, nil)
			return err
		}
		entry, err := t.client.CreateInode(ctx, link, fileType, t.buildAttributes(nil), string(t.source.GetSymlinkTarget()))
		if err == nil {
			id = entry.ID()
		}
		return err
	})
	return id, err
}

func (t *importTask) writeRegularFile(ctx context.Context, link fsclient.Link, existing *pb.Inode) (core.InodeID, error) {
	file, err := t.client.Create(ctx, link, nil, fsclient.OpenOptions{Truncate: true, Hidden: true})
	if err != nil {
		return 0, err
	}
	err = t.copyContent(ctx, file)
	if err == nil {
		err = setFileAttributes(ctx, file, t.buildAttributes(existing))
	}
	if err != nil {
		file.Discard()
	}
	if err = errors.Join(err, file.Close(ctx)); err == nil && existing != nil && t.hooks.OnOverwrite != nil {
		t.hooks.OnOverwrite(file.GetEntry().ID())
	}
	return file.GetEntry().ID(), err
}

func (t *importTask) copyContent(ctx context.Context, output *fsclient.File) error {
	content, closeInput, err := localSource{t.hooks.CheckFile}.openContent(ctx, &t.exportedEntry, func(buffer []byte, offset int64) error { return output.WriteAt(ctx, buffer, offset) })
	if err != nil {
		return err
	}
	if err = output.Truncate(ctx, content.size); err == nil {
		err = content.run(t.statistics)
	}
	return errors.Join(err, closeInput())
}
