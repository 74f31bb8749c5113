package volumeclient

import "slices"

// IsRefillPending reports whether one of volumes, which are those of a site that are not removed, has yet to send its copies to one
// that has restarted, or to replace those of a removed one. An audit is satisfied by one copy in the site, so it does not show that.
func IsRefillPending(volumes []NodeStatus) bool {
	return slices.ContainsFunc(volumes, func(sender NodeStatus) bool {
		record := sender.Status.GetLastRebalance()
		isUnserved := func(receiver NodeStatus) bool {
			return receiver.Status != nil && record.GetIncarnations()[receiver.Node] != receiver.Status.GetIncarnation()
		}
		return record != nil && (len(record.GetIncarnations()) > len(volumes) || slices.ContainsFunc(volumes, isUnserved))
	})
}
