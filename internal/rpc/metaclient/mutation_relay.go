package metaclient

import (
	"context"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A client sends its mutations to the replica that it reads from, which passes them to the leader. So the
// leader has no connection per writer, and an election needs no handshake. These calls are not hedged,
// because many wait for the WAN. Instead the replica watches the leader, and the client watches the replica.

const (
	// replicaPingInterval exceeds the duration of most mutations.
	replicaPingInterval = 200 * time.Millisecond
	// relayRetryDuration outlasts an election. After it the client looks for the leader itself.
	relayRetryDuration = 2 * electionDuration
)

// callThroughReplica is CallLeader for a call of Meta.Mutate.
func (c *Client) callThroughReplica(ctx context.Context, call Call[*pb.MutationResult]) (*pb.MutationResult, error) {
	return core.CallUnlessDown(ctx, c.leaderOutages, func(ctx context.Context) (*pb.MutationResult, error) {
		ctx, cancel := c.withDefaultTimeout(ctx)
		defer cancel()
		startTime := time.Now()
		for delay := minRetryDelay; time.Since(startTime) < relayRetryDuration; delay = min(2*delay, maxRetryDelay) {
			replica, err := c.Config().FindNode(c.replica.getName())
			if err != nil {
				break
			}
			result := c.runRelayedAttempt(ctx, replica, call)
			if !core.IsNodeFailure(result.err) {
				return result.response, result.err
			}
			isRedirected := core.EncodeError(result.err).GetLeader() != "" // One of the two nodes cannot relay.
			if isRedirected || core.Sleep(ctx, addJitter(delay)) != nil {
				break
			}
			if core.GetKind(result.err) != core.KindNotLeader && c.replica.getName() == replica.Name {
				c.avoidReplica(replica.Name)
				c.hasReplicaChanged.Store(true)
			}
		}
		return callWithFailover(ctx, c, &c.leader, c.listLeaderCandidates(), call)
	})
}

// runRelayedAttempt gives up once replica does not answer a ping.
func (c *Client) runRelayedAttempt(ctx context.Context, replica config.Node, call Call[*pb.MutationResult]) attempt[*pb.MutationResult] {
	attemptContext, stop := core.CancelOnFailure(ctx, replicaPingInterval, func() error {
		_, err, _ := c.pings.Do(replica.Name, func() (any, error) {
			pingContext, cancel := context.WithTimeout(c.lifetime, c.timeouts.ScaleDuration(hedgeDelay))
			defer cancel()
			startTime := time.Now()
			err := runAttempt(pingContext, c.endpoint, replica, bindRequest(pb.MetaClient.Ping, &pb.PingMessage{})).err
			if err == nil {
				c.recordAnswerDelay(time.Since(startTime))
			}
			return nil, err
		})
		if core.IsNodeFailure(err) {
			return err
		}
		return nil
	})
	defer stop()
	return runAttempt(metadata.AppendToOutgoingContext(attemptContext, core.RelayHeader, "1"), c.endpoint, replica, call)
}
