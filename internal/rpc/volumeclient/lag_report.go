package volumeclient

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxLagReportAge is about the time that volumes need to notice a lagging one.
	maxLagReportAge = 3 * time.Second
	// A client asks lagReporterCount volumes, since either may lag, and waits for at most lagReportTimeout.
	lagReporterCount = 2
	lagReportTimeout = 100 * time.Millisecond
)

// adoptLagReport replaces what the client has been told of its site's lagging volumes.
func (c *Client) adoptLagReport(names []string) {
	c.directory.AdoptLagReport(c.site, names)
	c.lagReportTime.Record()
}

// refreshLagReport precedes a save. A machine that saves a frame a minute would otherwise find each lagging volume by waiting for it.
func (c *Client) refreshLagReport(ctx context.Context) {
	if time.Since(c.lagReportTime.GetTime()) < maxLagReportAge || c.clusterVersion.Load() < core.ClusterVersion5 {
		return
	}
	_, _, _ = c.lagReportRequests.Do("", func() (any, error) {
		defer c.lagReportTime.Record()
		if !c.directory.GetLayout().IsCoded() {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(ctx, lagReportTimeout)
		defer cancel()
		randomKey, statuses := core.NewChunkID(), make(chan *pb.VolumeStatus, lagReporterCount)
		volumes := c.rankForSaving(randomKey[:])
		for _, peer := range volumes[:min(len(volumes), lagReporterCount)] {
			go func() {
				if status, err := peer.Control.GetVolumeStatus(ctx, &pb.VolumeStatusRequest{}); err == nil {
					statuses <- status
				}
			}()
		}
		select {
		case status := <-statuses:
			c.adoptLagReport(status.GetLaggingVolumes())
		case <-ctx.Done():
		}
		return nil, nil
	})
}
