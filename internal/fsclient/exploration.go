package fsclient

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
	"github.com/tallowmere/shotfs/internal/fsclient/sequence"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// minRemoteReadDuration tells a fetch over the WAN from a hit in the site's cache.
const minRemoteReadDuration = 25 * time.Millisecond

// exploreAroundFile reports to the explorer that most of a file is being read.
func (c *Client) exploreAroundFile(entry *Entry) {
	file := sequence.File{Name: entry.Link.Name, Size: int64(entry.Inode.GetVersion().GetSize())}
	// The neighbors of a new file are new too, and their delivery is up to the rules.
	if entry.Link.Parent == 0 || !IsIdle(entry.Inode) || !sequence.IsExplorable(file) {
		return
	}
	c.getExplorer().RecordRead(entry.Link.Parent, file)
	for _, byteRange := range listChunkRanges(entry, pattern.Range{Start: file.Size - 1, End: file.Size}) {
		if c.isAtSite(byteRange.Chunk) {
			return
		}
		go func() {
			timer := time.AfterFunc(minRemoteReadDuration, func() { c.getExplorer().RecordSlowRead(entry.Link.Parent, file) })
			defer timer.Stop()
			logFetchError(c.cache.Preload(c.lifetime, byteRange))
		}()
	}
}

func (c *Client) getExplorer() *sequence.Explorer {
	c.sequences.mutex.Lock()
	defer c.sequences.mutex.Unlock()
	if c.sequences.explorer == nil {
		c.sequences.explorer = sequence.NewExplorer(treeFetcher{c})
	}
	return c.sequences.explorer
}

// treeFetcher implements sequence.Tree.
type treeFetcher struct{ client *Client }

// ListDirectory implements sequence.Tree.
func (t treeFetcher) ListDirectory(directory core.InodeID) (listing sequence.Listing) {
	answers, _, err := t.client.meta.Query(t.client.lifetime, metaclient.NewInodeQuery(directory), newListQuery(directory, "", core.MaxQueryCount, true))
	if err != nil {
		logFetchError(err)
		return listing
	}
	listing.Parent = core.InodeID(answers[0].GetInode().GetParent())
	for _, entry := range answers[1].GetEntries() {
		if inode := entry.GetInode(); core.IsDirectory(inode) {
			listing.Subdirectories = append(listing.Subdirectories, core.InodeID(inode.GetId()))
		} else if inode.GetType() == pb.FileType_FILE_TYPE_REGULAR {
			listing.Files = append(listing.Files, sequence.File{Name: string(entry.GetName()), Size: int64(inode.GetVersion().GetSize())})
		}
	}
	return listing
}

// FetchFiles implements sequence.Tree.
func (t treeFetcher) FetchFiles(directory core.InodeID, names []string) {
	directoryFetcher{t.client, directory}.FetchFiles(t.client.lifetime, sequence.FetchRequest{Names: names})
}
