package snapshotfs

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	searchAccess  = unix.X_OK
	containerMode = 0o555
	// preferredReadSize is the st_blksize of files.
	preferredReadSize = 1 << 20
)

// nodeKey is the identity under which lookups share a node.
type nodeKey struct {
	parentID uint64
	name     string
	// snapshot is zero for a container, which is the directory .snapshots.
	snapshot uint64
}

// node is one name of an inode in a snapshot, or a container. Only lookupCount changes.
type node struct {
	nodeKey
	id          uint64
	parent      *node     // Nil for a container.
	inode       *pb.Inode // Without chunks. That of a container has the ID of the directory that has the snapshots.
	sectorCount uint64
	lookupCount uint64
}

func (n *node) getInodeID() core.InodeID { return core.InodeID(n.inode.GetId()) }

func (n *node) getContainer() *node {
	for n.parent != nil {
		n = n.parent
	}
	return n
}

// getRelativePath returns the path from the directory that has the snapshots.
func (n *node) getRelativePath() string {
	var names []string
	for ; n != nil; n = n.parent {
		names = append(names, n.name)
	}
	slices.Reverse(names)
	return path.Join(names...)
}

// getInodeNumber returns an st_ino that is the same on every mount, and distinct for the inodes of a snapshot. It must differ from
// those of the present file and of other snapshots, or cp and diff would take them for one file. No inode ID has the highest bit.
func getInodeNumber(snapshot, inode uint64) uint64 {
	const goldenRatioMultiplier = 0x9e3779b97f4a7c15
	return (snapshot+1)*goldenRatioMultiplier ^ inode | 1<<63
}

func (n *node) fillAttributes(out *fuse.Attr) {
	inode := n.inode
	*out = fuse.Attr{
		Ino: getInodeNumber(n.snapshot, inode.GetId()), Size: inode.GetVersion().GetSize() + uint64(len(inode.GetSymlinkTarget())),
		Blocks: n.sectorCount, Blksize: preferredReadSize, Mode: permission.ModeByFileType[inode.GetType()] | inode.GetMode(),
		Nlink: inode.GetLinkCount(), Owner: fuse.Owner{Uid: inode.GetUid(), Gid: inode.GetGid()},
	}
	out.SetTimes(new(time.Unix(0, inode.GetAccessTime())), new(time.Unix(0, inode.GetModifyTime())), new(time.Unix(0, inode.GetChangeTime())))
}

// answerLookup gives the kernel a reference to the node with the key of candidate, which it adds if there is none.
func (fs *FileSystem) answerLookup(candidate *node, out *fuse.EntryOut) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	n := fs.nodesByKey[candidate.nodeKey]
	if n == nil {
		fs.lastID++
		n, candidate.id = candidate, fs.lastID
		fs.nodes[n.id], fs.nodesByKey[n.nodeKey] = n, n
	}
	n.lookupCount++
	*out = fuse.EntryOut{NodeId: n.id}
	n.fillAttributes(&out.Attr)
	out.SetAttrTimeout(cacheTimeout)
	if n.parent != nil && n.parent.snapshot != 0 {
		out.SetEntryTimeout(cacheTimeout)
	}
}

// Forget implements fuse.RawFileSystem.
func (fs *FileSystem) Forget(id, lookupCount uint64) {
	n := fs.findNode(id)
	if n == nil {
		fs.RawFileSystem.Forget(id, lookupCount)
		return
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if n.lookupCount -= lookupCount; n.lookupCount == 0 {
		delete(fs.nodes, id)
		delete(fs.nodesByKey, n.nodeKey)
	}
}

// SelectSurplusNodes returns as many arbitrary node IDs as exceed maxCount, for the kernel to drop unless they are in use.
func (fs *FileSystem) SelectSurplusNodes(maxCount int) (nodeIDs []uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for id := range fs.nodes {
		if len(fs.nodes)-len(nodeIDs) <= maxCount {
			break
		}
		nodeIDs = append(nodeIDs, id)
	}
	return nodeIDs
}

// Lookup implements fuse.RawFileSystem.
func (fs *FileSystem) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	parent := fs.findNode(header.NodeId)
	if parent == nil {
		if status, isAnswered := fs.lookUpContainer(header, name, out); isAnswered {
			return status
		}
		return fs.RawFileSystem.Lookup(cancel, header, name, out)
	}
	if fs.isDenied(header, parent, searchAccess) {
		return fuse.EACCES
	}
	return fs.runRequest(header.Pid, "lookup", parent, func(ctx context.Context) error {
		child := &node{nodeKey: nodeKey{parentID: parent.id, name: name, snapshot: parent.snapshot}, parent: parent}
		query := metaclient.NewLookupQuery(parent.getInodeID(), name)
		if parent.snapshot == 0 {
			snapshot, err := fs.client.Meta().FindSnapshot(ctx, parent.getInodeID(), name)
			if err != nil {
				return err
			}
			child.snapshot, query = snapshot.GetId(), metaclient.NewInodeQuery(parent.getInodeID())
		}
		answer, err := fs.client.Meta().QueryOne(metaclient.WithSnapshot(ctx, child.snapshot), query)
		if err != nil {
			return err
		}
		child.inode = answer.GetInode()
		if version := child.inode.GetVersion(); version != nil {
			child.sectorCount, version.Chunks = core.CountSectors(version), nil
		}
		fs.answerLookup(child, out)
		return nil
	})
}

