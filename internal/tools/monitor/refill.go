package monitor

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/proto/pb"
)

// isRefillPending reports whether a volume of site has yet to send its copies to one that has restarted, or to replace
// those of a removed one. An audit is satisfied by one copy in the site, so it does not show that.
func (p Probes) isRefillPending(site config.Site) bool {
	volumes := slices.DeleteFunc(slices.Clone(p), func(probe Probe) bool {
		return probe.Node.Site != site.ID || probe.Node.Role != config.RoleVolume || p.GetNodeState(probe.Node) == pb.NodeState_NODE_STATE_REMOVED
	})
	return slices.ContainsFunc(volumes, func(sender Probe) bool {
		record := sender.Volume.GetLastRebalance()
		isUnserved := func(receiver Probe) bool {
			return receiver.Volume != nil && record.GetIncarnations()[receiver.Node.Name] != receiver.Volume.GetIncarnation()
		}
		return record != nil && (len(record.GetIncarnations()) > len(volumes) || slices.ContainsFunc(volumes, isUnserved))
	})
}
