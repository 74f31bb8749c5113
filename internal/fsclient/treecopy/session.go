package treecopy

import (
	"context"
	"iter"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Session copies or removes a tree inside the file system. No kernel sees its
// changes, so it checks the permissions of Caller below the directories that it is given.
type Session struct {
	Client *fsclient.Client
	Caller core.Credentials
	// SourceSnapshot, unless zero, is the ID of the snapshot that Copy reads.
	SourceSnapshot uint64
	// NewAttributes returns the owner, group and permissions of a new copy of source in parent.
	NewAttributes func(parent, source *pb.Inode) (*pb.AttributeChange, error)
	// OnOverwrite, unless nil, follows the save of each file that existed or was open.
	OnOverwrite func(*fsclient.Entry)
	Statistics  Statistics
}

func (s *Session) withSource(ctx context.Context) context.Context {
	return metaclient.WithSnapshot(ctx, s.SourceSnapshot)
}

// checkAccess requires access, a mask as in access(2), to inode.
func (s *Session) checkAccess(inode *pb.Inode, access uint32, operation string) error {
	if s.Caller.HasAccess(inode, access) {
		return nil
	}
	return s.newPermissionError(operation)
}

func (s *Session) newPermissionError(operation string) error {
	return core.Errorf(core.KindPermission, "permission denied: user %d may not %s", s.Caller.UID, operation)
}

// listTasks yields the result of newTask for each committed entry of directory.
func (s *Session) listTasks(ctx context.Context, directory *pb.Inode, newTask func(fsclient.Link, *pb.Inode) task) iter.Seq2[task, error] {
	return func(yield func(task, error) bool) {
		if err := s.checkAccess(directory, unix.R_OK|unix.X_OK, "list it"); err != nil {
			yield(nil, err)
			return
		}
		for entry, err := range s.Client.Meta().ListAll(s.withSource(ctx), core.InodeID(directory.GetId()), true) {
			if !yield(newTask(newChildLink(directory, string(entry.GetName())), entry.GetInode()), err) {
				return
			}
		}
	}
}

func newChildLink(directory *pb.Inode, name string) fsclient.Link {
	return fsclient.Link{Parent: core.InodeID(directory.GetId()), Name: name}
}