// lookUpContainer answers if the request's directory has snapshots, and no entry called name.
func (fs *FileSystem) lookUpContainer(header *fuse.InHeader, name string, out *fuse.EntryOut) (status fuse.Status, isAnswered bool) {
	if !core.IsSnapshotsName(name) {
		return fuse.OK, false
	}
	directory := fs.mount.FindDirectory(header.NodeId)
	if directory == nil {
		return fuse.OK, false
	}
	container := &node{nodeKey: nodeKey{parentID: header.NodeId, name: name}, inode: &pb.Inode{
		Id: directory.GetId(), Type: directory.GetType(), Mode: containerMode, Uid: directory.GetUid(), Gid: directory.GetGid(), LinkCount: 1,
		AccessTime: directory.GetAccessTime(), ModifyTime: directory.GetModifyTime(), ChangeTime: directory.GetChangeTime(),
	}}
	var exists bool
	status = fs.runRequest(header.Pid, "lookup", container, func(ctx context.Context) error {
		_, err := fs.client.Lookup(ctx, fsclient.Link{Parent: container.getInodeID(), Name: name})
		if !core.IsNotFound(err) {
			return err
		}
		snapshots, err := fs.client.Meta().ListSnapshots(ctx, container.getInodeID())
		if exists = len(snapshots) > 0; core.IsNotFound(err) {
			return nil
		}
		return err
	})
	if !exists {
		return status, !status.Ok() && status != fuse.EACCES // A certificate may traverse a directory without listing its snapshots.
	}
	if status = fs.mount.CheckLookup(header, name); status.Ok() {
		fs.answerLookup(container, out)
	}
	return status, true
}

// GetAttr implements fuse.RawFileSystem.
func (fs *FileSystem) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := fs.findNode(input.NodeId)
	if n == nil {
		return fs.RawFileSystem.GetAttr(cancel, input, out)
	}
	n.fillAttributes(&out.Attr)
	out.SetTimeout(cacheTimeout)
	return fuse.OK
}

// Readlink implements fuse.RawFileSystem.
func (fs *FileSystem) Readlink(cancel <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	if n := fs.findNode(header.NodeId); n != nil {
		return n.inode.GetSymlinkTarget(), fuse.OK
	}
	return fs.RawFileSystem.Readlink(cancel, header)
}

// GetXAttr implements fuse.RawFileSystem.
func (fs *FileSystem) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	n := fs.findNode(header.NodeId)
	if n == nil {
		return fs.RawFileSystem.GetXAttr(cancel, header, name, destination)
	}
	if strings.HasPrefix(name, "trusted.") && fs.mount.FindSquashedUser(header) != nil || !core.IsACLName(name) && fs.isDenied(header, n, unix.R_OK) {
		return 0, fuse.EACCES
	}
	return permission.ReplyWithXattr(n.inode, name, destination)
}

// ListXAttr implements fuse.RawFileSystem.
func (fs *FileSystem) ListXAttr(cancel <-chan struct{}, header *fuse.InHeader, destination []byte) (uint32, fuse.Status) {
	if n := fs.findNode(header.NodeId); n != nil {
		user := cmp.Or(fs.mount.FindSquashedUser(header), &core.Credentials{UID: header.Uid})
		return permission.ReplyWithXattrNames(n.inode, user.UID, destination)
	}
	return fs.RawFileSystem.ListXAttr(cancel, header, destination)
}

// StatFs reports the figures of the directory that has the snapshots.
func (fs *FileSystem) StatFs(cancel <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if n := fs.findNode(header.NodeId); n != nil {
		header.NodeId = n.getContainer().parentID
	}
	return fs.RawFileSystem.StatFs(cancel, header, out)
}
