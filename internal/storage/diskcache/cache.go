// Package diskcache keeps the blocks that a volume or a client has fetched, in one sparse
// file per chunk. Files are never synced: every read is verified, and a failure is a miss.
package diskcache

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxEntryCount bounds the index to about 350 MB of memory. It covers 4 TiB of full chunks.
const maxEntryCount = 1 << 20

// entry describes a cached chunk. It is also the header of the chunk's file.
type entry struct {
	Magic    [8]byte
	Checksum uint64
	Length   uint32
	Blocks   BlockMask
	PinEnd   int64 // Unix nanoseconds; zero if the entry is not pinned.
}

// Cache evicts chunks in the order of its index, pinned ones last. It is safe for concurrent use.
type Cache struct {
	directory string
	// chunkMutexes order the changes to a chunk's file and entry. They are taken before mutex.
	chunkMutexes [256]sync.Mutex

	mutex     sync.Mutex
	index     *index
	loadsByID map[core.ChunkID]pendingLoads
}

// pendingLoads are the transfers of one chunk that will end in a Write.
type pendingLoads struct {
	count     int
	isRemoved bool
}

// Open opens or creates the cache in directory, keeping its content.
func Open(directory string) (*Cache, error) {
	c := &Cache{directory: directory, index: newIndex(), loadsByID: map[core.ChunkID]pendingLoads{}}
	return c, c.loadEntries()
}

// GetSize returns the disk space that the cache occupies.
func (c *Cache) GetSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.index.countBytes()
}

// ListChunks returns the IDs of the cached chunks, at most maxEntryCount, and of those being loaded.
func (c *Cache) ListChunks() []core.ChunkID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.AppendSeq(c.index.listIDs(), maps.Keys(c.loadsByID))
}

// AddHeldGroups adds the placement groups of the chunks of ListChunks to set.
func (c *Cache) AddHeldGroups(set *core.GroupSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.index.groupCounts.AddGroupsTo(set)
	for id := range c.loadsByID {
		set.Add(id.GetGroup())
	}
}

// BeginLoad announces a transfer whose blocks the caller will Write before it calls end.
// A residency purge that runs meanwhile then finds the chunk, and its Remove voids the Write.
func (c *Cache) BeginLoad(id core.ChunkID) (end func()) {
	c.updateLoads(id, func(loads *pendingLoads) { loads.count++ })
	return func() { c.updateLoads(id, func(loads *pendingLoads) { loads.count-- }) }
}

func (c *Cache) updateLoads(id core.ChunkID, update func(*pendingLoads)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	loads := c.loadsByID[id]
	update(&loads)
	if loads.count > 0 {
		c.loadsByID[id] = loads
	} else {
		delete(c.loadsByID, id)
	}
}

func (c *Cache) isRemovedDuringLoad(id core.ChunkID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.loadsByID[id].isRemoved
}

// GetBlocks returns the cached blocks of chunk and marks it as recently used.
func (c *Cache) GetBlocks(chunk *pb.Chunk) BlockMask { return c.getEntry(chunk).Blocks }

// getEntry returns the entry of chunk, or an empty one.
func (c *Cache) getEntry(chunk *pb.Chunk) entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if e := c.index.useEntry(core.ChunkID(chunk.GetId())); e.Blocks != 0 && e.Checksum == chunk.GetChecksum() && e.Length == chunk.GetLength() {
		return e
	}
	return entry{Magic: fileMagic, Checksum: chunk.GetChecksum(), Length: chunk.GetLength()}
}

// setEntry replaces the entry of id. An entry without blocks removes it.
func (c *Cache) setEntry(id core.ChunkID, e entry) (existed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.index.setEntry(id, e)
}

// SetProbation precedes an explicit request to cache a chunk. With isOnProbation, a chunk that is not yet cached
// competes only for the probationary part of a full cache. Without, it is evicted only as the least recently used.
func (c *Cache) SetProbation(id core.ChunkID, isOnProbation bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isOnProbation {
		c.index.lastUseByEvictedID.Add(id, 0)
	} else {
		c.index.endProbation(id)
	}
}

func (c *Cache) lockChunk(id core.ChunkID) (unlock func()) {
	c.chunkMutexes[id.GetShard()].Lock()
	return c.chunkMutexes[id.GetShard()].Unlock
}

