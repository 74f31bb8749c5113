package fsclient

import (
	"context"
	"log/slog"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/readahead"
	"github.com/tallowmere/shotfs/internal/fsclient/sequence"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// minPreloadCount restricts the preloading of entries, which costs the leader memory, to long scans of small files.
const minPreloadCount = 32

func (c *Client) newReadAheadFetcher() *readahead.Fetcher {
	return readahead.NewFetcher(c.lifetime, readahead.Options{
		Cluster: c.options.Endpoint.Config(), Site: c.options.Site, MemoryCacheSize: c.options.MemoryCacheSize,
		Namespace: readAheadAdapter{c}, Delegations: readAheadAdapter{c}, Cache: c.cache, Volumes: c.volumes,
	})
}

// FetchFilesToSite is described in package readahead.
func (c *Client) FetchFilesToSite(ctx context.Context, directory core.InodeID, names []string, onSlowFetch func()) {
	c.readAhead.FetchFilesToSite(ctx, directory, names, onSlowFetch)
}

// DeclineReadAround is described in package readahead. It is false for a file that is writable or uncached.
func (f *File) DeclineReadAround(offset, length int64, isPageFault func() bool) bool {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.isClosed || f.options.Write || f.options.Uncached || f.base == nil {
		return false
	}
	return f.readAhead.DeclineReadAround(f.base.toReadAheadFile(), offset, length, isPageFault)
}

func (e *Entry) toReadAheadFile() readahead.File {
	return readahead.File{Link: core.Link(e.Link), Inode: e.Inode, Allowed: e.allowed, Index: e.index}
}

func convertReadAheadFile(file readahead.File) *Entry {
	return &Entry{Link: Link(file.Link), Inode: file.Inode, allowed: file.Allowed, index: file.Index}
}

// readAheadAdapter implements readahead.Namespace and readahead.Delegations.
type readAheadAdapter struct{ client *Client }

func (a readAheadAdapter) ListNames(ctx context.Context, directory core.InodeID, afterName string, limit int) (names []string, err error) {
	entries, _, err := a.client.List(ctx, directory, afterName, limit, false)
	for _, entry := range entries {
		names = append(names, string(entry.GetName()))
	}
	return names, err
}

func (a readAheadAdapter) ListDirectory(ctx context.Context, directory core.InodeID) (listing sequence.Listing, err error) {
	answers, _, err := a.client.meta.Query(ctx, metaclient.NewInodeQuery(directory), newListQuery(directory, "", core.MaxQueryCount, true))
	if err != nil {
		return listing, err
	}
	listing.Parent = core.InodeID(answers[0].GetInode().GetParent())
	for _, entry := range answers[1].GetEntries() {
		if inode := entry.GetInode(); core.IsDirectory(inode) {
			listing.Subdirectories = append(listing.Subdirectories, core.InodeID(inode.GetId()))
		} else if inode.GetType() == pb.FileType_FILE_TYPE_REGULAR {
			listing.Files = append(listing.Files, sequence.File{Name: string(entry.GetName()), Size: int64(inode.GetVersion().GetSize())})
		}
	}
	return listing, nil
}

func (a readAheadAdapter) LookUpFiles(ctx context.Context, directory core.InodeID, names []string) (files []readahead.File, versionIDs []uint64, err error) {
	queries := make([]*pb.Query, len(names))
	for position, name := range names {
		queries[position] = Link{directory, name}.newLookupQuery()
	}
	answers, index, err := a.client.meta.Query(ctx, queries...)
	files = make([]readahead.File, 0, len(answers))
	for position, answer := range answers {
		versionIDs = append(versionIDs, answer.GetInode().GetVersion().GetId())
		if entry, err := decodeEntry(Link{directory, names[position]}, answer, index); err == nil && a.client.checkResidency(entry.allowed, "") == nil {
			files = append(files, entry.toReadAheadFile())
		}
	}
	return files, versionIDs, err
}

func (a readAheadAdapter) RecheckResidency(ctx context.Context, file readahead.File) error {
	return a.client.recheckResidency(ctx, convertReadAheadFile(file))
}

func (readAheadAdapter) IsIdle(inode *pb.Inode) bool { return IsIdle(inode) }

func (a readAheadAdapter) PreloadEntries(ctx context.Context, files []readahead.File) {
	if a.client.entries == nil || len(files) < minPreloadCount {
		return
	}
	var preloaded []*Entry
	for _, file := range files {
		if isCacheable(file.Inode) {
			preloaded = append(preloaded, convertReadAheadFile(file))
		}
	}
	if len(preloaded) >= minPreloadCount {
		go a.client.entries.preloadEntries(ctx, preloaded)
	}
}

// logPreloadError only logs: the lookup that needs the entry queries it again and reports its own error.
func logPreloadError(err error) {
	if err != nil {
		slog.Debug("preloading of entries failed", "error", err)
	}
}
