// Each directory has the totals of everything below it. They are derived state: no record contains them, and
// they depend only on the inodes, so sites that have applied the same records agree whatever the order was.
//
// An inode is charged, with its retained versions, to StoredInode.parent and that directory's ancestors. What
// remains below a directory that has expired is charged to the root. The totals count the inodes whose IDs are
// at most the usage cursor, which a backfill raises to the maximum after an upgrade.

package namespace

import (
	"encoding/binary"
	"math"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// completeUsageCursor means that the totals count every inode.
	completeUsageCursor = math.MaxUint64
	// maxBackfillCost bounds the inodes, extents and versions that one BackfillUsage reads, except for its last file.
	maxBackfillCost = 2048
	// maxCachedTreeCount is the size above which the end of a batch empties the usageCache.
	maxCachedTreeCount = 1 << 15
)

// cachedTree is the Machine's copy of a directory's totals. Its ancestors are cached too.
type cachedTree struct {
	id     uint64
	parent *cachedTree
	totals totals
	// isDirty tells whether usageCache.dirtyTrees has the tree.
	isDirty bool
}

// usageCache lets a batch write each directory's totals once. A planner reads them here.
type usageCache struct {
	trees      map[uint64]*cachedTree
	dirtyTrees []*cachedTree
	scratch    totals
}

// directoryPosition is the part of a directory's inode on which the totals depend.
type directoryPosition struct {
	parent   uint64
	isLinked bool
}

// addToAncestry adds sign, 1 or -1, times delta to tree and its ancestors.
func (c *usageCache) addToAncestry(tree *cachedTree, delta totals, sign int64) {
	for ; tree != nil; tree = tree.parent {
		tree.totals.addTotals(delta, sign)
		if !tree.isDirty {
			tree.isDirty, c.dirtyTrees = true, append(c.dirtyTrees, tree)
		}
	}
}

// getUsageCursor returns zero until the backfill begins.
func (v *View) getUsageCursor() uint64 {
	if v.usageCursor == nil {
		v.usageCursor = new(uint64)
		v.readValue(tableUsageCursor.makeKey(), func(value []byte) { *v.usageCursor = getTrailingNumber(value) })
	}
	return *v.usageCursor
}

func (t *transaction) setUsageCursor(cursor uint64) {
	t.usageCursor = &cursor
	t.writeBytes(tableUsageCursor.makeKey(), binary.BigEndian.AppendUint64(nil, cursor))
}

// getChargedParent returns the directory whose totals include those of directory id, or zero for the root. directory is nil if it has expired.
func getChargedParent(id uint64, directory *inode) uint64 {
	if id == rootInode {
		return 0
	}
	if directory != nil {
		return directory.Parent
	}
	return rootInode
}

func (v *View) readTotals(id uint64) (stored totals) {
	v.readValue(tableUsage.makeKey(id), func(value []byte) { stored = v.decodeTotals(value) })
	return stored
}

// getTotals returns the totals below a directory. They must not be modified.
func (v *View) getTotals(id uint64) totals {
	if v.usage != nil {
		if tree := v.usage.trees[id]; tree != nil {
			return tree.totals
		}
	}
	return v.readTotals(id)
}

// loadTree returns nil for zero. A directory's tree is loaded before its inode changes, so parent is the one that includes it.
func (t *transaction) loadTree(id uint64) *cachedTree {
	tree := t.usage.trees[id]
	if tree == nil && id != 0 {
		tree = &cachedTree{id: id, totals: t.readTotals(id), parent: t.loadTree(getChargedParent(id, t.findInode(id)))}
		t.usage.trees[id] = tree
	}
	return tree
}

// chargeInode adds sign, 1 or -1, times node to the totals above it, if they count it.
func (t *transaction) chargeInode(node *inode, sign int64) {
	if node.id > t.getUsageCursor() || node.id == rootInode || node.Parent == 0 || node.isExpired {
		return
	}
	t.usage.scratch = t.usage.scratch[:0]
	t.usage.scratch.addInode(node, t.getContentUsage(node))
	t.usage.addToAncestry(t.loadTree(node.Parent), t.usage.scratch, sign)
}

// chargeHardLink adds sign, 1 or -1, times the name link of a hard-linked inode.
func (t *transaction) chargeHardLink(node *inode, link *pb.Link, sign int64) {
	if node.id <= t.getUsageCursor() {
		var delta totals
		delta.addHardLink(node.id, sign)
		t.usage.addToAncestry(t.loadTree(link.GetParent()), delta, 1)
	}
}

// chargeLinkChange follows the application of effect to node.
func (t *transaction) chargeLinkChange(node *inode, effect *pb.Effect) {
	switch {
	case !node.HardLinked:
	case effect.GetAddLink() != nil:
		t.chargeHardLink(node, effect.GetAddLink(), 1)
	case effect.GetRemoveLink() != nil:
		t.chargeHardLink(node, effect.GetRemoveLink(), -1)
	case effect.GetMarkHardLinked() != nil:
		t.chargeHardLink(node, node.getLink(), 1)
	}
}

