package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
)

const (
	formatVersion      = 2
	segmentSuffix      = ".segment"
	defaultSegmentSize = 1 << 30
	indexCacheSize     = 64 << 20
	maxNewChunkAge     = time.Minute
)

// The first byte of an index key. link.go, group_index.go and tracking.go have more.
const (
	prefixChunk   = 'c' // + core.ChunkID + stripe.Fragment, if coded -> storedEntry
	prefixFree    = 'f' // + extent -> nothing: deleted, but possibly not yet erased
	prefixSegment = 's' // + segment number -> int64, the number of live records
	prefixState   = 't' // -> storeState
	prefixVersion = 'v' // -> uint32, the format version
)

// extent is a range of a segment file.
type extent struct {
	Segment  uint64
	Position int64
	Size     int64
}

// storeState is updated by every commit. After replayRecords, bytes of ActiveSegment
// from ActiveSize on, and later segments, are uncommitted.
type storeState struct {
	ActiveSegment uint64
	ActiveSize    int64
	Usage         Usage
}

// Store appends records to segment files and indexes them in Pebble. Deletion
// punches a hole, so live records are never moved. It is safe for concurrent use.
//
// Ordering: a record is synced before the index names it, and the index stops
// naming it, durably, before it is erased. A committed extent is never reused. A new
// record is acknowledged before its index entry is durable, because replayRecords finds it.
type Store struct {
	fileSystem      vfs.FS
	directory       string
	segmentSize     int64
	writeBuffer     []byte // Owned by the committer.
	index           *pebble.DB
	version         atomic.Uint32 // The value of prefixVersion, once it is durable.
	state           atomic.Pointer[storeState]
	groupStart      atomic.Pointer[time.Time] // Nil between groups.
	reads           readHistory
	requests        chan *request
	presyncRequests chan *request // Those that wait for the presyncBudget.
	stopped         chan struct{}
	closeMutex      sync.RWMutex // Shared by running operations. Close takes it and never releases it.
	// holeMutex admits one punchHole at a time. Each holds its segment's inode lock, which
	// appends need too, so a commit would otherwise wait for all that are queued in the kernel.
	holeMutex sync.Mutex

	tracking      atomic.Pointer[trackingState]
	sweepProgress atomic.Pointer[SweepProgress]
	savedBytes    atomic.Int64
	held          heldGroups
	runs          runHistory // Constant after Open.
}

var errClosed = core.Errorf(core.KindUnavailable, "the chunk store is closed")

// Open opens or creates the store in directory. Its cost is bounded by the number of placement groups.
func Open(fileSystem vfs.FS, directory string) (*Store, error) {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	logger := slog.With("database", "chunk index")
	options := &pebble.Options{FS: pebbleio.NewRetryingFileSystem(fileSystem), CacheSize: indexCacheSize, Logger: pebbleio.NewLogger(logger)}
	options.EventListener = pebbleio.NewEventListener(logger)
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	index, err := pebble.Open(fileSystem.PathJoin(directory, "index"), options)
	if err != nil {
		return nil, fmt.Errorf("open the chunk index in %s: %w", directory, err)
	}
	s := &Store{
		fileSystem:      fileSystem,
		directory:       directory,
		segmentSize:     defaultSegmentSize,
		writeBuffer:     make([]byte, writeBufferSize),
		index:           index,
		requests:        make(chan *request, maxGroupRequestCount),
		presyncRequests: make(chan *request, maxGroupRequestCount),
		stopped:         make(chan struct{}),
	}
	if err := s.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the chunk store in %s: %w", directory, err), index.Close())
	}
	go s.runCommitter()
	return s, nil
}

// checkFormat verifies the format version, or records it in a new store.
func (s *Store) checkFormat() error {
	var version uint32
	found, err := getValue(s.index, []byte{prefixVersion}, &version)
	s.version.Store(version)
	err = errors.Join(err, core.CheckClusterVersion("its index", version))
	if found || err != nil {
		return err
	}
	names, err := s.fileSystem.List(s.directory)
	if err != nil {
		return err
	}
	// Recovery would erase such segments as uncommitted.
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, segmentSuffix) }) {
		return core.Errorf(core.KindCorrupt, "segments exist but their index is missing: move the directory away to start empty, and the other volumes refill it")
	}
	return s.index.Set([]byte{prefixVersion}, encodeFixed(nil, uint32(formatVersion)), pebble.Sync)
}

func (s *Store) recoverState() error {
	if err := s.checkFormat(); err != nil {
		return err
	}
	state, err := loadState(s.index)
	if err != nil {
		return err
	}
	s.state.Store(&state)
	if err := s.loadTracking(); err != nil {
		return err
	}
	if err := s.replayRecords(); err != nil {
		return err
	}
	return errors.Join(s.beginRun(), pebbleio.SyncDirectory(s.fileSystem, s.fileSystem.PathDir(s.directory)), s.eraseUncommitted(), s.resumeErasure())
}

// Close waits for running operations. Later ones fail with KindUnavailable.
func (s *Store) Close() error {
	s.closeMutex.Lock()
	close(s.requests)
	<-s.stopped
	return s.index.Close()
}

