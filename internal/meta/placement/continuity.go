// An audit reads the whole namespace, so the silence or restart of one machine starts none if it cannot have lost a chunk. That takes two things.
// Each volume returns with every change that the leader has seen it make: its disk is neither empty nor an older state. And the site was redundant
// before, so the other machines have the chunks of the changes that the leader has not seen, and rebalancing restores them (journal/volume-restarts.md).

package placement

import (
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// storageIdentity changes with each event after which the site may lack listed copies. Volumes restore a copy only
// from another, and a chunk may already have been short of copies, so a change of a single volume can need an audit.
type storageIdentity struct {
	volumes        []volumeclient.NodeStatus
	machineByNode  map[string]string
	recoveryMarker uint64
	// isSilenceLong means that a volume has been silent for repair_delay, so that its copies count as lost.
	isSilenceLong bool
}

func getMachines(nodes []config.Node) map[string]string {
	machineByNode := map[string]string{}
	for _, node := range nodes {
		machineByNode[node.Name] = node.Machine
	}
	return machineByNode
}

// getIncarnations has zero for a silent volume.
func (i storageIdentity) getIncarnations() map[string]uint64 {
	incarnations := map[string]uint64{}
	for _, volume := range i.volumes {
		incarnations[volume.Node] = volume.Status.GetIncarnation()
	}
	return incarnations
}

// hasAllChanges reports whether volume answers from the disk that checkpoint describes, or from a later state of it.
func hasAllChanges(volume volumeclient.NodeStatus, checkpoint *pb.PlacementCheckpoint) bool {
	incarnation := checkpoint.GetVolumeIncarnations()[volume.Node]
	seenCount, isSeen := checkpoint.GetContinuity().GetChangeCounts()[volume.Node]
	finalCount, isEarlierRun := volume.Status.GetStoreProgress().GetEarlierChangeCounts()[incarnation]
	return incarnation != 0 && volume.Status.GetIncarnation() == incarnation || isSeen && isEarlierRun && finalCount >= seenCount
}

// compareWith reports whether i needs an audit after checkpoint. If not, restartedMachine is the one whose volumes have
// restarted since the site was last found redundant, if any.
func (i storageIdentity) compareWith(checkpoint *pb.PlacementCheckpoint) (needsAudit bool, restartedMachine string) {
	continuity, audited := checkpoint.GetContinuity(), checkpoint.GetVolumeIncarnations()
	if checkpoint.GetRecoveryMarker() != i.recoveryMarker || len(audited) != len(i.volumes) {
		return true, ""
	}
	restartedMachine = continuity.GetRestartedMachine()
	interruptedMachine := restartedMachine
	for _, volume := range i.volumes {
		incarnation, isKnown := audited[volume.Node]
		if isKnown && incarnation == volume.Status.GetIncarnation() {
			continue
		}
		machine := i.machineByNode[volume.Node]
		isHarmless := volume.Status == nil && !i.isSilenceLong || hasAllChanges(volume, checkpoint)
		if !isKnown || !isHarmless || !continuity.GetIsRedundant() || machine == "" || interruptedMachine != "" && interruptedMachine != machine {
			return true, ""
		}
		if interruptedMachine = machine; volume.Status != nil {
			restartedMachine = machine
		}
	}
	return false, restartedMachine
}

// mayNeedAudit is compareWith that also counts a silence of less than auditDelay. That volume
// may already run again on an empty disk, while its connection waits to be redialed.
func (i storageIdentity) mayNeedAudit(checkpoint *pb.PlacementCheckpoint, silenceDuration time.Duration) bool {
	needsAudit, _ := i.compareWith(checkpoint)
	return needsAudit || i.hasNewSilence(checkpoint) && silenceDuration < auditDelay
}

// hasNewSilence reports whether a volume is silent that was not when the last audit was scheduled.
func (i storageIdentity) hasNewSilence(checkpoint *pb.PlacementCheckpoint) bool {
	return slices.ContainsFunc(i.volumes, func(volume volumeclient.NodeStatus) bool {
		audited, isKnown := checkpoint.GetVolumeIncarnations()[volume.Node]
		return volume.Status.GetIncarnation() == 0 && (audited != 0 || !isKnown)
	})
}

// isRedundant reports whether the volumes have every chunk on several machines, if they have it at all.
func (i storageIdentity) isRedundant() bool {
	machines := map[string]bool{}
	for _, volume := range i.volumes {
		if volume.Status.GetStoreProgress() == nil || volume.Status.GetLastRebalance() == nil || volume.Status.GetDamagedChunkCount() > 0 {
			return false
		}
		if volume.Status.GetState() == pb.NodeState_NODE_STATE_ACTIVE {
			machines[i.machineByNode[volume.Node]] = true
		}
	}
	return len(machines) > 1 && !volumeclient.IsRefillPending(i.volumes)
}

// recordIn makes i the state that checkpoint describes. The caller has scheduled the audit that compareWith asks for.
func (i storageIdentity) recordIn(checkpoint *pb.PlacementCheckpoint) {
	needsAudit, restartedMachine := i.compareWith(checkpoint)
	previous, incarnations := checkpoint.GetContinuity(), i.getIncarnations()
	next := &pb.StorageContinuity{ChangeCounts: map[string]uint64{}, RequiredSweepNumbers: map[string]uint64{}}
	for _, volume := range i.volumes {
		name, progress := volume.Node, volume.Status.GetStoreProgress()
		requiredNumber, isTracked := previous.GetRequiredSweepNumbers()[name]
		switch {
		case volume.Status == nil && !needsAudit && isTracked:
			incarnations[name] = checkpoint.GetVolumeIncarnations()[name]
			next.ChangeCounts[name], next.RequiredSweepNumbers[name] = previous.GetChangeCounts()[name], requiredNumber
		case progress != nil:
			if !isTracked || !hasAllChanges(volume, checkpoint) || checkpoint.GetRecoveryMarker() != i.recoveryMarker {
				requiredNumber = progress.GetStartedSweepCount() + 1
			}
			next.ChangeCounts[name], next.RequiredSweepNumbers[name] = progress.GetChangeCount(), requiredNumber
		}
	}
	if next.IsRedundant = i.isRedundant(); !next.IsRedundant && !needsAudit && (restartedMachine != "" || i.hasNewSilence(checkpoint)) {
		next.IsRedundant, next.RestartedMachine = true, restartedMachine
	}
	if len(next.GetChangeCounts()) == 0 { // Before cluster version 5.
		next = nil
	}
	checkpoint.VolumeIncarnations, checkpoint.RecoveryMarker, checkpoint.Continuity = incarnations, i.recoveryMarker, next
}

// listUnswept returns the volumes that may have a copy which the namespace did not list when residencyRevision took effect.
// A volume that has received every deletion since a sweep of its whole store need only check the copies that it has stored since.
func (i storageIdentity) listUnswept(checkpoint *pb.PlacementCheckpoint, residencyRevision uint64) (names []string) {
	for _, volume := range i.volumes {
		progress := volume.Status.GetStoreProgress()
		requiredNumber, isTracked := checkpoint.GetContinuity().GetRequiredSweepNumbers()[volume.Node]
		hasAllDeletions := isTracked && progress.GetCompletedSweepNumber() >= requiredNumber &&
			hasAllChanges(volume, checkpoint) && checkpoint.GetRecoveryMarker() == i.recoveryMarker
		if volume.Status.GetSweptPolicyRevision() < residencyRevision && (!hasAllDeletions || progress.GetCheckedPolicyRevision() < residencyRevision) {
			names = append(names, volume.Node)
		}
	}
	return names
}
