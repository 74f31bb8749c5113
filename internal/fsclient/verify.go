package fsclient

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
)

// verifyConcurrency is the number of chunks of one file that Verify reads at once.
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
	for _, chunk := range file.GetEntry().Inode.GetVersion().GetChunks() {
		reads.Go(func() error {
			_, err := file.ReadAt(readContext, make([]byte, chunk.GetLength()), int64(chunk.GetOffset()))
			return err
		})
	}
	return errors.Join(reads.Wait(), file.Close(ctx))
}
