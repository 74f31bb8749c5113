package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/proto/pb"
)

var errUndecodableStamp = errors.New("cannot decode the stamp")

// stampStorage holds the stamp of one store. Package stamp describes the protocol.
type stampStorage interface {
	// readStamp gives a store that has no stamp a provisional one.
	readStamp(context.Context) (*pb.StoreStamp, error)
	replaceStamp(ctx context.Context, previous, stamp *pb.StoreStamp) error
}

func (s *server) getStampStorage(location core.Location) (stampStorage, error) {
	switch {
	case location == s.location:
		return s.stampFile, nil
	case location == core.LocationBucket && s.network.Bucket != nil:
		return stampObject{network: s.network, site: s.node.Site}, nil
	}
	return nil, core.Errorf(core.KindInvalid, "volume %s has no store at location %s", s.node.Name, s.getLocationName(location))
}

// ReadStamp implements pb.VolumeServer.
func (s *server) ReadStamp(ctx context.Context, request *pb.ReadStampRequest) (*pb.StoreStamp, error) {
	storage, err := s.getStampStorage(core.Location(request.GetLocation()))
	if err != nil {
		return nil, err
	}
	if object, isBucket := storage.(stampObject); isBucket && request.GetSite() != 0 {
		return object.readStampOfSite(ctx, core.SiteID(request.GetSite()))
	}
	return storage.readStamp(ctx)
}

// WriteStamp implements pb.VolumeServer.
func (s *server) WriteStamp(ctx context.Context, request *pb.WriteStampRequest) (*pb.VolumeAcknowledgement, error) {
	storage, err := s.getStampStorage(core.Location(request.GetLocation()))
	if err != nil {
		return nil, err
	}
	if site := core.SiteID(request.GetStamp().GetSite()); site != s.node.Site {
		return nil, core.Errorf(core.KindInvalid, "the stamp has site ID %d, expected %d", site, s.node.Site)
	}
	return &pb.VolumeAcknowledgement{}, storage.replaceStamp(ctx, request.GetPrevious(), request.GetStamp())
}

func checkStampUnchanged(current, previous *pb.StoreStamp) error {
	if !proto.Equal(current, previous) {
		return core.Errorf(core.KindConflict, "the stamp has changed since the caller read it: it is {%v}, expected {%v}", current, previous)
	}
	return nil
}

func decodeStamp(name string, encoded []byte) (*pb.StoreStamp, error) {
	stamp := &pb.StoreStamp{}
	if err := protojson.Unmarshal(encoded, stamp); err != nil {
		return nil, core.Errorf(core.KindCorrupt, "%w %s: %w", errUndecodableStamp, name, err)
	}
	return stamp, nil
}

// checkChunksForDeletion is checkChunks for a caller that deletes from location. With
// maintenance.ErrDeletionRefused it still returns the chunk statuses. stamps may be empty.
func (s *server) checkChunksForDeletion(ctx context.Context, location core.Location, stamps []*pb.ChunkStamp) ([]pb.ChunkStatus, error) {
	storeStamp, err := s.ReadStamp(ctx, &pb.ReadStampRequest{Location: uint32(location)})
	if err != nil {
		return nil, err
	}
	response, err := s.requestChunkStatuses(ctx, &pb.CheckChunksRequest{Location: uint32(location), Chunks: stamps, StoreStamp: storeStamp})
	if err == nil && !response.GetMayDelete() {
		err = core.Errorf(core.KindWouldBlock, "%w: %s", maintenance.ErrDeletionRefused, cmp.Or(response.GetDeletionRefusal(), "their build keeps no stamps"))
	}
	if err == nil && location == core.LocationBucket {
		err = s.checkMutualRetirement(ctx)
	}
	return response.GetStatuses(), err
}

// checkMutualRetirement refuses while a retired site has retired this one too. Both then use the bucket, with different namespaces.
func (s *server) checkMutualRetirement(ctx context.Context) error {
	for _, site := range s.network.GetSiteState().GetSites() {
		if !site.GetRetired() {
			continue
		}
		stamp, err := s.ReadStamp(ctx, &pb.ReadStampRequest{Location: uint32(core.LocationBucket), Site: site.GetId()})
		if err != nil {
			return err
		}
		if core.LocationSet(stamp.GetRetiredSites()).Contains(s.location) {
			return core.Errorf(core.KindWouldBlock, "%w: the retired site %s has retired this site too; once it is stopped for good, delete %s%d from the bucket",
				maintenance.ErrDeletionRefused, site.GetName(), stampKeyPrefix, site.GetId())
		}
	}
	return nil
}

// checkChunks returns one chunk status for each stamp, or an error and none.
func (s *server) checkChunks(ctx context.Context, location core.Location, stamps []*pb.ChunkStamp) ([]pb.ChunkStatus, error) {
	if len(stamps) == 0 {
		return nil, nil
	}
	response, err := s.requestChunkStatuses(ctx, &pb.CheckChunksRequest{Location: uint32(location), Chunks: stamps})
	return response.GetStatuses(), err
}

func (s *server) requestChunkStatuses(ctx context.Context, request *pb.CheckChunksRequest) (*pb.CheckChunksResponse, error) {
	response, err := s.meta.CheckDeletion(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("check %d chunks: %w", len(request.Chunks), err)
	}
	if len(response.GetStatuses()) != len(request.Chunks) {
		return nil, core.Errorf(core.KindInternal, "got %d statuses for %d chunks", len(response.GetStatuses()), len(request.Chunks))
	}
	return response, nil
}