// Put durably stores copies. Over an existing copy it replaces corrupt bytes and keeps the stamp
// that covers the other one; it fails with KindExists if that copy has another length or checksum.
func (s *Store) Put(copies ...Copy) error {
	intactExtents, oldestNewID := map[extent]bool{}, core.GetChunkIDPrefix(time.Now().Add(-maxNewChunkAge))
	for _, content := range copies {
		if bytes.Compare(content.ID[:], oldestNewID) >= 0 {
			s.savedBytes.Add(int64(len(content.Data)))
		}
		if content.Fragment.IsCoded() && !s.AcceptsFragments() {
			return core.Errorf(core.KindUnavailable, "%v needs cluster version %d", content.GetKey(), core.ClusterVersion3)
		}
		if _, stored, err := s.readCopy(content.GetKey(), 0, content.GetDataLength(), true); err == nil {
			intactExtents[stored] = true
		}
	}
	return s.submitRequest(&request{copies: copies, intactExtents: intactExtents})
}

// Delete durably removes copies and frees their space. Absent copies are skipped, on the
// caller's goroutine: most deletions concern other volumes, and must not delay a commit.
func (s *Store) Delete(deletions []Deletion) error {
	deletions = slices.Clone(deletions)
	slices.SortFunc(deletions, func(a, b Deletion) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	infosByIndex, err := s.GetInfos(listIDs(deletions)...)
	var present []Deletion
	for index, infos := range infosByIndex {
		if len(infos) > 0 {
			present = append(present, deletions[index])
		}
	}
	if len(present) == 0 || err != nil {
		return err
	}
	return s.submitRequest(&request{deletions: present})
}

func listIDs(deletions []Deletion) []core.ChunkID {
	ids := make([]core.ChunkID, len(deletions))
	for index, deletion := range deletions {
		ids[index] = deletion.ID
	}
	return ids
}

// GetUsage returns the totals of all copies.
func (s *Store) GetUsage() Usage { return s.state.Load().Usage }

// GetSavedBytes returns the bytes of new chunks that were passed to Put since Open. Those of a repair or a move are older.
func (s *Store) GetSavedBytes() int64 { return s.savedBytes.Load() }

// GetCommitDelay returns for how long the running commit, if any, has been waiting for the disk.
func (s *Store) GetCommitDelay() time.Duration {
	if start := s.groupStart.Load(); start != nil {
		return time.Since(*start)
	}
	return 0
}

// Read returns a verified run of whole blocks. It fails with KindChunkMissing or KindCorrupt.
func (s *Store) Read(key Key, offset, length int) (core.Blocks, error) {
	blocks, _, err := s.readCopy(key, offset, length, false)
	return blocks, err
}

// ReadUncached is Read for bytes that no client waits for. It evicts them from the page cache.
func (s *Store) ReadUncached(key Key, offset, length int) (core.Blocks, error) {
	blocks, _, err := s.readCopy(key, offset, length, true)
	return blocks, err
}

// readCopy also returns the extent that it has read from.
func (s *Store) readCopy(key Key, offset, length int, evictsPages bool) (core.Blocks, extent, error) {
	if !s.closeMutex.TryRLock() {
		return core.Blocks{}, extent{}, errClosed
	}
	defer s.closeMutex.RUnlock()
	var failedExtent extent
	var readErr error
	for {
		entry, err := getEntry(s.index, key)
		if err != nil {
			return core.Blocks{}, extent{}, err
		}
		// A concurrent Delete or Put erases the extent, which is not corruption.
		if entry.Extent == failedExtent {
			return core.Blocks{}, extent{}, readErr
		}
		blocks, err := s.readEntry(entry, offset, length, evictsPages)
		if err == nil {
			return blocks, entry.Extent, nil
		}
		failedExtent, readErr = entry.Extent, err
	}
}

// readEntry disables the kernel's read-ahead: the next record belongs to another
// chunk, which is often read from its other copy or not at all.
func (s *Store) readEntry(entry indexEntry, offset, length int, evictsPages bool) (core.Blocks, error) {
	file, err := s.fileSystem.Open(s.getSegmentPath(entry.Extent.Segment), vfs.RandomReadsOption)
	if err != nil {
		return core.Blocks{}, core.Errorf(core.KindCorrupt, "copy of chunk %v: %s", entry.Info.ID, err.Error())
	}
	defer file.Close()
	prefersDirect := length >= minDirectReadLength && (evictsPages || !s.reads.recordRead(entry.Extent.Segment, entry.Extent.Position+int64(offset)))
	blocks, err := readRecord(file, entry.Extent.Position, entry.Info, offset, length, prefersDirect)
	if descriptor := file.Fd(); evictsPages && length > 0 && descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), entry.Extent.Position+int64(offset), int64(length), unix.FADV_DONTNEED) // It is only advice.
	}
	return blocks, err
}

func (s *Store) getSegmentPath(segment uint64) string {
	return s.fileSystem.PathJoin(s.directory, fmt.Sprintf("%012d%s", segment, segmentSuffix))
}

func encodeKey(prefix byte, value any) []byte { return encodeFixed([]byte{prefix}, value) }

// getValue decodes the value of key into value, which it leaves unchanged if key is absent.
func getValue(reader pebble.Reader, key []byte, value any) (found bool, err error) {
	encoded, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, errors.Join(decodeFixed(encoded, value), closer.Close())
}
