package wan

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/s3"
	"github.com/tallowmere/shotfs/proto/pb"
)

// archiveStore implements pb.ArchiveStoreServer. Meta nodes reach the bucket through it
// because only volumes have the bucket's keys and pace its link.
type archiveStore struct {
	pb.UnimplementedArchiveStoreServer
	network *Network
}

// NewArchiveStore returns the service that reaches the bucket through n.
func NewArchiveStore(n *Network) pb.ArchiveStoreServer { return archiveStore{network: n} }

// selectPrefix returns the prefix of site, whose tail and fences any other site may need, and otherwise that of the own archive.
func (a archiveStore) selectPrefix(site uint32, key string) string {
	if directory, _ := path.Split(key); site == 0 || directory != core.TailPrefix && directory != core.FencePrefix {
		site = uint32(a.network.node.Site)
	}
	return fmt.Sprintf("archive-v1/%d/", site)
}

func (a archiveStore) callBucket(ctx context.Context, call func(context.Context) error) error {
	if a.network.Bucket == nil {
		return core.Errorf(core.KindUnavailable, "volume %s was started before the bucket was configured: restart it", a.network.node.Name)
	}
	return a.network.CallUnlessDown(ctx, Route{Location: core.LocationBucket}, call)
}

func (a archiveStore) PutArchiveObject(ctx context.Context, object *pb.ArchiveObject) (*pb.VolumeAcknowledgement, error) {
	return &pb.VolumeAcknowledgement{}, a.callBucket(ctx, func(ctx context.Context) error {
		if len(object.GetData()) > 0 { // A rebuild writes its fences, which are empty, while the site does not serve.
			if err := a.network.admitBucket(ctx); err != nil {
				return err
			}
		}
		bucket, upload := a.network.urgentBucket, s3.Upload{Data: object.GetData()}
		if object.GetPaced() {
			bucket, upload = a.network.Bucket, newPacedUpload(object.GetData(), 0, func(byteCount int) error {
				return a.network.AcquireBandwidth(ctx, core.LocationBucket, Outbound, pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_HIGH, core.ChunkID{}, byteCount)
			})
		}
		_, err := bucket.UploadObject(ctx, a.selectPrefix(object.GetSite(), object.GetKey())+object.GetKey(), upload, s3.IfAbsent)
		return err
	})
}

func (a archiveStore) GetArchiveObject(ctx context.Context, request *pb.ArchiveObject) (*pb.ArchiveObject, error) {
	object := &pb.ArchiveObject{}
	return object, a.callBucket(ctx, func(ctx context.Context) (err error) {
		object.Data, _, err = a.network.urgentBucket.GetObject(ctx, a.selectPrefix(request.GetSite(), request.GetKey())+request.GetKey())
		return err
	})
}

func (a archiveStore) ListArchiveObjects(ctx context.Context, request *pb.ListArchiveObjectsRequest) (*pb.ArchiveObjectList, error) {
	list, prefix, limit := &pb.ArchiveObjectList{}, a.selectPrefix(request.GetSite(), request.GetPrefix()), min(int(request.GetLimit()), core.MaxListCount)
	return list, a.callBucket(ctx, func(ctx context.Context) error {
		for object, err := range a.network.urgentBucket.ListObjectsAfter(ctx, prefix+request.GetPrefix(), prefix+request.GetAfterKey(), limit) {
			if err != nil {
				return err
			}
			list.Objects = append(list.Objects, &pb.ArchiveObject{Key: strings.TrimPrefix(object.Key, prefix), Size: uint64(object.Size)})
			if len(list.Objects) >= limit {
				break
			}
		}
		return nil
	})
}

func (a archiveStore) DeleteArchiveObjects(ctx context.Context, list *pb.ArchiveObjectList) (*pb.VolumeAcknowledgement, error) {
	var keys []string
	for _, object := range list.GetObjects() {
		keys = append(keys, a.selectPrefix(object.GetSite(), object.GetKey())+object.GetKey())
	}
	return &pb.VolumeAcknowledgement{}, a.callBucket(ctx, func(ctx context.Context) error { return a.network.Bucket.DeleteObjects(ctx, keys) })
}
