// Each append adds a chunk. A rewrite that merged them would lose to every concurrent append, so an append carries the merge.

package fsclient

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// A run is merged at a random length from minMergeCount to twice that, so that concurrent appenders rarely both do it.
	minMergeCount = 32
	maxMergeCount = 128

	mergeReadConcurrency = 32
	// A merge delays its save by at most 1/mergeTimeoutDivisor of save_timeout.
	mergeTimeoutDivisor = 10
	mergeRetryDelay     = time.Minute
)

// selectMergeRun returns the last run of at least minCount chunks that fit one. A run takes in
// no chunk of twice its own length, so a byte is uploaded a logarithmic number of times.
func selectMergeRun(chunks []*pb.Chunk, minCount int) []*pb.Chunk {
	for end := len(chunks); end >= minCount; {
		first, length := end, 0
		for ; first > 0 && end-first < maxMergeCount; first-- {
			chunk, chunkLength := chunks[first-1], int(chunks[first-1].GetLength())
			isAdjacent := first == end || chunk.GetOffset()+uint64(chunkLength) == chunks[first].GetOffset()
			isTooLong := length+chunkLength > core.MaxChunkSize || first < end && chunkLength >= max(2*length, core.BlockSize)
			if !isAdjacent || isTooLong || core.GetLocations(chunk).Contains(core.LocationInline) {
				break
			}
			length += chunkLength
		}
		if end-first >= minCount {
			return chunks[first:end]
		}
		end = min(first, end-1)
	}
	return nil
}

// prepareChunkMerge sets s.chunkMerge if the version to which s appends has a long run of small chunks.
func (s *save) prepareChunkMerge(ctx context.Context) {
	c := s.store.client
	if s.beforeChunkMerge == nil || s.store.observed.getVersion().GetNumber() < minMergeCount ||
		s.store.observed.objective.MayDeferOffSiteCopy || c.meta.GetClusterVersion() < core.ClusterVersion4 {
		return
	}
	entry, err := s.listCurrentChunks(ctx)
	if err != nil {
		return
	}
	version := entry.Inode.GetVersion()
	run := selectMergeRun(version.GetChunks(), minMergeCount+rand.N(minMergeCount))
	if failureTime := c.mergeFailureTime.Load(); run == nil || failureTime != nil && time.Since(*failureTime) < mergeRetryDelay || !s.beforeChunkMerge(version) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.getSaveTimeout(chunkTimeoutMargin)/mergeTimeoutDivisor)
	defer cancel()
	if s.chunkMerge, err = s.uploadMergedChunk(ctx, run); err != nil {
		c.mergeFailureTime.Store(new(time.Now()))
		slog.Debug("cannot merge the chunks of a log", "path", s.store.observed.path, "error", err)
	}
}

func (s *save) uploadMergedChunk(ctx context.Context, run []*pb.Chunk) (*pb.ChunkMerge, error) {
	offset, last := run[0].GetOffset(), run[len(run)-1]
	merge, data := &pb.ChunkMerge{}, make([]byte, last.GetOffset()+uint64(last.GetLength())-offset)
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(mergeReadConcurrency)
	for _, chunk := range run {
		merge.ReplacedIds = append(merge.ReplacedIds, chunk.GetId())
		reads.Go(func() error {
			return s.store.readFromLocations(readContext, chunk, data[chunk.GetOffset()-offset:][:chunk.GetLength()], 0)
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	merge.Chunk = core.NewChunk(offset, data)
	locations, err := s.store.uploadChunk(ctx, s.store.observed.getTarget(s.lease), merge.Chunk, core.Blocks{Data: data}, func() {})
	if err != nil {
		return nil, err
	}
	merge.Chunk.Locations, merge.Chunk.New = uint64(locations), true
	return merge, nil
}

// discardUnusedMerge follows the commit. The volumes also keep a merged chunk that only an earlier version names.
func (s *save) discardUnusedMerge(ctx context.Context, id core.InodeID) {
	merged := s.chunkMerge.GetChunk()
	if merged == nil {
		return
	}
	entry, err := s.store.client.queryEntry(ctx, Link{}, metaclient.NewInodeQuery(id))
	if err == nil && !slices.ContainsFunc(entry.Inode.GetVersion().GetChunks(), func(chunk *pb.Chunk) bool { return bytes.Equal(chunk.GetId(), merged.GetId()) }) {
		s.store.DiscardChunks(s.lease, []*pb.Chunk{merged})
	}
}

// allowChunkMerge lets attempt merge chunks, unless it is an intermediate save of the only writer, which has compactChunks.
func (f *File) allowChunkMerge(attempt *save) {
	attempt.beforeChunkMerge = func(version *pb.Version) (isAllowed bool) {
		isAllowed = !attempt.state.GetCommit().GetVersion().GetIntermediate() || version.GetId() != f.contentVersionID
		if isAllowed {
			f.pinLaterVersions()
		}
		return isAllowed
	}
}

// pinLaterVersions keeps the chunks of the content of f, and those of its later appends, when a merge replaces them.
func (f *File) pinLaterVersions() {
	for key := range f.retainedPins.Range {
		if pin := key.(*metaclient.Pin); pin.Inode == f.pin.Inode && pin.VersionNumber >= core.PinLaterVersions {
			return
		}
	}
	if f.pin.Inode != 0 && f.client.meta.GetClusterVersion() >= core.ClusterVersion4 {
		pin := &metaclient.Pin{Inode: f.pin.Inode, VersionNumber: f.pin.VersionNumber | core.PinLaterVersions}
		f.client.pins.Add(*pin)
		f.retainedPins.Store(pin, nil)
	}
}
