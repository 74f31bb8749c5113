package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// formatVersion covers the log, the commands in it, and this package's keys in the state.
	formatVersion = 2
	directoryMode = 0o700
)

// newLogOptions tunes Pebble for entries that are appended in order and rarely read.
func newLogOptions(fileSystem vfs.FS, logger *slog.Logger) *pebble.Options {
	options := &pebble.Options{
		FS:                    fileSystem,
		Logger:                pebbleio.NewLogger(logger),
		EventListener:         pebbleio.NewEventListener(logger),
		FormatMajorVersion:    pebbleio.Format,
		CacheSize:             32 << 20,
		MemTableSize:          chooseFlushThreshold(12 << 20),
		L0StopWritesThreshold: 1000,

		MemTableStopWritesThreshold: 8,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// NewStateOptions tunes Pebble for point reads in tens of gigabytes. The cache
// and the memtables grow on demand, so an empty replica stays small.
func NewStateOptions(fileSystem vfs.FS, logger *slog.Logger) *pebble.Options {
	options := &pebble.Options{
		FS:                    fileSystem,
		Logger:                pebbleio.NewLogger(logger),
		EventListener:         pebbleio.NewEventListener(logger),
		FormatMajorVersion:    pebbleio.Format,
		DisableWAL:            true, // The Raft log is the write-ahead log.
		CacheSize:             2 << 30,
		MemTableSize:          64 << 20,
		L0CompactionThreshold: 2,
		L0StopWritesThreshold: 64,
		LBaseMaxBytes:         256 << 20,
		MaxOpenFiles:          8192,

		MemTableStopWritesThreshold: 4,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), 8) },
	}
	options.TargetFileSizes[0] = 4 << 20
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{BlockSize: 16 << 10, IndexBlockSize: 128 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	}
	// Pebble's point reads do not consult the filters of the last level.
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	// One goroutine flushes, and so limits a catch-up. A compaction soon replaces its tables.
	compression := pebble.DBCompressionBalanced
	compression.Levels[0] = sstable.NoCompression
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return compression })
	return options
}

// NewTableOptions returns the options of a table in the last level of the state.
func NewTableOptions() sstable.WriterOptions {
	options := NewStateOptions(vfs.Default, slog.Default())
	options.EnsureDefaults()
	return options.MakeWriterOptions(len(options.Levels)-1, options.FormatMajorVersion.MaxTableFormat())
}

func encodeIndexKey(prefix string, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), index)
}

// readMessage decodes the value of key into message. A missing key leaves message unchanged.
func readMessage(reader pebble.Reader, key string, message proto.Message) error {
	value, closer, err := reader.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read key %q: %w", key, err)
	}
	return errors.Join(proto.Unmarshal(value, message), closer.Close())
}

func encodeMessage(key []byte, message proto.Message) ([]byte, error) {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return nil, fmt.Errorf("encode key %q: %w", key, err)
	}
	return value, nil
}

func writeMessage(batch *pebble.Batch, key []byte, message proto.Message) error {
	value, err := encodeMessage(key, message)
	if err != nil {
		return err
	}
	return batch.Set(key, value, nil)
}

func bufferMessage(buffer *pebbleio.WriteBuffer, key []byte, message proto.Message) error {
	value, err := encodeMessage(key, message)
	if err == nil {
		buffer.Set(key, value)
	}
	return err
}

// removeEntries removes the entries of directory whose names satisfy isObsolete.
func removeEntries(fileSystem vfs.FS, directory string, isObsolete func(name string) bool) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if isObsolete(name) {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(directory, name)))
		}
	}
	return err
}

// comparePositions orders logs by Raft's up-to-date rule.
func comparePositions(a, b *pb.RaftPosition) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}
