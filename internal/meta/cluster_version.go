package meta

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	versionProbeInterval    = 2 * time.Second
	versionProbeConcurrency = 64
	versionLogInterval      = 10 * time.Minute
)

// getClusterVersion returns the cluster version that this replica has applied, which is a lower bound of the site's.
func (s *server) getClusterVersion() core.ClusterVersion {
	return s.state.siteState.Load().GetClusterVersion()
}

// maintainClusterVersion raises the cluster version once every server supports this build's, for one term of leadership.
func (s *server) maintainClusterVersion(ctx context.Context) {
	logLimit := rate.Sometimes{Interval: versionLogInterval}
	core.RunPeriodically(ctx, versionProbeInterval, func() {
		if s.getClusterVersion() >= core.MaxClusterVersion || !s.ownsRoot() {
			return
		}
		if err := s.raiseClusterVersion(ctx); err != nil {
			logLimit.Do(func() {
				slog.Info("the cluster version cannot rise yet", "version", s.getClusterVersion(), "reason", err)
			})
			return
		}
		slog.Info("raised the cluster version", "version", core.MaxClusterVersion)
	})
}

func (s *server) ownsRoot() bool {
	var root namespace.Object
	err := s.readLocal(func(view *namespace.View, _ uint64) (err error) {
		root, err = view.GetObject(core.RootInode)
		return err
	})
	return err == nil && root.Owner == s.node.Site
}

// raiseClusterVersion needs an answer from every server in one round, because a silent one may have been downgraded.
func (s *server) raiseClusterVersion(ctx context.Context) error {
	nodes, err := listActiveNodes(s.endpoint.Config(), s.state.siteState.Load())
	if err != nil {
		return err
	}
	probes, probeContext := errgroup.WithContext(ctx)
	probes.SetLimit(versionProbeConcurrency)
	for _, node := range nodes {
		probes.Go(func() error { return s.endpoint.RequireNodeVersion(probeContext, node, core.MaxClusterVersion) })
	}
	if err := probes.Wait(); err != nil {
		return err
	}
	// An old backup that raised the version would identify its stream anew, and then count as another namespace.
	if err := s.stamps.CheckConfirmed(); err != nil {
		return err
	}
	operation := &pb.Mutation_RaiseClusterVersion{RaiseClusterVersion: &pb.RaiseClusterVersion{Version: core.MaxClusterVersion}}
	_, err = s.replicator.Submit(ctx, &pb.Mutation{Origin: uint32(s.node.Site), Operation: operation})
	return err
}

// listActiveNodes returns the nodes of all unretired sites that have not been removed.
func listActiveNodes(cluster *config.Cluster, state *pb.SiteState) (nodes []config.Node, err error) {
	for _, info := range state.GetSites() {
		if !info.GetRetired() {
			site, findErr := cluster.FindSite(info.GetName())
			nodes, err = append(nodes, site.Nodes...), cmp.Or(err, findErr)
		}
	}
	return slices.DeleteFunc(nodes, func(node config.Node) bool {
		return state.GetNodeStates()[node.Name] == pb.NodeState_NODE_STATE_REMOVED
	}), err
}
