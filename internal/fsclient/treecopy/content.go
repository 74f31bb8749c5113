package treecopy

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
)

// CopyContent gives the empty file output the size, data and holes of input.
func CopyContent(ctx context.Context, input, output *fsclient.File) error {
	_, err := output.CopyRange(ctx, input, 0, 0, core.MaxFileSize)
	return err
}

func newFileCopy(ctx context.Context, input *fsclient.File, writeAt func(buffer []byte, offset int64) error) sparseCopy {
	return sparseCopy{
		size: int64(input.GetEntry().Inode.GetVersion().GetSize()),
		findExtent: func(offset int64) (start, end int64, err error) {
			if start, ok := input.FindData(offset); ok {
				end, _ = input.FindHole(start)
				return start, end, nil
			}
			return 0, 0, nil
		},
		readAt: func(buffer []byte, offset int64) error {
			_, err := input.ReadAt(ctx, buffer, offset)
			return err
		},
		writeAt: writeAt,
	}
}
