// Package tracker finds the hot chunks of a volume, and selects the mount from
// which each further reader gets them. Its state is only a hint: losing it costs
// the volume a few more reads.
package tracker

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
	"github.com/tallowmere/shotfs/proto/pb"
)

// HotClientCount is the number of clients that make a chunk hot. The volume serves these itself.
const HotClientCount = 3

const (
	// holderLifetime is how long a mount is assumed to keep what it has read.
	holderLifetime = time.Minute
	// exclusionDuration is how long no reader is referred to a mount that has failed one.
	exclusionDuration = 30 * time.Second
	// branchProbability is the chance that a holder stays listed after a referral. With 0 the
	// readers would form chains; with 0.5 a binary tree, whose inner nodes upload twice what they read.
	branchProbability = 0.05

	// These bound the memory to about 150 MB. A chunk with one reader takes about 300 bytes.
	maxChunkCount    = 8192
	maxHolderCount   = 384 // Per chunk: HotClientCount for each block, twice over.
	maxExcludedCount = 4096
)

// Mount is a client that serves its cache.
type Mount struct{ Address, ServerName string }

type holder struct {
	mount       unique.Handle[Mount]
	blocks      diskcache.BlockMask
	requestTime time.Time
}

// chunkKey includes the whole description, so that a wrong one affects no other reader.
type chunkKey struct {
	id       core.ChunkID
	length   uint32
	checksum uint64
}

// Tracker remembers the most recently read chunks. It and its Chunks are safe for concurrent use.
type Tracker struct {
	mutex                 sync.Mutex
	chunks                *simplelru.LRU[chunkKey, *Chunk]
	exclusionEndByAddress *simplelru.LRU[string, time.Time]
}

// New returns an empty Tracker.
func New() *Tracker {
	t := &Tracker{}
	t.chunks, _ = simplelru.NewLRU[chunkKey, *Chunk](maxChunkCount, nil) // It fails only for a size below 1.
	t.exclusionEndByAddress, _ = simplelru.NewLRU[string, time.Time](maxExcludedCount, nil)
	return t
}

// ExcludeMount stops the referrals to address for exclusionDuration.
func (t *Tracker) ExcludeMount(address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.exclusionEndByAddress.Add(address, time.Now().Add(exclusionDuration))
}

func (t *Tracker) isExcluded(mount Mount, now time.Time) bool {
	end, _ := t.exclusionEndByAddress.Peek(mount.Address)
	return now.Before(end)
}

// GetChunk returns the state of chunk, which must have a valid ID.
func (t *Tracker) GetChunk(chunk *pb.Chunk) *Chunk {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := chunkKey{core.ChunkID(chunk.GetId()), chunk.GetLength(), chunk.GetChecksum()}
	state, ok := t.chunks.Get(key)
	if !ok {
		state = &Chunk{tracker: t, digestTable: digestTable{computing: semaphore.NewWeighted(1)}}
		t.chunks.Add(key, state)
	}
	return state
}

// Chunk is what a Tracker knows of one chunk.
type Chunk struct {
	digestTable

	tracker        *Tracker // Its mutex guards the following fields.
	holders        []holder // In the order in which they are selected.
	clients        []string // The first HotClientCount.
	readBlocks     diskcache.BlockMask
	reportedBlocks diskcache.BlockMask
	directReaders  []string // The first HotClientCount since directReadTime.
	directReadTime time.Time
}

// AdmitDirectReader reports whether client is among the first HotClientCount that read the chunk's fragment within holderLifetime.
// They are not listed as holders: they get all their fragments at once, so a mount could wait for one that waits for it.
func (c *Chunk) AdmitDirectReader(client string) bool {
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	if now := time.Now(); now.Sub(c.directReadTime) > holderLifetime {
		c.directReaders, c.directReadTime = nil, now
	}
	if len(c.directReaders) < HotClientCount && !slices.Contains(c.directReaders, client) {
		c.directReaders = append(c.directReaders, client)
	}
	return slices.Contains(c.directReaders, client)
}

// AssignSource lists reader as a holder of blocks. If they are hot, it returns the mount to read
// them from. That mount requested them earlier, so readers never wait for each other in a cycle.
func (c *Chunk) AssignSource(reader Mount, blocks diskcache.BlockMask) (source Mount, isHot bool) {
	added := holder{unique.Make(reader), blocks, time.Now()}
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	c.holders = slices.DeleteFunc(c.holders, func(h holder) bool {
		return added.requestTime.Sub(h.requestTime) > holderLifetime ||
			h.blocks&blocks != 0 && (h.mount == added.mount || c.tracker.isExcluded(h.mount.Value(), added.requestTime))
	})
	if index := c.findSource(blocks); index >= 0 {
		selected := c.holders[index]
		source, isHot = selected.mount.Value(), true
		c.holders = slices.Delete(c.holders, index, index+1)
		if rand.Float64() >= branchProbability {
			selected.blocks &^= blocks
		}
		if selected.blocks != 0 {
			c.holders = append(c.holders, selected)
		}
	}
	c.holders = append(c.holders[max(len(c.holders)+1-maxHolderCount, 0):], added)
	return source, isHot
}

// findSource returns the index of the first holder of all of blocks, or -1 if there are fewer than HotClientCount.
func (c *Chunk) findSource(blocks diskcache.BlockMask) int {
	indexes := make([]int, 0, HotClientCount)
	for index, h := range c.holders {
		if blocks&^h.blocks == 0 {
			indexes = append(indexes, index)
			if len(indexes) == HotClientCount {
				return indexes[0]
			}
		}
	}
	return -1
}

// RecordRead notes that client has requested blocks. Once HotClientCount clients have
// read any part of the chunk, it returns each requested block exactly once.
func (c *Chunk) RecordRead(client string, blocks diskcache.BlockMask) (newHotBlocks diskcache.BlockMask) {
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	c.readBlocks |= blocks
	if len(c.clients) < HotClientCount && !slices.Contains(c.clients, client) {
		c.clients = append(c.clients, client)
	}
	if len(c.clients) == HotClientCount {
		newHotBlocks, c.reportedBlocks = c.readBlocks&^c.reportedBlocks, c.readBlocks
	}
	return newHotBlocks
}
