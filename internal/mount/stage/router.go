package stage

import (
	"errors"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/proto/pb"
)

// router answers the requests for staged trees, and passes all others on. This file has those for names and attributes.
// It never answers ENOSYS, after which the kernel would stop sending that request to the whole mount.
type router struct {
	fuse.RawFileSystem
	table *Table
}

// NewRouter returns the handler that precedes next.
func (t *Table) NewRouter(next fuse.RawFileSystem) fuse.RawFileSystem { return router{next, t} }

type accessMode int

const (
	accessRead accessMode = iota
	accessChange
)

// runLocked calls operation with Tree.mutex, if the states of the tree and of n allow access.
func (n *node) runLocked(access accessMode, operation func() error) error {
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	switch {
	case n.tree.state == treeEnded:
		return syscall.ESTALE
	case access == accessChange && n.tree.state == treeFrozen:
		return syscall.EROFS
	case access == accessChange && n.isReference:
		return syscall.EPERM // The change would take effect outside the tree, at once.
	}
	return operation()
}

// serveRequest is runLocked for a request. The kernel lets a squashed root pass every check, so that may use only what it owns.
func (n *node) serveRequest(header *fuse.InHeader, access accessMode, operation func() error) fuse.Status {
	isSquashed := n.tree.table.mount.SquashCaller(header)
	return convertError(n.runLocked(access, func() error {
		if isSquashed && (n.tree.creator != header.Uid || n.attributes.GetUid() != header.Uid && !n.isReference) {
			return syscall.EACCES
		}
		return operation()
	}))
}

func convertError(err error) fuse.Status {
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno && errno != syscall.ENOSYS && core.GetKind(err) == core.KindInternal {
		return fuse.Status(errno)
	}
	return fuse.Status(core.ConvertToErrno(err))
}

func (r router) Init(server *fuse.Server) {
	r.table.server = server
	r.RawFileSystem.Init(server)
}

func (r router) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if n := r.table.getNode(header.NodeId); n != nil {
		return n.serveRequest(header, accessRead, func() error { return n.lookUpChild(name, out) })
	}
	if tree := r.table.findTree(header.NodeId, name); tree != nil {
		err := tree.root.runLocked(accessRead, func() error {
			tree.parentID = header.NodeId
			tree.root.fillEntry(out)
			return nil
		})
		if err == nil {
			return fuse.OK
		}
	}
	return r.RawFileSystem.Lookup(cancel, header, name, out)
}

func (r router) Forget(id, lookupCount uint64) {
	if n := r.table.getNode(id); n != nil {
		n.forget(lookupCount)
	} else {
		r.RawFileSystem.Forget(id, lookupCount)
	}
}

func (r router) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := r.table.getNode(input.NodeId)
	if n == nil {
		return r.RawFileSystem.GetAttr(cancel, input, out)
	}
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	if n.tree.state != treeEnded {
		out.SetTimeout(cacheTimeout)
	} else if n.isDirectory() { // An open file remains readable.
		return fuse.Status(syscall.ESTALE)
	}
	n.refreshIfWritten()
	n.fillAttributes(&out.Attr)
	return fuse.OK
}

func (r router) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := r.table.getNode(input.NodeId)
	if n == nil {
		return r.RawFileSystem.SetAttr(cancel, input, out)
	}
	sender := input.Caller.Uid // input.Uid is the new owner.
	return n.serveRequest(&input.InHeader, accessChange, func() error {
		uid, setsUID := input.GetUID()
		gid, setsGID := input.GetGID()
		changesOwner := setsUID && uid != input.Caller.Uid || setsGID && gid != input.Caller.Gid && gid != n.attributes.GetGid()
		if isSquashed := sender != input.Caller.Uid; isSquashed && changesOwner {
			return syscall.EPERM
		}
		defer n.fillAttributes(&out.Attr)
		out.SetTimeout(cacheTimeout)
		return n.setAttributes(input)
	})
}

func (n *node) serveCreation(header *fuse.InHeader, name string, mode, umask uint32, symlinkTarget string, out *fuse.EntryOut) fuse.Status {
	return n.serveRequest(header, accessChange, func() error {
		child, err := n.createChild(header.Owner, name, mode, umask)
		if err == nil {
			child.attributes.SymlinkTarget = []byte(symlinkTarget)
			child.fillEntry(out)
		}
		return err
	})
}

func (r router) Mknod(cancel <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if n := r.table.getNode(input.NodeId); n != nil {
		return n.serveCreation(&input.InHeader, name, input.Mode, input.Umask, "", out)
	}
	return r.RawFileSystem.Mknod(cancel, input, name, out)
}

func (r router) Mkdir(cancel <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	if n := r.table.getNode(input.NodeId); n != nil {
		return n.serveCreation(&input.InHeader, name, syscall.S_IFDIR|input.Mode, input.Umask, "", out)
	}
	return r.RawFileSystem.Mkdir(cancel, input, name, out)
}

func (r router) Symlink(cancel <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	if n := r.table.getNode(header.NodeId); n != nil {
		return n.serveCreation(header, name, syscall.S_IFLNK|permission.Bits, 0, target, out)
	}
	return r.RawFileSystem.Symlink(cancel, header, target, name, out)
}

func (r router) Readlink(cancel <-chan struct{}, header *fuse.InHeader) (target []byte, status fuse.Status) {
	n := r.table.getNode(header.NodeId)
	if n == nil {
		return r.RawFileSystem.Readlink(cancel, header)
	}
	status = n.serveRequest(header, accessRead, func() error {
		target = n.attributes.GetSymlinkTarget()
		return nil
	})
	return target, status
}

