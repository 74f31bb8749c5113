package control

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// enterDirectory requires search permission on each directory from the opened one to the one at relativePath.
func (s *Session) enterDirectory(ctx context.Context, caller fuse.Caller, relativePath string) error {
	credentials, directory := s.options.Mount.GetCredentials(caller), s.opened
	inode, err := s.options.Client.Meta().GetInode(ctx, directory.GetInode())
	if err != nil {
		return err
	}
	for names := core.SplitPath(relativePath); core.IsDirectory(inode) && credentials.HasAccess(inode, unix.X_OK); names = names[1:] {
		if len(names) == 0 {
			s.directory = directory
			return nil
		}
		entry, err := s.options.Client.Lookup(ctx, getChildLink(directory, names[0]))
		if err != nil {
			return err
		}
		// The caller has just walked this path, so the kernel knows its nodes.
		directory, inode = directory.FindSubdirectory(names[0]), entry.Inode
		if directory == nil || directory.GetInode() != entry.ID() {
			return core.Errorf(core.KindConflict, "%q has changed since its lookup", relativePath)
		}
	}
	return core.Errorf(core.KindPermission, "uid %d may not search %q", caller.Uid, relativePath)
}

// checkCallerMount fails if caller sent its ioctl through a read-only bind mount, which the kernel does not check.
func (s *Session) checkCallerMount(caller fuse.Caller) error {
	if proc.IsInReadOnlyIoctl(caller.Pid, proc.FileID{Device: s.options.Device, Inode: getInodeNumber(s.opened)}) {
		return mountcontrol.ErrReadOnly
	}
	return nil
}
