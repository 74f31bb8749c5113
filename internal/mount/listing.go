package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The kernel holds the directory's lock during a READDIR, which delays every create there. The first
// page must come from a barrier inside that request, because a descriptor may have been opened long
// before. The others load in the background, while the application reads or waits for the lock.

const (
	listPageSize = 1024
	// maxUnreadPageCount bounds how far an open directory loads ahead.
	maxUnreadPageCount = 8
)

// listing stores directory entries in 16 bytes each, and their names.
type listing struct {
	entries []listingEntry
	names   []byte
}

type listingEntry struct {
	inode         uint64
	mode, nameEnd uint32
}

func (l *listing) addEntries(entries []*pb.DirectoryEntry) {
	for _, entry := range entries {
		l.names = append(l.names, entry.GetName()...)
		l.entries = append(l.entries, listingEntry{entry.GetInode().GetId(), permission.ModeByFileType[entry.GetInode().GetType()], uint32(len(l.names))})
	}
}

func (l *listing) countEntries() uint64 { return uint64(len(l.entries)) }

func (l *listing) getEntry(index uint64) fuse.DirEntry {
	entry, nameStart := l.entries[index], uint32(0)
	if index > 0 {
		nameStart = l.entries[index-1].nameEnd
	}
	return fuse.DirEntry{Name: string(l.names[nameStart:entry.nameEnd]), Ino: entry.inode, Mode: entry.mode}
}

// listingPage is the result of fsclient.Client.List.
type listingPage struct {
	entries []*pb.DirectoryEntry
	hasMore bool
	err     error
}

// pageLoader returns the pages of one listing in order.
type pageLoader struct {
	afterName string           // The last name that it returned.
	pages     chan listingPage // Nil unless the pages after afterName are loading.
	cancel    context.CancelFunc
}

func (p listingPage) getLastName(previousName string) string {
	if len(p.entries) == 0 {
		return previousName
	}
	return string(p.entries[len(p.entries)-1].GetName())
}

func (l *pageLoader) stopLoading() {
	if l.pages != nil {
		l.cancel()
		l.pages = nil
	}
}

func (fs *fileSystem) listPage(ctx context.Context, directory core.InodeID, afterName string) (page listingPage) {
	page.entries, page.hasMore, page.err = fs.client.List(ctx, directory, afterName, listPageSize, false)
	return page
}

// takeNextPage must not follow the last page. It may follow an error.
func (fs *fileSystem) takeNextPage(ctx context.Context, directory core.InodeID, loader *pageLoader) (page listingPage) {
	if loader.pages == nil {
		page = fs.listPage(ctx, directory, loader.afterName)
	} else {
		select {
		case page = <-loader.pages:
		case <-ctx.Done():
			page.err = ctx.Err()
		}
	}
	loader.afterName = page.getLastName(loader.afterName)
	if !page.hasMore {
		loader.stopLoading()
	} else if loader.pages == nil {
		loadContext, cancel := context.WithCancel(fs.ctx)
		loader.pages, loader.cancel = make(chan listingPage, maxUnreadPageCount), cancel
		go fs.loadPages(loadContext, directory, loader.afterName, loader.pages)
	}
	return page
}

func (fs *fileSystem) loadPages(ctx context.Context, directory core.InodeID, afterName string, pages chan<- listingPage) {
	for hasMore := true; hasMore; {
		page := fs.listPage(ctx, directory, afterName)
		afterName, hasMore = page.getLastName(afterName), page.hasMore
		select {
		case pages <- page:
		case <-ctx.Done():
			return
		}
	}
}
