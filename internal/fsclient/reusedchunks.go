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

	maxVerificationCallCount = 32
	// maxCallChunkCount bounds the round trips to the bucket within one call.
	maxCallChunkCount = 512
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

func (s *chunkStore) getStalledLocations() core.LocationSet {
	return core.LocationSet(s.stalledLocations.Load())
}

// confirmChunks returns, for each chunk, enough of its confirmed locations to decide isProtected.
// It waits only once for a stalled holder. With verify, a location counts only with an intact copy.
func (s *save) confirmChunks(ctx context.Context, chunks []*pb.Chunk, verify bool) ([]core.LocationSet, error) {
	candidates := s.store.observed.objective.Allowed &^ s.store.getStalledLocations()
	descriptions := make([]*pb.Chunk, len(chunks))
	for index, chunk := range chunks {
		holders := core.GetLocations(chunk) & candidates
		if !s.isProtected(chunk, holders) {
			holders = 0 // No answer could protect the chunk.
		}
		descriptions[index] = volumeclient.DescribeChunk(chunk, holders)
	}
	return s.store.client.volumes.ConfirmForSave(ctx, descriptions, volumeclient.SaveConfirmation{
		RequiredLocationCount: s.getRequiredLocationCount(), Verify: verify,
		OnStall: func(stalled core.LocationSet) { s.store.stalledLocations.Or(uint64(stalled)) },
	})
}

// findUnusableChunks is findUnprotectedChunks in which a location counts only with an intact copy.
func (s *save) findUnusableChunks(ctx context.Context, chunks []*pb.Chunk) (map[string]bool, error) {
	objective := s.store.observed.objective
	unprotected, err := s.findUnprotectedChunks(ctx, chunks)
	if err != nil || s.keepsContent || objective.SiteDurability || objective.MayDeferOffSiteCopy {
		return unprotected, err
	}
	return unprotected, s.addCorruptChunks(ctx, chunks, unprotected)
}

// addCorruptChunks adds to unprotected the IDs of those of chunks that have too few intact copies.
func (s *save) addCorruptChunks(ctx context.Context, chunks []*pb.Chunk, unprotected map[string]bool) error {
	chunks = slices.DeleteFunc(slices.Clone(chunks), func(chunk *pb.Chunk) bool {
		return core.IsInline(chunk) || unprotected[string(chunk.GetId())] || s.store.isKnownIntact(chunk)
	})
	intact := make([]core.LocationSet, len(chunks))
	if err := s.verifyAllChunks(ctx, chunks, intact); err != nil {
		return err
	}
	for index, chunk := range chunks {
		if s.isProtected(chunk, intact[index]) {
			s.store.markIntact(chunk)
			s.store.client.verifications.Add(core.ChunkID(chunk.GetId()), time.Now())
		} else {
			unprotected[string(chunk.GetId())] = true
		}
	}
	return nil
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
			results, err := s.confirmChunks(callContext, chunks[first:end], true)
			copy(intact[first:end], results)
			hasProgress := s.store.getStalledLocations() == 0 // A holder's timeout is no progress.
			for index, locations := range results {
				hasProgress = hasProgress || s.isProtected(chunks[first+index], locations)
			}
			if hasProgress {
				s.store.RecordProgress()
			}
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
	for byteCount := 0; count < min(len(chunks), maxCallChunkCount); count++ {
		if byteCount += int(chunks[count].GetLength()); count > 0 && byteCount > core.MaxChunkSize {
			break
		}
	}
	return count
}
