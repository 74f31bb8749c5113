package meta

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRelayedMutationKeepsTheRestrictionsOfItsClient(t *testing.T) {
	t.Parallel()
	site := startSite(t, 3)
	ctx := metadata.AppendToOutgoingContext(site.ctx, core.RelayHeader, "1")
	for expectedKind, identity := range map[core.ErrorKind]transport.Identity{
		core.KindReadOnly:   {Name: "review", Role: config.RoleMount, Site: 1, ReadOnly: true},
		core.KindPermission: {Name: "render", Role: config.RoleMount, Site: 1, Subtree: "/shows"},
	} {
		endpoint, commit := site.IssueEndpoint(identity), site.newCommit(site.findLink("/new"))
		for _, node := range site.Config().ListNodes(1, config.RoleMeta) {
			connection, err := endpoint.GetConnection(node)
			require.NoError(t, err)
			client := pb.NewMetaClient(connection)
			for isRetried := true; isRetried; isRetried = core.IsNodeFailure(err) && ctx.Err() == nil {
				_, err = client.Mutate(ctx, commit)
			}
			coretest.RequireKind(t, expectedKind, err, node.Name)
			_, err = client.RelayMutation(ctx, &pb.RelayedMutation{Mutation: commit, ClientRole: string(config.RoleAdmin)})
			coretest.RequireKind(t, core.KindPermission, err, "a mount's call of RelayMutation")
		}
	}
}
