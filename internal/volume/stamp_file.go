package volume

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// stampFilePath is inside the chunk store, so that the stamp moves and disappears with the chunks.
	stampFilePath    = "chunks/stamp-v1"
	volumeSampleSize = 256
	// laterSampleSize is the number of further chunks in the sample, from all ages. The oldest are often deleted together.
	laterSampleSize = 64
)

// stampFile is the stampStorage of a volume's own disk.
type stampFile struct {
	path       string
	stamp      atomic.Pointer[pb.StoreStamp]
	writeMutex sync.Mutex
	backup     *stampBackup // writeMutex guards it.
}

// openStampFile gives a disk that is empty or old the stamp that its machine has kept, if there is one.
func openStampFile(d *disk, endpoint *transport.Endpoint) (*stampFile, error) {
	f := &stampFile{path: filepath.Join(d.node.DataDirectory, stampFilePath), backup: newStampBackup(endpoint.Config().GetStateDirectory(d.node.Name))}
	if err := f.loadStamp(d); err != nil {
		return nil, err
	}
	if backup := f.backup.readIfNewer(f.stamp.Load(), endpoint.GetClusterID(), d.node.Site); backup != nil {
		slog.Warn("the data directory is empty, or older than the backup of its stamp: check that the right disk is mounted",
			"data_directory", d.node.DataDirectory, "stamp_backup", f.backup.path)
		f.stamp.Store(backup)
		if err := writeStampFile(f.path, backup); err != nil {
			slog.Warn("cannot restore the stamp", "error", err)
		}
	}
	return f, nil
}

// loadStamp samples an unstamped store before the volume accepts a chunk, and keeps that sample.
// Otherwise a wrong namespace could come to adopt the store by the chunks that it has added itself.
func (f *stampFile) loadStamp(d *disk) error {
	encoded, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return f.sampleStore(d)
	} else if err != nil {
		return err
	}
	stamp, err := decodeStamp(f.path, encoded)
	if err != nil {
		slog.Warn("the volume counts as unstamped", "error", err)
		return f.sampleStore(d)
	}
	// Release 0.1.0 ignores the stamp, and may have deleted the sample since.
	sampleSize := len(stamp.Sample)
	stamp.Sample = slices.DeleteFunc(stamp.Sample, func(chunk *pb.ChunkStamp) bool {
		id, parseErr := core.ParseChunkID(chunk.GetId())
		infos, err := d.store.GetInfos(id)
		return parseErr != nil || err == nil && len(infos[0]) == 0
	})
	if 2*len(stamp.Sample) < sampleSize {
		return f.sampleStore(d)
	}
	f.stamp.Store(stamp)
	return nil
}

// listSample returns the oldest chunks of d, and the first of each of laterSampleSize intervals since.
func listSample(d *disk) ([]store.Info, error) {
	infos, err := d.store.List(nil, volumeSampleSize)
	if err != nil || len(infos) == 0 {
		return nil, err
	}
	getTime := func(id core.ChunkID) uint32 { return binary.BigEndian.Uint32(id[:]) }
	endTime := getTime(core.NewChunkID())
	interval := (endTime - min(endTime, getTime(infos[len(infos)-1].ID))) / laterSampleSize
	for range laterSampleSize {
		after := infos[len(infos)-1].ID
		binary.BigEndian.PutUint32(after[:], max(getTime(after), getTime(after)+interval))
		next, err := d.store.List(after[:], 1)
		if err != nil || len(next) == 0 {
			return infos, err
		}
		infos = append(infos, next[0])
	}
	return infos, nil
}

func (f *stampFile) sampleStore(d *disk) error {
	infos, err := listSample(d)
	if err != nil {
		return err
	}
	stamp := &pb.StoreStamp{LateSample: len(infos) > 0 && d.store.HasClusterVersion(core.ClusterVersion4)}
	for _, info := range infos {
		stamp.Sample = append(stamp.Sample, info.EncodeStamp())
	}
	f.stamp.Store(stamp)
	if len(infos) == 0 {
		return nil // An empty sample must not outlive the process: any namespace may adopt it.
	}
	if err := writeStampFile(f.path, stamp); err != nil {
		slog.Warn("cannot store the provisional stamp", "error", err) // A full volume must start in order to delete.
	}
	return nil
}

func (f *stampFile) readStamp(context.Context) (*pb.StoreStamp, error) { return f.stamp.Load(), nil }

func (f *stampFile) replaceStamp(_ context.Context, previous, stamp *pb.StoreStamp) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if err := checkStampUnchanged(f.stamp.Load(), previous); err != nil {
		return err
	}
	f.backup.update(stamp)
	if err := writeStampFile(f.path, stamp); err != nil {
		return err
	}
	f.stamp.Store(stamp)
	return nil
}

func writeStampFile(path string, stamp *pb.StoreStamp) error {
	encoded, err := protojson.Marshal(stamp)
	if err != nil {
		return err
	}
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, encoded, 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return pebbleio.SyncDirectory(vfs.Default, directory)
}
