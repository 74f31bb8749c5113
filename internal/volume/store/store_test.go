package store

import (
	"bytes"
	"errors"
	"io"
	"maps"
	mathrand "math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
)

const memoryDirectory = "/chunks"

func newTestCopy(length int) Copy {
	data := coretest.GenerateData(length)
	table := core.ComputeChecksumTable(data)
	return Copy{Info: Info{ID: core.NewChunkID(), Length: uint32(length), Checksum: table.Digest()}, Blocks: core.Blocks{Table: table, Data: data}}
}

func openStore(t testing.TB, fileSystem vfs.FS, directory string) *Store {
	t.Helper()
	s, err := Open(fileSystem, directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func deleteCopies(s *Store, infos ...Info) error {
	var deletions []Deletion
	for _, info := range infos {
		deletions = append(deletions, Deletion{ID: info.ID, Condition: func(Stamp) bool { return true }})
	}
	return s.Delete(deletions)
}

func requireContent(t *testing.T, s *Store, expected Copy) {
	t.Helper()
	blocks, err := s.Read(expected.GetKey(), 0, len(expected.Data))
	require.NoError(t, err)
	require.Equal(t, expected.Blocks, core.Blocks{Table: blocks.Table, Data: blocks.Data})
}

func readSegments(t *testing.T, s *Store) (content []byte) {
	t.Helper()
	for segment := range s.state.Load().ActiveSegment + 2 {
		if file, err := s.fileSystem.Open(s.getSegmentPath(segment)); err == nil {
			data, err := io.ReadAll(file)
			require.NoError(t, errors.Join(err, file.Close()))
			content = append(content, data...)
		}
	}
	return content
}

// TestPowerLoss crashes before every sync of a sequence of puts, replacements and
// deletions, keeping none, half or all of the unsynced data.
func TestPowerLoss(t *testing.T) {
	type crash struct {
		fileSystem *vfs.MemFS
		isStored   map[core.ChunkID]bool // By acknowledged operations; absent while one is running.
	}
	var crashes []crash
	var mutex sync.Mutex
	memory, isStored, random := vfs.NewCrashableMem(), map[core.ChunkID]bool{}, mathrand.New(mathrand.NewPCG(1, 2))
	s := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for percent := 0; percent <= 100 && len(isStored) > 0 && operation.Kind == errorfs.OpFileSyncData; percent += 50 {
			crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), maps.Clone(isStored)})
		}
		return nil
	})), memoryDirectory)
	s.segmentSize = 5 * recordAlignment
	applyChange := func(c Copy, isPut bool) {
		mutex.Lock()
		if isStored[c.ID] != isPut {
			delete(isStored, c.ID)
		}
		mutex.Unlock()
		if isPut {
			require.NoError(t, s.Put(c))
		} else {
			require.NoError(t, deleteCopies(s, c.Info))
		}
		mutex.Lock()
		defer mutex.Unlock()
		isStored[c.ID] = isPut
	}
	var copies []Copy
	for index := range 12 {
		copies = append(copies, newTestCopy(5000))
		applyChange(copies[index], true)
		applyChange(copies[index/2], index%2 == 0)
	}

	require.Greater(t, len(crashes), 50)
	for _, crashed := range crashes {
		recovered, storedCount := openStore(t, crashed.fileSystem, memoryDirectory), 0
		for _, c := range copies {
			_, err := recovered.GetInfo(c.GetKey())
			if expected, isAcknowledged := crashed.isStored[c.ID]; isAcknowledged {
				require.Equal(t, expected, err == nil)
			}
			if err == nil {
				storedCount++
				requireContent(t, recovered, c)
			} else {
				require.False(t, bytes.Contains(readSegments(t, recovered), c.Data[:32]), "an unindexed record is erased")
			}
		}
		require.EqualValues(t, storedCount, recovered.GetUsage().ChunkCount)
	}
}

func TestAcknowledgedRecordsAreReplayedAfterPowerLoss(t *testing.T) {
	memory := vfs.NewCrashableMem()
	s := openStore(t, memory, memoryDirectory)
	var copies []Copy
	// The first group leaves less padding than a header, and the second none.
	blockCapacity := recordAlignment - recordHeaderSize - core.GetChecksumTableSize(1)
	for _, lengths := range [][]int{{blockCapacity - 1}, {blockCapacity}, {100, 200, 3900, 100_000, 1}, {1}} {
		for _, length := range lengths {
			copies = append(copies, newTestCopy(length))
		}
		require.NoError(t, s.Put(copies[len(copies)-len(lengths):]...))
	}
	recovered := openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}), memoryDirectory)
	for _, c := range copies {
		requireContent(t, recovered, c)
	}
	require.Equal(t, s.state.Load(), recovered.state.Load())
}

