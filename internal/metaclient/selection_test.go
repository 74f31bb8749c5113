package metaclient

import (
	"context"
	"fmt"
	"hash/maphash"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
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
			client.returnToHomeReplica(t.Context())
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

// recordingEndpoint makes no connections. It supports one attempt at a time.
type recordingEndpoint struct {
	cluster    config.Cluster
	lastName   string
	callCounts map[string]int
}

func (e *recordingEndpoint) Config() *config.Cluster { return &e.cluster }

func (e *recordingEndpoint) GetConnection(node config.Node) (*grpc.ClientConn, error) {
	e.lastName = node.Name
	e.callCounts[node.Name]++
	return &grpc.ClientConn{}, nil
}

func TestLeaderSearchAsksOneFollowerUnlessItStaysWithoutALeader(t *testing.T) {
	const oldLeader, follower, newLeader = "meta-0", "meta-1", "meta-2"
	countContactedNodes := func(followerDelay time.Duration) int {
		endpoint := &recordingEndpoint{cluster: config.Cluster{Sites: []config.Site{{ID: 1}}}, callCounts: map[string]int{}}
		for index := range 5 {
			endpoint.cluster.Sites[0].Nodes = append(endpoint.cluster.Sites[0].Nodes, config.Node{Name: fmt.Sprint("meta-", index), Role: config.RoleMeta})
		}
		synctest.Test(t, func(t *testing.T) {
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
