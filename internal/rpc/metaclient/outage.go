package metaclient

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// DetectOutages makes calls fail at once during a lasting outage of the site's meta nodes.
// volumes is the detector of the site's volumes. Call it before any other method.
//
// The leader has its own detector, because a client that is cut off from it can still read.
func (c *Client) DetectOutages(volumes *core.OutageDetector) {
	newDetector := func(subject string, probe func(context.Context) error) *core.OutageDetector {
		return &core.OutageDetector{
			Description: "no " + subject + " of site " + c.getSiteName() + " has been available", Lifetime: c.lifetime, Probe: probe,
			GetSaveTimeout: func() time.Duration { return time.Duration(c.Config().SaveTimeout) },
		}
	}
	c.replicaOutages, c.leaderOutages = newDetector("meta node", c.probeReplicas), newDetector("leader", c.probeLeader)
	detectors := []*core.OutageDetector{c.replicaOutages, c.leaderOutages, volumes}
	for _, detector := range detectors {
		detector.Related = detectors
	}
}

// GetOutageDuration returns for how long the site's meta nodes or their leader have not answered, or zero.
func (c *Client) GetOutageDuration() time.Duration {
	return max(c.replicaOutages.GetDuration(), c.leaderOutages.GetDuration())
}

func (c *Client) probeReplicas(ctx context.Context) error {
	_, err := callWithFailover(ctx, c, &c.replica, c.rankNodes(), c.passBarrier)
	return err
}

func (c *Client) probeLeader(ctx context.Context) error {
	_, err := callWithFailover(ctx, c, &c.leader, c.listLeaderCandidates(), func(ctx context.Context, connection *grpc.ClientConn) (*pb.CheckChunksResponse, error) {
		if _, err := requestLeaderStatus(ctx, connection); err != nil {
			return nil, err
		}
		return c.passBarrier(ctx, connection)
	})
	return err
}

// passBarrier is the cheapest Call that needs a quorum and a site that serves.
func (c *Client) passBarrier(ctx context.Context, connection *grpc.ClientConn) (*pb.CheckChunksResponse, error) {
	return pb.NewMetaClient(connection).CheckChunks(ctx, &pb.CheckChunksRequest{Location: uint32(c.site)})
}
