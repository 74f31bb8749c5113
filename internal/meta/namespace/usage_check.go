package namespace

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
)

// scanChildren yields the key and the inode of each entry, deleted entry and staged tree of directory, from startKey on.
// A key is valid until the next.
func (v *View) scanChildren(directory uint64, startKey []byte) iter.Seq2[[]byte, *inode] {
	return func(yield func([]byte, *inode) bool) {
		for _, prefix := range [][]byte{tableEntry.makeKey(directory), tableDeletedEntry.makeKey(directory), tableStagedTree.makeKey(directory)} {
			for key, value := range v.scanRange(slices.MaxFunc([][]byte{prefix, startKey}, bytes.Compare), getPrefixEnd(prefix)) {
				if table(key[0]) != tableEntry {
					value = key
				}
				if !yield(key, v.loadInode(getTrailingNumber(value))) {
					return
				}
			}
		}
	}
}

// isChargedAt is false for all but one name of a hard-linked file. key is one that scanChildren yields.
func (n *inode) isChargedAt(key []byte) bool {
	return n.HardLinkCount <= 1 || bytes.Equal(key, makeEntryKey(n.getLink()))
}

// usageChecker compares each file's summary with its extents, and each directory's totals with its children. Together these checks are a full recount.
type usageChecker struct {
	*View
	// unlistedTotals has, by directory, the children that exist only for snapshots. No index lists them by directory.
	unlistedTotals map[uint64]totals
}

// addChild adds node, and the stored totals below it.
func (c usageChecker) addChild(sum *totals, node *inode) {
	if node.id <= c.getUsageCursor() {
		sum.addInode(node, c.getContentUsage(node))
	}
	if node.isDirectory() {
		sum.addTotals(c.readTotals(node.id), 1)
	}
}

func (c usageChecker) recountChildren(directory uint64) totals {
	sum := slices.Clone(c.unlistedTotals[directory])
	for key, node := range c.scanChildren(directory, nil) {
		if node.HardLinkCount > 0 && node.id <= c.getUsageCursor() {
			sum.addHardLink(node.id, 1)
		}
		if node.isChargedAt(key) {
			c.addChild(&sum, node)
		}
	}
	return sum
}

func checkTotals(directory uint64, stored, expected totals) error {
	if stored.isEqual(expected) {
		return nil
	}
	return core.Errorf(core.KindCorrupt, "the totals of directory %d are %v, expected %v", directory, stored, expected)
}

func (c usageChecker) checkInode(node *inode) error {
	if node.isDirectory() && node.id != rootInode {
		return checkTotals(node.id, c.readTotals(node.id), c.recountChildren(node.id))
	}
	if len(node.ContentUsage) > 0 && !slices.Equal(node.ContentUsage, c.recountContent(node).encodeNumbers()) {
		return core.Errorf(core.KindCorrupt, "content_usage of inode %d is %v, expected %v", node.id, node.ContentUsage, c.recountContent(node).encodeNumbers())
	}
	return nil
}

// checkUsage requires that the other invariants hold.
func (v *View) checkUsage(ctx context.Context) error {
	c := usageChecker{v, map[uint64]totals{}}
	for key := range v.scanPrefix(tableExpiry.makeKey()) {
		if node := v.loadInode(getKeyNumber(key, 1)); node.isExpiredButPreserved() && node.isDeletionEntry(getKeyNumber(key, 2)) {
			sum := c.unlistedTotals[node.Parent]
			c.addChild(&sum, node)
			c.unlistedTotals[node.Parent] = sum
		}
	}
	for key, value := range v.scanPrefix(tableInode.makeKey()) {
		if err := cmp.Or(ctx.Err(), c.checkInode(v.decodeInode(getKeyNumber(key, 0), value))); err != nil {
			return cmp.Or(v.err, err)
		}
	}
	expectedRoot := c.recountChildren(rootInode)
	for key, value := range v.scanPrefix(tableUsage.makeKey()) {
		if id := getKeyNumber(key, 0); v.findInode(id) == nil { // The directory has expired.
			if err := cmp.Or(ctx.Err(), checkTotals(id, v.decodeTotals(value), c.recountChildren(id))); err != nil {
				return cmp.Or(v.err, err)
			}
			expectedRoot.addTotals(v.decodeTotals(value), 1)
		}
	}
	err := checkTotals(rootInode, v.readTotals(rootInode), expectedRoot)
	return cmp.Or(v.err, err)
}
