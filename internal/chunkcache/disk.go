package chunkcache

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	blocksPerChunk = core.MaxChunkSize / core.BlockSize
	// headerSize holds the checksums of a whole chunk and keeps the data page-aligned.
	headerSize = 4096
	// maxPendingWriteBytes bounds the memory that waits for a slow disk. Further blocks are not cached.
	maxPendingWriteBytes = 64 << 20
	// statBlockSize is the unit of syscall.Stat_t.Blocks.
	statBlockSize = 512
)

// diskCache stores one sparse file per chunk: a header with the checksum of each
// block, then the blocks at their offsets. Nothing is synced. A block that is
// absent, torn or corrupt fails its checksum, which makes it a miss.
type diskCache struct {
	directory   string
	capacity    int64
	writeBudget *semaphore.Weighted

	mutex     sync.Mutex
	fileSizes *simplelru.LRU[core.ChunkID, int64]
	usedBytes int64
}

func openDiskCache(directory string, capacity int64) (*diskCache, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	cache := &diskCache{directory: directory, capacity: capacity, writeBudget: semaphore.NewWeighted(maxPendingWriteBytes)}
	if cache.fileSizes, err = simplelru.NewLRU(math.MaxInt, cache.removeFile); err != nil {
		return nil, err
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for _, info := range files {
		if encoded, err := hex.DecodeString(info.Name()); err == nil && len(encoded) == len(core.ChunkID{}) {
			cache.recordFile(core.ChunkID(encoded))
		}
	}
	return cache, nil
}

func (d *diskCache) getPath(id core.ChunkID) string { return filepath.Join(d.directory, id.String()) }

// computeChecksums returns the header bytes of data, which starts at a block boundary.
// Seeding them with the chunk ID and offset also detects valid bytes at a wrong position.
func computeChecksums(id core.ChunkID, offset int, data []byte) (checksums []byte) {
	for block := range slices.Chunk(data, core.BlockSize) {
		digest := xxhash.NewWithSeed(binary.LittleEndian.Uint64(id[:]) + uint64(offset))
		_, _ = digest.Write(block) // Digest.Write never returns an error.
		checksums = digest.Sum(checksums)
		offset += core.BlockSize
	}
	return checksums
}

// read returns a run of blocks if all of them are present and intact.
func (d *diskCache) read(id core.ChunkID, offset, length int) ([]byte, bool) {
	d.mutex.Lock()
	_, isCached := d.fileSizes.Get(id)
	d.mutex.Unlock()
	if !isCached {
		return nil, false
	}
	file, err := os.Open(d.getPath(id))
	if err != nil {
		return nil, false
	}
	defer file.Close()
	checksums, data := make([]byte, core.GetChecksumTableSize(length)), make([]byte, length)
	if _, err := file.ReadAt(checksums, int64(core.GetChecksumTableSize(offset))); err != nil {
		return nil, false
	}
	_, err = file.ReadAt(data, int64(headerSize+offset))
	return data, err == nil && bytes.Equal(checksums, computeChecksums(id, offset, data))
}

// write stores a run of blocks. A failure only leaves them uncached.
func (d *diskCache) write(id core.ChunkID, offset int, data []byte) {
	if !d.writeBudget.TryAcquire(int64(len(data))) {
		return
	}
	defer d.writeBudget.Release(int64(len(data)))
	if err := d.writeFile(id, offset, data); err != nil {
		slog.Debug("cannot write to the disk cache", "error", err)
	}
	d.recordFile(id)
}

func (d *diskCache) writeFile(id core.ChunkID, offset int, data []byte) error {
	file, err := os.OpenFile(d.getPath(id), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, int64(headerSize+offset)); err == nil {
		_, err = file.WriteAt(computeChecksums(id, offset, data), int64(core.GetChecksumTableSize(offset)))
	}
	return errors.Join(err, file.Close())
}

// recordFile accounts for the space that a file occupies, and evicts the least
// recently used files above the capacity. A file counts as at least one block,
// which bounds the index.
func (d *diskCache) recordFile(id core.ChunkID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var status syscall.Stat_t
	if err := syscall.Stat(d.getPath(id), &status); err != nil {
		return // It was evicted while being written.
	}
	size := max(status.Blocks*statBlockSize, core.BlockSize)
	previousSize, _ := d.fileSizes.Peek(id)
	d.fileSizes.Add(id, size)
	d.usedBytes += size - previousSize
	for d.usedBytes > max(d.capacity, 0) {
		d.fileSizes.RemoveOldest()
	}
}

// removeFile is the eviction callback of fileSizes.
func (d *diskCache) removeFile(id core.ChunkID, size int64) {
	d.usedBytes -= size
	if err := os.Remove(d.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot evict from the disk cache", "error", err)
	}
}

func (d *diskCache) listChunks() []core.ChunkID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.fileSizes.Keys()
}

func (d *diskCache) evict(id core.ChunkID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.fileSizes.Remove(id)
}
