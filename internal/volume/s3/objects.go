package s3

import (
	"bytes"
	"context"
	"io"
	"maps"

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
	ifUnchanged = IfAbsent
	err = b.sendRequest(ctx, operationGet, key, func() error {
		body, object, _, err := b.client.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		ifUnchanged = Condition(object.ETag)
		data, err = io.ReadAll(body)
		return err
	})
	return data, ifUnchanged, err
}

// PutObject stores data, and returns the condition that it is still the key's current object. It fails
// with KindConflict if condition is false, also if that is due to an earlier attempt of this call.
func (b *Bucket) PutObject(ctx context.Context, key string, data []byte, condition Condition) (ifUnchanged Condition, err error) {
	return b.UploadObject(ctx, key, Upload{Data: data}, condition)
}

// Upload is the content of an object.
type Upload struct {
	Data []byte
	// NewBody, if set, returns a reader of Data for each attempt, so that the caller can pace it.
	NewBody func() io.Reader

	metadata     map[string]string
	storageClass string
	crc32c       string // Of Data, if it is known.
}

func computeCRC32C(data []byte) string { return minio.ChecksumCRC32C.ChecksumBytes(data).Encoded() }

// UploadObject is PutObject for an Upload.
func (b *Bucket) UploadObject(ctx context.Context, key string, upload Upload, condition Condition) (ifUnchanged Condition, err error) {
	if upload.crc32c == "" {
		upload.crc32c = computeCRC32C(upload.Data)
	}
	options := minio.PutObjectOptions{
		DisableContentSha256: true, StorageClass: upload.storageClass, UserMetadata: map[string]string{minio.ChecksumCRC32C.Key(): upload.crc32c},
	}
	maps.Copy(options.UserMetadata, upload.metadata)
	if condition == IfAbsent {
		options.SetMatchETagExcept("*")
	} else if condition != Unconditional {
		options.SetMatchETag(string(condition))
	}
	err = b.sendRequest(ctx, operationPut, key, func() error {
		var body io.Reader = bytes.NewReader(upload.Data)
		if upload.NewBody != nil {
			body = upload.NewBody()
		}
		object, err := b.client.PutObject(ctx, b.name, key, body, int64(len(upload.Data)), "", "", options)
		ifUnchanged = Condition(object.ETag)
		return err
	})
	if core.GetKind(err) != core.KindChunkMissing {
		return ifUnchanged, err
	}
	if condition == IfAbsent || condition == Unconditional { // Callers take a conflict of these for a stored object.
		return ifUnchanged, core.Errorf(core.KindUnavailable, "object %s was not stored: %w", key, err)
	}
	return ifUnchanged, core.Errorf(core.KindConflict, "object %s was deleted: %w", key, err)
}
