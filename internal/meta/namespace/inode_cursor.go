package namespace

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/core"
)

// minPreloadCount is the number of inodes from which an iterator is cheaper than point reads.
const minPreloadCount = 16

// inodeCursor reads inodes in ascending order with one iterator. One client gives its files
// consecutive IDs, and a step to a nearby key costs far less than a point read.
type inodeCursor struct {
	view     *View
	iterator *pebble.Iterator // Nil until the first read.
}

// findValue returns the encoded inode, which is valid until the next call, or nil.
func (c *inodeCursor) findValue(id uint64) []byte {
	if c.iterator == nil {
		iterator, err := c.view.reader.NewIter(&pebble.IterOptions{LowerBound: tableInode.makeKey(), UpperBound: getPrefixEnd(tableInode.makeKey())})
		c.view.recordError(err)
		if err != nil {
			return nil
		}
		c.iterator = iterator
	}
	if key := tableInode.makeKey(id); !c.iterator.SeekGE(key) || !bytes.Equal(c.iterator.Key(), key) {
		c.view.recordError(c.iterator.Error())
		return nil
	}
	value, err := c.iterator.ValueAndErr()
	c.view.recordError(err)
	return value
}

func (c *inodeCursor) findInode(id uint64) *inode {
	if value := c.findValue(id); value != nil {
		return c.view.decodeInode(id, value)
	}
	return nil
}

func (c *inodeCursor) close() {
	if c.iterator != nil {
		c.view.recordError(c.iterator.Close())
	}
}

// PreloadInodes makes the View's later reads of ids cheap. It changes no result.
func (v *View) PreloadInodes(ids []core.InodeID) {
	if v.cache == nil {
		v.cache = newInodeCache()
	}
	if len(ids) < minPreloadCount {
		return
	}
	cursor := inodeCursor{view: v}
	defer cursor.close()
	for _, id := range slices.Sorted(slices.Values(ids)) {
		if v.cache.inodes[uint64(id)] != nil {
			continue
		}
		if value := cursor.findValue(uint64(id)); value != nil {
			v.cache.addInode(v.decodeInode(uint64(id), value), len(value))
		}
	}
}
