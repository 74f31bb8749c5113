package stage

import (
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The kernel has checked permissions and file types, and that no rename closes a cycle. These methods require Tree.mutex.

func (n *node) lookUpChild(name string, out *fuse.EntryOut) error {
	if len(name) > core.MaxNameLength {
		return syscall.ENAMETOOLONG
	}
	if child := n.children[name]; child != nil {
		child.fillEntry(out)
	} else {
		*out = fuse.EntryOut{} // Node ID zero is a missing name that the kernel may cache.
		out.SetEntryTimeout(cacheTimeout)
	}
	return nil
}

func (n *node) checkNewName(name string) error {
	switch {
	case n.nameCount == 0:
		return syscall.ENOENT
	case n.children[name] != nil:
		return syscall.EEXIST
	case n.tree.table.entryCount.Load() >= maxEntryCount:
		return syscall.ENOSPC
	}
	return core.ValidateName([]byte(name))
}

func (n *node) countChild(child *node, delta int) {
	child.nameCount += uint32(delta)
	if child.isDirectory() {
		n.subdirectoryCount += uint32(delta)
	}
	n.tree.entryCount += int64(delta)
	n.tree.table.entryCount.Add(int64(delta))
	n.markModified()
	child.markChanged()
}

func (n *node) addChild(name string, child *node) {
	n.children[name], child.parent, child.name = child, n, name
	n.countChild(child, 1)
}

// detachChild returns nil if name does not exist.
func (n *node) detachChild(name string) *node {
	child := n.children[name]
	if child != nil {
		delete(n.children, name)
		n.countChild(child, -1)
	}
	return child
}

// createChild takes the file type from mode.
func (n *node) createChild(creator fuse.Owner, name string, mode, umask uint32) (*node, error) {
	fileType := permission.FindFileType(mode)
	if fileType == pb.FileType_FILE_TYPE_UNSPECIFIED {
		return nil, syscall.EPERM // A device node.
	}
	if err := n.checkNewName(name); err != nil {
		return nil, err
	}
	if err := n.tree.table.client.CheckNewPath(n.getPath(name)); err != nil && fileType == pb.FileType_FILE_TYPE_REGULAR {
		return nil, err
	}
	attributes, err := permission.NewInitialAttributes(n.attributes, creator, mode, umask)
	if err != nil {
		return nil, err
	}
	inode, err := n.tree.initial.AllocateInode()
	if err != nil {
		return nil, err
	}
	child, err := n.tree.newNode(inode, fileType, attributes)
	if err != nil {
		return nil, err
	}
	if child.hasBackingFile() {
		n.tree.files[child] = struct{}{}
	}
	n.addChild(name, child)
	return child, nil
}

// getReference returns the node of an existing file outside the tree.
func (t *Tree) getReference(inode *pb.Inode) *node {
	id := core.InodeID(inode.GetId())
	if t.references[id] == nil || t.references[id].isUnreachable() {
		t.references[id] = &node{tree: t, id: t.table.allocateID(), inode: id, isReference: true}
		t.references[id].adoptAttributes(inode)
	}
	return t.references[id]
}

// adoptAttributes updates a reference.
func (n *node) adoptAttributes(inode *pb.Inode) {
	n.attributes = &pb.Inode{
		Type: inode.GetType(), Mode: inode.GetMode(), Uid: inode.GetUid(), Gid: inode.GetGid(), LinkCount: inode.GetLinkCount(), Xattrs: inode.GetXattrs(),
		AccessTime: inode.GetAccessTime(), ModifyTime: inode.GetModifyTime(), ChangeTime: inode.GetChangeTime(), SymlinkTarget: inode.GetSymlinkTarget(),
	}
	n.size, n.sectorCount = int64(inode.GetVersion().GetSize()), int64(core.CountSectors(inode.GetVersion()))
}

func (n *node) linkChild(name string, child *node, sourcePath string, out *fuse.EntryOut) error {
	if err := n.checkNewName(name); err != nil {
		return err
	}
	switch {
	case child.attributes.GetLinkCount()+child.nameCount >= core.MaxLinkCount:
		return syscall.EMLINK
	case n.tree.table.client.CrossesResidency(sourcePath, n.getPath(name), false):
		return syscall.EXDEV
	}
	n.addChild(name, child)
	child.fillEntry(out)
	return nil
}

func (n *node) removeChild(name string) error {
	switch child := n.children[name]; {
	case child == nil:
		return syscall.ENOENT
	case len(child.children) > 0:
		return syscall.ENOTEMPTY
	}
	n.detachChild(name)
	return nil
}

func (n *node) renameChild(name string, newParent *node, newName string, flags uint32) error {
	moved, replaced, isExchange := n.children[name], newParent.children[newName], flags&unix.RENAME_EXCHANGE != 0
	crossesResidency := func(child *node) bool {
		return n.tree.table.client.CrossesResidency(n.getPath(name), newParent.getPath(newName), child.isDirectory())
	}
	switch {
	case flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0:
		return syscall.EINVAL
	case moved == nil, newParent.nameCount == 0, isExchange && replaced == nil:
		return syscall.ENOENT
	case replaced != nil && flags&unix.RENAME_NOREPLACE != 0:
		return syscall.EEXIST
	case moved == replaced:
		return nil
	case replaced != nil && !isExchange && len(replaced.children) > 0:
		return syscall.ENOTEMPTY
	case crossesResidency(moved), isExchange && crossesResidency(replaced):
		return syscall.EXDEV
	}
	n.detachChild(name)
	newParent.detachChild(newName)
	newParent.addChild(newName, moved)
	if isExchange {
		n.addChild(name, replaced)
	}
	return nil
}

// listEntries returns "." and "..", and then the children in the order of their names, as a committed directory does.
func (n *node) listEntries() []fuse.DirEntry {
	parent := n.tree.link.Parent
	if n.parent != nil {
		parent = n.parent.inode
	}
	entries := append(make([]fuse.DirEntry, 0, 2+len(n.children)),
		fuse.DirEntry{Name: ".", Ino: uint64(n.inode), Mode: syscall.S_IFDIR}, fuse.DirEntry{Name: "..", Ino: uint64(parent), Mode: syscall.S_IFDIR})
	for name, child := range n.children {
		entries = append(entries, fuse.DirEntry{Name: name, Ino: uint64(child.inode), Mode: permission.ModeByFileType[child.attributes.GetType()]})
	}
	slices.SortFunc(entries[2:], func(a, b fuse.DirEntry) int { return strings.Compare(a.Name, b.Name) })
	return entries
}
