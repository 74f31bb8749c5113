// Package roofline measures what each step of the data path costs per byte on this machine.
// journal/data-path.md adds the terms up.
package roofline

import (
	"crypto/aes"
	"crypto/cipher"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
)

// workingSetChunkCount chunks exceed the processor's caches.
const workingSetChunkCount = 64

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureChunks reports the CPU time of the whole process for each gigabyte. Each call of processChunk handles one full chunk.
func measureChunks(b *testing.B, processChunk func(index int)) {
	b.SetBytes(core.MaxChunkSize)
	initial := readCPUTime(b)
	for index := 0; b.Loop(); index++ {
		processChunk(index)
	}
	b.ReportMetric(float64(readCPUTime(b)-initial)/float64(b.N*core.MaxChunkSize), "CPU-s/GB")
}

// newWorkingSet returns a function that cycles through page-aligned chunks of resident memory.
func newWorkingSet() (getChunk func(index int) []byte) {
	memory := slices.Repeat(coretest.GenerateData(core.MaxChunkSize), workingSetChunkCount)
	return func(index int) []byte {
		return memory[index%workingSetChunkCount*core.MaxChunkSize:][:core.MaxChunkSize]
	}
}

func BenchmarkCopy(b *testing.B) {
	getChunk := newWorkingSet()
	measureChunks(b, func(index int) { copy(getChunk(index), getChunk(index+workingSetChunkCount/2)) })
}

func BenchmarkChecksum(b *testing.B) {
	getChunk := newWorkingSet()
	measureChunks(b, func(index int) { core.ComputeChecksumTable(getChunk(index)) })
}

func BenchmarkEncrypt(b *testing.B) {
	const recordSize = 16 << 10
	block, err := aes.NewCipher(make([]byte, 16))
	require.NoError(b, err)
	aead, err := cipher.NewGCM(block)
	require.NoError(b, err)
	getChunk, nonce, output := newWorkingSet(), make([]byte, aead.NonceSize()), make([]byte, 0, 2*recordSize)
	measureChunks(b, func(index int) {
		for record := range slices.Chunk(getChunk(index), recordSize) {
			aead.Seal(output, nonce, record, nil)
		}
	})
}

// BenchmarkPageFaults touches memory that the process has not used before, as a growing heap does.
func BenchmarkPageFaults(b *testing.B) {
	for name, advice := range map[string]int{"small": unix.MADV_NOHUGEPAGE, "huge": unix.MADV_HUGEPAGE} {
		b.Run(name, func(b *testing.B) {
			measureChunks(b, func(int) {
				memory, err := unix.Mmap(-1, 0, core.MaxChunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
				require.NoError(b, err)
				require.NoError(b, unix.Madvise(memory, advice))
				for page := range slices.Chunk(memory, os.Getpagesize()) {
					page[0] = 1
				}
				require.NoError(b, unix.Munmap(memory))
			})
		})
	}
}

// BenchmarkFile appends synced chunks to a file under $TMPDIR, and reads chunks that are not in the page cache.
func BenchmarkFile(b *testing.B) {
	getChunk := newWorkingSet()
	for name, flags := range map[string]int{"buffered": 0, "direct": unix.O_DIRECT} {
		file, err := os.OpenFile(filepath.Join(b.TempDir(), name), os.O_CREATE|os.O_RDWR|flags, 0o600)
		require.NoError(b, err)
		chunkCount := 0
		b.Run(name+"/write", func(b *testing.B) {
			measureChunks(b, func(index int) {
				_, err := file.Write(getChunk(index))
				require.NoError(b, err)
				require.NoError(b, file.Sync())
				chunkCount++
			})
		})
		b.Run(name+"/read", func(b *testing.B) {
			require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM))
			measureChunks(b, func(index int) {
				position := int64(index % max(chunkCount, 1) * core.MaxChunkSize)
				require.NoError(b, unix.Fadvise(int(file.Fd()), position, core.MaxChunkSize, unix.FADV_DONTNEED))
				_, err := file.ReadAt(getChunk(index), position)
				require.NoError(b, err)
			})
		})
		require.NoError(b, file.Close())
	}
}