func TestFailedWriteStoresNothingAndCanBeRetried(t *testing.T) {
	for _, failingKind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		var isFailing atomic.Bool
		s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == failingKind && strings.HasSuffix(operation.Path, ".segment") {
				return syscall.ENOSPC
			}
			return nil
		})), memoryDirectory)
		earlier, refused := newTestCopy(100), newTestCopy(100)
		require.NoError(t, s.Put(earlier))
		isFailing.Store(true)
		require.Equal(t, core.KindNoSpace, core.GetKind(s.Put(refused)))
		earlier.Stamp.Generation++
		require.Equal(t, core.KindNoSpace, core.GetKind(s.Put(earlier)))
		require.EqualValues(t, 1, s.GetUsage().ChunkCount)
		isFailing.Store(false)
		require.NoError(t, s.Put(refused))
		requireContent(t, s, earlier)
		requireContent(t, s, refused)
	}
}

func TestDeletionReclaimsSpace(t *testing.T) {
	const copyCount = 100
	s := openStore(t, vfs.Default, t.TempDir())
	s.segmentSize = 1 << 20
	measureSegments := func() (fileCount int, allocatedBytes int64) {
		paths, err := filepath.Glob(filepath.Join(s.directory, "*.segment"))
		require.NoError(t, err)
		for _, path := range paths {
			var status syscall.Stat_t
			require.NoError(t, syscall.Stat(path, &status))
			allocatedBytes += status.Blocks * 512
		}
		return len(paths), allocatedBytes
	}
	copyByID := map[core.ChunkID]Copy{}
	var puts errgroup.Group
	puts.SetLimit(8)
	for range copyCount {
		c := newTestCopy(100_000)
		copyByID[c.ID] = c
		puts.Go(func() error { return s.Put(c) })
	}
	require.NoError(t, puts.Wait())
	firstHalf, err := s.List(nil, copyCount/2)
	require.NoError(t, err)
	secondHalf, err := s.List(firstHalf[len(firstHalf)-1].ID[:], copyCount)
	require.NoError(t, err)
	require.Len(t, secondHalf, copyCount/2)

	require.NoError(t, deleteCopies(s, firstHalf...))
	_, allocatedBytes := measureSegments()
	require.InEpsilon(t, s.GetUsage().Bytes, allocatedBytes, 0.05)
	for _, info := range secondHalf {
		requireContent(t, s, copyByID[info.ID])
	}
	require.NoError(t, deleteCopies(s, secondHalf...))
	fileCount, _ := measureSegments()
	require.Equal(t, 1, fileCount, "only the active segment remains")
	require.Zero(t, s.GetUsage())
}

func TestPutNeverWeakensAStamp(t *testing.T) {
	s, c := openStore(t, vfs.NewMem(), memoryDirectory), newTestCopy(100)
	for _, step := range []struct{ stamp, expected Stamp }{
		{Stamp{Lease: 7}, Stamp{Lease: 7}},
		{Stamp{}, Stamp{}},
		{Stamp{Lease: 7}, Stamp{}},
		{Stamp{Generation: 2}, Stamp{Generation: 2}},
		{Stamp{Generation: 1}, Stamp{Generation: 2}},
	} {
		c.Stamp = step.stamp
		require.NoError(t, s.Put(c))
		info, err := s.GetInfo(c.GetKey())
		require.NoError(t, err)
		require.Equal(t, step.expected, info.Stamp)
	}
}

func TestDuplicatePutRewritesOnlyACorruptCopy(t *testing.T) {
	s, c := openStore(t, vfs.Default, t.TempDir()), newTestCopy(100_000)
	require.NoError(t, s.Put(c))
	require.NoError(t, s.Put(c))
	require.Equal(t, c.getRecordSize(), s.state.Load().ActiveSize)
	require.NoError(t, s.punchHoles(0, []extent{{Position: recordAlignment, Size: recordAlignment}}))
	require.NoError(t, s.Put(c))
	requireContent(t, s, c)
}

func TestReadDuringReplacementSeesNoCorruption(t *testing.T) {
	s, c := openStore(t, vfs.Default, t.TempDir()), newTestCopy(100_000)
	key := c.GetKey()
	var isDone atomic.Bool
	var reader errgroup.Group
	reader.Go(func() (err error) {
		for err == nil && !isDone.Load() {
			_, err = s.Read(key, 0, len(c.Data))
			if core.GetKind(err) == core.KindChunkMissing {
				err = nil
			}
		}
		return err
	})
	for range 100 {
		c.Stamp.Generation++
		require.NoError(t, s.Put(c))
	}
	isDone.Store(true)
	require.NoError(t, reader.Wait())
}

func TestOlderOrNewerFormatIsRefused(t *testing.T) {
	for version, remedy := range map[uint32]string{1: "export the files", core.MaxClusterVersion + 1: "upgrade shotfs"} {
		memory := vfs.NewCrashableMem()
		s := openStore(t, memory, memoryDirectory)
		require.NoError(t, s.index.Set([]byte{prefixVersion}, encodeFixed(nil, version), pebble.Sync))
		_, err := Open(memory.CrashClone(vfs.CrashCloneCfg{}), memoryDirectory)
		require.ErrorContains(t, err, remedy)
	}
}

