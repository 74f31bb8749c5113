package fsclient

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
)

// verifyConcurrency is the number of ranges of core.MaxChunkSize bytes that Verify reads at once.
const verifyConcurrency = 4

// Verify reads every chunk of a committed file from the site's volumes, past the
// client's caches, and checks it against its checksum.
func (c *Client) Verify(ctx context.Context, entry *Entry) error {
	file, err := c.Open(ctx, entry, OpenOptions{Uncached: true})
	if err != nil {
		return err
	}
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(verifyConcurrency)
	size := int64(file.GetEntry().Inode.GetVersion().GetSize())
	for offset, hasData := file.FindData(0); hasData; offset, hasData = file.FindData(offset + core.MaxChunkSize) {
		reads.Go(func() error {
			_, err := file.ReadAt(readContext, make([]byte, min(size-offset, core.MaxChunkSize)), offset)
			return err
		})
	}
	return errors.Join(reads.Wait(), file.Close(ctx))
}
