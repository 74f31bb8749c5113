package faultrun

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/history/workload"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
)

// slowFraction is the share of the time for which a slow volume runs.
const slowFraction = 0.05

// slowVolumes slows the first volume of each of sites, if the options say so. A fault of that volume ends its slowness.
func (r *run) slowVolumes(ctx context.Context, sites ...string) (err error) {
	for _, site := range sites {
		if r.options.HasSlowVolumes {
			err = errors.Join(err, r.cluster.Slow(ctx, devcluster.FormatName(site, config.RoleVolume, 1), slowFraction))
		}
	}
	return err
}

// saveOldFrames creates the cluster with the old build, saves each client's old frames, and stops the cluster.
func (r *run) saveOldFrames(ctx context.Context) (err error) {
	options := r.options.Cluster
	options.ProductBinary = r.options.OldBinary
	r.cluster, err = devcluster.Up(ctx, options)
	if err != nil {
		return err
	}
	var saves errgroup.Group
	for index, mount := range r.listRunningProcesses(config.RoleMount) {
		saves.Go(func() error { return workload.SaveOldFrames(ctx, r.newClientOptions(index, mount)) })
	}
	return errors.Join(saves.Wait(), r.cluster.Down(ctx))
}

// waitForClusterVersion returns once every site has this build's cluster version.
func (r *run) waitForClusterVersion(ctx context.Context) error {
	return r.retryStep(ctx, func(ctx context.Context) error {
		for _, probe := range monitor.ProbeNodes(ctx, r.endpoint) {
			if version := probe.Meta.GetSiteState().GetClusterVersion(); probe.Node.Role == config.RoleMeta && version != core.MaxClusterVersion {
				return fmt.Errorf("%s has cluster version %d, expected %d", probe.Node.Name, version, core.MaxClusterVersion)
			}
		}
		return nil
	})
}
