package fsclient

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/load"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// chunkStore implements content.Store for one file. Its plain fields change only
// under the exclusive access that the content.Buffer needs.
type chunkStore struct {
	sealedVersionID atomic.Uint64 // That of the latest save.

	client       *Client
	targetReader func(context.Context) (*observation, error)
	isUncached   bool
	loadSource   load.Source
	openPolicy   *activePolicy
	// requiresOffSiteCopy applies even in offline mode.
	requiresOffSiteCopy bool
	// observed decides where early uploads go. The commit repeats those that it made wrongly.
	observed       *observation
	observedPolicy *activePolicy // At most as new as that of observed.

	// firstEarlyObservation decided the first early upload since the last commit. Nil if there was none.
	firstEarlyObservation atomic.Pointer[observation]
	// relocatedChunks maps a chunk ID, as a string, to a newer *pb.Chunk than the pinned version has.
	relocatedChunks sync.Map
	intactChunks    sync.Map // The set of each core.ChunkID that this store has saved or verified.
	progress        *core.Progress
	// stalledLocations is the core.LocationSet of the holders that have timed out in the current storeContent.
	stalledLocations atomic.Uint64
	// inode is a core.InodeID and allowed a core.LocationSet. A commit sets them while reads use them.
	inode, allowed atomic.Uint64
	// pushOrder follows observed. pushedSites is the core.LocationSet of all the orders that uploads have used.
	pushOrder   atomic.Pointer[pb.PushOrder]
	pushedSites atomic.Uint64
	show        atomic.Uint32 // The core.Show of observed.
}

func newChunkStore(client *Client, targetReader func(context.Context) (*observation, error)) *chunkStore {
	return &chunkStore{client: client, targetReader: targetReader, openPolicy: client.policy.Load(), progress: &core.Progress{}}
}

func (s *chunkStore) getAllowed() core.LocationSet { return core.LocationSet(s.allowed.Load()) }

// refreshObservation reads the file's current state.
func (s *chunkStore) refreshObservation(ctx context.Context) (*observation, error) {
	currentPolicy := s.client.policy.Load()
	observed, err := s.targetReader(ctx)
	if err != nil {
		return nil, err
	}
	s.observed, s.observedPolicy = observed, currentPolicy
	s.allowed.Store(uint64(observed.objective.Allowed))
	s.show.Store(uint32(core.GetShow(observed.path)))
	s.pushOrder.Store(s.client.planPush(observed, currentPolicy))
	return observed, s.client.checkResidency(s.getAllowed(), observed.path)
}

// GetTarget implements content.Store. A file may stay open for hours, so each call passes a barrier to see a new residency rule.
// Only a new policy justifies a second barrier to read the target again, which may list every chunk of the file.
func (s *chunkStore) GetTarget(ctx context.Context) (content.Target, error) {
	if s.observed != nil {
		if err := s.client.Barrier(ctx); err != nil {
			return content.Target{}, err
		}
	}
	if s.observed == nil || s.observedPolicy != s.client.policy.Load() {
		if _, err := s.refreshObservation(ctx); err != nil {
			return content.Target{}, err
		}
	}
	s.firstEarlyObservation.CompareAndSwap(nil, s.observed)
	lease, err := s.client.getLease(ctx)
	if err != nil {
		return content.Target{}, err
	}
	return s.observed.getTarget(lease.ID()), nil
}

// GetFlow implements content.Store. The flow of a file is the directory in which it was opened.
func (s *chunkStore) GetFlow() uint64 { return s.loadSource.Directory }

// SaveChunk implements content.Store.
func (s *chunkStore) SaveChunk(ctx context.Context, target content.Target, chunk *pb.Chunk, data core.Blocks, onProgress func()) (core.LocationSet, error) {
	defer s.markIntact(chunk) // No commit names the chunk of a failed upload.
	clone := s.cloneRecentChunk(ctx, target, chunk.GetChecksum(), data.Data)
	if clone == nil {
		id := core.ChunkID(chunk.GetId()).WithShow(core.Show(s.show.Load()))
		chunk.Id = id[:]
		return s.uploadChunk(ctx, target, chunk, data, onProgress)
	}
	chunk.Id = clone.GetId()
	if core.GetLocations(clone).Contains(s.client.options.Site.Location()) {
		return core.GetLocations(clone), nil
	}
	target.SiteOnly = true // A site that has written the bytes gets its own instance.
	locations, err := s.uploadChunk(ctx, target, chunk, data, onProgress)
	return locations | core.GetLocations(clone), err
}

