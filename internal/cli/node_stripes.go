package cli

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// stripeUsage sums the volumes of a site.
type stripeUsage struct {
	// logicalBytes is what the fragments encode, and fragmentBytes what they occupy on the volumes that stay.
	logicalBytes, fragmentBytes float64
	// movingBytes are the whole copies on the volumes that leave.
	movingBytes, availableBytes float64
}

// checkStripes refuses a drain that could never end, and a removal whose narrower stripes would not fit.
func (n managedNode) checkStripes(stateByNode map[string]pb.NodeState, activeMachineCount int, newStates []pb.NodeState) error {
	volumes := volumeclient.New(n.endpoint, n.Site)
	defer volumes.Close()
	volumes.SetNodeStates(stateByNode)
	layout := volumes.GetDirectory().GetLayout()
	if !layout.IsCoded() {
		return nil
	}
	usage := n.sumUsage(volumes.GetStatus(n.command.Context()), stateByNode)
	if usage.logicalBytes == 0 {
		return nil
	}
	if slices.Contains(newStates, pb.NodeState_NODE_STATE_DRAINING) && activeMachineCount < layout.GetWidth() {
		return fmt.Errorf("without %s its site would have active volumes on %d machines, and its stripes of %v need %d: first add a node, or remove a drained one",
			n.Name, activeMachineCount, layout, layout.GetWidth())
	}
	finalStates := map[string]pb.NodeState{}
	maps.Copy(finalStates, stateByNode)
	finalStates[n.Name] = newStates[len(newStates)-1]
	volumes.SetNodeStates(finalStates)
	newLayout := volumes.GetDirectory().GetLayout()
	if neededBytes := usage.logicalBytes*newLayout.GetOverhead() - usage.fragmentBytes + usage.movingBytes; newLayout != layout && neededBytes > usage.availableBytes {
		return fmt.Errorf("removing %s changes its site's stripes from %v to %v, which needs %v more on the other volumes, and they have %v: first add a node, or delete files",
			n.Name, layout, newLayout, config.Size(neededBytes), config.Size(usage.availableBytes))
	}
	return nil
}

// sumUsage assumes that a volume which does not answer has the mean share of the fragments.
func (n managedNode) sumUsage(volumes []volumeclient.NodeStatus, stateByNode map[string]pb.NodeState) (usage stripeUsage) {
	answerCount := 0
	for _, volume := range volumes {
		if volume.Err == nil {
			answerCount++
		}
		status := volume.Status
		usage.logicalBytes += float64(status.GetCodedLogicalBytes())
		if volume.Node != n.Name && stateByNode[volume.Node] == pb.NodeState_NODE_STATE_ACTIVE {
			usage.fragmentBytes += float64(status.GetFragmentBytes())
			usage.availableBytes += float64(status.GetAvailableBytes())
		} else {
			usage.movingBytes += float64(status.GetStoredBytes() - status.GetFragmentBytes())
		}
	}
	usage.logicalBytes *= float64(len(volumes)) / float64(max(answerCount, 1))
	return usage
}
