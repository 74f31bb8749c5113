package content

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

type memoryStore struct {
	chunks    sync.Map
	saveCount atomic.Int64
	isDown    atomic.Bool
}

func (s *memoryStore) ReadChunk(_ context.Context, chunk *pb.Chunk, buffer []byte, offset int) error {
	data, ok := s.chunks.Load(string(chunk.GetId()))
	if chunk.GetInlineData() != nil {
		data = chunk.GetInlineData()
	} else if !ok {
		return errors.New("the chunk is missing")
	}
	copy(buffer, data.([]byte)[offset:])
	return core.ComputeChecksumTable(data.([]byte)).Verify(int(chunk.GetLength()), chunk.GetChecksum())
}

func (*memoryStore) RecordProgress() {}

func (*memoryStore) GetFlow() uint64 { return 0 }

func (*memoryStore) GetTarget(context.Context) (Target, error) { return Target{}, nil }

// SaveChunk retains data itself, so that ReadChunk detects a later modification.
func (s *memoryStore) SaveChunk(_ context.Context, _ Target, chunk *pb.Chunk, data core.Blocks, _ func()) (core.LocationSet, error) {
	s.saveCount.Add(1)
	if s.isDown.Load() {
		return 0, errors.New("the store is down")
	}
	data.Buffer.Retain()
	s.chunks.Store(string(chunk.GetId()), data.Data)
	return core.NewLocationSet(1, 2), nil
}

func (s *memoryStore) DiscardChunks(_ core.LeaseID, chunks []*pb.Chunk) {
	for _, chunk := range chunks {
		s.chunks.Delete(string(chunk.GetId()))
	}
}

type contentReader interface {
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
}

func requireContent(t *testing.T, buffer contentReader, expected []byte) {
	t.Helper()
	actual := bytes.Repeat([]byte{0xff}, len(expected)+1)
	count, err := buffer.ReadAt(t.Context(), actual, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual[:count]), "content of %d bytes differs from the expected %d", count, len(expected))
}

// modelTest applies each operation to a Buffer and to a byte slice.
type modelTest struct {
	*testing.T
	random *rand.Rand
	buffer *Buffer
	model  []byte
}

// drawOffset prefers the neighborhood of chunk boundaries.
func (m *modelTest) drawOffset() int {
	return max(m.random.IntN(3)*core.MaxChunkSize+(m.random.IntN(5)-2)*[]int{1, 1000, 1 << 20}[m.random.IntN(3)], 0)
}

func (m *modelTest) resizeModel(size int) {
	m.model = append(m.model, make([]byte, max(size-len(m.model), 0))...)[:size]
}

// drawChange returns a change that it has applied to the model.
func (m *modelTest) drawChange() Change {
	offset := m.drawOffset()
	data := bytes.Repeat([]byte{byte(m.random.Int()), byte(m.random.Int()), 1}, []int{1, 700, 700, 1_500_000}[m.random.IntN(4)])
	switch m.random.IntN(5) {
	case 0:
		m.model = append(m.model, data...)
		return Change{Kind: KindAppend, Data: data}
	case 1:
		m.resizeModel(offset)
		return Change{Kind: KindTruncate, Offset: int64(offset)}
	case 2:
		clear(m.model[min(offset, len(m.model)):min(offset+len(data), len(m.model))])
		return Change{Kind: KindPunchHole, Offset: int64(offset), Length: int64(len(data))}
	default:
		m.resizeModel(max(len(m.model), offset+len(data)))
		copy(m.model[offset:], data)
		return Change{Kind: KindWrite, Offset: int64(offset), Data: data}
	}
}

func (m *modelTest) runOperation() {
	if m.random.IntN(7) < 5 {
		require.NoError(m, m.buffer.ApplyChange(m.Context(), m.drawChange()))
		return
	}
	committed, backlog := bytes.Clone(m.model), m.buffer.NewBacklog()
	for range m.random.IntN(4) {
		isAdded, err := backlog.TryAdd(m.drawChange())
		require.NoError(m, err)
		require.True(m, isAdded)
	}
	var reader sync.WaitGroup
	reader.Go(func() { requireContent(m.T, backlog, m.model) })
	m.commitBuffer(committed)
	reader.Wait()
	for _, change := range backlog.TakeChanges() {
		require.NoError(m, m.buffer.ApplyChange(m.Context(), change))
	}
}

func (m *modelTest) commitBuffer(expected []byte) {
	if len(expected)%2 == 0 && m.buffer.IsRewritten() {
		m.buffer.ExpectGrowth()
		require.NoError(m, m.buffer.CompactSegments(m.Context()))
	}
	build := m.buffer.BuildInlineVersion
	if len(expected) > core.MaxInlineSize {
		build = func(ctx context.Context) (*pb.Version, error) { return m.buffer.BuildVersion(ctx, Target{}) }
	}
	version, err := build(m.Context())
	require.NoError(m, err)
	var previousEnd uint64
	for _, chunk := range version.GetChunks() {
		require.True(m, chunk.GetOffset() >= previousEnd && chunk.GetLength() > 0 && chunk.GetLength() <= core.MaxChunkSize, "invalid chunk %v", chunk)
		previousEnd = chunk.GetOffset() + uint64(chunk.GetLength())
	}
	require.LessOrEqual(m, previousEnd, version.GetSize())
	m.buffer.MarkCommitted(version)
	requireContent(m.T, m.buffer.pool.NewBuffer(m.buffer.store, version), expected[len(expected)-int(version.GetSize()):])
}

