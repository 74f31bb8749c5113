package volumeclient

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

// SetClusterVersion tells the client whether its site can have stripes. Without it, every read goes to its chunk's primary.
func (c *Client) SetClusterVersion(version core.ClusterVersion) {
	c.clusterVersion.Store(version)
	c.directory.SetClusterVersion(version)
}

// GetSiteLayout returns the layout that this site gives to new chunks that are large enough.
func (c *Client) GetSiteLayout() stripe.Layout {
	if c.clusterVersion.Load() < core.ClusterVersion3 || !c.endpoint.Config().UsesErasureCoding() {
		return stripe.Layout{}
	}
	return c.directory.GetLayout()
}

// GetExpectedLayout returns the layout that chunk should have at this site. It only directs
// reads: any volume serves any range, so a chunk that has another layout costs one more hop.
func (c *Client) GetExpectedLayout(chunk *pb.Chunk) stripe.Layout {
	if chunk.GetLength() < stripe.MinChunkLength || !core.GetLocations(chunk).Contains(c.site.Location()) {
		return stripe.Layout{}
	}
	return c.GetSiteLayout()
}

// rankForReading is the order of the chunk's primary, after the volume that should have the first block of request.
// A client also avoids a lagging primary.
func (c *Client) rankForReading(request *pb.ReadChunkRequest) []*peers.Peer {
	chunk := request.GetChunk()
	volumes, layout := c.directory.RankByHealth(c.site, chunk.GetId()), c.GetExpectedLayout(chunk)
	if !layout.IsCoded() && request.GetScope() == pb.VolumeScope_VOLUME_SCOPE_GLOBAL {
		// The next volume has the second whole copy, or else fetches through the primary, far ahead of the reader.
		c.startLagReportRefresh()
		return peers.AvoidLagging(volumes)
	}
	if !layout.IsCoded() || request.GetOffset() >= chunk.GetLength() {
		return volumes
	}
	fragment, _ := layout.LocateBlock(int(chunk.GetLength()), int(request.GetOffset()))
	holder := c.directory.NewPlacer(c.directory.IsInactive).SelectHolders(chunk.GetId(), layout)[fragment.Index]
	if holder == nil || holder.IsSuspected() {
		return volumes
	}
	return peers.MoveToEnd(volumes, func(peer *peers.Peer) bool { return peer != holder })
}
