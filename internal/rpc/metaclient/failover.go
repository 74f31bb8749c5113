package metaclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// DefaultTimeout bounds a call whose context has no deadline. It exceeds
// core.RemoteTimeout, so that the server's more precise error arrives first.
const DefaultTimeout = core.RemoteTimeout + 500*time.Millisecond

const (
	// hedgeDelay is how long a call waits for an answer before it also tries another node. See getHedgeDelay.
	hedgeDelay = 400 * time.Millisecond
	// maxHedgeDoublingCount lets a call reach a fourth node within DefaultTimeout.
	maxHedgeDoublingCount = 2
	// electionDuration is how long a call polls one follower for a new leader before it
	// asks others. Asking all at once would cost every voter a handshake per client.
	electionDuration = time.Second
	// The delay after a failure doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 200 * time.Millisecond
)

// Call is an idempotent RPC. It may run several times, and on several nodes at once.
type Call[Response any] func(ctx context.Context, connection *grpc.ClientConn) (Response, error)

// CallLeader runs call until the site's leader answers it. Other nodes must fail with core.KindNotLeader.
func CallLeader[Response any](ctx context.Context, client *Client, call Call[Response]) (Response, error) {
	return core.CallUnlessDown(ctx, client.leaderOutages, func(ctx context.Context) (Response, error) {
		return callWithFailover(ctx, client, &client.leader, client.listLeaderCandidates(), call)
	})
}

// CallReplica runs call until any meta node of the site answers it.
func CallReplica[Response any](ctx context.Context, client *Client, call Call[Response]) (Response, error) {
	return core.CallUnlessDown(ctx, client.replicaOutages, func(ctx context.Context) (Response, error) {
		return callWithFailover(ctx, client, &client.replica, client.rankNodes(), call)
	})
}

// preferredNode is the name of the node that answered last.
type preferredNode struct{ name atomic.Value }

func (p *preferredNode) getName() string {
	name, _ := p.name.Load().(string)
	return name
}

// nodeRotation hands out nodes so that each has at most one attempt in flight.
type nodeRotation struct {
	idle []config.Node
	// follower is the node that last answered core.KindNotLeader, which first happened at redirectTime.
	follower     string
	redirectTime time.Time
}

// recordFailure makes node idle again, and returns the name of the node to prefer next, if any.
func (r *nodeRotation) recordFailure(node config.Node, err error) string {
	r.idle = append(r.idle, node)
	if core.GetKind(err) == core.KindNotLeader {
		r.follower, r.redirectTime = node.Name, cmp.Or(r.redirectTime, time.Now())
	} else if node.Name == r.follower {
		r.follower = ""
	}
	leader := core.EncodeError(err).GetLeader()
	if r.findIdle(leader) < 0 && time.Since(r.redirectTime) < electionDuration {
		return r.follower
	}
	return leader
}

// takeNode removes the node called name if it is idle, and otherwise the one idle for longest.
func (r *nodeRotation) takeNode(name string) (config.Node, bool) {
	if len(r.idle) == 0 {
		return config.Node{}, false
	}
	index := max(r.findIdle(name), 0)
	node := r.idle[index]
	r.idle = slices.Delete(r.idle, index, index+1)
	return node, true
}

func (r *nodeRotation) findIdle(name string) int {
	return slices.IndexFunc(r.idle, func(node config.Node) bool { return node.Name == name })
}

type attempt[Response any] struct {
	node     config.Node
	response Response
	err      error
}

