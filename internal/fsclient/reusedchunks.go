// A partial overwrite names chunks that earlier saves stored, and promises that they too survive the loss of a site.
// A listed copy may be corrupt, so the locations that hold such a chunk checksum it before the commit.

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

	// maxDownloadedChunkCount bounds the small objects that one save verifies. Any request for one costs about as much as moving it.
	maxDownloadedChunkCount = 8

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

// findUnusableChunks is findUnprotectedChunks in which a location counts only with an intact copy.
func (s *save) findUnusableChunks(ctx context.Context, chunks []*pb.Chunk) (map[string]bool, error) {
	objective := s.store.observed.objective
	unprotected, err := s.findUnprotectedChunks(ctx, chunks)
	if err != nil || s.keepsContent || objective.SiteDurability || objective.MayDeferOffSiteCopy {
		return unprotected, err
	}
	chunks = slices.DeleteFunc(slices.Clone(chunks), func(chunk *pb.Chunk) bool {
		return unprotected[string(chunk.GetId())] || s.store.isKnownIntact(chunk)
	})
	requested, intact := describeVerifiedCopies(chunks), make([]core.LocationSet, len(chunks))
	if err := s.verifyAllChunks(ctx, requested, intact); err != nil {
		return nil, err
	}
	for index, chunk := range chunks {
		if s.isProtected(intact[index]) {
			s.store.markIntact(chunk)
			s.store.client.verifications.Add(core.ChunkID(chunk.GetId()), time.Now())
		} else if unread := core.GetLocations(chunk) &^ core.GetLocations(requested[index]); !s.isProtected(intact[index] | unread) {
			unprotected[string(chunk.GetId())] = true
		}
	}
	return unprotected, nil
}

// describeVerifiedCopies returns chunks without the bucket's copies that would exceed maxDownloadedChunkCount.
func describeVerifiedCopies(chunks []*pb.Chunk) []*pb.Chunk {
	described, smallCount := make([]*pb.Chunk, len(chunks)), 0
	for index, chunk := range chunks {
		locations := core.GetLocations(chunk)
		if locations.Contains(core.LocationBucket) && chunk.GetLength() < volumeclient.MinBucketChecksumSize {
			if smallCount++; smallCount > maxDownloadedChunkCount {
				locations = locations.Without(core.LocationBucket)
			}
		}
		described[index] = volumeclient.DescribeChunk(chunk, locations)
	}
	return described
}

// verifyAllChunks fills intact, in concurrent calls. They share disks, so their number grows only while each ends promptly.
func (s *save) verifyAllChunks(ctx context.Context, chunks []*pb.Chunk, intact []core.LocationSet) error {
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
			results, err := s.store.client.volumes.VerifyAtHolders(callContext, chunks[first:end])
			copy(intact[first:end], results)
			s.store.RecordProgress()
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
