package mount

import (
	"cmp"
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// getControlNode requires h.mutex.
func (h *directoryHandle) getControlNode() *node { return cmp.Or(h.enteredNode, h.node) }

// enterDirectory requires search permission on each directory from that of handle to the one at relativePath.
func (fs *fileSystem) enterDirectory(ctx context.Context, caller fuse.Caller, handle *directoryHandle, relativePath string) error {
	credentials, directory := fs.getCredentials(caller), handle.node
	inode, err := fs.client.Meta().GetInode(ctx, directory.inode)
	if err != nil {
		return err
	}
	for names := core.SplitPath(relativePath); core.IsDirectory(inode) && credentials.HasAccess(inode, unix.X_OK); names = names[1:] {
		if len(names) == 0 {
			handle.enteredNode = directory
			return nil
		}
		entry, err := fs.client.Lookup(ctx, directory.getChildLink(names[0]))
		if err != nil {
			return err
		}
		// The caller has just walked this path, so the kernel knows its nodes.
		directory, inode = fs.findSubdirectory(entryRequest{parent: directory, name: names[0]}), entry.Inode
		if directory == nil || directory.inode != entry.ID() {
			return core.Errorf(core.KindConflict, "%q has changed since its lookup", relativePath)
		}
	}
	return core.Errorf(core.KindPermission, "uid %d may not search %q", caller.Uid, relativePath)
}

// checkCallerMount fails if caller sent its ioctl through a read-only bind mount, which the kernel does not check.
func (fs *fileSystem) checkCallerMount(caller fuse.Caller, handle *directoryHandle) error {
	if proc.IsInReadOnlyIoctl(caller.Pid, proc.FileID{Device: fs.device, Inode: uint64(handle.node.inode)}) {
		return mountcontrol.ErrReadOnly
	}
	return nil
}