// Read returns the longest verified prefix of a range, or false if its first block is not cached.
func (c *Cache) Read(chunk *pb.Chunk, offset, length int) (core.Blocks, bool) {
	length = min(length, c.GetBlocks(chunk).GetRunLength(offset))
	if length == 0 {
		return core.Blocks{}, false
	}
	blocks, err := c.readFile(chunk, offset, length)
	if err != nil {
		_ = c.evictChunk(core.ChunkID(chunk.GetId())) // The entry is gone even if the file is not.
	}
	return blocks, err == nil
}

// Write adds verified blocks of chunk. The caller bounds the size with Trim.
func (c *Cache) Write(chunk *pb.Chunk, offset int, blocks core.Blocks) error {
	return c.addBlocks(chunk, fileWrite{offset: offset, Blocks: blocks})
}

// WriteUncached is Write for blocks that will not be read soon. It bypasses the page cache if they are aligned for that.
func (c *Cache) WriteUncached(chunk *pb.Chunk, offset int, blocks core.Blocks) error {
	return c.addBlocks(chunk, fileWrite{offset: offset, Blocks: blocks, prefersDirect: true})
}

func (c *Cache) addBlocks(chunk *pb.Chunk, write fileWrite) error {
	id := core.ChunkID(chunk.GetId())
	defer c.lockChunk(id)()
	if c.isRemovedDuringLoad(id) {
		return nil
	}
	e := c.getEntry(chunk)
	write.isNew = e.Blocks == 0
	e.Blocks |= NewBlockMask(write.offset, len(write.Data))
	return c.updateChunk(id, e, write)
}

// updateChunk writes to the chunk's file and then publishes e. On failure it removes the chunk.
func (c *Cache) updateChunk(id core.ChunkID, e entry, write fileWrite) error {
	err := c.writeFile(id, e, write)
	if err != nil {
		e = entry{}
		_ = os.Remove(c.getPath(id)) // The file may not have been created.
	}
	c.setEntry(id, e)
	return err
}

// Pin makes a cached chunk durable, and protects it from Trim until end, as long as anything else can be
// evicted. It fails with KindNoSpace if the pinned chunks would exceed sizeLimit.
func (c *Cache) Pin(chunk *pb.Chunk, end time.Time, sizeLimit int64) error {
	if err := c.markPinned(chunk, end, sizeLimit); err != nil {
		return err
	}
	chunkPath := c.getPath(core.ChunkID(chunk.GetId()))
	for _, path := range []string{chunkPath, filepath.Dir(chunkPath), c.directory} {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cache) markPinned(chunk *pb.Chunk, end time.Time, sizeLimit int64) error {
	id := core.ChunkID(chunk.GetId())
	defer c.lockChunk(id)()
	e := c.getEntry(chunk)
	c.mutex.Lock()
	pinnedBytes := c.index.byteCounts[segmentPinned]
	c.mutex.Unlock()
	if e.Blocks == 0 || e.PinEnd == 0 && pinnedBytes+e.getFileSize() > sizeLimit {
		return core.Errorf(core.KindNoSpace, "cannot pin chunk %v: %d of the cache's %d bytes are pinned", id, pinnedBytes, sizeLimit)
	}
	e.PinEnd = max(e.PinEnd, end.UnixNano())
	return c.updateChunk(id, e, fileWrite{})
}

// ExpirePins ends the pins whose time has passed.
func (c *Cache) ExpirePins(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pinned := c.index.lists[segmentPinned]
	for _, id := range pinned.Keys() {
		if found, _ := pinned.Peek(id); found.PinEnd <= now.UnixNano() {
			e := found.entry
			e.PinEnd = 0
			c.index.setEntry(id, e)
		}
	}
}

// Remove evicts a chunk, pinned or not, and keeps its running loads from writing it again.
func (c *Cache) Remove(id core.ChunkID) error {
	c.updateLoads(id, func(loads *pendingLoads) { loads.isRemoved = true })
	return c.evictChunk(id)
}

func (c *Cache) evictChunk(id core.ChunkID) error {
	defer c.lockChunk(id)()
	if !c.setEntry(id, entry{}) {
		return nil
	}
	return os.RemoveAll(c.getPath(id))
}

// Trim evicts chunks until the cache occupies at most sizeLimit bytes.
func (c *Cache) Trim(sizeLimit int64) error {
	for {
		c.mutex.Lock()
		var id core.ChunkID
		hasVictim := c.index.countBytes() > sizeLimit || c.index.countEntries() > maxEntryCount
		if hasVictim {
			id, hasVictim = c.index.selectVictim(sizeLimit)
		}
		c.mutex.Unlock()
		if !hasVictim {
			return nil
		}
		if err := c.evictChunk(id); err != nil {
			return err
		}
	}
}