func (s *chunkStore) uploadChunk(ctx context.Context, target content.Target, chunk *pb.Chunk, data core.Blocks, onProgress func()) (core.LocationSet, error) {
	var progress core.Progress
	ctx, cancel := progress.WithIdleTimeout(ctx, s.client.getSaveTimeout(chunkTimeoutMargin), errSaveTimeout)
	defer cancel()
	pushOrder := s.beginPush(len(data.Data), target.Allowed)
	target.Preferred = cmp.Or(target.Preferred, core.LocationSet(pushOrder.GetSites())) // A temporary name may match no rule.
	// A large file can have thousands of small chunks, which a site can verify without a transfer and the bucket cannot.
	if target.Preferred == 0 && chunk.GetOffset() >= core.MaxChunkSize && len(data.Data) < volumeclient.MinBucketChecksumSize {
		target.Preferred = target.Allowed.Without(core.LocationBucket)
	}
	if stalled := s.getStalledLocations(); stalled != 0 {
		usable := target.Allowed.Without(s.client.options.Site.Location()) &^ stalled
		target.Preferred = cmp.Or(target.Preferred&usable, usable)
	}
	locations, err := s.client.volumes.Save(ctx, volumeclient.SaveRequest{
		Chunk: chunk, Data: data.Data, Buffer: data.Buffer, Lease: target.Lease, Allowed: target.Allowed, Preferred: target.Preferred, SiteOnly: target.SiteOnly,
		MayDeferOffSiteCopy: target.MayDeferOffSiteCopy,
		IsLight:             target.IsLight,
		Push:                pushOrder,
		MayReplaceID:        !target.SiteOnly, // The instance of a clone at this site keeps the clone's ID.
		MayDeferAfterOutage: func() bool { return !target.SiteOnly && !s.requiresOffSiteCopy && s.client.readOfflineMode(ctx) },
		OnProgress: func() {
			progress.Record()
			onProgress()
		},
		OnAbandonedCopies: func(abandoned core.LocationSet) {
			chunk.AbandonedLocations = uint64(abandoned & s.client.options.Endpoint.Config().GetLocations())
		},
	})
	if err == nil {
		savedBytes.Add(float64(len(data.Data)))
		s.recordUpload(locations, len(data.Data))
		return locations, nil
	}
	// The chunk may have reached any location, where no residency rule could find it by its path.
	s.client.discardChunks(target.Lease, []*pb.Chunk{chunk}, abortedUploadDelay)
	if core.GetKind(err) == core.KindCanceled {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return locations, err
}

// RecordProgress implements content.Store.
func (s *chunkStore) RecordProgress() { s.progress.Record() }

// DiscardChunks implements content.Store.
func (s *chunkStore) DiscardChunks(lease core.LeaseID, chunks []*pb.Chunk) {
	s.client.discardChunks(lease, s.addPushedSites(chunks), 0)
}

// ReadChunk implements content.Store. Placement may have moved the chunk since
// the file was opened, so a failed read is repeated if its locations changed.
func (s *chunkStore) ReadChunk(ctx context.Context, chunk *pb.Chunk, buffer []byte, offset int) error {
	if relocated, ok := s.relocatedChunks.Load(string(chunk.GetId())); ok {
		chunk = relocated.(*pb.Chunk)
	}
	err := s.readFromLocations(ctx, chunk, buffer, offset)
	if err == nil {
		s.recordRead(chunk, len(buffer))
		if offset == 0 {
			s.rememberChunks(chunk)
		}
		return nil
	}
	relocated := s.findRelocatedChunk(ctx, chunk)
	if relocated == nil {
		return err
	}
	s.relocatedChunks.Store(string(chunk.GetId()), relocated)
	return s.readFromLocations(ctx, relocated, buffer, offset)
}

func (s *chunkStore) readFromLocations(ctx context.Context, chunk *pb.Chunk, buffer []byte, offset int) error {
	if s.isUncached || core.IsInline(chunk) {
		data, err := s.client.volumes.Read(ctx, chunk, s.getAllowed(), offset, len(buffer))
		copy(buffer, data)
		return err
	}
	return s.client.cache.Read(ctx, chunkcache.Range{Chunk: chunk, Allowed: s.getAllowed(), Offset: offset, Length: len(buffer)}, buffer)
}

// findRelocatedChunk returns the namespace's description of chunk if it is known to differ.
func (s *chunkStore) findRelocatedChunk(ctx context.Context, chunk *pb.Chunk) *pb.Chunk {
	versions, _ := s.client.meta.ListVersions(ctx, core.InodeID(s.inode.Load())) // On failure the read's own error stands.
	for _, version := range versions {
		for _, current := range version.GetChunks() {
			if bytes.Equal(current.GetId(), chunk.GetId()) && !proto.Equal(current, chunk) {
				return current
			}
		}
	}
	return nil
}
