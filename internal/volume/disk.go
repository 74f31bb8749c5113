package volume

import (
	"cmp"
	"errors"
	"iter"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// The index needs space to record deletions, so chunks leave the smaller of
	// maxReservedBytes and reservedPercent of the file system free.
	maxReservedBytes = 1 << 30
	reservedPercent  = 5
	// defaultCachePercent of the capacity is the cache's limit unless cache_size is set.
	defaultCachePercent = 25
)

// disk divides a volume's capacity between durable copies and the cache, which yields to them.
type disk struct {
	node         config.Node
	store        *store.Store
	cache        *diskcache.Cache
	pendingBytes atomic.Int64 // Of the durable copies that are being written.
	saves        slowSaveDetector
	writes       writeHealth
	operations   operationTracker // Other than the store's commits, which it times itself.
}

func openStore(node config.Node) (*store.Store, error) {
	return store.Open(ballastFileSystem{vfs.Default, node.DataDirectory}, filepath.Join(node.DataDirectory, "chunks"))
}

// LoadStoppedVolume stores committed chunks on a volume that is not running, for a bulk loader.
func LoadStoppedVolume(node config.Node, chunks iter.Seq2[core.ChunkID, core.Blocks]) error {
	opened, err := openStore(node)
	if err != nil {
		return err
	}
	var copies []chunkCopy
	for id, blocks := range chunks {
		copies = append(copies, chunkCopy{Info: store.Info{ID: id, Length: uint32(len(blocks.Data)), Checksum: blocks.Table.Digest()}, Blocks: blocks})
		if len(copies) == core.MaxListCount {
			if err := opened.Put(copies...); err != nil {
				return errors.Join(err, opened.Close())
			}
			copies = copies[:0]
		}
	}
	return errors.Join(opened.Put(copies...), opened.Close())
}

func openDisk(node config.Node) (*disk, error) {
	d := &disk{node: node}
	err := releaseBallast(node.DataDirectory)
	if err != nil {
		return nil, err
	}
	// The store is first: its lock keeps a second process out of the directory.
	d.store, err = openStore(node)
	if err != nil {
		return nil, err
	}
	d.cache, err = diskcache.Open(filepath.Join(node.DataDirectory, "cache"))
	if err != nil {
		return nil, cmp.Or(err, d.store.Close())
	}
	d.trimCache()
	allocateBallast(node.DataDirectory)
	return d, nil
}

type diskSpace struct {
	capacity   int64
	available  int64 // For durable copies, after evicting the cache. Negative if overcommitted.
	cacheLimit int64
}

func getReservedBytes(usage vfs.DiskUsage) int64 {
	return int64(min(maxReservedBytes, usage.TotalBytes*reservedPercent/100))
}

func (d *disk) getSpace() diskSpace {
	usage, err := vfs.Default.GetDiskUsage(d.node.DataDirectory)
	if err != nil {
		return diskSpace{available: -1}
	}
	space := diskSpace{capacity: int64(cmp.Or(uint64(d.node.Capacity), usage.TotalBytes))}
	space.available = min(space.capacity-d.store.GetUsage().Bytes, int64(usage.AvailBytes)+d.cache.GetSize()-getReservedBytes(usage)) - d.pendingBytes.Load()
	space.cacheLimit = min(cmp.Or(int64(d.node.CacheSize), space.capacity/100*defaultCachePercent), space.available)
	return space
}

func (d *disk) trimCache() {
	if err := d.cache.Trim(d.getSpace().cacheLimit); err != nil {
		slog.Warn("cannot evict from the cache", "error", err)
	}
}

// putCopies stores each of copies durably, or fails with KindNoSpace. It does not refuse
// to replace a copy, so a full volume can still repair and restamp.
func (d *disk) putCopies(copies ...chunkCopy) error {
	var byteCount int64
	for _, content := range copies {
		byteCount += int64(len(content.Data))
	}
	d.pendingBytes.Add(byteCount)
	defer d.pendingBytes.Add(-byteCount)
	isNew := func(content chunkCopy) bool {
		_, err := d.store.GetInfo(content.GetKey())
		return err != nil
	}
	if d.getSpace().available < 0 && slices.ContainsFunc(copies, isNew) {
		return core.Errorf(core.KindNoSpace, "volume %s has no space for %d bytes", d.node.Name, byteCount)
	}
	d.trimCache()
	if isSave := len(copies) == 1 && copies[0].Stamp.Lease != 0; isSave {
		defer d.saves.beginSave(byteCount)()
	}
	err := d.store.Put(copies...)
	if isDiskFailure(err) {
		d.writes.isSuspected.Store(true)
	}
	return err
}

// findCopy returns the durable copy that is the given fragment of chunk's content, or fails with KindChunkMissing.
func (d *disk) findCopy(chunk *pb.Chunk, fragment stripe.Fragment) (store.Info, error) {
	info, err := d.store.GetInfo(store.Key{ID: core.ChunkID(chunk.GetId()), Fragment: fragment})
	if err != nil {
		return info, err
	}
	return info, checkContent(info, chunk)
}

func (d *disk) getInfos(ids ...core.ChunkID) ([][]store.Info, error) {
	defer d.operations.beginOperation()()
	return d.store.GetInfos(ids...)
}

// listCopies returns the durable copies of chunk's content, a whole one first. It returns none after an error.
func (d *disk) listCopies(chunk *pb.Chunk) []store.Info {
	infos, err := d.getInfos(core.ChunkID(chunk.GetId()))
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(infos[0], func(info store.Info) bool { return checkContent(info, chunk) != nil })
}

// holdsChunk reports whether this volume has all of chunk, or a fragment of the instance that chunk lists at this site.
func (d *disk) holdsChunk(chunk *pb.Chunk) bool {
	infos := d.listCopies(chunk)
	return len(infos) > 0 && (!infos[0].Fragment.IsCoded() || core.GetLocations(chunk).Contains(d.node.Site.Location()))
}

// checkContent fails with KindChunkMissing unless info describes a copy of chunk.
func checkContent(info store.Info, chunk *pb.Chunk) error {
	if id := core.ChunkID(chunk.GetId()); info.ID != id || info.Length != chunk.GetLength() || info.Checksum != chunk.GetChecksum() {
		return core.Errorf(core.KindChunkMissing, "no copy of chunk %v has its length and checksum", id)
	}
	return nil
}

// cacheBlocks is best effort: readers already have the blocks in memory.
func (d *disk) cacheBlocks(chunk *pb.Chunk, offset int, blocks core.Blocks) {
	defer d.operations.beginOperation()()
	if err := d.cache.Write(chunk, offset, blocks); err != nil {
		cacheWriteErrors.Inc()
	}
	d.trimCache()
}
