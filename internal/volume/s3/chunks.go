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
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// An object is the plain bytes of one chunk. Its checksum table is in the user
// metadata (684 of the 2,048 bytes that S3 allows), so one request returns a
// verifiable range. The key's prefix is the format version.
const (
	keyPrefix      = "chunks-v2/"
	metadataTable  = "X-Amz-Meta-Checksum-Table"
	metadataLease  = "X-Amz-Meta-Lease"
	metadataSite   = "X-Amz-Meta-Site"
	metadataCRC32C = "X-Amz-Meta-Upload-Crc32c"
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

	crc32c string // What the service computed when it stored the object. Empty if it reports none.
	// uploadCRC32C is that of the bytes that Table describes. Empty in the objects of earlier releases.
	uploadCRC32C string
}

func (i ObjectInfo) encodeMetadata() map[string]string {
	metadata := map[string]string{
		metadataTable: base64.StdEncoding.EncodeToString(i.Table),
		metadataLease: strconv.FormatUint(uint64(i.Lease), 10),
		metadataSite:  strconv.FormatUint(uint64(i.Site), 10),
	}
	if i.uploadCRC32C != "" {
		metadata[metadataCRC32C] = i.uploadCRC32C
	}
	return metadata
}

// PutChunk stores a chunk. An object with a lease never replaces another: its writer is not trusted.
func (b *Bucket) PutChunk(ctx context.Context, key ObjectKey, info ObjectInfo, upload Upload) error {
	info.uploadCRC32C = computeCRC32C(upload.Data)
	upload.metadata, upload.storageClass, upload.crc32c = info.encodeMetadata(), b.storageClass, info.uploadCRC32C
	condition := Unconditional
	if info.Lease != 0 {
		condition = IfAbsent
	}
	if _, err := b.UploadObject(ctx, key.String(), upload, condition); core.GetKind(err) != core.KindConflict {
		return err
	}
	existing, err := b.GetChunkInfo(ctx, key)
	if err == nil && existing.Table.Verify(len(upload.Data), info.Table.Digest()) != nil {
		return core.Errorf(core.KindExists, "chunk %v is already in the bucket with different content", key.ID)
	}
	return err
}

// GetChunkInfo returns the metadata of an object, or fails with KindChunkMissing.
// It also succeeds for an object whose content cannot be read.
func (b *Bucket) GetChunkInfo(ctx context.Context, key ObjectKey) (ObjectInfo, error) {
	var object minio.ObjectInfo
	err := b.sendRequest(ctx, operationHead, key.String(), func() (err error) {
		object, err = b.client.StatObject(ctx, b.name, key.String(), minio.StatObjectOptions{Checksum: true})
		return err
	})
	if err != nil {
		return ObjectInfo{}, err
	}
	info, err := decodeObjectInfo(key, object.Metadata)
	info.crc32c = object.ChecksumCRC32C
	return info, err
}

// CheckChunk succeeds if the bucket has a copy of chunk that can be read. It downloads
// the last byte, because HEAD also succeeds for an archived or truncated object.
func (b *Bucket) CheckChunk(ctx context.Context, chunk *pb.Chunk) error {
	blocks, err := b.readRange(ctx, GetObjectKey(chunk), int(chunk.GetLength())-1, 1)
	if err != nil {
		return err
	}
	return blocks.Table.Verify(int(chunk.GetLength()), chunk.GetChecksum())
}

// CheckStoredChecksum fails if the CRC32C that the service keeps for the object of chunk is not that of the upload.
// It succeeds if either is unknown, and downloads nothing.
func (b *Bucket) CheckStoredChecksum(ctx context.Context, chunk *pb.Chunk) error {
	info, err := b.GetChunkInfo(ctx, GetObjectKey(chunk))
	if err == nil && info.crc32c != "" && info.uploadCRC32C != "" && info.crc32c != info.uploadCRC32C {
		return core.Errorf(core.KindCorrupt, "object %v has CRC32C %s, expected %s", GetObjectKey(chunk), info.crc32c, info.uploadCRC32C)
	}
	return err
}

