package s3

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strconv"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// An object is the plain bytes of one chunk. Its checksum table is in the user
// metadata (684 of the 2,048 bytes that S3 allows), so one request returns a
// verifiable range. The key's prefix is the format version.
const (
	keyPrefix     = "chunks-v2/"
	metadataTable = "X-Amz-Meta-Checksum-Table"
	metadataLease = "X-Amz-Meta-Lease"
	metadataSite  = "X-Amz-Meta-Site"
)

// ObjectKey names one copy of a chunk in the bucket.
type ObjectKey struct {
	ID         core.ChunkID
	Generation uint32
}

func (k ObjectKey) String() string {
	return fmt.Sprintf("%s%02x/%s.%d", keyPrefix, k.ID.GetShard(), k.ID, k.Generation)
}

func parseObjectKey(name string) (key ObjectKey, ok bool) {
	var shard, id []byte
	_, err := fmt.Sscanf(name, keyPrefix+"%x/%x.%d", &shard, &id, &key.Generation)
	copy(key.ID[:], id)
	return key, err == nil && key.String() == name
}

// GetObjectKey returns the key of the copy that chunk lists. chunk must have a valid ID.
func GetObjectKey(chunk *pb.Chunk) ObjectKey {
	return ObjectKey{ID: core.ChunkID(chunk.GetId()), Generation: chunk.GetBucketGeneration()}
}

// ObjectInfo is the metadata of an object.
type ObjectInfo struct {
	Table core.ChecksumTable
	Lease core.LeaseID // Zero for a copy of a committed chunk.
	Site  core.SiteID  // The site that wrote the object.
}

// PutChunk stores data, which body must yield; body exists so that the caller can pace
// the upload. An object with a lease never replaces another: its writer is not trusted.
func (b *Bucket) PutChunk(ctx context.Context, key ObjectKey, info ObjectInfo, data []byte, body io.Reader) error {
	options := minio.PutObjectOptions{DisableContentSha256: true, UserMetadata: map[string]string{
		metadataTable:              base64.StdEncoding.EncodeToString(info.Table),
		metadataLease:              strconv.FormatUint(uint64(info.Lease), 10),
		metadataSite:               strconv.FormatUint(uint64(info.Site), 10),
		minio.ChecksumCRC32C.Key(): minio.ChecksumCRC32C.ChecksumBytes(data).Encoded(),
	}}
	if info.Lease != 0 {
		options.SetMatchETagExcept("*")
	}
	_, err := b.client.PutObject(ctx, b.name, key.String(), body, int64(len(data)), "", "", options)
	if minio.ToErrorResponse(err).StatusCode != http.StatusPreconditionFailed {
		return b.convertError(err)
	}
	existing, err := b.GetChunkInfo(ctx, key)
	if err == nil && existing.Table.Verify(len(data), info.Table.Digest()) != nil {
		return core.Errorf(core.KindExists, "chunk %v is already in the bucket with different content", key.ID)
	}
	return err
}

// GetChunkInfo returns the metadata of an object, or fails with KindChunkMissing.
func (b *Bucket) GetChunkInfo(ctx context.Context, key ObjectKey) (ObjectInfo, error) {
	object, err := b.client.StatObject(ctx, b.name, key.String(), minio.StatObjectOptions{})
	if err != nil {
		return ObjectInfo{}, b.convertError(err)
	}
	return decodeObjectInfo(key, object.Metadata)
}

func decodeObjectInfo(key ObjectKey, header http.Header) (ObjectInfo, error) {
	table, tableErr := base64.StdEncoding.DecodeString(header.Get(metadataTable))
	lease, leaseErr := strconv.ParseUint(header.Get(metadataLease), 10, 64)
	site, siteErr := strconv.ParseUint(header.Get(metadataSite), 10, 32)
	if err := errors.Join(tableErr, leaseErr, siteErr); err != nil {
		return ObjectInfo{}, core.Errorf(core.KindCorrupt, "metadata of object %v: %w", key, err)
	}
	return ObjectInfo{Table: table, Lease: core.LeaseID(lease), Site: core.SiteID(site)}, nil
}

// ReadChunk returns a verified, non-empty run of whole blocks of chunk.
func (b *Bucket) ReadChunk(ctx context.Context, chunk *pb.Chunk, offset, length int) (core.Blocks, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(int64(offset), int64(offset+length-1)); err != nil {
		return core.Blocks{}, err
	}
	key := GetObjectKey(chunk)
	body, _, header, err := b.client.GetObject(ctx, b.name, key.String(), options)
	if err != nil {
		return core.Blocks{}, b.convertError(err)
	}
	defer body.Close()
	info, err := decodeObjectInfo(key, header)
	if err != nil {
		return core.Blocks{}, err
	}
	blocks := core.Blocks{Table: info.Table, Data: make([]byte, length)}
	if _, err := io.ReadFull(body, blocks.Data); err != nil {
		return core.Blocks{}, b.convertError(err)
	}
	return blocks, blocks.Verify(chunk, offset, length)
}

// DeleteChunks removes objects. Absent ones are skipped.
func (b *Bucket) DeleteChunks(ctx context.Context, keys []ObjectKey) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(MaxConcurrentRequests)
	for _, key := range keys {
		requests.Go(func() error {
			return b.convertError(b.client.RemoveObject(ctx, b.name, key.String(), minio.RemoveObjectOptions{}))
		})
	}
	return requests.Wait()
}

// ListChunks yields the chunks of one shard, holding one page in memory.
// An error ends the sequence.
func (b *Bucket) ListChunks(ctx context.Context, shard byte) iter.Seq2[ObjectKey, error] {
	return func(yield func(ObjectKey, error) bool) {
		options := minio.ListObjectsOptions{Prefix: fmt.Sprintf("%s%02x/", keyPrefix, shard), Recursive: true}
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				yield(ObjectKey{}, b.convertError(object.Err))
				return
			}
			if key, ok := parseObjectKey(object.Key); ok && !yield(key, nil) {
				return
			}
		}
	}
}
