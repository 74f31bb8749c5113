package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestReplicaWithoutAQuorumReportsThatItWaitsAndThenFails(t *testing.T) {
	site := startSite(t, 3)
	site.stopByName["lon-meta-2"]()
	site.stopByName["lon-meta-3"]()
	connection, err := site.NewEndpoint("lon-mount").GetConnection(site.GetNode("lon-meta-1"))
	require.NoError(t, err)
	stream, err := pb.NewMetaClient(connection).Read(site.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.ReadRequest{}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.True(t, response.GetWaiting())
	response, err = stream.Recv()
	require.NoError(t, err)
	coretest.RequireKind(t, core.KindUnavailable, core.DecodeError(response.GetError()))
}
