package namespace

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
)

// minPreloadCount is the number of inodes from which an iterator is cheaper than point reads.
const minPreloadCount = 16

// inodeCursor reads inodes in ascending order. One client gives its files consecutive IDs.
type inodeCursor struct{ keyCursor }

func (v *View) newInodeCursor() inodeCursor {
	return inodeCursor{keyCursor{view: v, table: tableInode}}
}

func (c *inodeCursor) findInode(id uint64) *inode {
	if value := c.findValue(tableInode.makeKey(id)); value != nil {
		return c.view.decodeInode(id, value)
	}
	return nil
}

// PreloadInodes makes the View's later reads of ids cheap. It changes no result.
func (v *View) PreloadInodes(ids []core.InodeID) {
	if v.cache == nil || !v.isMachineView() && v.cache.size > maxInodeCacheSize {
		v.cache = newInodeCache()
	}
	if len(ids) < minPreloadCount {
		return
	}
	cursor := v.newInodeCursor()
	defer cursor.close()
	for _, id := range slices.Sorted(slices.Values(ids)) {
		if v.cache.inodes[uint64(id)] != nil {
			continue
		}
		if value := cursor.findValue(tableInode.makeKey(uint64(id))); value != nil {
			v.cache.addInode(v.decodeInode(uint64(id), value), len(value))
		}
	}
}
