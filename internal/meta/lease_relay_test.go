package meta

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestEveryReplicaRelaysOnlyValidLeaseRequestsToTheLeader(t *testing.T) {
	site := startSite(t, 3)
	renewal := &pb.RenewLeaseRequest{Lease: uint64(site.lease.ID())}
	// callEveryNode retries the failures that an election causes.
	callEveryNode := func(certificate string, call func(pb.MetaClient) error) (results []error) {
		endpoint := site.NewEndpoint(certificate)
		for _, node := range site.Config().ListNodes(1, config.RoleMeta) {
			connection, err := endpoint.GetConnection(node)
			require.NoError(t, err)
			require.Eventually(t, func() bool {
				err = call(pb.NewMetaClient(connection))
				kind := core.GetKind(err)
				return kind != core.KindUnavailable && kind != core.KindNotLeader && kind != core.KindTimeout
			}, time.Minute, 10*time.Millisecond)
			results = append(results, err)
		}
		return results
	}
	var response *pb.RenewLeaseResponse
	renewLease := func(client pb.MetaClient) (err error) {
		response, err = client.RenewLease(site.ctx, renewal)
		return err
	}
	require.Equal(t, make([]error, 3), callEveryNode(config.AdminName, renewLease))
	require.Contains(t, site.stopByName, response.GetLeader())
	for _, err := range callEveryNode("lon-mount", renewLease) {
		coretest.RequireKind(t, core.KindPermission, err, "another certificate's lease")
	}
	for _, err := range callEveryNode("lon-mount", func(client pb.MetaClient) error {
		_, err := client.RelayLeases(site.ctx, &pb.RelayLeasesRequest{Renewals: []*pb.RenewLeaseRequest{renewal}})
		return err
	}) {
		coretest.RequireKind(t, core.KindPermission, err, "a mount that relays")
	}
	for _, err := range callEveryNode("lon-mount", func(client pb.MetaClient) error {
		_, err := client.Mutate(site.ctx, &pb.Mutation{Operation: &pb.Mutation_EndLease{EndLease: &pb.EndLease{Leases: []uint64{renewal.GetLease()}}}})
		return err
	}) {
		coretest.RequireKind(t, core.KindPermission, err, "the end of another certificate's lease")
	}
	certificateByLease := map[uint64]string{}
	for _, certificate := range []string{"lon-mount", config.AdminName} {
		require.Equal(t, make([]error, 3), callEveryNode(certificate, func(client pb.MetaClient) error {
			result, err := client.Mutate(site.ctx, &pb.Mutation{Operation: &pb.Mutation_GrantLease{GrantLease: &pb.GrantLease{ClientName: "other", Nonce: 7}}})
			if err == nil {
				certificateByLease[result.GetLease().GetId()] = result.GetLease().GetClientName()
			}
			return err
		}))
	}
	require.ElementsMatch(t, []string{"lon-mount", config.AdminName}, slices.Collect(maps.Values(certificateByLease)), "repeated grants")
	require.NoError(t, site.lease.End(site.ctx))
	for _, err := range callEveryNode(config.AdminName, renewLease) {
		coretest.RequireKind(t, core.KindLeaseEnded, err, "an ended lease")
	}
}
