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
	"github.com/tallowmere/shotfs/proto/pb"
)

// pairsPerTable gives tables of 2 to 40 MB, like those that compactions write.
const pairsPerTable = 500_000

// maxExistingBytes bounds the state that a load holds in memory.
const maxExistingBytes = 1 << 20

// totalsExtension marks the tables that a store takes only if its own totals are complete. Otherwise a backfill follows.
const totalsExtension = ".totals"

// encodeFunc returns the pair with the given rank in one key range.
type encodeFunc func(encoder *namespace.BulkEncoder, rank uint64) (key, value []byte, err error)

func (t *Tree) encodeInode(encoder *namespace.BulkEncoder, rank uint64) (key, value []byte, err error) {
	n := t.getNodeByInode(rank)
	return encoder.EncodeInode(t.getInodeID(n), t.buildInode(n))
}

func (t *Tree) encodeEntry(encoder *namespace.BulkEncoder, rank uint64) (key, value []byte, err error) {
	n := t.getNodeByEntry(rank)
	return encoder.EncodeEntry(t.getInodeID(n), n.getType(), t.getLink(n), n.getCreationTime())
}

func (t *Tree) encodeChunk(encoder *namespace.BulkEncoder, rank uint64) (key, value []byte, err error) {
	fileIndex, chunkIndex := t.chunkOrder.getIndex(rank/t.ChunkCount), rank%t.ChunkCount
	return encoder.EncodeChunk(t.getInodeID(node{levelFrame, fileIndex}), t.GetChunkID(fileIndex, chunkIndex), chunkIndex*core.MaxChunkSize)
}

func (t *Tree) encodeExtent(encoder *namespace.BulkEncoder, rank uint64) (key, value []byte, err error) {
	file := t.getNodeByInode(t.countNodesAbove(levelFrame) + rank/(t.ChunkCount-1))
	return encoder.EncodeExtent(t.getInodeID(file), t.buildChunk(file, 1+rank%(t.ChunkCount-1)))
}

func (t *Tree) encodeTotals(encoder *namespace.BulkEncoder, rank uint64) (key, value []byte, err error) {
	directory := t.getNodeByInode(rank)
	key, value = encoder.EncodeTotals(t.getInodeID(directory), t.directoryTotals[directory.level][directory.index])
	return key, value, nil
}

// computeTotals fills directoryTotals, on all processors.
func (t *Tree) computeTotals(ctx context.Context) error {
	for level := range t.directoryTotals {
		t.directoryTotals[level] = make([]namespace.BulkTotals, t.nodeCounts[level])
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < len(t.directoryTotals[levelVersion]) && ctx.Err() == nil; index++ {
		workers.Go(func() error {
			for offset := range FilesPerDirectory {
				stored := &pb.StoredInode{Type: pb.FileType_FILE_TYPE_REGULAR}
				namespace.SetBulkContent(stored, t.buildChunks(node{levelFrame, uint64(index*FilesPerDirectory + offset)}))
				t.directoryTotals[levelVersion][index].AddInode(stored)
			}
			return nil
		})
	}
	err := errors.Join(workers.Wait(), ctx.Err())
	for level := levelVersion; level > levelRoot; level-- {
		for index, below := range t.directoryTotals[level] {
			parent := &t.directoryTotals[level-1][node{level, uint64(index)}.getParent().index]
			parent.AddInode(&pb.StoredInode{Type: pb.FileType_FILE_TYPE_DIRECTORY})
			parent.AddTotals(below)
		}
	}
	return err
}

// WriteTables writes the tree as sorted tables with disjoint key ranges, on all processors, and returns their paths.
func (t *Tree) WriteTables(ctx context.Context, directory string) (paths []string, err error) {
	if err := t.computeTotals(ctx); err != nil {
		return nil, err
	}
	writerOptions := consensus.NewTableOptions()
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(runtime.GOMAXPROCS(0))
	writeRange := func(extension string, encode encodeFunc, pairCount uint64) {
		for first := uint64(0); first < pairCount; first += pairsPerTable {
			path := filepath.Join(directory, fmt.Sprintf("%06d%s", len(paths), extension))
			paths = append(paths, path)
			writers.Go(func() error {
				if err := ctx.Err(); err != nil {
					return err
				}
				return writeTable(path, writerOptions, encode, first, min(first+pairsPerTable, pairCount))
			})
		}
	}
	writeRange(".inodes", t.encodeInode, t.countNodesAbove(levelCount))
	writeRange(".entries", t.encodeEntry, t.countNodesAbove(levelCount))
	writeRange(".chunks", t.encodeChunk, t.GetFileCount()*t.ChunkCount)
	writeRange(".extents", t.encodeExtent, t.GetFileCount()*(t.ChunkCount-1))
	writeRange(totalsExtension, t.encodeTotals, t.countNodesAbove(levelFrame))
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
	view := namespace.NewView(database)
	if _, err := view.GetInode(core.InodeID(t.FirstInodes[0]), false); err != nil {
		return fmt.Errorf("find /%s in the flushed state: %w", RootName, err)
	}
	hasTotals, err := view.IsUsageComplete()
	if err == nil && hasTotals {
		err = t.addToRootTotals(view, database)
	} else {
		paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return filepath.Ext(path) == totalsExtension })
	}
	if err != nil {
		return err
	}
	links := make([]string, len(paths))
	for index, path := range paths {
		links[index] = path + ".link" // Ingest removes its input.
		if err := os.Link(path, links[index]); err != nil {
			return err
		}
	}
	return ingestIntoLastLevel(ctx, database, links, hasTotals)
}

func (t *Tree) addToRootTotals(view *namespace.View, database *pebble.DB) error {
	key, value, err := new(namespace.BulkEncoder).EncodeRootTotals(view, t.directoryTotals[levelRoot][0])
	if err != nil {
		return err
	}
	return database.Set(key, value, pebble.NoSync)
}

// ingestIntoLastLevel empties database during the ingestion. Otherwise the tables would
// enter level 0, and compactions would replace each hard link with a private copy.
func ingestIntoLastLevel(ctx context.Context, database *pebble.DB, paths []string, keepsTotals bool) error {
	if size := database.Metrics().Total().TablesSize; size > maxExistingBytes {
		return core.Errorf(core.KindInvalid, "the store has %d bytes, expected a new one of at most %d", size, maxExistingBytes)
	}
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	existing := map[string][]byte{}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if keepsTotals || !namespace.IsUsageKey(iterator.Key()) {
			existing[string(iterator.Key())] = slices.Clone(iterator.Value())
		}
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	start, end := []byte{0}, []byte{0xff}
	// An excise that overlaps the memtable is asynchronous, and the ingestion would queue behind it.
	// A compaction that is still running would keep the tables out of its level, so Compact leaves none to start.
	err = errors.Join(database.Flush(), database.Compact(ctx, start, end, false), database.Excise(ctx, pebble.KeyRange{Start: start, End: end}), database.Flush(), database.Ingest(ctx, paths))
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
