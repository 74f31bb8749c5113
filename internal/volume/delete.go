package volume

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/s3"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// DeleteChunks implements pb.VolumeServer.
func (s *server) DeleteChunks(ctx context.Context, request *pb.DeleteChunksRequest) (*pb.DeleteChunksResponse, error) {
	err := validateCount(len(request.GetDeletions()))
	for _, deletion := range request.GetDeletions() {
		_, parseErr := core.ParseChunkID(deletion.GetId())
		err = cmp.Or(err, parseErr)
	}
	if err == nil {
		err = s.checkDeletionTarget(ctx, request.GetTarget())
	}
	switch target := request.GetTarget(); {
	case err != nil:
	case target == pb.DeletionTarget_DELETION_TARGET_CACHE:
		err = s.evictReleased(request.GetDeletions())
	case target == pb.DeletionTarget_DELETION_TARGET_VOLUME:
		err = errors.Join(s.evictReleased(request.GetDeletions()), s.deleteFromStore(request.GetDeletions()))
	case target == pb.DeletionTarget_DELETION_TARGET_BUCKET && s.network.Bucket != nil:
		var keys []s3.ObjectKey
		for _, deletion := range request.GetDeletions() {
			keys = append(keys, s3.ObjectKey{ID: core.ChunkID(deletion.GetId()), Generation: deletion.GetBucketGeneration()})
		}
		err = s.network.CallUnlessDown(ctx, wan.Route{Location: core.LocationBucket}, func(ctx context.Context) error { return s.network.Bucket.DeleteChunks(ctx, keys) })
	default:
		err = core.Errorf(core.KindInvalid, "deletion target %v is unknown or not configured", target)
	}
	if err != nil || request.HeldGroupsDigest == nil {
		return &pb.DeleteChunksResponse{}, err
	}
	return s.describeHeldGroups(request.GetHeldGroupsDigest()), nil
}

func (s *server) describeHeldGroups(expectedDigest uint64) *pb.DeleteChunksResponse {
	var groups core.GroupSet
	if !s.disk.store.AddHeldGroups(&groups) {
		return &pb.DeleteChunksResponse{}
	}
	if s.disk.cache.AddHeldGroups(&groups); groups.GetDigest() == expectedDigest {
		return &pb.DeleteChunksResponse{HasExpectedGroups: true}
	}
	return &pb.DeleteChunksResponse{HeldGroups: groups[:]}
}

// checkDeletionTarget fails unless the namespace may delete from target. A
// rolled-back one can release a chunk that a later version has come to name again.
func (s *server) checkDeletionTarget(ctx context.Context, target pb.DeletionTarget) (err error) {
	switch target {
	case pb.DeletionTarget_DELETION_TARGET_VOLUME:
		_, err = s.checkChunksForDeletion(ctx, s.location, nil)
	case pb.DeletionTarget_DELETION_TARGET_BUCKET:
		_, err = s.checkChunksForDeletion(ctx, core.LocationBucket, nil)
	case pb.DeletionTarget_DELETION_TARGET_CACHE:
	}
	return err
}

// evictReleased removes the cached copies that unconditional deletions name.
func (s *server) evictReleased(deletions []*pb.ChunkDeletion) (err error) {
	for _, deletion := range deletions {
		if deletion.GetBelowGeneration() == 0 {
			err = errors.Join(err, s.disk.cache.Remove(core.ChunkID(deletion.GetId())))
		}
	}
	return err
}

// deleteFromStore keeps a copy that was made or restamped after the drop that ordered its deletion.
func (s *server) deleteFromStore(deletions []*pb.ChunkDeletion) error {
	var conditional []store.Deletion
	for _, deletion := range deletions {
		conditional = append(conditional, store.Deletion{ID: core.ChunkID(deletion.GetId()), Condition: func(stamp store.Stamp) bool {
			return deletion.GetBelowGeneration() == 0 || stamp.Generation < deletion.GetBelowGeneration()
		}})
	}
	return s.disk.store.Delete(conditional)
}

