package namespace

import (
	"encoding/binary"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A directory's height is the number of levels of directories below it. tableHeight has an upper bound, so that
// a move can be checked against core.MaxDirectoryDepth without a scan. The bound only rises while the directory
// exists, and depends on the order of concurrent records. It does not count what was created below cluster version 4.

// maxUnorderedDepth is the depth up to which sites extend a tree without ordering their changes, so that none depends on the owner of an ancestor.
const maxUnorderedDepth = core.MaxDirectoryDepth / 8

func (v *View) readHeight(directory uint64) (height int) {
	v.readValue(tableHeight.makeKey(directory), func(value []byte) { height = int(getTrailingNumber(value)) })
	return height
}

// raiseHeights updates the ancestors of directory, which has a new name.
func (t *transaction) raiseHeights(directory *inode) {
	if t.record.Format < core.ClusterVersion4 {
		return
	}
	height := t.readHeight(directory.id)
	for ancestor := t.findInode(directory.Parent); ancestor.isLinked() && ancestor.id != rootInode; ancestor = t.findInode(ancestor.Parent) {
		height = min(height+1, core.MaxDirectoryDepth)
		if t.readHeight(ancestor.id) >= height {
			return
		}
		t.writeBytes(tableHeight.makeKey(ancestor.id), binary.BigEndian.AppendUint64(nil, uint64(height)))
	}
}

func (t *transaction) deleteHeight(node *inode) {
	if node.isDirectory() && t.readHeight(node.id) > 0 {
		t.deleteKey(tableHeight.makeKey(node.id))
	}
}

// listDepthRequirements returns the rights that order deep changes of one tree: the move rights of the top-level ancestors
// of parent and of moved. moved is the directory that becomes a child of parent, or nil for a new one.
func (p *planner) listDepthRequirements(parent, moved *inode) (rights []Object) {
	if !parent.isLinked() || !p.hasClusterVersion(core.ClusterVersion4) {
		return nil
	}
	ancestry, movedAncestry, height := p.listAncestry(parent), []*inode(nil), 0
	if moved != nil {
		movedAncestry, height = p.listAncestry(moved), p.readHeight(moved.id)
	}
	if isDeeper := len(ancestry) >= len(movedAncestry); !isDeeper || len(ancestry)+height <= maxUnorderedDepth {
		return nil
	}
	for _, directories := range [][]*inode{ancestry, movedAncestry} {
		if len(directories) > 1 { // The last is the root.
			rights = append(rights, p.getRight(directories[len(directories)-2], pb.Right_RIGHT_MOVE))
		}
	}
	return rights
}

// checkDepth checks the depth of a new subdirectory of parent.
func (p *planner) checkDepth(parent *inode) error {
	if depth := len(p.listAncestry(parent)); depth > core.MaxDirectoryDepth {
		return core.Errorf(core.KindNameTooLong, "directory would be at depth %d, the limit is %d", depth, core.MaxDirectoryDepth)
	}
	return nil
}

// checkSubtreeDepth checks the directories below the one that m moves. A tree may always move up.
func (p *planner) checkSubtreeDepth(m move) error {
	depth, scanCount := len(p.listAncestry(m.to.parent)), 0
	if depth > len(p.listAncestry(m.from.parent)) && p.mayExceedHeight(m.from.child.id, core.MaxDirectoryDepth-depth, &scanCount) {
		return core.Errorf(core.KindNameTooLong, "a directory below %q would exceed the depth limit of %d", m.to.link.Name, core.MaxDirectoryDepth)
	}
	return nil
}

// mayExceedHeight scans the directories whose bounds exceed maxHeight, since their trees may have become shallower.
func (v *View) mayExceedHeight(directory uint64, maxHeight int, scanCount *int) bool {
	if maxHeight < 0 || v.readHeight(directory) <= maxHeight {
		return maxHeight < 0
	}
	for _, value := range v.scanPrefix(tableEntry.makeKey(directory)) {
		*scanCount++
		id, fileType := decodeEntry(value)
		if *scanCount > maxMoveScanCount || (fileType == pb.FileType_FILE_TYPE_DIRECTORY && v.mayExceedHeight(id, maxHeight-1, scanCount)) {
			return true
		}
	}
	return false
}
