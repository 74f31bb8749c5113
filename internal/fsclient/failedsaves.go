package fsclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
)

// ListFailedSaves returns the failed saves in the cache directory, in the order of their closes.
func (c *Client) ListFailedSaves() []failedsave.Description { return c.failedSaves.DescribeSaves() }

// FindFailedSave returns the failed save with the given ID.
func (c *Client) FindFailedSave(id string) (failure failedsave.Description, exists bool) {
	return c.failedSaves.DescribeSaveByID(id)
}

// RetryFailedSave is failedsave.Retrier.RetryByID.
func (c *Client) RetryFailedSave(ctx context.Context, id string) error {
	return c.retrier.RetryByID(ctx, id)
}

// DiscardFailedSave is failedsave.Store.DiscardSave.
func (c *Client) DiscardFailedSave(id string) error { return c.failedSaves.DiscardSave(c.lifetime, id) }

// HasFailedSave reports whether a retry may still create link.
func (c *Client) HasFailedSave(link Link) bool {
	return c.failedSaves.HasRetriableSave(core.Link(link))
}

// HasFailedSaveOfOtherUser is HasFailedSave for the saves that are not those of uid.
func (c *Client) HasFailedSaveOfOtherUser(link Link, uid uint32) bool {
	return c.failedSaves.HasRetriableSaveOfOtherUser(core.Link(link), uid)
}

// RecordUnlink ends the retries of link, which an application has tried to remove before it existed.
func (c *Client) RecordUnlink(link Link) { c.failedSaves.MarkUnlinked(core.Link(link)) }

// CheckRename fails if the last save of link failed.
func (c *Client) CheckRename(link Link) error { return c.failedSaves.CheckRename(core.Link(link)) }

// GetFailedAppendCount returns the startIndex of CheckFailedAppends for a descriptor that is opened now.
func (f *File) GetFailedAppendCount() uint64 { return f.failedAppends.CountSaves() }

// CheckFailedAppends is failedsave.AppendList.CheckSaves.
func (f *File) CheckFailedAppends(startIndex uint64) (nextIndex uint64, hasUnsavedAppend bool) {
	return f.failedAppends.CheckSaves(startIndex)
}
