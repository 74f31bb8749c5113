package metaclient

import (
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"slices"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/proto/pb"
)

// rankNodes returns a new slice of the site's meta nodes in this client's own rendezvous
// order, with the leader last. The first is its home replica. So readers spread evenly,
// leave the leader to the writers, and always fail over to the same few nodes.
func (c *Client) rankNodes() []config.Node {
	nodes, leader := c.endpoint.Config().ListNodes(c.site, config.RoleMeta), c.leader.getName()
	getCost := func(node config.Node) uint64 {
		if node.Name == leader {
			return math.MaxUint64
		}
		return maphash.String(c.rankSeed, node.Name)
	}
	slices.SortFunc(nodes, func(a, b config.Node) int { return cmp.Compare(getCost(a), getCost(b)) })
	return nodes
}

// avoidReplica makes the next read start at the best node not called name, so that a
// silent node does not cost it a second timeout.
func (c *Client) avoidReplica(name string) {
	nodes := c.rankNodes()
	if index := slices.IndexFunc(nodes, func(node config.Node) bool { return node.Name != name }); index >= 0 {
		c.replica.name.Store(nodes[index].Name)
	}
}

// listLeaderCandidates returns the voters, after the replica that the client reads from,
// which can name the leader without a new connection.
func (c *Client) listLeaderCandidates() (candidates []config.Node) {
	replica := c.replica.getName()
	for _, node := range c.rankNodes() {
		if node.Name == replica {
			candidates = slices.Insert(candidates, 0, node)
		} else if !node.ReadReplica {
			candidates = append(candidates, node)
		}
	}
	return candidates
}

// returnToHomeReplica moves later reads to the home replica if it passes a barrier in time.
// Without it, a replica that was added or restarted would get no share of running clients.
func (c *Client) returnToHomeReplica(ctx context.Context) {
	nodes, replica := c.rankNodes(), c.replica.getName()
	if replica == "" || len(nodes) == 0 || nodes[0].Name == replica {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, hedgeDelay)
	defer cancel()
	passBarrier := bindRequest(pb.MetaClient.CheckChunks, &pb.CheckChunksRequest{Location: uint32(c.site)})
	if runAttempt(ctx, c.endpoint, nodes[0], passBarrier).err == nil {
		c.replica.name.Store(nodes[0].Name)
		c.hasReplicaChanged.Store(true)
	}
}
