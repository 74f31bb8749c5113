package volume

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
)

// Each piece costs a grant and, if it is fetched, a call. So on fast links
// pieces grow beyond volumeclient.PieceSize, as long as one takes at most maxPieceDuration.
const (
	maxPieceSize     = peers.ConnectionWindow
	maxPieceDuration = 4 * time.Millisecond
)

// getPieceSize returns the size that suits the slowest link of this site.
func (n *network) getPieceSize() int {
	if n.siteState.Load().GetClusterVersion() < core.ClusterVersion3 {
		return volumeclient.PieceSize
	}
	size := maxPieceSize
	for location := range n.getRemoteLocations().All() {
		for size > volumeclient.PieceSize && float64(size) > n.getBandwidth(location)*maxPieceDuration.Seconds() {
			size /= 2
		}
	}
	return size
}