func TestSegmentsWithoutTheirIndexAreRefusedAndKept(t *testing.T) {
	memory, c := vfs.NewCrashableMem(), newTestCopy(100)
	require.NoError(t, openStore(t, memory, memoryDirectory).Put(c))
	damaged := memory.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, damaged.RemoveAll(memoryDirectory+"/index"))
	for range 2 {
		_, err := Open(damaged, memoryDirectory)
		require.ErrorContains(t, err, "index is missing")
	}
}

func FuzzReadRecord(f *testing.F) {
	data := []byte("the content of a chunk")
	table := core.ComputeChecksumTable(data)
	info := Info{Length: uint32(len(data)), Checksum: table.Digest()}
	f.Add(slices.Concat(make([]byte, recordHeaderSize), []byte(table), data), 0, len(data))
	f.Fuzz(func(t *testing.T, record []byte, offset, length int) {
		if blocks, err := readRecord(bytes.NewReader(record), 0, info, offset, length, false); err == nil {
			require.Equal(t, data[offset:offset+length], blocks.Data)
		}
	})
}

func TestSmallCopiesShareBlocksAndAreErasedIndividually(t *testing.T) {
	s := openStore(t, vfs.Default, t.TempDir())
	getAllocatedBytes := func() int64 {
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(s.getSegmentPath(0), &status))
		return status.Blocks * 512
	}
	var copies []Copy
	for len(copies) < 1000 {
		// The search for a deleted copy would find an equal one that remains.
		added := newTestCopy(1 + len(copies)%500)
		if !slices.ContainsFunc(copies, func(earlier Copy) bool { return bytes.Equal(earlier.Data, added.Data) }) {
			copies = append(copies, added)
		}
	}
	zeros := make([]byte, 300)
	table := core.ComputeChecksumTable(zeros)
	copies[4] = Copy{Info: Info{ID: core.NewChunkID(), Length: 300, Checksum: table.Digest()}, Blocks: core.Blocks{Table: table, Data: zeros}}
	copies[100], copies[200] = newTestCopy(recordAlignment), newTestCopy(recordAlignment-100)
	require.NoError(t, s.Put(copies...))
	require.InEpsilon(t, s.GetUsage().Bytes, getAllocatedBytes(), 0.15)

	const roundCount = 3
	for round := range roundCount {
		var deleted []Info
		for index := round; index < len(copies); index += roundCount {
			deleted = append(deleted, copies[index].Info)
		}
		require.NoError(t, deleteCopies(s, deleted...))
		segments := readSegments(t, s)
		for index, content := range copies {
			if index%roundCount > round {
				requireContent(t, s, content)
			} else {
				require.False(t, bytes.Contains(segments, slices.Concat([]byte(content.Table), content.Data)))
			}
		}
	}
	require.LessOrEqual(t, getAllocatedBytes(), int64(recordAlignment), "at most a block of the file system's extent tree remains")
}

func FuzzFindNextRecord(f *testing.F) {
	c := newTestCopy(100)
	f.Add(bytes.Join([][]byte{encodeFixed(nil, newRecordHeader(c.Info)), c.Table, c.Data}, nil), uint16(0))
	f.Fuzz(func(t *testing.T, segment []byte, start uint16) {
		if info, position, isIntact := findNextRecord(bytes.NewReader(segment), int64(start)); isIntact {
			require.GreaterOrEqual(t, position, int64(start))
			require.LessOrEqual(t, position+int64(recordHeaderSize)+int64(info.Length), int64(len(segment)))
		}
	})
}

func TestFragmentsOfOneChunkAreSeparateCopies(t *testing.T) {
	memory, whole, layout := vfs.NewCrashableMem(), newTestCopy(stripe.MinChunkLength+1), stripe.ChooseLayout(10)
	s, copies := openStore(t, memory, memoryDirectory), []Copy{whole}
	fragments, err := layout.Encode(whole.DescribeChunk(), whole.Blocks)
	require.NoError(t, err)
	for index, blocks := range fragments {
		copies = append(copies, Copy{Info: whole.omitFragment().addFragment(layout.GetFragment(index)), Blocks: core.Blocks{Table: blocks.Table, Data: blocks.Data}})
	}
	coretest.RequireKind(t, core.KindUnavailable, s.Put(copies...))
	require.NoError(t, s.RaiseClusterVersion(core.ClusterVersion3))
	require.NoError(t, s.Put(copies...))

	recovered := openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}), memoryDirectory)
	require.True(t, recovered.AcceptsFragments())
	infos, err := recovered.List(nil, 2)
	require.NoError(t, err)
	for index, c := range copies {
		require.Equal(t, c.Info, infos[index])
		requireContent(t, recovered, c)
	}
	require.NoError(t, recovered.Delete([]Deletion{{ID: whole.ID, Fragment: &whole.Fragment, Condition: whole.Stamp.Covers}}))
	require.EqualValues(t, layout.GetWidth(), recovered.GetUsage().ChunkCount)
	require.NoError(t, deleteCopies(recovered, whole.Info, whole.Info))
	require.Zero(t, recovered.GetUsage())
}