// beginUsageChange precedes each change of node. Until finishUsageChanges, the totals omit a changed inode other than a directory.
func (t *transaction) beginUsageChange(node *inode) {
	if !t.hasClusterVersion(core.ClusterVersion5) {
		return
	}
	if node.content = t.getContentUsage(node); node.content != nil && t.record.GetFormat() >= core.ClusterVersion5 {
		node.content.isStored = true
	}
	switch {
	case node.isDirty || t.getUsageCursor() == 0:
	case !node.isDirectory():
		t.chargeInode(node, -1)
	case node.Parent == 0: // The directory is being created.
		node.chargedPosition = directoryPosition{}
		if t.usage.trees[node.id] == nil {
			t.usage.trees[node.id] = &cachedTree{id: node.id, totals: t.readTotals(node.id), parent: t.loadTree(rootInode)}
		}
	default:
		node.chargedPosition = directoryPosition{node.Parent, node.isLinked()}
		t.loadTree(node.id)
	}
}

// finishUsageChanges charges the changed inodes as they now are. It detaches
// every moved tree before it attaches one, so that no order of moves forms a cycle.
func (t *transaction) finishUsageChanges() {
	if len(t.dirtyInodes) == 0 || t.getUsageCursor() == 0 {
		return
	}
	var reparentedTrees []*cachedTree
	for _, node := range t.dirtyInodes {
		if !node.isDirectory() || node.id == rootInode || (node.chargedPosition == directoryPosition{node.Parent, node.isLinked()} && !node.isExpired) {
			continue
		}
		previous := &inode{id: node.id, StoredInode: &pb.StoredInode{Type: node.Type, Parent: node.chargedPosition.parent}}
		if !node.chargedPosition.isLinked {
			previous.Deletion = &pb.StoredDeletion{}
		}
		t.chargeInode(previous, -1)
		t.chargeInode(node, 1)
		tree := t.loadTree(node.id)
		t.usage.addToAncestry(tree.parent, tree.totals, -1)
		tree.parent, reparentedTrees = nil, append(reparentedTrees, tree)
	}
	for _, tree := range reparentedTrees {
		if tree.parent == nil { // An inode ID can expire and be used again.
			tree.parent = t.loadTree(getChargedParent(tree.id, t.findInode(tree.id)))
			t.usage.addToAncestry(tree.parent, tree.totals, 1)
		}
	}
	for _, node := range t.dirtyInodes {
		if !node.isDirectory() {
			t.chargeInode(node, 1)
		}
	}
}

// flushUsage stores the totals that have changed. A directory with nothing below it has no key.
func (t *transaction) flushUsage() {
	for _, tree := range t.usage.dirtyTrees {
		tree.isDirty = false
		t.machine.encodeBuffer = tree.totals.appendEncoding(t.machine.encodeBuffer[:0])
		if key := tableUsage.makeKey(tree.id); len(t.machine.encodeBuffer) > 0 {
			t.writeBytes(key, t.machine.encodeBuffer)
		} else {
			t.deleteKey(key)
		}
	}
	clear(t.usage.dirtyTrees)
	t.usage.dirtyTrees = t.usage.dirtyTrees[:0]
	if len(t.usage.trees) > maxCachedTreeCount {
		clear(t.usage.trees)
	}
}

func (p *planner) planBackfillUsage() error {
	p.localChange = (*transaction).backfillUsage
	return p.requireClusterVersion("the totals of trees", core.ClusterVersion5)
}

func (t *transaction) backfillUsage() {
	cursor, cost := t.getUsageCursor(), uint64(0)
	if cursor == completeUsageCursor {
		return
	}
	t.setUsageCursor(completeUsageCursor) // chargeInode must accept the inodes of this step.
	for key, value := range t.scanAfter(tableInode.makeKey(), tableInode.makeKey(cursor)) {
		if cost >= maxBackfillCost {
			t.setUsageCursor(cursor)
			return
		}
		node := t.decodeInode(getKeyNumber(key, 0), value)
		t.chargeInode(node, 1)
		if node.HardLinkCount > 0 {
			for _, link := range t.listLinks(node, core.MaxLinkCount) {
				t.chargeHardLink(node, link, 1)
			}
		}
		cursor, cost = node.id, cost+1+uint64(node.HardLinkCount+node.OtherExtentCount)+node.VersionNumber-min(node.VersionNumber, node.ExpiredVersionNumber+1)
	}
}

// IsUsageComplete reports whether the totals count every inode.
func (v *View) IsUsageComplete() (bool, error) {
	return finishRead(v, v.getUsageCursor() == completeUsageCursor, nil)
}

// IsUsageKey reports whether key belongs to the totals. A loader that writes inodes directly removes all such keys, so that a backfill follows.
func IsUsageKey(key []byte) bool {
	return table(key[0]) == tableUsage || table(key[0]) == tableUsageCursor
}

// GetTreeTotals returns, in constant time, Survey.Total, Survey.Unprotected, and Current and Retained of each location, for a file
// or for everything below a directory. Retired sites count as locations. The result is nil while the totals
// are incomplete, and for a tree that shares a hard-linked file with another, since only one of them is charged for it.
func (v *View) GetTreeTotals(id core.InodeID) (*pb.Survey, error) {
	return readFromInode(v, id, func(node *inode) *pb.Survey {
		if v.getUsageCursor() != completeUsageCursor || v.getTotals(node.id).getCounter(counterLinkBalance) != 0 {
			return nil
		}
		return v.getSubtreeTotals(node).exportSurvey()
	})
}

// getSubtreeTotals returns what moves with node: itself and everything below it.
func (v *View) getSubtreeTotals(node *inode) (sum totals) {
	sum.addInode(node, v.getContentUsage(node))
	if node.isDirectory() {
		sum.addTotals(v.getTotals(node.id), 1)
	}
	return sum
}
