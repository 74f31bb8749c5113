package devcluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/proto/pb"
)

// WaitUntilReady returns once every running node serves and, unless there is a
// partition, every running site reaches the others and the bucket. It ignores
// retired sites and removed nodes.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	running := map[string]bool{}
	for _, process := range status.Nodes {
		running[process.Name] = process.State == StateRunning
	}
	return c.waitForProbes(ctx, status.Nodes, nil, func(probes monitor.Probes) error {
		var required monitor.Probes
		locationsByRole := map[config.Role]core.LocationSet{}
		if running[config.BucketName] {
			locationsByRole[config.RoleVolume] = core.NewLocationSet(core.LocationBucket)
		}
		for _, probe := range probes {
			if node := probe.Node; running[node.Name] && !probes.IsRetired(node.Site) && probes.GetNodeState(node) != pb.NodeState_NODE_STATE_REMOVED {
				required = append(required, probe)
				locationsByRole[node.Role] = locationsByRole[node.Role].With(node.Site.Location())
			}
		}
		if len(status.Partitions) > 0 || !running[emulatorName] {
			clear(locationsByRole)
		}
		for _, probe := range required {
			if err := c.checkNodeReady(probe, locationsByRole[probe.Node.Role]); err != nil {
				return err
			}
			if locationsByRole[config.RoleVolume].Contains(core.LocationBucket) && probe.Meta.GetArchive().GetBlocksSaves() {
				return fmt.Errorf("%s has no checkpoint in the bucket: %s", probe.Node.Name, probe.Meta.GetArchive().GetProblem())
			}
		}
		return nil
	})
}

// checkNodeReady also checks that a volume or a leader has a direct link to each of expectedLocations.
func (c *Cluster) checkNodeReady(probe monitor.Probe, expectedLocations core.LocationSet) error {
	node := probe.Node
	switch {
	case probe.Err != nil:
		return probe.Err
	case node.Role == config.RoleMeta && (!probe.Meta.GetReady() || !probe.Meta.GetVoter() && !node.ReadReplica):
		return fmt.Errorf("%s is not ready (leader %q, voter %t, recovering %t)", node.Name, probe.Meta.GetLeader(), probe.Meta.GetVoter(), probe.Meta.GetRecovering())
	case node.Role == config.RoleMeta && probe.Meta.GetLeader() != node.Name:
		return nil
	}
	reachable := core.LocationSet(probe.Volume.GetReachableLocations()).With(node.Site.Location())
	for _, peer := range probe.Meta.GetPeers() {
		if peer.GetReachable() && peer.GetRelaySite() == 0 {
			reachable = reachable.With(core.Location(peer.GetSite()))
		}
	}
	for location := range (expectedLocations &^ reachable).All() {
		return fmt.Errorf("%s does not reach %s", node.Name, c.Config().GetLocationName(location))
	}
	return nil
}

// waitForMountableSites waits until the site of each mount has a ready leader.
// It returns the mounts without those of retired sites.
func (c *Cluster) waitForMountableSites(ctx context.Context, mounts []Process) (mountable []Process, err error) {
	if len(mounts) == 0 {
		return nil, nil
	}
	err = c.waitForProbes(ctx, mounts, nil, func(probes monitor.Probes) error {
		mountable = nil
		for _, site := range c.Config().Sites {
			siteMounts := filterProcesses(mounts, func(mount Process) bool { return mount.Site == site.Name })
			if len(siteMounts) == 0 || probes.IsRetired(site.ID) {
				continue
			}
			if _, err := findReadyLeader(probes, site); err != nil {
				return err
			}
			mountable = append(mountable, siteMounts...)
		}
		return nil
	})
	return mountable, err
}

// FindLeader waits until the site has a ready meta leader and returns its name.
func (c *Cluster) FindLeader(ctx context.Context, siteName string) (name string, err error) {
	site, err := c.Config().FindSite(siteName)
	if err != nil {
		return "", err
	}
	err = c.waitForSite(ctx, site.Name, func(probes monitor.Probes) error {
		name, err = findReadyLeader(probes, site)
		return err
	})
	return name, err
}

func findReadyLeader(probes monitor.Probes, site config.Site) (string, error) {
	if leader, _ := probes.FindLeader(site.ID); leader.Meta.GetReady() {
		return leader.Node.Name, nil
	}
	return "", fmt.Errorf("site %s has no ready leader", site.Name)
}

// WaitUntilSiteReady returns once every node of one site serves, whatever the state of the others.
func (c *Cluster) WaitUntilSiteReady(ctx context.Context, siteName string) error {
	return c.waitForSite(ctx, siteName, func(probes monitor.Probes) error {
		for _, probe := range probes {
			if err := c.checkNodeReady(probe, 0); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *Cluster) waitForSite(ctx context.Context, siteName string, check func(monitor.Probes) error) error {
	site, err := c.Config().FindSite(siteName)
	if err != nil {
		return err
	}
	return c.waitForProbes(ctx, []Process{{Site: site.Name}}, []config.Site{site}, check)
}

// waitForProbes polls the nodes of probedSites, or of all if it is nil, until check accepts
// their answers. It fails at once if a node exits meanwhile at the site of one of dependents.
func (c *Cluster) waitForProbes(ctx context.Context, dependents []Process, probedSites []config.Site, check func(monitor.Probes) error) error {
	endpoint, err := c.OpenAdminEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	nodes := filterProcesses(c.ListProcesses(), func(process Process) bool {
		return process.isNode() && process.State == StateRunning &&
			slices.ContainsFunc(dependents, func(dependent Process) bool { return dependent.Site == process.Site })
	})
	return waitUntil(ctx, startTimeout, func() error {
		err := check(monitor.ProbeNodes(ctx, endpoint, probedSites...))
		if err != nil {
			if exitErr := applyConcurrently(nodes, Process.checkAlive); exitErr != nil {
				return exitErr
			}
		}
		return err
	})
}