func TestRandomOperationsMatchAByteSlice(t *testing.T) {
	for seed := range uint64(18) {
		memorySize := []int64{0, core.MaxChunkSize + 5000, 1 << 30}[seed%3]
		t.Logf("seed %d, memorySize %d", seed, memorySize)
		pool := NewPool(t.TempDir(), memorySize)
		pool.backlogs = semaphore.NewWeighted(1 << 30)
		test := &modelTest{T: t, random: rand.New(rand.NewPCG(seed, 0)), buffer: pool.NewBuffer(&memoryStore{}, nil)}
		for range 30 {
			test.runOperation()
			requireContent(t, test.buffer, test.model)
		}
		test.buffer.Close()
		require.Zero(t, pool.memory.usedBytes.Load(), "Close did not release all memory")
	}
}

func TestFrameWithALateHeaderUploadsEachChunkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &memoryStore{}
		buffer := NewPool(t.TempDir(), 1<<30).NewBuffer(store, nil)
		require.NoError(t, buffer.WriteAt(t.Context(), make([]byte, 3*core.MaxChunkSize+1), 0))
		synctest.Wait()
		require.EqualValues(t, 2, store.saveCount.Load())
		require.NoError(t, buffer.WriteAt(t.Context(), []byte("offset table"), 100))
		_, err := buffer.BuildVersion(t.Context(), Target{})
		require.NoError(t, err)
		require.EqualValues(t, 4, store.saveCount.Load())
	})
}

func TestReorderedWritesAreUploadedBeforeTheCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeSize = core.MaxChunkSize / 4
		buffer := NewPool(t.TempDir(), 8*core.MaxChunkSize).NewBuffer(&memoryStore{}, nil)
		defer buffer.Close()
		for _, index := range []int64{5, 7, 4, 6} {
			require.NoError(t, buffer.WriteAt(t.Context(), make([]byte, writeSize), index*writeSize))
		}
		synctest.Wait()
		require.Len(t, buffer.ListStoredChunks(), 1)
	})
}

func TestExhaustedUploadBudgetDelaysOnlyWritesOfLargeFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, store := NewPool(t.TempDir(), 1<<30), &memoryStore{}
		require.True(t, pool.globalUploads.TryAcquire(1<<29))
		buffer, data := pool.NewBuffer(store, nil), make([]byte, 2*core.MaxChunkSize)
		require.NoError(t, buffer.WriteAt(t.Context(), data, 0))
		written := make(chan error, 1)
		go func() { written <- buffer.WriteAt(t.Context(), data, maxDeferredOffset) }()
		synctest.Wait()
		require.Empty(t, written)
		pool.globalUploads.Release(1 << 29)
		require.NoError(t, <-written)
		_, err := buffer.BuildVersion(t.Context(), Target{})
		require.NoError(t, err)
		require.EqualValues(t, 4, store.saveCount.Load())
	})
}

func TestOutageSpillsWithinTheMemoryBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &memoryStore{}
		store.isDown.Store(true)
		buffer := NewPool(t.TempDir(), 2*core.MaxChunkSize).NewBuffer(store, nil)
		var expected []byte
		for index := range 6 {
			data := bytes.Repeat([]byte{byte(index)}, core.MaxChunkSize)
			require.NoError(t, buffer.Append(t.Context(), data))
			synctest.Wait()
			require.LessOrEqual(t, len(buffer.local.resident), 2)
			expected = append(expected, data...)
		}
		require.EqualValues(t, 1, store.saveCount.Load())
		store.isDown.Store(false)
		version, err := buffer.BuildVersion(t.Context(), Target{})
		require.NoError(t, err)
		buffer.MarkCommitted(version)
		requireContent(t, buffer, expected)
	})
}

func TestSparseFileAtTheSizeLimit(t *testing.T) {
	buffer := NewPool(t.TempDir(), 1<<30).NewBuffer(&memoryStore{}, nil)
	require.NoError(t, buffer.WriteAt(t.Context(), []byte("a"), 0))
	require.NoError(t, buffer.WriteAt(t.Context(), []byte("z"), core.MaxFileSize-1))
	require.Equal(t, core.KindTooLarge, core.GetKind(buffer.Append(t.Context(), []byte("!"))))
	holeOffset, _ := buffer.FindHole(0)
	dataOffset, _ := buffer.FindData(holeOffset)
	require.Equal(t, []int64{1, core.MaxFileSize - core.MaxChunkSize}, []int64{holeOffset, dataOffset})
}

func TestImportRefusesCorruptBytes(t *testing.T) {
	pool, store := NewPool(t.TempDir(), 1<<30), &memoryStore{}
	buffer := pool.NewBuffer(store, nil)
	require.NoError(t, buffer.WriteAt(t.Context(), []byte("pixels"), 0))
	file, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer file.Close()
	version, err := buffer.Export(t.Context(), file)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("P"), 0)
	require.NoError(t, err)
	_, err = pool.Import(t.Context(), store, version, file)
	require.Equal(t, core.KindCorrupt, core.GetKind(err))
}

func TestSmallFileWithSeveralChunksIsRewrittenAsOne(t *testing.T) {
	test := &modelTest{T: t, buffer: NewPool(t.TempDir(), 1<<20).NewBuffer(&memoryStore{}, nil)}
	for _, expected := range []string{"a", "aa"} {
		require.NoError(t, test.buffer.Append(t.Context(), []byte("a")))
		test.commitBuffer([]byte(expected))
	}
	require.NoError(t, test.buffer.WriteAt(t.Context(), []byte("b"), 0))
	test.commitBuffer([]byte("ba"))
	require.Len(t, test.buffer.ListCommittedChunks(), 1)
}
