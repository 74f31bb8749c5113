package stage

import (
	"path"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// cacheTimeout is how long the kernel keeps names, missing names and attributes.
	cacheTimeout = time.Minute
	blockSize    = 128 << 10
)

// node is an inode of a staged tree.
type node struct {
	tree  *Tree
	id    uint64
	inode core.InodeID
	// isReference means that the node stands for an existing file, to which the commit adds names. It cannot be changed.
	isReference bool

	attributes  *pb.Inode // LinkCount has only the names outside the tree.
	size        int64
	sectorCount int64
	nameCount   uint32
	lookupCount uint64
	// parent and name are the latest link, which a hard-linked file may have lost. parent is nil for the root.
	parent *node
	name   string

	children          map[string]*node // Nil unless the node is a directory.
	subdirectoryCount uint32

	fileState

	// contentMutex serializes the uploads of a file, and the opens of a reference. It guards the fields below.
	contentMutex sync.Mutex
	upload       fsclient.Upload
	// uploadedChangeCount is the changeCount whose content upload has.
	uploadedChangeCount uint64
	reader              *fsclient.File // Of a reference, while readerCount is nonzero.
	readerCount         int
}

func (t *Tree) newNode(inode core.InodeID, fileType pb.FileType, attributes *pb.AttributeChange) (*node, error) {
	now := time.Now().UnixNano()
	n := &node{tree: t, id: t.table.allocateID(), inode: inode, attributes: &pb.Inode{Type: fileType, AccessTime: now, ModifyTime: now, ChangeTime: now}}
	if fileType == pb.FileType_FILE_TYPE_DIRECTORY {
		n.children = map[string]*node{}
	}
	return n, core.ApplyAttributes(n.attributes, attributes)
}

func (n *node) isDirectory() bool { return n.children != nil }

func (n *node) hasBackingFile() bool {
	return n.attributes.GetType() == pb.FileType_FILE_TYPE_REGULAR && !n.isReference
}

// getPath returns the path in the namespace of the latest link of n, followed by names.
func (n *node) getPath(names ...string) string {
	for ; n.parent != nil; n = n.parent {
		names = append(names, n.name)
	}
	slices.Reverse(names)
	return path.Join(n.tree.path, path.Join(names...))
}

func (n *node) markChanged() { n.attributes.ChangeTime = time.Now().UnixNano() }

func (n *node) markModified() {
	n.markChanged()
	n.attributes.ModifyTime = n.attributes.ChangeTime
}

func (n *node) fillAttributes(out *fuse.Attr) {
	*out = permission.ConvertAttributes(n.inode, n.attributes)
	out.Size, out.Blocks, out.Blksize = out.Size+uint64(n.size), uint64(n.sectorCount), blockSize
	out.Nlink += n.nameCount
	if n.isDirectory() && n.nameCount > 0 {
		out.Nlink += 1 + n.subdirectoryCount
	}
}

// fillEntry gives the kernel a reference to n.
func (n *node) fillEntry(out *fuse.EntryOut) {
	if n.lookupCount++; n.lookupCount == 1 {
		n.tree.table.nodes.Store(n.id, n)
	}
	n.refreshIfWritten()
	out.NodeId = n.id
	out.SetEntryTimeout(cacheTimeout)
	out.SetAttrTimeout(cacheTimeout)
	n.fillAttributes(&out.Attr)
}

func (n *node) forget(count uint64) {
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	if n.lookupCount -= count; n.lookupCount == 0 {
		n.tree.table.nodes.Delete(n.id)
		if n.isUnreachable() {
			n.tree.scheduleUpload(n) // Its worker frees the storage.
		}
	}
}

// isUnreachable reports whether no name and no descriptor leads to n, which is final.
func (n *node) isUnreachable() bool { return n.nameCount == 0 && n.lookupCount == 0 }

// applyChange implements the requests that change attributes.
func (n *node) applyChange(change *pb.AttributeChange) error {
	if err := core.ApplyAttributes(n.attributes, change); err != nil {
		return err
	}
	n.markChanged()
	return nil
}

func (n *node) setAttributes(input *fuse.SetAttrIn) error {
	n.refreshIfWritten() // Earlier writes must neither replace the new time nor clear the new mode.
	if size, ok := input.GetSize(); ok {
		if err := n.truncateFile(int64(size)); err != nil {
			return err
		}
	}
	if input.Valid&fuse.FATTR_KILL_SUIDGID != 0 {
		n.removePrivileges(input.Caller)
	}
	change := &pb.AttributeChange{}
	if err := permission.AddRequestedChange(change, n.attributes, input); err != nil {
		return err
	}
	return n.applyChange(change)
}

func (n *node) removePrivileges(caller fuse.Caller) {
	if n.attributes.GetMode()&^permission.Bits != 0 {
		n.attributes.Mode = n.tree.table.mount.GetCredentials(caller).RemovePrivileges(n.attributes)
	}
}
