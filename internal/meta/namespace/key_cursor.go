package namespace

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// keyCursor reads ascending keys of one table with one iterator. A step to a nearby key costs far less than a point read.
type keyCursor struct {
	view     *View
	table    table
	iterator *pebble.Iterator // Nil until the first read.
}

// findValue returns the value of key, which is valid until the next call, or nil.
func (c *keyCursor) findValue(key []byte) []byte {
	if c.iterator == nil {
		iterator, err := c.view.reader.NewIter(&pebble.IterOptions{LowerBound: c.table.makeKey(), UpperBound: getPrefixEnd(c.table.makeKey())})
		c.view.recordError(err)
		if err != nil {
			return nil
		}
		c.iterator = iterator
	}
	if !c.iterator.SeekGE(key) || !bytes.Equal(c.iterator.Key(), key) {
		c.view.recordError(c.iterator.Error())
		return nil
	}
	value, err := c.iterator.ValueAndErr()
	c.view.recordError(err)
	return value
}

func (c *keyCursor) close() {
	if c.iterator != nil {
		c.view.recordError(c.iterator.Close())
	}
}
