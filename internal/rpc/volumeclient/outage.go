package volumeclient

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// DetectOutages makes calls fail at once during a lasting outage of all the site's volumes,
// until lifetime ends. Call it before any other method.
func (c *Client) DetectOutages(lifetime context.Context) *core.OutageDetector {
	c.outages = &core.OutageDetector{
		Description: "no volume of site " + c.getSiteName() + " has been available", Lifetime: lifetime, Probe: c.probeVolumes, GetSaveTimeout: c.getSaveTimeout,
	}
	return c.outages
}

// probeVolumes confirms an empty list of chunks, which any volume that serves can do by itself.
func (c *Client) probeVolumes(ctx context.Context) error {
	_, err := peers.Hedge(ctx, peers.NewAttempts(c.directory.RankByHealth(c.site, nil), func(ctx context.Context, peer *peers.Peer) (*pb.ConfirmChunksResponse, error) {
		return peer.Control.ConfirmChunks(ctx, &pb.ConfirmChunksRequest{})
	}))
	return err
}

func (c *Client) getSaveTimeout() time.Duration {
	return time.Duration(c.endpoint.Config().SaveTimeout)
}

func (c *Client) getSiteName() string { return c.endpoint.Config().GetLocationName(c.site.Location()) }
