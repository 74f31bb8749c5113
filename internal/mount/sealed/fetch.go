package sealed

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/sequence"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A program that loads a release opens hundreds of small files in turn, and each would wait for another site. So the first
// open in each directory tests whether the site has that file. If not, the site fetches the small files of the tree,
// those of that directory first. It fetches a program or library whole, because page faults would read it in small pieces.

const (
	// maxFetchedByteCount and maxFetchedEntryCount bound what a mount fetches, and visits, of one tree's unopened files.
	maxFetchedByteCount  = 256 << 20
	maxFetchedEntryCount = 1 << 16
	// maxProgramSize is the size of the largest program or library that is fetched whole.
	maxProgramSize = 128 << 20
	// batchSize files are looked up together.
	batchSize = 64
	// maxBackgroundFileCount bounds the files in flight of directories in which nothing was opened.
	maxBackgroundFileCount = 256
)

// Fetcher is the part of fsclient.Client that this package uses.
type Fetcher interface {
	FetchFilesToSite(ctx context.Context, directory core.InodeID, names []string, onSlowFetch func())
}

// fetchState is the progress of a tree's fetches.
type fetchState struct {
	mutex                 sync.Mutex
	isTested, isFetched   map[core.InodeID]bool // By directory. isTested also has programs.
	byteCount, entryCount int
	background            *semaphore.Weighted
}

// markOnce adds id to set, and reports whether it is new.
func (s *fetchState) markOnce(set map[core.InodeID]bool, id core.InodeID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if set[id] || len(set) >= maxFetchedEntryCount {
		return false
	}
	set[id] = true
	return true
}

// chargeEntry reports whether the budgets allow another entry, of which byteCount bytes are fetched.
func (s *fetchState) chargeEntry(byteCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.byteCount, s.entryCount = s.byteCount+byteCount, s.entryCount+1
	return s.byteCount <= maxFetchedByteCount && s.entryCount <= maxFetchedEntryCount
}

func isSmallFile(name string, inode *pb.Inode) bool {
	return sequence.IsExplorable(sequence.File{Name: name, Size: int64(inode.GetVersion().GetSize())})
}

func isProgram(name string, inode *pb.Inode) bool {
	isLibrary := strings.HasSuffix(name, ".so") || strings.Contains(name, ".so.")
	isExecutable := inode.GetMode()&0o111 != 0 && !strings.ContainsFunc(path.Ext(name), unicode.IsLetter) // Samba makes images executable.
	return (isLibrary || isExecutable) && inode.GetVersion().GetSize() <= maxProgramSize
}

// RecordOpen reports a read open of the file called name in directory, which is in the tree. parent, unless zero, has directory. It does not block.
func (t *Tree) RecordOpen(directory, parent core.InodeID, name string, inode *pb.Inode) {
	testedID := directory
	if !isSmallFile(name, inode) {
		if testedID = core.InodeID(inode.GetId()); !isProgram(name, inode) {
			return
		}
	}
	if t.fetches.markOnce(t.fetches.isTested, testedID) {
		go t.table.fetcher.FetchFilesToSite(t.table.ctx, directory, []string{name}, func() { t.fetchSmallFiles(directory, parent) })
	}
}

// fetchSmallFiles fetches those of opened at once. The rest of the tree follows breadth first, from opened, its parent and the top.
func (t *Tree) fetchSmallFiles(opened, parent core.InodeID) {
	ctx := t.table.ctx
	for queue := []core.InodeID{opened, cmp.Or(parent, t.top), t.top}; len(queue) > 0; queue = queue[1:] {
		directory := queue[0]
		if !t.fetches.markOnce(t.fetches.isFetched, directory) {
			continue
		}
		listing, err := t.GetListing(ctx, directory)
		if err != nil {
			return
		}
		var names []string
		for _, entry := range listing.Entries {
			name, inode, byteCount := string(entry.GetName()), entry.GetInode(), 0
			if core.IsDirectory(inode) {
				queue = append(queue, core.InodeID(inode.GetId()))
			} else if isSmallFile(name, inode) {
				names, byteCount = append(names, name), int(inode.GetVersion().GetSize())
			}
			if !t.fetches.chargeEntry(byteCount) {
				return
			}
		}
		for batch := range slices.Chunk(names, batchSize) {
			weight := int64(len(batch))
			if directory == opened {
				weight = 0
			}
			if weight > 0 && t.fetches.background.Acquire(ctx, weight) != nil {
				return
			}
			go func() {
				defer t.fetches.background.Release(weight)
				t.table.fetcher.FetchFilesToSite(ctx, directory, batch, func() {})
			}()
		}
	}
}
