package metaclient

import (
	"context"
	"fmt"
	"hash/maphash"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestReadsReturnToTheHomeReplicaOnlyIfItAnswers(t *testing.T) {
	for home, expectedName := range map[string]string{"lon-meta-2": "lon-meta-2", pausedNode: leaderNode} {
		client, _ := startFakeSite(t)
		client.leader.name.Store(leaderNode)
		client.replica.name.Store(leaderNode)
		for client.rankNodes()[0].Name != home {
			client.rankSeed = maphash.MakeSeed()
		}
		require.Equal(t, leaderNode, client.rankNodes()[2].Name)
		_, _, err := client.Query(t.Context())
		require.NoError(t, err)
		initialStream := client.idleStream
		require.Eventually(t, func() bool {
			client.reselectReplica(t.Context())
			return client.replica.getName() == expectedName
		}, time.Minute, time.Millisecond)
		_, _, err = client.Query(t.Context())
		require.NoError(t, err)
		if expectedName == home {
			require.NotSame(t, initialStream, client.idleStream)
		}
	}
}

func TestSilentReplicaCostsAReadOneTimeout(t *testing.T) {
	client, _ := startFakeSite(t)
	client.leader.name.Store(leaderNode)
	node, err := client.Config().FindNode(pausedNode)
	require.NoError(t, err)
	stream := &readStream{}
	stream.connection, err = client.endpoint.GetConnection(node)
	require.NoError(t, err)
	stream.ctx, stream.cancel = context.WithCancel(t.Context())
	client.idleStream = stream
	require.Nil(t, client.exchangeOnIdleStream(&pb.ReadRequest{}))
	require.Equal(t, "lon-meta-2", client.replica.getName())
}

// recordingEndpoint answers each unary call after the node's delay, without a network. It supports one attempt at a time.
type recordingEndpoint struct {
	mutex      sync.Mutex
	cluster    config.Cluster
	connection *grpc.ClientConn
	lastName   string
	callCounts map[string]int
	delays     map[string]time.Duration
}

func newRecordingEndpoint(t *testing.T, nodeCount int) *recordingEndpoint {
	e := &recordingEndpoint{cluster: config.Cluster{Sites: []config.Site{{ID: 1}}}, callCounts: map[string]int{}}
	for index := range nodeCount {
		e.cluster.Sites[0].Nodes = append(e.cluster.Sites[0].Nodes, config.Node{Name: fmt.Sprint("meta-", index), Role: config.RoleMeta})
	}
	answerCall := func(ctx context.Context, _ string, _, _ any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		return core.Sleep(ctx, e.delays[e.lastName])
	}
	var err error
	e.connection, err = grpc.NewClient("passthrough:unused", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(answerCall))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, e.connection.Close()) })
	return e
}

func (e *recordingEndpoint) Config() *config.Cluster { return &e.cluster }

func (*recordingEndpoint) Identity() transport.Identity { return transport.Identity{} }

func (e *recordingEndpoint) GetConnection(node config.Node) (*grpc.ClientConn, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lastName = node.Name
	e.callCounts[node.Name]++
	return e.connection, nil
}

func TestSlowReadsMoveOnlyToAFollowerWithLowerLatency(t *testing.T) {
	const fast, slow, silent = time.Millisecond, 2 * slowReadDelay, time.Hour
	for name, test := range map[string]struct {
		nodeCount              int
		areReadsSlow           bool
		homeDelay, secondDelay time.Duration
		expectedRank           int
		expectedContactCount   int
	}{
		"busy home":           {5, true, slow, fast, 1, 2},
		"both nodes busy":     {5, true, slow, slow * 3 / 4, 0, 2},
		"both nodes idle":     {5, true, 3 * fast, fast, 0, 2},
		"slow leader":         {5, true, hedgeDelay * 2 / 5, hedgeDelay * 2 / 5, 0, 2},
		"silent second node":  {5, true, slow, silent, 0, 1},
		"no slow read":        {5, false, slow, fast, 0, 0},
		"no further follower": {2, true, slow, fast, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			endpoint := newRecordingEndpoint(t, test.nodeCount)
			client := New(endpoint, 1, Options{})
			defer client.Close()
			client.leader.name.Store("meta-0")
			nodes := client.rankNodes()
			endpoint.delays = map[string]time.Duration{nodes[0].Name: test.homeDelay, nodes[1].Name: test.secondDelay}
			client.replica.name.Store(nodes[0].Name)
			moveCount := 0
			for range 200 {
				client.wasLastReadSlow.Store(test.areReadsSlow)
				client.reselectReplica(t.Context())
				if client.hasReplicaChanged.Swap(false) {
					moveCount++
				}
			}
			require.Equal(t, nodes[test.expectedRank].Name, client.replica.getName(), name)
			require.LessOrEqual(t, moveCount, 1, name)
			require.Len(t, endpoint.callCounts, test.expectedContactCount, name)
		})
	}
}

func TestReadsDoNotReturnToASlowHomeReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoint := newRecordingEndpoint(t, 3)
		client := New(endpoint, 1, Options{})
		defer client.Close()
		home, other := client.rankNodes()[0].Name, client.rankNodes()[1].Name
		for homeDelay, expected := range map[time.Duration]string{time.Millisecond: home, 100 * time.Millisecond: other, 399 * time.Millisecond: other} {
			endpoint.delays = map[string]time.Duration{home: homeDelay, other: time.Millisecond}
			client.replica.name.Store(other)
			client.reselectReplica(t.Context())
			require.Equal(t, expected, client.replica.getName(), "homeDelay=%v", homeDelay)
		}
	})
}

func TestLeaderSearchAsksOneFollowerUnlessItStaysWithoutALeader(t *testing.T) {
	const oldLeader, follower, newLeader = "meta-0", "meta-1", "meta-2"
	countContactedNodes := func(followerDelay time.Duration) int {
		var endpoint *recordingEndpoint
		synctest.Test(t, func(t *testing.T) {
			endpoint = newRecordingEndpoint(t, 5)
			client, startTime := New(endpoint, 1, Options{}), time.Now()
			defer client.Close()
			client.leader.name.Store(oldLeader)
			client.replica.name.Store(follower)
			_, err := CallLeader(t.Context(), client, func(context.Context, *grpc.ClientConn) (bool, error) {
				switch name, elapsed := endpoint.lastName, time.Since(startTime); {
				case name == oldLeader:
					return false, core.Errorf(core.KindUnavailable, "killed")
				case elapsed < electionDuration/2 || name == follower && elapsed < followerDelay:
					return false, &core.Error{Kind: core.KindNotLeader, Leader: oldLeader}
				case name != newLeader:
					return false, &core.Error{Kind: core.KindNotLeader, Leader: newLeader}
				}
				return true, nil
			})
			require.NoError(t, err)
		})
		return len(endpoint.callCounts)
	}
	require.Equal(t, 3, countContactedNodes(0))
	require.GreaterOrEqual(t, countContactedNodes(time.Hour), 3)
}
