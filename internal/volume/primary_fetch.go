package volume

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
)

const cutOffPollInterval = 100 * time.Millisecond

// readThroughPrimary fails once it has waited core.OutageTimeout for a chunk of other locations, and this volume knows
// that its site is cut off. A slow primary has sent its cached blocks by then, but needs seconds more to detect the outage.
func (s *server) readThroughPrimary(ctx context.Context, f *fetch) (core.Blocks, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !f.getLocations().Contains(s.location) {
		defer time.AfterFunc(core.OutageTimeout, func() {
			for ctx.Err() == nil && !s.network.isCutOff() {
				_ = core.Sleep(ctx, cutOffPollInterval) // The loop's condition tests ctx.
			}
			cancel(core.NewOutageError(core.OutageTimeout, "fetch chunk %v: every other location is unreachable", f.getID()))
		}).Stop()
	}
	result, err := s.network.siteClient.ReadOrRefer(ctx, f.encodeRequest(scopePrimary, f.getLocations()))
	if cause := context.Cause(ctx); err != nil && core.GetKind(cause) == core.KindUnreachable {
		return core.Blocks{}, cause
	}
	return result.Blocks, err
}

// isCutOff reports whether a volume of another location is down, and no volume of this site reaches any. A lagging one may not know yet.
func (n *network) isCutOff() (hasOutage bool) {
	for location := range n.getRemoteLocations().All() {
		if n.isReachable(location) {
			return false
		}
		hasOutage = hasOutage || slices.ContainsFunc(n.listMonitors(location), (*peers.Monitor).IsDown)
	}
	return hasOutage && !slices.ContainsFunc(n.List(n.node.Site), func(peer *peers.Peer) bool {
		return !peer.IsSilent() && !peer.IsLagging() && peer.GetStatus().GetReachableLocations() != 0
	})
}