func decodeObjectInfo(key ObjectKey, header http.Header) (ObjectInfo, error) {
	table, tableErr := base64.StdEncoding.DecodeString(header.Get(metadataTable))
	lease, leaseErr := strconv.ParseUint(header.Get(metadataLease), 10, 64)
	site, siteErr := strconv.ParseUint(header.Get(metadataSite), 10, 32)
	if err := errors.Join(tableErr, leaseErr, siteErr); err != nil {
		return ObjectInfo{}, core.Errorf(core.KindCorrupt, "metadata of object %v: %w", key, err)
	}
	return ObjectInfo{Table: table, Lease: core.LeaseID(lease), Site: core.SiteID(site), uploadCRC32C: header.Get(metadataCRC32C)}, nil
}

// ReadChunk returns a verified, non-empty run of whole blocks of chunk.
func (b *Bucket) ReadChunk(ctx context.Context, chunk *pb.Chunk, offset, length int) (core.Blocks, error) {
	blocks, err := b.readRange(ctx, GetObjectKey(chunk), offset, length)
	if err != nil {
		return core.Blocks{}, err
	}
	return blocks, blocks.Verify(chunk, offset, length)
}

func (b *Bucket) readRange(ctx context.Context, key ObjectKey, offset, length int) (core.Blocks, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(int64(offset), int64(offset+length-1)); err != nil {
		return core.Blocks{}, err
	}
	data := make([]byte, length)
	var metadata http.Header
	err := b.sendRequest(ctx, operationGet, key.String(), func() error {
		body, _, header, err := b.client.GetObject(ctx, b.name, key.String(), options)
		if err != nil {
			return err
		}
		defer body.Close()
		metadata = header
		_, err = io.ReadFull(&rateSampler{body: body, slowDownloads: &b.slowDownloads, startTime: time.Now()}, data)
		return err
	})
	if err != nil {
		return core.Blocks{}, err
	}
	info, err := decodeObjectInfo(key, metadata)
	return core.Blocks{Table: info.Table, Data: data}, err
}

// DeleteChunks is DeleteObjects for chunks.
func (b *Bucket) DeleteChunks(ctx context.Context, keys []ObjectKey) error {
	names := make([]string, len(keys))
	for index, key := range keys {
		names[index] = key.String()
	}
	return b.DeleteObjects(ctx, names)
}

// ShardCount is the number of values of core.ChunkID.GetShard.
const ShardCount = 256

// ListChunks yields the chunks of the shards from firstShard up to but excluding endShard,
// including those that a delete marker hides. It holds one page in memory. An error ends the sequence.
func (b *Bucket) ListChunks(ctx context.Context, firstShard, endShard int) iter.Seq2[ObjectKey, error] {
	return b.ListChunksAfter(ctx, firstShard, endShard, nil)
}

// ListChunksAfter is ListChunks that continues a listing after one of its keys, unless that is nil.
func (b *Bucket) ListChunksAfter(ctx context.Context, firstShard, endShard int, after *ObjectKey) iter.Seq2[ObjectKey, error] {
	options := minio.ListObjectsOptions{Prefix: keyPrefix, StartAfter: fmt.Sprintf("%s%02x", keyPrefix, firstShard), WithVersions: true}
	if after != nil {
		options.StartAfter = after.String()
	}
	return func(yield func(ObjectKey, error) bool) {
		var previousName string
		for version, err := range b.listEntries(ctx, options) {
			if err != nil {
				yield(ObjectKey{}, err)
				return
			}
			key, ok := parseObjectKey(version.Key)
			if ok && version.Key != previousName && (int(key.ID.GetShard()) >= endShard || !yield(key, nil)) {
				return
			}
			previousName = version.Key
		}
	}
}
