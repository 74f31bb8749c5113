package bench

import (
	"context"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
)

// policyHeader marks a policy that the next run may replace.
const policyHeader = "# Written by shotfs bench.\n"

// replacePolicy applies a YAML list of rules to the dev cluster, unless it has a policy of its user's.
func (t Target) replacePolicy(ctx context.Context, rules string) error {
	endpoint, err := t.DevCluster.OpenAdminEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	meta := metaclient.New(endpoint, endpoint.Config().Sites[0].ID, metaclient.Options{})
	defer meta.Close()
	state, err := meta.GetSiteState(ctx)
	if err != nil {
		return err
	}
	if active := state.GetPolicy(); active.GetRevision() != 0 && !strings.HasPrefix(string(active.GetSource()), policyHeader) {
		return core.Errorf(core.KindInvalid, "this workload replaces the policy, so it needs a cluster that has never had another")
	}
	return applyPolicySource(ctx, meta, []byte(policyHeader+"rules:\n"+rules))
}
