package treecopy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// contentConcurrency bounds the files whose content is being copied. Each needs a buffer for the chunks that cannot be cloned.
const contentConcurrency = 32

// Copy makes destination a copy of source, and returns once that is durable. A link without a name
// stands for its parent. Existing directories are merged, and existing files get a new version.
func (s *Session) Copy(ctx context.Context, source, destination fsclient.Link) error {
	root := &cloneTask{cloner: &cloner{Session: s, contentSlots: semaphore.NewWeighted(contentConcurrency)}, link: destination}
	var err error
	_, root.source, err = s.resolveLink(s.withSource(ctx), source)
	if err != nil {
		return err
	}
	root.parent, _, err = s.resolveLink(ctx, destination)
	if err != nil && (root.parent == nil || !core.IsNotFound(err)) {
		return err
	}
	root.sourcePath, err = s.Client.GetPath(s.withSource(ctx), source)
	if err != nil {
		return err
	}
	destinationPath, err := s.Client.GetPath(ctx, destination)
	if err != nil {
		return err
	}
	if s.SourceSnapshot == 0 && core.IsWithin(destinationPath, root.sourcePath) {
		return core.Errorf(core.KindInvalid, "cannot copy %q to %q, which is itself or inside it", root.sourcePath, destinationPath)
	}
	if err := walkTree(ctx, "copy", root, &s.Statistics); err != nil {
		return err
	}
	// Even if this call changed nothing: an earlier one may have left entries that only this site has.
	return cmp.Or(s.Client.SyncDirectory(ctx, destination.Parent), s.Client.FlushGlobalSubtrees(ctx, destinationPath))
}

func (s *Session) resolveLink(ctx context.Context, link fsclient.Link) (parent, inode *pb.Inode, err error) {
	parent, err = s.Client.Meta().GetInode(ctx, link.Parent)
	if err != nil {
		return nil, nil, err
	}
	inode, err = s.lookUpChild(ctx, parent, link.Name)
	return parent, inode, err
}

// lookUpChild returns parent for an empty name.
func (s *Session) lookUpChild(ctx context.Context, parent *pb.Inode, name string) (*pb.Inode, error) {
	if err := s.checkAccess(parent, unix.X_OK, "search the directory"); err != nil || name == "" {
		return parent, err
	}
	entry, err := s.Client.Lookup(ctx, newChildLink(parent, name))
	if err != nil {
		return nil, err
	}
	return entry.Inode, nil
}

type cloner struct {
	*Session
	contentSlots *semaphore.Weighted
	// createdDirectories is a set of inode IDs. A concurrent rename may move one into the source.
	createdDirectories sync.Map
}

type cloneTask struct {
	*cloner
	sourcePath string
	source     *pb.Inode
	link       fsclient.Link
	parent     *pb.Inode // Of link.

	directory        *pb.Inode           // Set by enterDirectory.
	finalPermissions *pb.AttributeChange // Of a new directory that its owner may not fill.
}

func (t *cloneTask) getSourcePath() string { return t.sourcePath }

func (t *cloneTask) isDirectory() bool { return core.IsDirectory(t.source) }

// prepareDestination returns either the existing destination, or the attributes with which the caller may create it.
func (t *cloneTask) prepareDestination(ctx context.Context) (existing *pb.Inode, attributes *pb.AttributeChange, err error) {
	existing, err = t.lookUpChild(ctx, t.parent, t.link.Name)
	switch {
	case core.IsNotFound(err):
		attributes, err = t.NewAttributes(t.parent, t.source)
		return nil, attributes, errors.Join(err, t.checkAccess(t.parent, unix.W_OK|unix.X_OK, "create an entry in the destination's directory"))
	case err != nil:
		return nil, nil, err
	case existing.GetType() != t.source.GetType() || !bytes.Equal(existing.GetSymlinkTarget(), t.source.GetSymlinkTarget()):
		return nil, nil, core.Errorf(core.KindExists, "the destination %q exists, with another file type or link target", t.link.Name)
	}
	return existing, nil, nil
}

func (t *cloneTask) createInode(ctx context.Context, attributes *pb.AttributeChange) (*pb.Inode, error) {
	entry, err := t.Client.CreateInode(ctx, t.link, t.source.GetType(), attributes, string(t.source.GetSymlinkTarget()))
	if err != nil {
		return nil, err
	}
	return entry.Inode, nil
}

// findConcurrentCopy returns the acceptable destination that made createInode fail with creationErr, or nil.
func (t *cloneTask) findConcurrentCopy(ctx context.Context, creationErr error) (existing *pb.Inode) {
	if core.GetKind(creationErr) == core.KindExists {
		existing, _, _ = t.prepareDestination(ctx)
	}
	return existing
}

func (t *cloneTask) enterDirectory(ctx context.Context) error {
	if _, isCopy := t.createdDirectories.Load(t.source.GetId()); isCopy {
		return core.Errorf(core.KindConflict, "the destination was moved into the source")
	}
	existing, attributes, err := t.prepareDestination(ctx)
	if existing != nil || err != nil {
		t.directory = existing
		return err
	}
	if t.source.GetMode()&unix.S_IRWXU != unix.S_IRWXU {
		t.finalPermissions = attributes
		attributes, err = t.NewAttributes(t.parent, &pb.Inode{Type: t.source.GetType(), Mode: t.source.GetMode() | unix.S_IRWXU})
		if err != nil {
			return err
		}
	}
	t.directory, err = t.createInode(ctx, attributes)
	if existing := t.findConcurrentCopy(ctx, err); existing != nil {
		t.directory, t.finalPermissions = existing, nil
		return nil
	}
	t.createdDirectories.Store(t.directory.GetId(), nil)
	return err
}