// DiscardChunks implements pb.VolumeServer. The volume that a client calls drops
// the chunks that the namespace knows. A client can learn the ID of another
// client's chunk only from that namespace, so it can discard only its own.
func (s *server) DiscardChunks(ctx context.Context, request *pb.DiscardChunksRequest) (*pb.VolumeAcknowledgement, error) {
	lease, chunks := core.LeaseID(request.GetLease()), request.GetChunks()
	err := validateRequest(ctx, request.GetScope(), chunks...)
	switch {
	case err != nil:
	case request.GetScope() == scopeNode:
		s.pushes.inbox.DiscardChunks(lease, chunks)
		var deletions []store.Deletion
		for _, chunk := range chunks {
			deletions = append(deletions, store.NewExactDeletion(core.ChunkID(chunk.GetId()), store.Stamp{Lease: lease}))
		}
		err = s.disk.store.Delete(deletions)
	case request.GetScope() == scopeSite:
		err = s.discardInSite(ctx, lease, chunks)
	default:
		err = s.discardUncommitted(ctx, lease, chunks)
	}
	return &pb.VolumeAcknowledgement{}, err
}

func (s *server) discardUncommitted(ctx context.Context, lease core.LeaseID, chunks []*pb.Chunk) error {
	if err := s.validateLease(lease); err != nil {
		return err
	}
	var stamps []*pb.ChunkStamp
	for _, chunk := range chunks {
		stamps = append(stamps, &pb.ChunkStamp{Id: chunk.GetId(), Lease: uint64(lease)})
	}
	statuses, err := s.checkChunksForDeletion(ctx, s.location, stamps)
	if err != nil {
		return err
	}
	known := s.network.GetRemoteLocations().With(s.location)
	chunksByLocation := map[core.Location][]*pb.Chunk{}
	for index, chunk := range chunks {
		// The chunk of a failed save lists no location, and may be at any.
		for location := range (cmp.Or(core.GetLocations(chunk), known) & known).All() {
			if statuses[index] == pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED {
				chunksByLocation[location] = append(chunksByLocation[location], chunk)
			}
		}
	}
	var calls errgroup.Group
	for location, chunks := range chunksByLocation {
		calls.Go(func() error { return s.discardAtLocation(ctx, lease, chunks, location) })
	}
	_ = calls.Wait() // The sweeps collect what remains.
	return ctx.Err()
}

func (s *server) discardAtLocation(ctx context.Context, lease core.LeaseID, chunks []*pb.Chunk, location core.Location) error {
	routes := s.network.ListDirectRoutes([]core.Location{location}, chunks[0].GetId())
	_, err := wan.HedgeRoutes(ctx, s.network, routes, func(ctx context.Context, r wan.Route) (*pb.VolumeAcknowledgement, error) {
		if r.Peer != nil {
			return r.Peer.Control.DiscardChunks(ctx, &pb.DiscardChunksRequest{Lease: uint64(lease), Chunks: chunks, Scope: scopeSite})
		}
		var keys []s3.ObjectKey
		for _, chunk := range chunks {
			keys = append(keys, s3.ObjectKey{ID: core.ChunkID(chunk.GetId())})
		}
		return nil, s.network.Bucket.DeleteChunks(ctx, keys)
	})
	return err
}

// discardInSite skips the volumes that fail or are silent.
func (s *server) discardInSite(ctx context.Context, lease core.LeaseID, chunks []*pb.Chunk) error {
	var calls errgroup.Group
	for _, peer := range s.network.List(s.node.Site) {
		calls.Go(func() error {
			callContext, cancel := peer.CancelOnSilence(ctx)
			defer cancel()
			_, _ = peer.Control.DiscardChunks(callContext, &pb.DiscardChunksRequest{Lease: uint64(lease), Chunks: chunks, Scope: scopeNode})
			return ctx.Err()
		})
	}
	return calls.Wait()
}
