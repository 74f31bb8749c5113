package fsclient

import (
	"context"
	"errors"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
)

// OpenPastVersion opens, for reading, the version that a file had at a commit time. Reads may fail once it expires.
func (c *Client) OpenPastVersion(ctx context.Context, id core.InodeID, pastTime int64) (*File, error) {
	entry, err := c.queryEntry(ctx, Link{}, metaclient.NewPastInodeQuery(id, pastTime))
	if err != nil {
		return nil, err
	}
	file, err := c.Open(ctx, entry, OpenOptions{})
	if err == nil && getPin(file.GetEntry().Inode) != getPin(entry.Inode) {
		return nil, errors.Join(core.Errorf(core.KindTimeout, "version %d of inode %d was not pinned in time", getPin(entry.Inode).VersionNumber, id), file.Close(ctx))
	}
	return file, err
}
