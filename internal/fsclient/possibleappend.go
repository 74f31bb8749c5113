package fsclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// possibleAppend is a write at the end of the file, whose caller may have asked for an append.
type possibleAppend struct {
	offset      int64
	changeCount uint64 // The write is unsaved while this exceeds GetSavedCount.
}

var errPossibleAppend = core.Errorf(core.KindConflict, "conflict: another client has extended the file, and this save has a write that may be an append")

// WritePossibleAppend is WriteAt for such a write. Its save fails rather than replace bytes that another client has added from offset on.
func (f *File) WritePossibleAppend(ctx context.Context, data []byte, offset int64) error {
	write := &possibleAppend{offset: offset, changeCount: f.GetChangeCount() + 1}
	if earlier := f.getUnsavedPossibleAppend(); earlier != nil {
		write.offset = min(write.offset, earlier.offset)
	}
	f.possibleAppend.Store(write)
	return f.WriteAt(ctx, data, offset)
}

func (f *File) getUnsavedPossibleAppend() *possibleAppend {
	if write := f.possibleAppend.Load(); write != nil && write.changeCount > f.GetSavedCount() {
		return write
	}
	return nil
}

// checkPossibleAppend fails if the commit in progress must not replace current. A truncation replaces it in any case.
func (f *File) checkPossibleAppend(current *pb.Version) error {
	write := f.getUnsavedPossibleAppend()
	if write != nil && f.ranges.changes.keptSize > write.offset && current.GetId() != f.contentVersionID && int64(current.GetSize()) > write.offset {
		return errPossibleAppend
	}
	return nil
}
