package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/proto/pb"
)

func TestObservedConnectionReadsItsSocket(t *testing.T) {
	cluster, _ := startServer(t)
	connection, err := cluster.NewEndpoint("van-meta-1").ConnectObserved(cluster.GetNode(serverName))
	require.NoError(t, err)
	defer connection.Close()
	require.False(t, connection.IsThrottled(), "before it has a socket")
	_, err = pb.NewMetaClient(connection).GetStatus(t.Context(), &pb.MetaStatusRequest{})
	require.NoError(t, err)
	require.Positive(t, connection.GetAcknowledgedBytes())
}
