package wan

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
)

// Each piece costs a grant and, if it is fetched, a call. So on fast links
// pieces grow beyond volumeclient.PieceSize, as long as one takes at most MaxPieceDuration.
const (
	// MaxPieceSize is the most that one request of another volume may read.
	MaxPieceSize     = peers.ConnectionWindow
	MaxPieceDuration = 4 * time.Millisecond
)

// GetPieceSize returns the size that suits the slowest link of this site.
func (n *Network) GetPieceSize() int {
	if n.siteState.Load().GetClusterVersion() < core.ClusterVersion3 {
		return volumeclient.PieceSize
	}
	size := MaxPieceSize
	for location := range n.GetRemoteLocations().All() {
		for size > volumeclient.PieceSize && float64(size) > n.GetBandwidth(location)*MaxPieceDuration.Seconds() {
			size /= 2
		}
	}
	return size
}
