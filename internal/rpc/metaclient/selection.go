package metaclient

import (
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
)

const (
	// slowReadDelay is well above the wait for a shared barrier. A longer read suggests a busy replica.
	slowReadDelay = 20 * time.Millisecond
	// comparisonProbability bounds the share of a replica's clients that leave it per lease renewal.
	comparisonProbability = 0.25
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
	if len(nodes) > 2 && c.prefersSecondNode.Load() {
		nodes[0], nodes[1] = nodes[1], nodes[0]
	}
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

// reselectReplica moves later reads to the home replica if it passes a barrier in time, and is not clearly slower.
// Without it, a replica that was added or restarted would get no share of running clients.
//
// After a slow read at home, the second node becomes the home replica if it has a lower latency.
// Two choices spread clients by the nodes' capacity, and cost each at most one more connection.
func (c *Client) reselectReplica(ctx context.Context) {
	nodes, replica, wasReadSlow := c.rankNodes(), c.replica.getName(), c.wasLastReadSlow.Swap(false)
	if replica == "" || len(nodes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, hedgeDelay)
	defer cancel()
	if nodes[0].Name != replica {
		if c.probeNode(ctx, nodes[0]) && !c.isSlowerThanReplica(ctx, nodes[0], replica) {
			c.moveReads(nodes[0])
		}
	} else if wasReadSlow && len(nodes) > 2 && rand.Float64() < comparisonProbability && c.hasLowerLatency(ctx, nodes[1], nodes[0]) {
		c.prefersSecondNode.Store(!c.prefersSecondNode.Load())
		c.moveReads(nodes[1])
	}
}

// hasLowerLatency sends both nodes the same probe, because a read can also be slow through its size or the leader.
func (c *Client) hasLowerLatency(ctx context.Context, candidate, current config.Node) bool {
	isConnected := c.probeNode(ctx, candidate) // Keeps the handshake out of the measurement.
	startTime := time.Now()
	if !isConnected || !c.probeNode(ctx, candidate) {
		return false
	}
	probeContext, cancel := context.WithTimeout(ctx, max(2*time.Since(startTime), slowReadDelay/2))
	defer cancel()
	return !c.probeNode(probeContext, current) && ctx.Err() == nil
}

// isSlowerThanReplica keeps reads from a node that lags, such as a former leader with a slow disk. They always leave the leader.
func (c *Client) isSlowerThanReplica(ctx context.Context, node config.Node, replicaName string) bool {
	replica, err := c.Config().FindNode(replicaName)
	return err == nil && replicaName != c.leader.getName() && (c.hasLowerLatency(ctx, replica, node) || ctx.Err() != nil)
}

// probeNode reports whether node passes a barrier before ctx ends.
func (c *Client) probeNode(ctx context.Context, node config.Node) bool {
	return runAttempt(ctx, c.endpoint, node, c.passBarrier).err == nil
}

func (c *Client) moveReads(node config.Node) {
	c.replica.name.Store(node.Name)
	c.hasReplicaChanged.Store(true)
}
