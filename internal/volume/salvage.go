package volume

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
)

// replaceCorruptCopy replaces a corrupt copy only once it has all the right bytes: the
// copy's intact blocks may be the last ones.
func (s *server) replaceCorruptCopy(ctx context.Context, source chunkRange, fragment stripe.Fragment) error {
	info, err := s.disk.findCopy(source.chunk, fragment)
	if core.GetKind(err) == core.KindChunkMissing {
		return nil
	} else if err != nil {
		return err
	}
	data, err := s.salvageChunk(ctx, source)
	if err != nil {
		return err
	}
	fragments, err := recreateFragments(source.chunk, info.Stamp, data, info.Fragment.Layout)
	if err != nil {
		return err
	}
	maintenance.MaintainedChunks.WithLabelValues("repaired").Inc()
	return s.disk.putCopies(fragments[info.Fragment.Index])
}

// salvageChunk reads all of a chunk inside the site. If that fails it reads one block at a
// time from any location, since different copies may be corrupt in different blocks.
func (s *server) salvageChunk(ctx context.Context, source chunkRange) (data []byte, err error) {
	if s.mayBeCoded(source.chunk) {
		if blocks, err := s.readWholeInSite(ctx, source); err == nil {
			return blocks.Data, nil
		}
	}
	for r := source; r.length > 0 && err == nil; r = r.skipBytes(core.BlockSize) {
		err = s.readRange(ctx, r.limitLength(core.BlockSize), func(blocks core.Blocks) error {
			data = append(data, blocks.Data...)
			return nil
		})
	}
	return data, err
}
