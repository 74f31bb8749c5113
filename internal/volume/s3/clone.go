package s3

import (
	"cmp"
	"context"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// CloneChunk copies the object of source to that of clone inside the bucket, with the lease and site of info.
// It succeeds only if the copy can be read, and fails with KindCorrupt if its CRC32C is not that of the
// source's upload. isVerified is false if the service reports none. Like PutChunk, it leaves an existing object as it is; it
// looks for one first, because not every provider honors a condition on the destination of a copy.
func (b *Bucket) CloneChunk(ctx context.Context, source, clone *pb.Chunk, info ObjectInfo) (isVerified bool, err error) {
	key := GetObjectKey(clone)
	var sourceCheck errgroup.Group
	sourceCheck.Go(func() error {
		sourceInfo, err := b.GetChunkInfo(ctx, GetObjectKey(source))
		if err != nil {
			return err
		}
		info.Table, info.crc32c = sourceInfo.Table, sourceInfo.crc32c
		return info.Table.Verify(int(clone.GetLength()), clone.GetChecksum())
	})
	_, err = b.GetChunkInfo(ctx, key)
	if err := sourceCheck.Wait(); err != nil {
		return false, err
	}
	if core.GetKind(err) == core.KindChunkMissing {
		headers := info.encodeMetadata()
		headers["X-Amz-Metadata-Directive"] = "REPLACE"
		if info.crc32c != "" {
			headers["X-Amz-Checksum-Algorithm"] = minio.ChecksumCRC32C.String()
		}
		err = b.sendRequest(ctx, operationCopy, key.String(), func() error {
			_, err := b.client.CopyObject(ctx, b.name, GetObjectKey(source).String(), b.name, key.String(), headers, minio.CopySrcOptions{}, minio.PutObjectOptions{})
			return err
		})
	}
	if err != nil {
		return false, err
	}
	return b.checkClone(ctx, clone, info.crc32c)
}

func (b *Bucket) checkClone(ctx context.Context, clone *pb.Chunk, expectedCRC32C string) (isVerified bool, err error) {
	var readCheck errgroup.Group
	readCheck.Go(func() error { return b.CheckChunk(ctx, clone) }) // S3 may report a failed copy with status 200.
	info, err := b.GetChunkInfo(ctx, GetObjectKey(clone))
	if err := cmp.Or(readCheck.Wait(), err); err != nil || info.crc32c == "" || expectedCRC32C == "" {
		return false, err
	}
	if info.crc32c != expectedCRC32C {
		return false, core.Errorf(core.KindCorrupt, "object %v has CRC32C %s, expected %s: its source is corrupt", GetObjectKey(clone), info.crc32c, expectedCRC32C)
	}
	return true, nil
}
