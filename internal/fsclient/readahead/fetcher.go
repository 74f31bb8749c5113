// Package readahead fetches bytes before they are read: within a file, along a sequence of frames, and in the
// directories around a file. Packages pattern and sequence predict them, and package prefetch paces their transfers.
// It only fills caches of immutable chunks, so it never decides which version a read returns.
package readahead

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/prefetch"
	"github.com/tallowmere/shotfs/internal/fsclient/sequence"
	"github.com/tallowmere/shotfs/proto/pb"
)

var prefetchedFileCount = promauto.NewCounter(prometheus.CounterOpts{
	Name: "shotfs_client_prefetched_files_total", Help: "Files fetched ahead of a reader that follows a sequence.",
})

// Namespace finds the files that a prediction names.
type Namespace interface {
	// ListNames returns, in bytewise order, up to limit names of directory that follow afterName.
	ListNames(ctx context.Context, directory core.InodeID, afterName string, limit int) ([]string, error)
	// ListDirectory returns the parent of directory and the first page of its entries.
	ListDirectory(ctx context.Context, directory core.InodeID) (sequence.Listing, error)
	// LookUpFiles returns the files that exist and may be read at this site, and the version ID of each name.
	LookUpFiles(ctx context.Context, directory core.InodeID, names []string) (files []File, versionIDs []uint64, err error)
	// RecheckResidency fails if a residency rule now excludes file from this site.
	RecheckResidency(ctx context.Context, file File) error
}

// Delegations is the client's cache of lookups.
type Delegations interface {
	// IsIdle reports whether inode has been unchanged for long enough to be delegated.
	IsIdle(inode *pb.Inode) bool
	// PreloadEntries may start to obtain delegations for files, which a reader is about to open.
	PreloadEntries(ctx context.Context, files []File)
}

// Cache is implemented by chunkcache.Cache.
type Cache interface {
	Preload(ctx context.Context, byteRange chunkcache.Range) error
	HasPrefix(byteRange chunkcache.Range) bool
}

// Volumes is implemented by volumeclient.Client.
type Volumes interface {
	PrefetchRange(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet, offset, length int) error
}

// Options configure a Fetcher.
type Options struct {
	Cluster         *config.Cluster
	Site            core.SiteID
	MemoryCacheSize int64 // That of Cache.

	Namespace   Namespace
	Delegations Delegations
	Cache       Cache
	Volumes     Volumes
}

// Fetcher has the read-ahead state that the open files of a client share. It is safe for concurrent use.
type Fetcher struct {
	options    Options
	lifetime   context.Context
	prefetches *prefetch.Queue
	sequences  sequenceTable
	upcoming   upcomingTable
}

// NewFetcher returns a Fetcher whose background work ends with lifetime.
func NewFetcher(lifetime context.Context, options Options) *Fetcher {
	return &Fetcher{options: options, lifetime: lifetime, prefetches: prefetch.NewQueue(options.Cluster, options.Site)}
}

// getMemoryWindow returns how many unread bytes the memory cache can hold without evicting them.
func (f *Fetcher) getMemoryWindow() int64 { return f.options.MemoryCacheSize / 4 }

func (f *Fetcher) isAtSite(chunk *pb.Chunk) bool {
	return core.GetLocations(chunk).Contains(f.options.Site.Location())
}

// fetchToMemory starts loading ranges into the memory cache.
func (f *Fetcher) fetchToMemory(ctx context.Context, ranges []chunkcache.Range) {
	for _, byteRange := range ranges {
		go func() { logFetchError(f.options.Cache.Preload(ctx, byteRange)) }()
	}
}

// fetchToSite queues ranges to be brought over the WAN into the volumes' cache. unopened is their file, or nil if that is open.
func (f *Fetcher) fetchToSite(ctx context.Context, ranges []chunkcache.Range, unopened *File) {
	var transfers []prefetch.Transfer
	for _, r := range ranges {
		if !f.isAtSite(r.Chunk) {
			transfers = append(transfers, prefetch.Transfer{Sources: core.GetLocations(r.Chunk), Length: int64(r.Length), Run: func(ctx context.Context) {
				logFetchError(f.PrefetchRange(ctx, r, unopened))
			}})
		}
	}
	f.prefetches.AddTransfers(ctx, transfers)
}

// PrefetchRange runs one transfer into the volumes' cache. A purge waits only for open files, so a new residency rule may exclude unopened by now.
func (f *Fetcher) PrefetchRange(ctx context.Context, r chunkcache.Range, unopened *File) error {
	if unopened != nil {
		if err := f.options.Namespace.RecheckResidency(ctx, *unopened); err != nil {
			return err
		}
	}
	return f.options.Volumes.PrefetchRange(ctx, r.Chunk, r.Allowed, r.Offset, r.Length)
}

// logFetchError only logs: the read that needs the bytes fetches them again and reports its own error.
func logFetchError(err error) {
	if err != nil {
		slog.Debug("read-ahead failed", "error", err)
	}
}
