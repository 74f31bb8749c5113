package meta

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/namespace"
	"github.com/tallowmere/shotfs/internal/stamp"
	"github.com/tallowmere/shotfs/internal/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *server) newStampKeeper(options Options) *stamp.Keeper {
	return stamp.NewKeeper(stamp.Options{
		Endpoint: s.endpoint, Replicator: s.replicator, GetSiteState: s.state.siteState.Load, Restored: options.Restored,
		View: func(ctx context.Context, read func(*namespace.View) error) error {
			if _, err := s.group.WaitForBarrier(ctx); err != nil {
				return err
			}
			return s.group.View(func(reader pebble.Reader, _ uint64) error { return read(namespace.NewView(reader)) })
		},
	})
}

func (s *server) CheckChunks(ctx context.Context, request *pb.CheckChunksRequest) (*pb.CheckChunksResponse, error) {
	storeStamp := request.GetStoreStamp()
	if count := max(len(request.GetChunks()), len(storeStamp.GetSample()), len(storeStamp.GetWitnessChunkIds())); count > core.MaxListCount {
		return nil, core.Errorf(core.KindTooLarge, "request has %d chunks, the limit is %d", count, core.MaxListCount)
	}
	response := &pb.CheckChunksResponse{}
	err := s.readAfterBarrier(ctx, func(view *namespace.View, _ uint64) (err error) {
		response.Verdicts, err = view.CheckChunks(core.Location(request.GetLocation()), request.GetChunks())
		switch {
		case err != nil || transport.GetPeerIdentity(ctx).Role != config.RoleVolume:
		case storeStamp != nil:
			response.DeletionRefusal, err = s.stamps.GetDeletionRefusal(view, storeStamp)
			response.MayDelete = response.DeletionRefusal == ""
		case transport.GetPeerVersion(ctx) < core.ClusterVersion3:
			err = withholdGarbageVerdicts(view, request.GetChunks(), response.Verdicts)
		}
		return err
	})
	// The site may have been rebuilt on other machines at any time, and the bucket then has their objects.
	if err == nil && response.MayDelete && core.Location(request.GetLocation()) == core.LocationBucket {
		err = s.replicator.GetArchive().Confirm(ctx)
	}
	return response, err
}

// withholdGarbageVerdicts protects a volume whose build keeps no stamp, and deletes on
// any verdict of garbage. Its request takes the place of the sample of an unstamped store.
func withholdGarbageVerdicts(view *namespace.View, chunks []*pb.ChunkStamp, verdicts []pb.ChunkVerdict) error {
	if !slices.Contains(verdicts, pb.ChunkVerdict_CHUNK_VERDICT_GARBAGE) {
		return nil
	}
	isKnown, err := view.KnowsChunks(chunks)
	for index, verdict := range verdicts {
		if !isKnown && verdict == pb.ChunkVerdict_CHUNK_VERDICT_GARBAGE {
			verdicts[index] = pb.ChunkVerdict_CHUNK_VERDICT_PENDING
		}
	}
	return err
}
