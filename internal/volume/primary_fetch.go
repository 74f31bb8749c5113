package volume

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const cutOffPollInterval = 100 * time.Millisecond

// readThroughPrimary fails once it has waited core.OutageTimeout for a chunk of other locations, and this volume knows
// that its site is cut off. A slow primary has sent its cached blocks by then, but needs seconds more to detect the outage.
func (s *server) readThroughPrimary(ctx context.Context, f *fetch) (core.Blocks, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !f.getLocations().Contains(s.location) {
		defer time.AfterFunc(core.OutageTimeout, func() {
			for ctx.Err() == nil && !s.network.IsCutOff() {
				_ = core.Sleep(ctx, cutOffPollInterval) // The loop's condition tests ctx.
			}
			cancel(core.NewOutageError(core.OutageTimeout, "fetch chunk %v: every other location is unreachable", f.getID()))
		}).Stop()
	}
	result, err := s.network.SiteClient.ReadOrRefer(ctx, f.getRemoteRange().EncodeRequest(scopePrimary, f.getLocations()))
	if cause := context.Cause(ctx); err != nil && core.GetKind(cause) == core.KindUnreachable {
		return core.Blocks{}, cause
	}
	return result.Blocks, err
}
