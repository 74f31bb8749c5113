package archive

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Tail gives access to one site's objects under core.TailPrefix, which package protocol maintains.
type Tail struct {
	store store
	site  uint32
}

// GetTail returns the Tail of site.
func (a *Archive) GetTail(site core.SiteID) Tail { return Tail{a.store, uint32(site)} }

// PutObject succeeds without a change if key exists.
func (t Tail) PutObject(ctx context.Context, key string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	_, err := volumeclient.CallArchiveStore(ctx, t.store.volumes, "", pb.ArchiveStoreClient.PutArchiveObject, &pb.ArchiveObject{Site: t.site, Key: key, Data: data})
	if core.GetKind(err) == core.KindConflict { // A concurrent upload, which may still fail, also causes it.
		_, err = t.GetObjects(ctx, []string{key})
	}
	return err
}

// GetObjects downloads all of keys at once.
func (t Tail) GetObjects(ctx context.Context, keys []string) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	objects := make([][]byte, len(keys))
	var downloads errgroup.Group
	for index, key := range keys {
		downloads.Go(func() error {
			object, err := volumeclient.CallArchiveStore(ctx, t.store.volumes, "", pb.ArchiveStoreClient.GetArchiveObject, &pb.ArchiveObject{Site: t.site, Key: key})
			objects[index] = object.GetData()
			return err
		})
	}
	return objects, downloads.Wait()
}

// ListObjects returns, in ascending order, up to limit keys that have prefix and follow afterKey.
func (t Tail) ListObjects(ctx context.Context, prefix, afterKey string, limit int) (keys []string, _ error) {
	objects, err := t.store.listPage(ctx, &pb.ListArchiveObjectsRequest{Site: t.site, Prefix: prefix, AfterKey: afterKey, Limit: uint32(limit)})
	for _, object := range objects {
		keys = append(keys, object.GetKey())
	}
	return keys, err
}

// DeleteObjects requires at least one key.
func (t Tail) DeleteObjects(ctx context.Context, keys []string) error {
	objects := make([]*pb.ArchiveObject, len(keys))
	for index, key := range keys {
		objects[index] = &pb.ArchiveObject{Site: t.site, Key: key}
	}
	return t.store.deleteObjects(ctx, objects)
}