// callWithFailover returns the first answer that is not a failure of one node.
//
// A slow attempt is never canceled, because a mutation may be waiting for the
// WAN. Instead other nodes are tried too: while the slow node leads they only
// name it, and once it is deposed they name its successor.
func callWithFailover[Response any](
	ctx context.Context, client *Client, preferred *preferredNode, nodes []config.Node, call Call[Response],
) (response Response, err error) {
	if len(nodes) == 0 {
		return response, core.Errorf(core.KindUnavailable, "the configuration lists no meta node of site %s", client.getSiteName())
	}
	ctx, cancel := client.withDefaultTimeout(ctx)
	defer cancel()
	f := &failover[Response]{client: client, preferred: preferred, call: call, rotation: nodeRotation{idle: nodes}, attempts: make(chan attempt[Response], len(nodes))}
	node, _ := f.rotation.takeNode(preferred.getName())
	// The first attempt runs on the caller's goroutine, which saves two handoffs and the growth of a stack.
	isHedgeDone := make(chan struct{})
	hedge := time.AfterFunc(f.getHedgeDelay(), func() {
		defer close(isHedgeDone)
		defer cancel()
		response, err = f.waitForAnswer(ctx, 0)
	})
	f.attempts <- runAttempt(ctx, client.endpoint, node, call)
	if hedge.Stop() {
		return f.waitForAnswer(ctx, f.getHedgeDelay())
	}
	<-isHedgeDone
	return response, err
}

// failover is the state of one callWithFailover.
type failover[Response any] struct {
	client    *Client
	preferred *preferredNode
	call      Call[Response]
	rotation  nodeRotation
	attempts  chan attempt[Response]
}

func (f *failover[Response]) startAttempt(ctx context.Context, name string) {
	if node, ok := f.rotation.takeNode(name); ok {
		go func() { f.attempts <- runAttempt(ctx, f.client.endpoint, node, f.call) }()
	}
}

// getHedgeDelay grows while answers are late, and doubles with each further unanswered
// attempt: several silent nodes are more often an overload than several failures.
func (f *failover[Response]) getHedgeDelay() time.Duration {
	unansweredCount := cap(f.attempts) - len(f.rotation.idle)
	return f.client.timeouts.ScaleDuration(hedgeDelay) << min(unansweredCount-1, maxHedgeDoublingCount)
}

// recordAnswerDelay is for calls that wait for nothing but the node itself.
func (c *Client) recordAnswerDelay(delay time.Duration) {
	if delay >= hedgeDelay/2 {
		c.timeouts.RecordLateMessage()
	}
}

// waitForAnswer follows the first attempt, and starts the second after delay at the latest.
func (f *failover[Response]) waitForAnswer(ctx context.Context, delay time.Duration) (response Response, err error) {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	lastFailure, nextName, retryDelay := "no response", "", minRetryDelay
	for {
		select {
		case <-timer.C:
			retryCount.Inc()
			f.startAttempt(ctx, nextName)
			timer.Reset(f.getHedgeDelay())
		case result := <-f.attempts:
			if !core.IsNodeFailure(result.err) {
				f.preferred.name.Store(result.node.Name)
				return result.response, result.err
			}
			lastFailure, nextName = result.err.Error(), f.rotation.recordFailure(result.node, result.err)
			if leader := core.EncodeError(result.err).GetLeader(); leader != "" && f.rotation.findIdle(leader) < 0 {
				retryDelay = maxRetryDelay // The named leader already has the request.
			}
			timer.Reset(addJitter(retryDelay))
			retryDelay = min(2*retryDelay, maxRetryDelay)
		case <-ctx.Done():
			return response, core.Errorf(core.GetKind(ctx.Err()), "no meta node of site %s answered (%s): %w", f.client.getSiteName(), lastFailure, ctx.Err())
		}
	}
}

func runAttempt[Response any](ctx context.Context, endpoint Endpoint, node config.Node, call Call[Response]) attempt[Response] {
	connection, err := endpoint.GetConnection(node)
	if err != nil {
		return attempt[Response]{node: node, err: err}
	}
	response, err := call(ctx, connection)
	return attempt[Response]{node: node, response: response, err: err}
}

func (c *Client) withDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.GetTimeout())
}

// GetTimeout returns the timeout of a call whose context has no deadline.
func (c *Client) GetTimeout() time.Duration {
	if c.options.WaitsForSaveTimeout {
		return max(DefaultTimeout, time.Duration(c.Config().SaveTimeout))
	}
	return DefaultTimeout
}

// addJitter returns 0.5 to 1.5 times delay, so that clients that failed together do not retry together.
func addJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay) }
