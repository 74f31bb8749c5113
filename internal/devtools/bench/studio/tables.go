package studio

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
)

// pairsPerTable gives tables of 2 to 40 MB, like those that compactions write.
const pairsPerTable = 500_000

// maxExistingBytes bounds the state that a load holds in memory.
const maxExistingBytes = 1 << 20

// encodeFunc returns the pair with the given rank in one key range.
type encodeFunc func(encoder *namespace.BulkEncoder, rank uint64) (key, value []byte, err error)

func (t *Tree) encodeInode(encoder *namespace.BulkEncoder, rank uint64) (key, value []byte, err error) {
	n := t.getNodeByInode(rank)
	return encoder.EncodeInode(t.getInodeID(n), t.buildInode(n))
}

func (t *Tree) encodeEntry(encoder *namespace.BulkEncoder, rank uint64) (key, value []byte, err error) {
	n := t.getNodeByEntry(rank)
	key, value = encoder.EncodeEntry(t.getInodeID(n), n.getType(), t.getLink(n))
	return key, value, nil
}

func (t *Tree) encodeChunk(encoder *namespace.BulkEncoder, rank uint64) (key, value []byte, err error) {
	index := t.chunkOrder.getIndex(rank)
	return encoder.EncodeChunk(t.getInodeID(node{levelFrame, index}), t.GetChunkID(index))
}

// WriteTables writes the tree as sorted tables with disjoint key ranges, on all processors, and returns their paths.
func (t *Tree) WriteTables(ctx context.Context, directory string) (paths []string, err error) {
	writerOptions := consensus.NewTableOptions()
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(runtime.GOMAXPROCS(0))
	writeRange := func(encode encodeFunc, pairCount uint64) {
		for first := uint64(0); first < pairCount; first += pairsPerTable {
			path := filepath.Join(directory, fmt.Sprintf("%06d.sst", len(paths)))
			paths = append(paths, path)
			writers.Go(func() error {
				if err := ctx.Err(); err != nil {
					return err
				}
				return writeTable(path, writerOptions, encode, first, min(first+pairsPerTable, pairCount))
			})
		}
	}
	writeRange(t.encodeInode, t.countNodesAbove(levelCount))
	writeRange(t.encodeEntry, t.countNodesAbove(levelCount))
	writeRange(t.encodeChunk, t.GetFileCount())
	return paths, writers.Wait()
}

func writeTable(path string, options sstable.WriterOptions, encode encodeFunc, firstRank, endRank uint64) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	var encoder namespace.BulkEncoder
	for rank := firstRank; rank < endRank && err == nil; rank++ {
		var key, value []byte
		key, value, err = encode(&encoder, rank)
		if err == nil {
			err = writer.Set(key, value)
		}
	}
	return errors.Join(err, writer.Close())
}

// IngestTables adds hard links to the tables at paths to database, which must
// already have the tree's root: replaying its creation afterwards would fail.
func (t *Tree) IngestTables(ctx context.Context, database *pebble.DB, paths []string) error {
	if _, err := namespace.NewView(database).GetInode(core.InodeID(t.FirstInodes[0]), false); err != nil {
		return fmt.Errorf("find /%s in the flushed state: %w", RootName, err)
	}
	links := make([]string, len(paths))
	for index, path := range paths {
		links[index] = path + ".link" // Ingest removes its input.
		if err := os.Link(path, links[index]); err != nil {
			return err
		}
	}
	return ingestIntoLastLevel(ctx, database, links)
}

// ingestIntoLastLevel empties database during the ingestion. Otherwise the tables would
// enter level 0, and compactions would replace each hard link with a private copy.
func ingestIntoLastLevel(ctx context.Context, database *pebble.DB, paths []string) error {
	if size := database.Metrics().Total().TablesSize; size > maxExistingBytes {
		return core.Errorf(core.KindInvalid, "the store has %d bytes, expected a new one of at most %d", size, maxExistingBytes)
	}
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	existing := map[string][]byte{}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if !namespace.IsUsageKey(iterator.Key()) {
			existing[string(iterator.Key())] = slices.Clone(iterator.Value())
		}
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	start, end := []byte{0}, []byte{0xff}
	// An excise that overlaps the memtable is asynchronous, and the ingestion would queue behind it.
	err = errors.Join(database.Flush(), database.Excise(ctx, pebble.KeyRange{Start: start, End: end}), database.Flush(), database.Ingest(ctx, paths))
	for key, value := range existing {
		_, closer, readErr := database.Get([]byte(key))
		if readErr == nil {
			readErr = closer.Close() // The tables replace the tree's root.
		} else if errors.Is(readErr, pebble.ErrNotFound) {
			readErr = database.Set([]byte(key), value, pebble.NoSync)
		}
		err = errors.Join(err, readErr)
	}
	return errors.Join(err, database.Flush())
}