func (t *cloneTask) listChildren(ctx context.Context) iter.Seq2[task, error] {
	return t.listTasks(ctx, t.source, func(link fsclient.Link, inode *pb.Inode) task {
		return &cloneTask{cloner: t.cloner, sourcePath: path.Join(t.sourcePath, link.Name), source: inode, link: newChildLink(t.directory, link.Name), parent: t.directory}
	})
}

func (t *cloneTask) finishDirectory(ctx context.Context) (err error) {
	if t.finalPermissions != nil {
		_, err = t.Client.SetAttributes(ctx, core.InodeID(t.directory.GetId()), t.finalPermissions)
	}
	return err
}

func (t *cloneTask) visitFile(ctx context.Context) (isChanged bool, err error) {
	existing, attributes, err := t.prepareDestination(ctx)
	isRegular := t.source.GetType() == pb.FileType_FILE_TYPE_REGULAR
	switch {
	case err != nil, existing != nil && (!isRegular || existing.GetId() == t.source.GetId() && t.SourceSnapshot == 0):
		return false, err
	case !isRegular:
		if _, err = t.createInode(ctx, attributes); t.findConcurrentCopy(ctx, err) != nil {
			return false, nil
		}
		return true, err
	}
	input, err := t.openFile(t.withSource(ctx), &fsclient.Entry{Link: fsclient.Link{Name: path.Base(t.sourcePath)}, Inode: t.source}, fsclient.OpenOptions{})
	if core.IsNotFound(err) {
		return false, core.Errorf(core.KindNotFound, "the file was removed, or has never been saved")
	} else if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, input.Close(ctx)) }()
	var output *fsclient.File
	writer := &pb.Writer{Credentials: t.Caller.Encode(), Access: unix.W_OK}
	if options := (fsclient.OpenOptions{Write: true, Truncate: true, Hidden: true, UID: t.Caller.UID, Writer: writer}); existing != nil {
		output, err = t.openDestination(ctx, existing, options)
	} else {
		output, err = t.Client.Create(ctx, t.link, attributes, options)
	}
	if err != nil {
		return false, err
	}
	if err = t.saveCopy(ctx, input, output); err == nil && existing != nil && t.OnOverwrite != nil {
		t.OnOverwrite(output.GetEntry())
	}
	return true, err
}

func (t *cloneTask) openDestination(ctx context.Context, existing *pb.Inode, options fsclient.OpenOptions) (_ *fsclient.File, err error) {
	entry := &fsclient.Entry{Link: t.link, Inode: existing}
	if existing.GetVersion().GetNumber() == 0 { // It has never been saved, so only the entry of its draft can open it.
		if entry, err = t.Client.Lookup(ctx, t.link); err != nil {
			return nil, err
		}
	}
	return t.openFile(ctx, entry, options)
}

// openFile opens the current version of entry, if the caller's permissions allow that.
func (t *cloneTask) openFile(ctx context.Context, entry *fsclient.Entry, options fsclient.OpenOptions) (*fsclient.File, error) {
	file, err := t.Client.Open(ctx, entry, options)
	if err != nil {
		return nil, err
	}
	access, operation := uint32(unix.R_OK), "read it"
	if options.Write {
		access, operation = unix.W_OK, "write the destination"
	}
	if err := t.checkAccess(file.GetEntry().Inode, access, operation); err != nil {
		file.Discard()
		return nil, errors.Join(err, file.Close(ctx))
	}
	return file, nil
}

// saveCopy closes output. An interruption does not stop its commit, which would become a failed save and be retried later.
func (t *cloneTask) saveCopy(ctx context.Context, input, output *fsclient.File) error {
	source := input.GetEntry().Inode
	err := t.contentSlots.Acquire(ctx, 1)
	if err == nil {
		err = CopyContent(ctx, input, output)
		t.contentSlots.Release(1)
	}
	if err == nil {
		err = setFileAttributes(ctx, output, newCopiedAttributes(source, output.GetEntry().Inode))
	}
	if err != nil {
		output.Discard()
	}
	if err := errors.Join(err, output.Close(context.WithoutCancel(ctx))); err != nil {
		return err
	}
	t.Statistics.CopiedBytes.Add(int64(source.GetVersion().GetSize()))
	return nil
}

// newCopiedAttributes gives destination the modification time and user xattrs of source. Like a write, it clears setuid and setgid.
func newCopiedAttributes(source, destination *pb.Inode) *pb.AttributeChange {
	change := &pb.AttributeChange{ModifyTime: new(source.GetModifyTime())}
	if mode := destination.GetMode() &^ (unix.S_ISUID | unix.S_ISGID); mode != destination.GetMode() {
		change.Mode = &mode
	}
	change.SetXattrs = slices.DeleteFunc(slices.Clone(source.GetXattrs()), func(xattr *pb.Xattr) bool { return !bytes.HasPrefix(xattr.GetName(), []byte("user.")) })
	return change
}
