// A partial overwrite names chunks that earlier saves stored, and promises that they too survive the loss of a site.
// A listed copy may be corrupt, so the sites that hold such a chunk checksum it before the commit.

package fsclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// verificationLifetime is how long later opens of a file reuse the verification of a chunk.
	verificationLifetime  = time.Hour
	maxVerifiedChunkCount = 65536

	maxVerificationCallCount = 32
	// A prompt call takes less than 1/promptCallDivisor of save_timeout.
	promptCallDivisor = 8
)

// verificationCache maps the ID of a chunk to the time at which enough of its copies were intact.
type verificationCache = lru.Cache[core.ChunkID, time.Time]

func newVerificationCache() *verificationCache {
	cache, _ := lru.New[core.ChunkID, time.Time](maxVerifiedChunkCount) // It fails only for a size below 1.
	return cache
}

func (s *chunkStore) markIntact(chunk *pb.Chunk) {
	s.intactChunks.Store(core.ChunkID(chunk.GetId()), nil)
}

// isKnownIntact reports whether this open has stored or verified chunk, or another has verified it within verificationLifetime.
func (s *chunkStore) isKnownIntact(chunk *pb.Chunk) bool {
	id := core.ChunkID(chunk.GetId())
	if _, isIntact := s.intactChunks.Load(id); isIntact {
		return true
	}
	verificationTime, exists := s.client.verifications.Get(id)
	return exists && time.Since(verificationTime) < verificationLifetime
}

// addCorruptChunks adds to unprotected each other one of chunks of which too few locations read an intact copy.
func (s *save) addCorruptChunks(ctx context.Context, chunks []*pb.Chunk, unprotected map[string]bool) error {
	objective := s.store.observed.objective
	if s.keepsContent || objective.SiteDurability || objective.MayDeferOffSiteCopy {
		return nil
	}
	chunks = slices.DeleteFunc(slices.Clone(chunks), func(chunk *pb.Chunk) bool {
		return unprotected[string(chunk.GetId())] || s.store.isKnownIntact(chunk)
	})
	isProtected := make([]bool, len(chunks))
	if err := s.verifyAllChunks(ctx, chunks, isProtected); err != nil {
		return err
	}
	for index, chunk := range chunks {
		if !isProtected[index] {
			unprotected[string(chunk.GetId())] = true
		}
	}
	return nil
}

// verifyAllChunks is verifyChunks in concurrent calls. They share disks, so their number grows only while each ends promptly.
func (s *save) verifyAllChunks(ctx context.Context, chunks []*pb.Chunk, isProtected []bool) error {
	slots := make(chan struct{}, maxVerificationCallCount)
	slots <- struct{}{}
	releaseSlot := func() {
		select {
		case slots <- struct{}{}:
		default:
		}
	}
	calls, callContext := errgroup.WithContext(ctx)
	calls.SetLimit(maxVerificationCallCount)
	for start := 0; start < len(chunks) && callContext.Err() == nil; {
		<-slots
		first, end := start, start+countChunksPerCall(chunks[start:])
		calls.Go(func() error {
			defer releaseSlot()
			startTime := time.Now()
			err := s.verifyChunks(callContext, chunks[first:end], isProtected[first:end])
			if time.Since(startTime) < s.store.client.getSaveTimeout(chunkTimeoutMargin)/promptCallDivisor {
				releaseSlot()
			}
			return err
		})
		start = end
	}
	return cmp.Or(calls.Wait(), ctx.Err())
}

// countChunksPerCall limits a call to core.MaxChunkSize bytes, because only its end counts as progress of the save.
func countChunksPerCall(chunks []*pb.Chunk) (count int) {
	for byteCount := 0; count < min(len(chunks), core.MaxListCount); count++ {
		if byteCount += int(chunks[count].GetLength()); count > 0 && byteCount > core.MaxChunkSize {
			break
		}
	}
	return count
}

// verifyChunks fills isProtected. Sites read their own disks. The bucket's copy counts unread, because only a download could verify it.
func (s *save) verifyChunks(ctx context.Context, chunks []*pb.Chunk, isProtected []bool) error {
	defer s.store.RecordProgress()
	bucket, requested := core.NewLocationSet(core.LocationBucket), make([]*pb.Chunk, len(chunks))
	for index, chunk := range chunks {
		requested[index] = volumeclient.DescribeChunk(chunk, core.GetLocations(chunk)&^bucket)
	}
	results, err := s.store.client.volumes.Verify(ctx, requested)
	if err != nil {
		return err
	}
	for index, chunk := range chunks {
		if isProtected[index] = s.isProtected(results[index] | core.GetLocations(chunk)&bucket); isProtected[index] {
			s.store.markIntact(chunk)
			s.store.client.verifications.Add(core.ChunkID(chunk.GetId()), time.Now())
		}
	}
	return nil
}
