package s3

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/proto/pb"
)

// SampleChunks describes the first count chunks of the bucket. One whose metadata cannot be read has no lease.
func (b *Bucket) SampleChunks(ctx context.Context, count int) (sample []*pb.ChunkStamp, err error) {
	var requests errgroup.Group
	requests.SetLimit(MaxConcurrentRequests)
	for object, listErr := range b.ListObjects(ctx, keyPrefix) {
		err = listErr
		if err != nil || len(sample) == count {
			break
		}
		if key, ok := parseObjectKey(object.Key); ok {
			stamp := &pb.ChunkStamp{Id: key.ID[:], Generation: key.Generation}
			sample = append(sample, stamp)
			requests.Go(func() error {
				info, _ := b.GetChunkInfo(ctx, key)
				stamp.Lease = uint64(info.Lease)
				return ctx.Err()
			})
		}
	}
	return sample, cmp.Or(err, requests.Wait())
}
