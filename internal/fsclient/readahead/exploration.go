package readahead

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
	"github.com/tallowmere/shotfs/internal/fsclient/sequence"
)

// minRemoteReadDuration tells a fetch over the WAN from a hit in the site's cache.
const minRemoteReadDuration = 25 * time.Millisecond

// exploreAroundFile reports to the explorer that most of a file is being read.
func (f *Fetcher) exploreAroundFile(file File) {
	explored := sequence.File{Name: file.Link.Name, Size: int64(file.Inode.GetVersion().GetSize())}
	// The neighbors of a new file are new too, and their delivery is up to the rules.
	if file.Link.Parent == 0 || !f.options.Delegations.IsIdle(file.Inode) || !sequence.IsExplorable(explored) {
		return
	}
	f.getExplorer().RecordRead(file.Link.Parent, explored)
	for _, byteRange := range file.ListChunkRanges(pattern.Range{Start: explored.Size - 1, End: explored.Size}) {
		if f.isAtSite(byteRange.Chunk) {
			return
		}
		go func() {
			timer := time.AfterFunc(minRemoteReadDuration, func() { f.getExplorer().RecordSlowRead(file.Link.Parent, explored) })
			defer timer.Stop()
			logFetchError(f.options.Cache.Preload(f.lifetime, byteRange))
		}()
	}
}

func (f *Fetcher) getExplorer() *sequence.Explorer {
	f.sequences.mutex.Lock()
	defer f.sequences.mutex.Unlock()
	if f.sequences.explorer == nil {
		f.sequences.explorer = sequence.NewExplorer(treeFetcher{f})
	}
	return f.sequences.explorer
}

// treeFetcher implements sequence.Tree.
type treeFetcher struct{ fetcher *Fetcher }

// ListDirectory implements sequence.Tree.
func (t treeFetcher) ListDirectory(directory core.InodeID) sequence.Listing {
	listing, err := t.fetcher.options.Namespace.ListDirectory(t.fetcher.lifetime, directory)
	logFetchError(err)
	return listing
}

// FetchFiles implements sequence.Tree.
func (t treeFetcher) FetchFiles(directory core.InodeID, names []string) {
	directoryFetcher{t.fetcher, directory}.FetchFiles(t.fetcher.lifetime, sequence.FetchRequest{Names: names})
}
