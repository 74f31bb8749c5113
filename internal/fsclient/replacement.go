package fsclient

import (
	"context"
	"errors"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

// ErrNotInReplacement means that WriteInReplacement has written nothing.
var ErrNotInReplacement = errors.New("the next commit does not replace the whole file")

// IsInReplacement reports whether an append would have the same effect as a write at the end: both would be part of
// one commit that replaces the whole file. That excludes a live file, a merge of ranges and the backlog of a commit.
func (f *File) IsInReplacement() bool {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.isInReplacement()
}

func (f *File) isInReplacement() bool {
	return f.backlog == nil && f.content.IsRewritten() && !f.canMerge() && !f.live.isSaved && !f.live.expectsGrowth.Load()
}

// WriteInReplacement is WriteAt on condition that IsInReplacement is still true.
func (f *File) WriteInReplacement(ctx context.Context, data []byte, offset int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isInReplacement() {
		return ErrNotInReplacement
	}
	f.ranges.isAppending.Store(false)
	return f.applyOrDeferChange(ctx, content.Change{Kind: content.KindWrite, Offset: offset, Data: data})
}