func (r router) Unlink(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if n := r.table.getNode(header.NodeId); n != nil {
		return n.serveRequest(header, accessChange, func() error { return n.removeChild(name) })
	}
	return r.RawFileSystem.Unlink(cancel, header, name)
}

func (r router) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if n := r.table.getNode(header.NodeId); n != nil {
		return n.serveRequest(header, accessChange, func() error { return n.removeChild(name) })
	}
	if r.table.findTree(header.NodeId, name) != nil {
		return fuse.EBUSY
	}
	return r.RawFileSystem.Rmdir(cancel, header, name)
}

// Rename treats a tree like a mount point: it cannot be moved, and nothing moves into or out of it.
func (r router) Rename(cancel <-chan struct{}, input *fuse.RenameIn, name, newName string) fuse.Status {
	parent, newParent := r.table.getNode(input.NodeId), r.table.getNode(input.Newdir)
	switch {
	case parent == nil && r.table.findTree(input.NodeId, name) != nil, newParent == nil && r.table.findTree(input.Newdir, newName) != nil:
		return fuse.EBUSY
	case parent == nil && newParent == nil:
		return r.RawFileSystem.Rename(cancel, input, name, newName)
	case parent == nil || newParent == nil || parent.tree != newParent.tree:
		return fuse.EXDEV
	}
	header := input.InHeader
	if status := newParent.serveRequest(&header, accessChange, func() error { return nil }); !status.Ok() {
		return status
	}
	return parent.serveRequest(&input.InHeader, accessChange, func() error { return parent.renameChild(name, newParent, newName, input.Flags) })
}

// Link lets a tree have files from outside, but not the reverse.
func (r router) Link(cancel <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	parent, source := r.table.getNode(input.NodeId), r.table.getNode(input.Oldnodeid)
	switch {
	case parent == nil && source == nil:
		return r.RawFileSystem.Link(cancel, input, name, out)
	case parent == nil || source != nil && source.tree != parent.tree:
		return fuse.EXDEV
	case source != nil:
		return parent.serveRequest(&input.InHeader, accessChange, func() error { return parent.linkChild(name, source, source.getPath(), out) })
	}
	inode, path, err := r.table.mount.PrepareLinkSource(input.Caller, input.Oldnodeid)
	if err != nil {
		return convertError(err)
	}
	return parent.serveRequest(&input.InHeader, accessChange, func() error { return parent.linkChild(name, parent.tree.getReference(inode), path, out) })
}

// readXattrs answers a request with the result of reply.
func (n *node) readXattrs(header *fuse.InHeader, reply func(*pb.Inode) (uint32, fuse.Status)) (size uint32, status fuse.Status) {
	if refusal := n.serveRequest(header, accessRead, func() error {
		size, status = reply(n.attributes)
		return nil
	}); !refusal.Ok() {
		return 0, refusal
	}
	return size, status
}

func (r router) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	n := r.table.getNode(header.NodeId)
	if n == nil {
		return r.RawFileSystem.GetXAttr(cancel, header, name, destination)
	}
	return n.readXattrs(header, func(inode *pb.Inode) (uint32, fuse.Status) {
		return permission.ReplyWithXattr(inode, name, destination)
	})
}

func (r router) ListXAttr(cancel <-chan struct{}, header *fuse.InHeader, destination []byte) (uint32, fuse.Status) {
	n := r.table.getNode(header.NodeId)
	if n == nil {
		return r.RawFileSystem.ListXAttr(cancel, header, destination)
	}
	return n.readXattrs(header, func(inode *pb.Inode) (uint32, fuse.Status) {
		return permission.ReplyWithXattrNames(inode, header.Uid, destination)
	})
}

func (n *node) changeXattr(header *fuse.InHeader, name string, makeChange func() (*pb.AttributeChange, error)) fuse.Status {
	sender := header.Uid
	return n.serveRequest(header, accessChange, func() error {
		if isSquashed := sender != header.Uid; isSquashed && isPrivilegedXattr(name) {
			return syscall.EPERM
		}
		n.refreshIfWritten()
		change, err := makeChange()
		if err != nil {
			return err
		}
		return n.applyChange(change)
	})
}

func isPrivilegedXattr(name string) bool {
	return !strings.HasPrefix(name, "user.") && !core.IsACLName(name)
}

func (r router) SetXAttr(cancel <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if n := r.table.getNode(input.NodeId); n != nil {
		return n.changeXattr(&input.InHeader, name, func() (*pb.AttributeChange, error) {
			return permission.NewXattrChange(n.attributes, input, name, value)
		})
	}
	return r.RawFileSystem.SetXAttr(cancel, input, name, value)
}

func (r router) RemoveXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if n := r.table.getNode(header.NodeId); n != nil {
		return n.changeXattr(header, name, func() (*pb.AttributeChange, error) { return permission.NewXattrRemoval(n.attributes, name), nil })
	}
	return r.RawFileSystem.RemoveXAttr(cancel, header, name)
}

func (r router) StatFs(cancel <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if n := r.table.getNode(header.NodeId); n != nil { // The quotas of the parent apply.
		n.tree.mutex.Lock()
		header.NodeId = n.tree.parentID
		n.tree.mutex.Unlock()
	}
	return r.RawFileSystem.StatFs(cancel, header, out)
}
