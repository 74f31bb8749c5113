package s3

import (
	"context"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// CloneChunk copies the object of source to that of clone inside the bucket, with the lease and site of info.
// It succeeds only if the copy can be read. Like PutChunk, it leaves an existing object as it is; it
// looks for one first, because not every provider honors a condition on the destination of a copy.
func (b *Bucket) CloneChunk(ctx context.Context, source, clone *pb.Chunk, info ObjectInfo) error {
	key := GetObjectKey(clone)
	var sourceCheck errgroup.Group
	sourceCheck.Go(func() error {
		sourceInfo, err := b.GetChunkInfo(ctx, GetObjectKey(source))
		if err != nil {
			return err
		}
		info.Table = sourceInfo.Table
		return info.Table.Verify(int(clone.GetLength()), clone.GetChecksum())
	})
	_, err := b.GetChunkInfo(ctx, key)
	if err := sourceCheck.Wait(); err != nil {
		return err
	}
	if core.GetKind(err) == core.KindChunkMissing {
		headers := info.encodeMetadata()
		headers["X-Amz-Metadata-Directive"] = "REPLACE"
		err = b.sendRequest(ctx, operationCopy, key.String(), func() error {
			_, err := b.client.CopyObject(ctx, b.name, GetObjectKey(source).String(), b.name, key.String(), headers, minio.CopySrcOptions{}, minio.PutObjectOptions{})
			return err
		})
	}
	if err != nil {
		return err
	}
	return b.CheckChunk(ctx, clone) // S3 may report a failed copy with status 200.
}
