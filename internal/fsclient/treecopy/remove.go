package treecopy

import (
	"context"
	"iter"
	"path"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// RemoveChildren removes everything below directory, which errors call displayPath. The
// entries are retained as after unlink, and the removals are durable after a directory fsync.
func (s *Session) RemoveChildren(ctx context.Context, directory core.InodeID, displayPath string) error {
	if directory == core.RootInode {
		return core.Errorf(core.KindInvalid, "the root of the file system cannot be removed")
	}
	inode, err := s.Client.Meta().GetInode(ctx, directory)
	if err != nil {
		return err
	}
	return walkTree(ctx, "remove", &removeTask{Session: s, path: displayPath, inode: inode}, &s.Statistics)
}

type removeTask struct {
	*Session
	path          string
	link          fsclient.Link
	inode, parent *pb.Inode // parent is nil for the directory that stays.
}

func (t *removeTask) getSourcePath() string { return t.path }

func (t *removeTask) isDirectory() bool { return core.IsDirectory(t.inode) }

// enterDirectory keeps the content of a directory that the caller may not remove.
func (t *removeTask) enterDirectory(context.Context) error {
	if t.parent == nil {
		return nil
	}
	return t.checkRemovable()
}

func (t *removeTask) checkRemovable() error {
	if t.Caller.IsDeniedByStickyBit(t.parent, t.inode) {
		return t.newPermissionError("remove another user's entry from a sticky directory")
	}
	return t.checkAccess(t.parent, unix.W_OK|unix.X_OK, "change its directory")
}

func (t *removeTask) listChildren(ctx context.Context) iter.Seq2[task, error] {
	return t.listTasks(ctx, t.inode, func(link fsclient.Link, inode *pb.Inode) task {
		return &removeTask{Session: t.Session, path: path.Join(t.path, link.Name), link: link, inode: inode, parent: t.inode}
	})
}

func (t *removeTask) finishDirectory(ctx context.Context) (err error) {
	if t.parent != nil {
		_, err = t.visitFile(ctx)
	}
	return err
}

func (t *removeTask) visitFile(ctx context.Context) (isChanged bool, err error) {
	if err := t.checkRemovable(); err != nil {
		return false, err
	}
	if err := t.Client.Remove(fsclient.WithCredentials(ctx, t.Caller.Encode()), t.link, t.isDirectory()); !core.IsNotFound(err) {
		return true, err
	}
	return false, nil
}
