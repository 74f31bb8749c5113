package s3

import (
	"context"
	"slices"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
)

// DeleteObjects removes objects with all their versions. Absent ones are skipped.
func (b *Bucket) DeleteObjects(ctx context.Context, keys []string) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(MaxConcurrentRequests)
	for _, key := range keys {
		requests.Go(func() error { return b.deleteObject(ctx, key) })
	}
	return requests.Wait()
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
