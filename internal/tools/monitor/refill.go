package monitor

import (
	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// isRefillPending is volumeclient.IsRefillPending for the probed volumes of site.
func (p Probes) isRefillPending(site config.Site) bool {
	var volumes []volumeclient.NodeStatus
	for _, probe := range p {
		if probe.Node.Site == site.ID && probe.Node.Role == config.RoleVolume && p.GetNodeState(probe.Node) != pb.NodeState_NODE_STATE_REMOVED {
			volumes = append(volumes, volumeclient.NodeStatus{Node: probe.Node.Name, Status: probe.Volume})
		}
	}
	return volumeclient.IsRefillPending(volumes)
}
