package volumeclient

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/stripereader"
	"github.com/tallowmere/shotfs/proto/pb"
)

// GetReadStreams returns the client's connections for reading fragments.
func (c *Client) GetReadStreams() *fragmentstream.ReadStreams { return c.readStreams }

// GetStripeReader returns the Reader of ReadDirectly.
func (c *Client) GetStripeReader() *stripereader.Reader { return &c.stripeReader }

// readUnlistedStripe is ReadDirectly for a chunk whose primary has answered with HasStripe.
func (c *Client) readUnlistedStripe(ctx context.Context, request *pb.ReadChunkRequest) (core.Blocks, bool) {
	request = proto.CloneOf(request)
	request.Chunk.Locations = uint64(core.GetLocations(request.GetChunk()).With(c.site.Location()))
	return c.ReadDirectly(ctx, request)
}

// ReadDirectly reads the range of request from the volumes that have its fragments. It returns false unless the chunk is
// a stripe of this site, is not hot and can be restored from its placement group. The caller then uses StreamOrRefer.
func (c *Client) ReadDirectly(ctx context.Context, request *pb.ReadChunkRequest) (core.Blocks, bool) {
	chunk := request.GetChunk()
	layout := c.GetExpectedLayout(chunk)
	if !layout.IsCoded() || c.clusterVersion.Load() < core.ClusterVersion5 {
		return core.Blocks{}, false
	}
	c.startLagReportRefresh()
	blocks, err := c.stripeReader.ReadRange(ctx, stripereader.Range{
		Chunk: chunk, Offset: int(request.GetOffset()), Length: int(request.GetLength()), Allowed: core.LocationSet(request.GetAllowedLocations()), Class: request.GetTrafficClass(),
	}, stripereader.SelectSources(c.directory, c.directory.IsInactive, chunk.GetId(), layout), c.readStreams.StartRead)
	return blocks, err == nil
}

// startLagReportRefresh does not wait: a read without a report loses less time than a save.
func (c *Client) startLagReportRefresh() {
	if time.Since(c.lagReportTime.GetTime()) >= maxLagReportAge && c.clusterVersion.Load() >= core.ClusterVersion5 {
		go c.refreshLagReport(context.Background())
	}
}
