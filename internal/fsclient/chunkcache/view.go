package chunkcache

import "github.com/tallowmere/shotfs/internal/core"

// View is a range of a chunk in the cache's own memory. Eviction does not affect it.
type View struct {
	Slices [][]byte // They must not be modified, and are valid until Release.
	blocks []*block
}

// Release lets the cache reuse the memory of v.
func (v *View) Release() {
	releaseBlocks(v.blocks)
	*v = View{}
}

// FindView is Read without the copy. It returns nil unless all of byteRange is in memory, and so never waits or loads.
func (c *Cache) FindView(byteRange Range) *View {
	id, err := core.ParseChunkID(byteRange.Chunk.GetId())
	if err != nil {
		return nil
	}
	view := &View{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for byteRange.Length > 0 {
		entry, ok := c.blocks.Get(blockKey{id, byteRange.Offset / core.BlockSize})
		if !ok || !core.IsClosed(entry.loaded) { // A failed block has left the index.
			view.Release()
			return nil
		}
		entry.buffer.Retain()
		data := entry.buffer.Data[byteRange.Offset%core.BlockSize:]
		data = data[:min(len(data), byteRange.Length)]
		view.Slices, view.blocks, byteRange = append(view.Slices, data), append(view.blocks, entry), byteRange.SkipBytes(len(data))
	}
	return view
}
