package holding

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
)

// IsFull reports whether the latest heartbeat of peer showed no space for a chunk.
func IsFull(peer *peers.Peer) bool {
	status := peer.GetStatus()
	return status != nil && status.GetAvailableBytes() < core.MaxChunkSize
}

// GetCopyCount returns core.SiteCopyCount, or fewer if volumes span fewer machines.
func GetCopyCount(volumes []*peers.Peer) int {
	return min(len(peers.SelectMachines(volumes)), core.SiteCopyCount)
}
