package placement

import (
	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	linkpacer "github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// transferWindow is the least number of bytes in flight per class. It also covers the time at disks and processors.
	transferWindow = 256 << 20
	// minTransferWeight is the share of the window that a small file takes.
	minTransferWeight = 128 << 10
	// batchedWeight replaces it for a chunk that shares its calls with a batch of others.
	batchedWeight = 32 << 10
	// maxFileConcurrency bounds the files in flight per class, however large the window is.
	maxFileConcurrency = transferWindow / batchedWeight
	// maxRepairConcurrency replaces it in a repair, whose backlog is a whole site's files. With 2,048
	// small ones in flight, saves queue behind them in the volumes (journal/fault-tests.md).
	maxRepairConcurrency = 128
	// minChunkConcurrency is the number of full chunks in flight per file in transferWindow.
	minChunkConcurrency = 24
	// maxChunkConcurrency is that of a file of small chunks, such as a log.
	maxChunkConcurrency = 256
)

// windowSize is the number of bytes that one class may have in flight.
type windowSize int64

// computeWindowSize returns twice the bytes that fill all the links of site, because a chunk also waits for its disks.
func computeWindowSize(cluster *config.Cluster, site core.SiteID) windowSize {
	return windowSize(max(2*linkpacer.ComputeWindows(cluster, site).Sum, transferWindow))
}

// getFullChunkConcurrency returns the number of full chunks in flight per file.
func (s windowSize) getFullChunkConcurrency() uint64 {
	return uint64(min(max(minChunkConcurrency*s/transferWindow, minChunkConcurrency), maxChunkConcurrency))
}

// getChunkConcurrency returns how many chunks of version have about the size of getFullChunkConcurrency full ones.
func (s windowSize) getChunkConcurrency(version *pb.Version) int {
	fullCount := s.getFullChunkConcurrency()
	count := fullCount * core.MaxChunkSize * uint64(len(version.GetChunks())) / max(version.GetSize(), 1)
	return int(min(max(count, fullCount), maxChunkConcurrency))
}

// getTransferWeight returns the share of s that a file with byteCount bytes to move takes, outside a batch.
func (s windowSize) getTransferWeight(class workClass, byteCount uint64) int64 {
	fileCount := windowSize(maxFileConcurrency)
	if class == classRepair {
		fileCount = maxRepairConcurrency
	}
	weight := max(int64(min(byteCount, s.getFullChunkConcurrency()*core.MaxChunkSize)), minTransferWeight, int64(s/fileCount))
	return min(weight, int64(s))
}

// getWeight returns the share of s that w takes.
func (s windowSize) getWeight(w work) int64 {
	byteCount := w.countBytes()
	if w.isBatchable() || w.class == classDrop && byteCount <= batchedWeight {
		return max(batchedWeight, int64(s/maxFileConcurrency))
	}
	return s.getTransferWeight(w.class, byteCount)
}
