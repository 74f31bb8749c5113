package readahead

import (
	"context"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
)

const (
	maxUpcomingCount = 4 * maxWindowFileCount
	// maxSuccessorCount bounds the files that are brought into memory ahead of their reader.
	maxSuccessorCount = 16
)

// upcomingFile is a predicted file that is being brought to the site.
type upcomingFile struct {
	ctx          context.Context // Of its prediction.
	file         File
	next         *upcomingFile
	requestedEnd int64 // Of the bytes that have been requested into memory.
}

// upcomingTable links the files of each prediction in order, so that a reader finds
// the start of its next file in memory. The zero value is ready for concurrent use.
type upcomingTable struct {
	mutex            sync.Mutex
	files            *simplelru.LRU[core.Link, *upcomingFile]
	lastByPrediction map[context.Context]*upcomingFile
}

// appendFile adds file to the prediction that ends with ctx.
func (t *upcomingTable) appendFile(ctx context.Context, file File) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files == nil {
		t.files, _ = simplelru.NewLRU[core.Link, *upcomingFile](maxUpcomingCount, nil) // It fails only for a size below 1.
		t.lastByPrediction = map[context.Context]*upcomingFile{}
	}
	added := &upcomingFile{ctx: ctx, file: file}
	if last := t.lastByPrediction[ctx]; last != nil {
		last.next = added
	} else {
		context.AfterFunc(ctx, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.lastByPrediction, ctx)
		})
	}
	t.lastByPrediction[ctx] = added
	t.files.Add(file.Link, added)
}

// preloadSuccessors starts loading the first byteCount bytes of the files that are predicted after link.
func (f *Fetcher) preloadSuccessors(link core.Link, byteCount int64) {
	t := &f.upcoming
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files == nil || !t.files.Contains(link) {
		return
	}
	successor, _ := t.files.Peek(link)
	for count := 0; count < maxSuccessorCount && byteCount > 0 && successor.next != nil; count++ {
		successor = successor.next
		end := min(findWindowLimit(successor.file.Inode.GetVersion(), 0, maxWindowChunkCount/maxSuccessorCount), pattern.RoundUpToChunk(byteCount))
		f.fetchToMemory(successor.ctx, successor.file.ListChunkRanges(pattern.Range{Start: successor.requestedEnd, End: end}))
		successor.requestedEnd, byteCount = max(successor.requestedEnd, end), byteCount-int64(successor.file.Inode.GetVersion().GetSize())
	}
}
