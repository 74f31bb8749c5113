package s3

import (
	"context"
	"errors"
	"slices"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// deletionBatchSize is the number of keys in one multi-object delete. S3 allows 1,000, but deletes them partly in turn.
	// A page of core.MaxListCount deletions takes exactly two rounds of maxConcurrentBatchDeletions.
	deletionBatchSize = 256
	// maxConcurrentBatchDeletions keeps one call within the 3,500 deletions a second of one S3 partition, at 600 ms a request.
	maxConcurrentBatchDeletions = 8
)

// DeleteObjects removes objects with all their versions. Absent ones are skipped.
func (b *Bucket) DeleteObjects(ctx context.Context, keys []string) error {
	if len(keys) > 2 && !b.httpTransport.isVersioned.Load() {
		// The response to a single deletion shows whether the bucket keeps versions.
		err := b.deleteObject(ctx, keys[0])
		if keys = keys[1:]; err == nil && !b.httpTransport.isVersioned.Load() {
			keys, err = b.deleteInBatches(ctx, keys)
		}
		if err != nil {
			return err
		}
	}
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(MaxConcurrentRequests)
	for _, key := range keys {
		requests.Go(func() error { return b.deleteObject(ctx, key) })
	}
	return requests.Wait()
}

// deleteInBatches returns the keys that multi-object deletes have left, as at a service without them or
// one that answers them with a server error. It fails if the service throttles or does not answer, since more requests would not help.
func (b *Bucket) deleteInBatches(ctx context.Context, keys []string) ([]string, error) {
	batches := slices.Collect(slices.Chunk(keys, deletionBatchSize))
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentBatchDeletions)
	for index := range batches {
		requests.Go(func() error {
			err := b.sendRequest(ctx, operationBatchDelete, batches[index][0], func() (err error) {
				batches[index], err = b.deleteBatch(ctx, batches[index])
				return err
			})
			if response, isAnswered := errors.AsType[minio.ErrorResponse](err); isAnswered && !isThrottled(response) {
				return nil
			}
			return err
		})
	}
	err := requests.Wait()
	return slices.Concat(batches...), err
}

// deleteBatch is one attempt of deleteInBatches. A key counts as deleted only if the response says so, and has no delete marker for it.
func (b *Bucket) deleteBatch(ctx context.Context, keys []string) (remaining []string, transientErr error) {
	objects := make([]minio.ObjectInfo, len(keys))
	for index, key := range keys {
		objects[index].Key = key
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return keys, err
	}
	isDeleted := map[string]bool{}
	for result := range results {
		isDeleted[result.ObjectName] = result.Err == nil && !result.DeleteMarker
		// The error of one key has a code and no status.
		if response := minio.ToErrorResponse(result.Err); result.Err != nil && classifyResponse(response) == core.KindUnavailable &&
			(response.StatusCode != 0 || response.Code == "" || kindByCode[response.Code] == core.KindUnavailable) {
			transientErr = result.Err
		}
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return isDeleted[key] }), transientErr
}

func (b *Bucket) deleteObject(ctx context.Context, key string) error {
	if !b.httpTransport.isVersioned.Load() {
		// A versioned bucket only adds a delete marker, and its response says so.
		if err := b.deleteVersion(ctx, key, ""); err != nil || !b.httpTransport.isVersioned.Load() {
			return err
		}
	}
	return b.deleteVersions(ctx, key, func(minio.ObjectInfo) bool { return true })
}

// DeleteHiddenVersions removes the versions of key that an overwrite or a delete marker hides, and the markers.
func (b *Bucket) DeleteHiddenVersions(ctx context.Context, key string) error {
	if !b.httpTransport.isVersioned.Load() {
		return nil
	}
	return b.deleteVersions(ctx, key, func(version minio.ObjectInfo) bool { return version.IsDeleteMarker || !version.IsLatest })
}

// deleteVersions deletes the latest version last, so that an interruption never exposes an earlier one.
func (b *Bucket) deleteVersions(ctx context.Context, key string, isSelected func(minio.ObjectInfo) bool) error {
	var earlierIDs, latestIDs []string
	for version, err := range b.listEntries(ctx, minio.ListObjectsOptions{Prefix: key, WithVersions: true}) {
		switch {
		case err != nil:
			return err
		case version.Key != key || !isSelected(version):
		case version.IsLatest:
			latestIDs = append(latestIDs, version.VersionID)
		default:
			earlierIDs = append(earlierIDs, version.VersionID)
		}
	}
	for _, versionID := range slices.Concat(earlierIDs, latestIDs) {
		if err := b.deleteVersion(ctx, key, versionID); err != nil {
			return err
		}
	}
	return nil
}

func (b *Bucket) deleteVersion(ctx context.Context, key, versionID string) error {
	err := b.sendRequest(ctx, operationDelete, key, func() error {
		return b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{VersionID: versionID})
	})
	if core.GetKind(err) == core.KindChunkMissing {
		return nil
	}
	return err
}
