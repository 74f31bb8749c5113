package s3

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/minio/minio-go/v7"

	"github.com/tallowmere/shotfs/internal/core"
)

// maxPageSize is the limit of S3.
const maxPageSize = 1000

// ListedObject is an entry of a listing.
type ListedObject struct {
	Key  string
	Size int64
}

// ListObjects yields, in key order, the objects whose keys start with prefix. It holds one
// page in memory. An error ends the sequence.
func (b *Bucket) ListObjects(ctx context.Context, prefix string) iter.Seq2[ListedObject, error] {
	return b.ListObjectsAfter(ctx, prefix, "", maxPageSize)
}

// ListObjectsAfter is ListObjects for the keys above afterKey, with up to pageSize objects per request.
func (b *Bucket) ListObjectsAfter(ctx context.Context, prefix, afterKey string, pageSize int) iter.Seq2[ListedObject, error] {
	return func(yield func(ListedObject, error) bool) {
		for object, err := range b.listEntries(ctx, minio.ListObjectsOptions{Prefix: prefix, StartAfter: afterKey, MaxKeys: min(pageSize, maxPageSize)}) {
			if !yield(ListedObject{object.Key, object.Size}, err) {
				return
			}
		}
	}
}

// listEntries yields the objects or versions that options select. An error ends the sequence.
func (b *Bucket) listEntries(ctx context.Context, options minio.ListObjectsOptions) iter.Seq2[minio.ObjectInfo, error] {
	options.Recursive, options.MaxKeys = true, cmp.Or(options.MaxKeys, maxPageSize)
	return func(yield func(minio.ObjectInfo, error) bool) {
		for hasMore := true; hasMore; {
			var page []minio.ObjectInfo
			err := b.sendRequest(ctx, operationList, options.Prefix, func() (err error) {
				page, hasMore, err = b.readPage(ctx, options)
				if options.WithVersions && isListingRefused(err) && !b.httpTransport.isVersioned.Load() {
					options.WithVersions = false
					page, hasMore, err = b.readPage(ctx, options)
				}
				return err
			})
			if err != nil {
				yield(minio.ObjectInfo{}, err)
				return
			}
			for _, entry := range page {
				options.StartAfter = entry.Key
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// isListingRefused reports whether the service has no versions, or the keys may not list them.
func isListingRefused(err error) bool {
	return err != nil && classifyResponse(minio.ToErrorResponse(err)) == core.KindUnreachable
}

// versionResponseCount is the number of responses that one page of versions is cut from.
const versionResponseCount = 4

// readPage returns the first entries in key order, with all the versions of each of their keys.
// A response may list its delete markers apart from its versions, and the library does not say where one
// ends. The last options.MaxKeys entries may therefore have gaps, and are left to the next page.
func (b *Bucket) readPage(ctx context.Context, options minio.ListObjectsOptions) (page []minio.ObjectInfo, hasMore bool, err error) {
	compareKeys := func(a, b minio.ObjectInfo) int { return cmp.Compare(a.Key, b.Key) }
	for entry := range b.client.ListObjectsIter(ctx, b.name, options) {
		if entry.Err != nil {
			return nil, false, entry.Err
		}
		if entry.IsDeleteMarker {
			b.httpTransport.isVersioned.Store(true)
		}
		page = append(page, entry)
		if !options.WithVersions && len(page) == options.MaxKeys {
			return page, true, nil
		}
		if len(page)%(versionResponseCount*options.MaxKeys) == 0 {
			slices.SortStableFunc(page, compareKeys)
			if end, _ := slices.BinarySearchFunc(page, page[len(page)-options.MaxKeys-1], compareKeys); end > 0 {
				return page[:end], true, nil
			}
		}
	}
	slices.SortStableFunc(page, compareKeys)
	return page, false, ctx.Err() // The library ends a canceled listing as if it were complete.
}
