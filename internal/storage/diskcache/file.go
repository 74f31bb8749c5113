package diskcache

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A file has its entry at position 0, the checksum table at tablePosition and the chunk at dataPosition.
const (
	tablePosition = 64
	dataPosition  = 4096
)

const (
	directAlignment    = 4096
	directoryCount     = 256
	maxConcurrentLoads = 16
)

var fileMagic = [8]byte{'s', 'h', 'o', 't', 'c', 'c', 'h', 1}

func (e entry) getFileSize() int64 {
	return dataPosition + min(int64(bits.OnesCount64(uint64(e.Blocks)))*core.BlockSize, int64(e.Length))
}

func (c *Cache) getPath(id core.ChunkID) string {
	return filepath.Join(c.getShardDirectory(id.GetShard()), id.String())
}

func (c *Cache) getShardDirectory(shard byte) string {
	return filepath.Join(c.directory, fmt.Sprintf("%02x", shard))
}

// storedEntry is an entry as found on disk.
type storedEntry struct {
	entry
	id        core.ChunkID
	writeTime time.Time
}

// loadEntries indexes the files in the order of their last write, which approximates their last use.
func (c *Cache) loadEntries() error {
	var entriesByDirectory [directoryCount][]storedEntry
	var loads errgroup.Group
	loads.SetLimit(maxConcurrentLoads)
	for index := range directoryCount {
		loads.Go(func() (err error) {
			entriesByDirectory[index], err = c.readEntries(c.getShardDirectory(byte(index)))
			return err
		})
	}
	if err := loads.Wait(); err != nil {
		return err
	}
	entries := slices.Concat(entriesByDirectory[:]...)
	slices.SortFunc(entries, func(a, b storedEntry) int { return a.writeTime.Compare(b.writeTime) })
	for _, stored := range entries {
		c.setEntry(stored.id, stored.entry)
	}
	return nil
}

// readEntries removes the files of directory that are torn or have another format, and returns the others.
func (c *Cache) readEntries(directory string) (entries []storedEntry, err error) {
	files, err := os.ReadDir(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		path := filepath.Join(directory, file.Name())
		if stored, ok := c.readEntry(path); ok {
			entries = append(entries, stored)
		} else {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return entries, err
}

func (c *Cache) readEntry(path string) (stored storedEntry, ok bool) {
	decoded, _ := hex.DecodeString(filepath.Base(path))
	id, err := core.ParseChunkID(decoded)
	if err != nil || c.getPath(id) != path {
		return stored, false
	}
	file, err := os.Open(path)
	if err != nil {
		return stored, false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || binary.Read(file, binary.BigEndian, &stored.entry) != nil {
		return stored, false
	}
	stored.id, stored.writeTime = id, info.ModTime()
	return stored, stored.Magic == fileMagic && stored.Blocks != 0
}

func (c *Cache) readFile(chunk *pb.Chunk, offset, length int) (core.Blocks, error) {
	file, err := os.Open(c.getPath(core.ChunkID(chunk.GetId())))
	if err != nil {
		return core.Blocks{}, err
	}
	defer file.Close()
	buffer := core.AcquireBuffer(length)
	blocks := core.Blocks{Table: make([]byte, core.GetChecksumTableSize(int(chunk.GetLength()))), Data: buffer.Data, Buffer: buffer}
	_, tableErr := file.ReadAt(blocks.Table, tablePosition)
	_, dataErr := file.ReadAt(blocks.Data, int64(dataPosition+offset))
	return blocks, errors.Join(tableErr, dataErr, blocks.Verify(chunk, offset, length))
}

// fileWrite is the blocks, if any, that one update adds to a chunk's file.
type fileWrite struct {
	core.Blocks
	offset               int
	isNew, prefersDirect bool
}

// writeData repeats a failed direct write through the page cache, since file systems differ in what they accept.
func (w fileWrite) writeData(file *os.File) error {
	position := int64(dataPosition + w.offset)
	directLength := len(w.Data) / directAlignment * directAlignment // A file's last chunk has any length.
	if !w.prefersDirect || writeDirectly(file.Name(), w.Data[:directLength], position) != nil {
		directLength = 0
	}
	_, err := file.WriteAt(w.Data[directLength:], position+int64(directLength))
	return err
}

func writeDirectly(path string, data []byte, position int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DIRECT, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, position)
	return errors.Join(err, file.Close())
}

func (c *Cache) writeFile(id core.ChunkID, e entry, write fileWrite) error {
	path, flags := c.getPath(id), os.O_WRONLY
	if write.isNew {
		flags |= os.O_CREATE | os.O_TRUNC
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return err
	}
	dataErr := write.writeData(file)
	_, tableErr := file.WriteAt(write.Table, tablePosition)
	return errors.Join(dataErr, tableErr, binary.Write(file, binary.BigEndian, e), file.Close())
}
