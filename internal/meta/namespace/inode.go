package namespace

import (
	"fmt"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const rootInode = uint64(core.RootInode)

// inode is a decoded pb.StoredInode, with absolute times.
type inode struct {
	*pb.StoredInode
	id uint64

	isDirty   bool
	isExpired bool
	// isIndexedUnprotected tells whether tableUnprotected has the inode.
	isIndexedUnprotected bool
	// content is set once the Machine has changed a regular file, from cluster version 5.
	content *contentUsage
	// chargedPosition is where the totals have a dirty directory.
	chargedPosition directoryPosition
}

func (n *inode) isDirectory() bool { return n != nil && n.Type == pb.FileType_FILE_TYPE_DIRECTORY }

func (n *inode) isRegular() bool { return n != nil && n.Type == pb.FileType_FILE_TYPE_REGULAR }

// isLinked reports whether the inode exists and has a name.
func (n *inode) isLinked() bool { return n != nil && n.Deletion == nil }

func (n *inode) isUnprotected() bool { return n.isLinked() && n.UnprotectedExtentCount > 0 }

func (n *inode) getLink() *pb.Link { return &pb.Link{Parent: n.Parent, Name: n.Name} }

func (n *inode) getLinkCount() uint32 {
	switch {
	case !n.isLinked():
		return 0
	case n.isDirectory():
		return 2 + n.SubdirectoryCount
	case n.HardLinked:
		return n.HardLinkCount
	}
	return 1
}

// getVersion returns the current version without its chunks.
func (n *inode) getVersion() *pb.Version {
	return &pb.Version{Id: n.VersionId, Number: n.VersionNumber, Size: n.Size, Origin: n.Origin, CommitTime: n.CommitTime, Rewrite: n.Rewrite}
}

// getAuthoredVersion is getVersion with the author, which lookups do not need.
func (n *inode) getAuthoredVersion() *pb.Version {
	version := n.getVersion()
	version.Author = n.Author
	return version
}

// shiftTimes converts between absolute times and differences from ChangeTime. Overflow wraps, losslessly.
func (n *inode) shiftTimes(offset int64) {
	n.AccessTime += offset
	n.ModifyTime += offset
	n.CommitTime += offset
}

// advanceChangeTime takes the maximum, because a directory's owner and its parent's owner both write it.
func (n *inode) advanceChangeTime(now int64) { n.ChangeTime = max(n.ChangeTime, now) }

// inodeCache holds the Machine's recently used inodes, and all that the current
// command has modified. It is emptied between commands once it exceeds maxInodeCacheSize.
type inodeCache struct {
	inodes map[uint64]*inode
	// size overestimates the memory in use, in bytes.
	size int
}

const (
	maxInodeCacheSize   = 8 << 20
	cachedInodeOverhead = 512
)

func newInodeCache() *inodeCache { return &inodeCache{inodes: map[uint64]*inode{}} }

func (c *inodeCache) addInode(node *inode, encodedSize int) {
	c.inodes[node.id] = node
	c.size += cachedInodeOverhead + encodedSize
}

func (v *View) decodeInode(id uint64, value []byte) *inode {
	node := &inode{StoredInode: decodeMessage[pb.StoredInode](v, value), id: id}
	node.shiftTimes(node.ChangeTime)
	node.isIndexedUnprotected = node.isUnprotected()
	return node
}

// findInode returns nil if the inode never existed or has expired.
func (v *View) findInode(id uint64) (node *inode) {
	if id == 0 {
		return nil
	}
	if v.cache != nil {
		if cached, exists := v.cache.inodes[id]; exists {
			return cached
		}
	}
	v.readValue(tableInode.makeKey(id), func(value []byte) {
		node = v.decodeInode(id, value)
		if v.cache != nil {
			v.cache.addInode(node, len(value))
		}
	})
	return node
}

// loadInode returns an inode that another key refers to. Its absence is a storage error.
func (v *View) loadInode(id uint64) *inode {
	if node := v.findInode(id); node != nil {
		return node
	}
	v.recordError(fmt.Errorf("referenced inode %d is missing", id))
	return &inode{StoredInode: &pb.StoredInode{}, id: id}
}

// modifyInode returns an inode whose changes flushInodes will store.
func (t *transaction) modifyInode(id uint64) *inode {
	node := t.loadInode(id)
	t.beginUsageChange(node)
	if !node.isDirty {
		node.isDirty = true
		t.dirtyInodes = append(t.dirtyInodes, node)
	}
	return node
}

func (t *transaction) insertInode(id uint64, stored *pb.StoredInode) {
	t.cache.addInode(&inode{StoredInode: stored, id: id}, 0)
	t.modifyInode(id)
}

func (t *transaction) createInode(id uint64, effect *pb.CreateEffect) {
	now := t.record.Time
	t.insertInode(id, &pb.StoredInode{
		Type: effect.GetType(), Owner: effect.GetOwner(), SymlinkTarget: effect.GetSymlinkTarget(),
		AccessTime: now, ModifyTime: now, ChangeTime: now, CommitTime: now,
	})
}

// removeInode erases a deleted inode whose retention has ended.
func (t *transaction) removeInode(node *inode) {
	t.keepExpiredPath(node)
	node.isExpired = true
	delete(t.cache.inodes, node.id)
	t.deleteKey(tableInode.makeKey(node.id))
}

func (t *transaction) flushInodes() {
	t.finishUsageChanges()
	for _, node := range t.dirtyInodes {
		node.isDirty = false
		if node.isUnprotected() != node.isIndexedUnprotected {
			node.isIndexedUnprotected = node.isUnprotected()
			t.setIndexKey(tableUnprotected.makeKey(node.id), node.isIndexedUnprotected)
		}
		if node.isExpired {
			continue
		}
		node.encodeContentUsage()
		node.shiftTimes(-node.ChangeTime)
		value := t.encodeMessage(node.StoredInode)
		node.shiftTimes(node.ChangeTime)
		t.writeBytes(tableInode.makeKey(node.id), value)
		t.cache.size += len(value)
	}
	if t.cache.size > maxInodeCacheSize {
		t.cache = newInodeCache()
	}
}

func newInodeNotFoundError(id uint64) error {
	return core.Errorf(core.KindNotFound, "inode %d does not exist", id)
}

// GetInode returns an inode, which may be deleted but retained, or KindNotFound.
// Chunks, if requested, have their inline bytes and list no retired site.
func (v *View) GetInode(id core.InodeID, withChunks bool) (*pb.Inode, error) {
	return readFromInode(v, id, func(node *inode) *pb.Inode { return v.exportInode(node, withChunks) })
}

// readFromInode implements an exported method that fails with KindNotFound unless inode id exists.
func readFromInode[T any](v *View, id core.InodeID, read func(*inode) T) (T, error) {
	node := v.findInode(uint64(id))
	if node == nil {
		var zero T
		return finishRead(v, zero, newInodeNotFoundError(uint64(id)))
	}
	return finishRead(v, read(node), nil)
}

// ListInodes returns up to limit inodes with IDs above after, deleted ones included.
func (v *View) ListInodes(after core.InodeID, limit int, withChunks bool) ([]*pb.Inode, error) {
	pairs := v.scanAfter(tableInode.makeKey(), tableInode.makeKey(uint64(after)))
	return finishRead(v, collectPage(pairs, limit, func(key, value []byte) *pb.Inode {
		return v.exportInode(v.decodeInode(getKeyNumber(key, 0), value), withChunks)
	}), nil)
}

func (v *View) exportInode(node *inode, withChunks bool) *pb.Inode {
	exported := &pb.Inode{
		Id: node.id, Type: node.Type, Mode: node.Mode, Uid: node.Uid, Gid: node.Gid, LinkCount: node.getLinkCount(),
		AccessTime: node.AccessTime, ModifyTime: node.getModifyTime(), ChangeTime: node.ChangeTime,
		Xattrs: node.Xattrs, SymlinkTarget: node.SymlinkTarget, OwnerSite: uint32(v.getObject(node).Owner), Parent: node.Parent, Seal: node.Seal,
	}
	if node.isRegular() {
		exported.Version = node.getVersion()
		if withChunks && v.AbridgesChunks && node.OtherExtentCount >= minAbridgedChunkCount {
			exported.Version.OmittedSectorCount = v.countSectors(node)
		} else if withChunks {
			exported.Version.Chunks = v.exportChunks(node, v.listCurrentExtents(node))
		}
	}
	return exported
}
