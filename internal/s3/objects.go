package s3

import (
	"bytes"
	"context"
	"io"
	"iter"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tallowmere/shotfs/internal/core"
)

// Condition is what PutObject requires of the key's current object: one of the
// constants, or the entity tag that GetObject or PutObject returned for it.
type Condition string

// The conditions that are not entity tags.
const (
	Unconditional Condition = ""
	IfAbsent      Condition = "*"
)

// GetObject returns a whole object, and the condition that it is still the current one.
// For an absent key it returns IfAbsent and an error of KindChunkMissing.
func (b *Bucket) GetObject(ctx context.Context, key string) (data []byte, ifUnchanged Condition, err error) {
	body, object, _, err := b.client.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
	if err != nil {
		return nil, IfAbsent, b.convertError(err)
	}
	defer body.Close()
	data, err = io.ReadAll(body)
	return data, Condition(object.ETag), b.convertError(err)
}

// PutObject stores data, and returns the condition that it is still the key's current object. It
// fails with KindConflict if condition is false. After any other error the object may have been stored.
func (b *Bucket) PutObject(ctx context.Context, key string, data []byte, condition Condition) (ifUnchanged Condition, err error) {
	options := minio.PutObjectOptions{DisableContentSha256: true, UserMetadata: map[string]string{
		minio.ChecksumCRC32C.Key(): minio.ChecksumCRC32C.ChecksumBytes(data).Encoded(),
	}}
	if condition == IfAbsent {
		options.SetMatchETagExcept("*")
	} else if condition != Unconditional {
		options.SetMatchETag(string(condition))
	}
	object, err := b.client.PutObject(ctx, b.name, key, bytes.NewReader(data), int64(len(data)), "", "", options)
	if response := minio.ToErrorResponse(err); response.StatusCode == http.StatusPreconditionFailed || response.Code == minio.NoSuchKey {
		return "", core.Errorf(core.KindConflict, "bucket %q: object %s was changed by another writer", b.name, key)
	}
	return Condition(object.ETag), b.convertError(err)
}

// ListedObject is an entry of a listing.
type ListedObject struct {
	Key          string
	Size         int64
	ModifiedTime time.Time
}

// ListObjects yields, in key order, the objects whose keys start with prefix. It holds one
// page in memory. An error ends the sequence.
func (b *Bucket) ListObjects(ctx context.Context, prefix string) iter.Seq2[ListedObject, error] {
	return func(yield func(ListedObject, error) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
			if !yield(ListedObject{object.Key, object.Size, object.LastModified}, b.convertError(object.Err)) || object.Err != nil {
				return
			}
		}
	}
}
