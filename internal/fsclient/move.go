package fsclient

import (
	"context"
	"slices"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
)

// staleContent is a file's content before a lock moved it to a newer version. Until the mount has dropped the
// kernel's pages, the holder of another range may write to one, and so write those bytes back.
type staleContent struct {
	content *content.Buffer
	pin     metaclient.Pin
	held    content.RangeSet // The ranges that were locked, and so did not change.
}

// keepStaleContent precedes a move.
func (f *File) keepStaleContent() {
	f.dropStaleContent()
	if held := f.ranges.getHeld(); len(held) > 0 {
		f.stale, f.content, f.pin = &staleContent{content: f.content, pin: f.pin, held: held}, nil, metaclient.Pin{}
	}
}

func (f *File) dropStaleContent() {
	if f.stale != nil {
		f.stale.content.Close()
		f.client.pins.Remove(f.stale.pin)
		f.stale = nil
	}
}

// FinishMove follows a SetLock that moved the file. It calls dropCache to drop the caller's cache of
// the earlier content. previousSize is that content's size as the caller last knew it.
func (f *File) FinishMove(previousSize int64, dropCache func(previousSize int64) error) error {
	f.mutex.RLock()
	stale := f.stale
	f.mutex.RUnlock()
	if stale == nil {
		return dropCache(previousSize)
	}
	err := dropCache(stale.content.Size())
	f.lock() // The backlog of a commit may have stale pages.
	defer f.unlock()
	f.dropStaleContent()
	return err
}

// refreshStaleBytes returns change with the current value of each byte that only repeats the stale content.
func (f *File) refreshStaleBytes(ctx context.Context, change content.Change) (content.Change, error) {
	if f.stale == nil || change.Kind != content.KindWrite {
		return change, nil
	}
	change.Data = slices.Clone(change.Data)
	for _, unlocked := range f.stale.held.ListGaps(getWrittenRange(change)) {
		stale, err := readWithPadding(ctx, f.stale.content, unlocked)
		if err != nil {
			return change, err
		}
		current, err := readWithPadding(ctx, f.content, unlocked)
		if err != nil {
			return change, err
		}
		written := change.Data[unlocked.Start-change.Offset:]
		for index := range stale {
			if written[index] == stale[index] {
				written[index] = current[index]
			}
		}
	}
	return change, nil
}
