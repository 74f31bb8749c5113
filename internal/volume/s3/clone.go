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
		info.Table, info.crc32c, info.uploadCRC32C = sourceInfo.Table, sourceInfo.crc32c, sourceInfo.uploadCRC32C
		return info.Table.Verify(int(clone.GetLength()), clone.GetChecksum())
	})
	_, err = b.GetChunkInfo(ctx, key)
	if err := sourceCheck.Wait(); err != nil {
		return false, err
	}
	if core.GetKind(err) == core.KindChunkMissing {
		_, err = b.copyObject(ctx, GetObjectKey(source), key, info, b.storageClass)
	}
	if err != nil {
		return false, err
	}
	return b.checkClone(ctx, clone, info.crc32c)
}

// copyObject has the service compute the CRC32C of the copy, if info has one. mayBeDelayed reports
// an attempt that failed without a refusal, so that the service may still execute it.
func (b *Bucket) copyObject(ctx context.Context, source, destination ObjectKey, info ObjectInfo, storageClass string) (mayBeDelayed bool, err error) {
	headers := info.encodeMetadata()
	headers["X-Amz-Metadata-Directive"] = "REPLACE"
	if storageClass != "" {
		headers["X-Amz-Storage-Class"] = storageClass
	}
	if info.crc32c != "" {
		headers["X-Amz-Checksum-Algorithm"] = minio.ChecksumCRC32C.String()
	}
	err = b.sendRequest(ctx, operationCopy, destination.String(), func() error {
		_, err := b.client.CopyObject(ctx, b.name, source.String(), b.name, destination.String(), headers, minio.CopySrcOptions{}, minio.PutObjectOptions{})
		mayBeDelayed = mayBeDelayed || err != nil && (ctx.Err() != nil || core.GetKind(b.convertError(operationCopy, err)) == core.KindUnavailable)
		return err
	})
	return mayBeDelayed, err
}

// VerifyChunk fails if a temporary copy of the object of chunk lacks the CRC32C of its upload: S3 computes a checksum
// only for a new object. Without isVerified, only a download can tell. The sweeps of site collect a copy that remains.
// progress advances with each request that contributes to the verification.
func (b *Bucket) VerifyChunk(ctx context.Context, chunk *pb.Chunk, site core.SiteID, progress *core.Progress) (isVerified bool, err error) {
	if b.refusesDeletion.Load() {
		return false, nil
	}
	info, err := b.GetChunkInfo(ctx, GetObjectKey(chunk))
	if err != nil || info.crc32c == "" || info.Table.Verify(int(chunk.GetLength()), chunk.GetChecksum()) != nil {
		return false, nil
	}
	progress.Record()
	temporaryKey := ObjectKey{ID: core.NewChunkID()}
	temporary := TemporaryCopy{GetObjectKey(chunk), temporaryKey}
	b.temporaryCopies.Store(temporary, nil)
	info.Lease, info.Site = 0, site
	mayBeDelayed, err := b.copyObject(ctx, temporary.Source, temporaryKey, info, "") // Other classes charge for a minimum duration.
	defer b.deleteTemporaryCopy(ctx, temporary, mayBeDelayed)
	if err != nil {
		return false, nil
	}
	progress.Record()
	copied, err := b.GetChunkInfo(ctx, temporaryKey)
	if isVerified = err == nil && copied.crc32c != ""; isVerified && copied.crc32c != info.crc32c {
		return false, core.Errorf(core.KindCorrupt, "object %v has CRC32C %s, expected %s", GetObjectKey(chunk), copied.crc32c, info.crc32c)
	}
	if isVerified {
		progress.Record() // The deletion follows.
	}
	return isVerified, nil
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
