package meta

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/stamp"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *server) newStampKeeper() *stamp.Keeper {
	return stamp.NewKeeper(stamp.Options{
		Endpoint: s.endpoint, Replicator: s.replicator, GetSiteState: s.state.siteState.Load, View: s.viewAfterBarrier,
	})
}

// viewAfterBarrier calls read after a read barrier, whether or not the site serves.
func (s *server) viewAfterBarrier(ctx context.Context, read func(*namespace.View) error) error {
	if _, err := s.group.WaitForBarrier(ctx); err != nil {
		return err
	}
	return s.group.View(func(reader pebble.Reader, _ uint64) error { return read(namespace.NewView(reader)) })
}

func (s *server) CheckChunks(ctx context.Context, request *pb.CheckChunksRequest) (*pb.CheckChunksResponse, error) {
	storeStamp := request.GetStoreStamp()
	if count := max(len(request.GetChunks()), len(storeStamp.GetSample()), len(storeStamp.GetWitnessChunkIds())); count > core.MaxListCount {
		return nil, core.Errorf(core.KindTooLarge, "request has %d chunks, the limit is %d", count, core.MaxListCount)
	}
	response := &pb.CheckChunksResponse{}
	err := s.readAfterBarrier(ctx, func(view *namespace.View, _ uint64) (err error) {
		response.Statuses, err = view.CheckChunks(core.Location(request.GetLocation()), request.GetChunks())
		if err == nil && storeStamp != nil && transport.GetPeerIdentity(ctx).Role == config.RoleVolume {
			response.DeletionRefusal, response.ForeignStore, err = s.stamps.GetDeletionRefusal(view, storeStamp)
			response.MayDelete = response.DeletionRefusal == ""
		}
		return err
	})
	// The site may have been rebuilt on other machines at any time, and the bucket then has their objects.
	if err == nil && response.MayDelete && core.Location(request.GetLocation()) == core.LocationBucket {
		err = s.replicator.GetArchive().Confirm(ctx)
	}
	return response, err
}
