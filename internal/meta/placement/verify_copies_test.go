package placement

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (v simulatedVolumes) VerifyCopies(ctx context.Context, chunks []*pb.Chunk, bucketReader core.Location) (intact, damaged []core.LocationSet, err error) {
	intact, err = v.VerifyThrough(ctx, chunks, bucketReader)
	return intact, nil, err
}
