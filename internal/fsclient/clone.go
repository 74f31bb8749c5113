// A chunk is cloned, instead of uploaded, in two cases. File.CopyRange names its source. Programs that copy
// by reading and writing do not, so the client remembers the chunks that it has opened or read lately,
// and compares a new chunk with the one of those that has its checksum.

package fsclient

import (
	"bytes"
	"context"
	"log/slog"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	maxConcurrentCloneCount = 1024
	maxRecentChunkCount     = 8192
	// maxOpenedChunkCount bounds the chunks that one open adds to the recent ones.
	maxOpenedChunkCount = 1024
	// cloneTimeoutDivisor leaves most of save_timeout to the upload that follows a failed comparison or clone.
	cloneTimeoutDivisor = 5
)

// recentChunk is a chunk of a file that may be being copied.
type recentChunk struct {
	chunk   *pb.Chunk
	allowed core.LocationSet
	policy  *activePolicy // Under which allowed holds.
}

// cloneState is what the clones of one client share.
type cloneState struct {
	slots            *semaphore.Weighted
	progress         core.Progress
	recentByChecksum *lru.Cache[uint64, recentChunk]
}

func newCloneState() *cloneState {
	recent, _ := lru.New[uint64, recentChunk](maxRecentChunkCount) // It fails only for a size below 1.
	return &cloneState{slots: semaphore.NewWeighted(maxConcurrentCloneCount), recentByChecksum: recent}
}

// rememberChunks is also called at an open, because reads from the kernel's page cache do not reach the client.
func (s *chunkStore) rememberChunks(chunks ...*pb.Chunk) {
	for _, chunk := range chunks[:min(len(chunks), maxOpenedChunkCount)] {
		if !core.IsInline(chunk) {
			s.client.clones.recentByChecksum.Add(chunk.GetChecksum(), recentChunk{chunk, s.getAllowed(), s.openPolicy})
		}
	}
}

// cloneRecentChunk returns a clone, stored for target, of a recent chunk whose bytes equal data, or nil.
func (s *chunkStore) cloneRecentChunk(ctx context.Context, target content.Target, checksum uint64, data []byte) *pb.Chunk {
	recent, exists := s.client.clones.recentByChecksum.Peek(checksum)
	if !exists || core.GetLocations(recent.chunk)&s.getStalledLocations() != 0 { // A clone would wait for that holder again.
		return nil
	}
	if recent.policy != s.client.policy.Load() || !s.client.canClone(target, recent.chunk) || !s.client.hasContent(ctx, recent, data) {
		return nil
	}
	return s.CloneChunk(ctx, target, recent.chunk)
}

// hasContent compares every byte, because equal checksums can be constructed. It is false if recent cannot be read.
func (c *Client) hasContent(ctx context.Context, recent recentChunk, data []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, c.getSaveTimeout(chunkTimeoutMargin)/cloneTimeoutDivisor)
	defer cancel()
	if len(data) != int(recent.chunk.GetLength()) {
		return false
	}
	buffer, offset := make([]byte, min(len(data), volumeclient.PieceSize)), 0
	for piece := range slices.Chunk(data, len(buffer)) {
		stored := buffer[:len(piece)]
		err := c.cache.Read(ctx, chunkcache.Range{Chunk: recent.chunk, Allowed: recent.allowed, Offset: offset, Length: len(piece)}, stored)
		if err != nil || !bytes.Equal(stored, piece) {
			return false
		}
		offset += len(piece)
	}
	return true
}

// canClone reports whether source lists the locations that a clone for target needs.
func (c *Client) canClone(target content.Target, source *pb.Chunk) bool {
	locations := core.GetLocations(source) & target.Allowed
	if !c.volumes.SupportsClones() || core.IsInline(source) {
		return false
	}
	if target.SiteOnly {
		return locations.Contains(c.options.Site.Location())
	}
	return locations.SurvivesSiteLoss()
}

// CloneChunk implements content.Source.
func (s *chunkStore) CloneChunk(ctx context.Context, target content.Target, source *pb.Chunk) *pb.Chunk {
	client, state := s.client, s.client.clones
	if !client.canClone(target, source) || state.slots.Acquire(ctx, 1) != nil {
		return nil
	}
	defer state.slots.Release(1)
	ctx, cancel := state.progress.WithIdleTimeout(ctx, client.getSaveTimeout(chunkTimeoutMargin)/cloneTimeoutDivisor, errSaveTimeout)
	defer cancel()
	clone := client.volumes.NewClone(source)
	locations, err := client.volumes.Clone(ctx, source, volumeclient.SaveRequest{
		Chunk: clone, Lease: target.Lease, Allowed: target.Allowed, Preferred: target.Preferred, SiteOnly: target.SiteOnly,
	})
	if err != nil {
		slog.Debug("cannot clone a chunk, so it is uploaded", "error", err)
		client.discardChunks(target.Lease, []*pb.Chunk{clone}, abortedUploadDelay)
		return nil
	}
	state.progress.Record()
	clonedBytes.Add(float64(clone.GetLength()))
	clone.Locations = uint64(locations)
	return clone
}
