package namespace

import (
	"fmt"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ListChangedInodes returns, in ascending order, the inodes whose content, names,
// attributes, locations, locks or owner record changes. Their parents are not included.
func ListChangedInodes(record *pb.Record) []core.InodeID {
	var ids []core.InodeID
	for _, effect := range record.GetEffects() {
		if effect.GetInode() != 0 {
			ids = append(ids, core.InodeID(effect.GetInode()))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// applyEffect must not depend on state that a concurrent record can change, such
// as the policy or a path: the planner has put all such decisions into the effect.
func (t *transaction) applyEffect(effect *pb.Effect) {
	switch change := effect.GetChange().(type) {
	case *pb.Effect_Create:
		t.createInode(effect.Inode, change.Create)
		t.createdInode = effect.Inode
	case *pb.Effect_CompleteRequest:
		t.completeRequest(change.CompleteRequest)
	case *pb.Effect_RaiseSaveHorizon:
		t.raiseSaveHorizon(change.RaiseSaveHorizon)
	case *pb.Effect_SetReservation:
		t.setReservation(change.SetReservation)
	case *pb.Effect_SetLocks:
		t.setLocks(effect.Inode, change.SetLocks)
	case *pb.Effect_GrantLease:
		t.grantLease(change.GrantLease)
	case *pb.Effect_EndLease:
		t.endLease(change.EndLease)
	case *pb.Effect_RevokeLease:
		t.revokeLease(change.RevokeLease)
	case *pb.Effect_SetPolicy:
		t.setPolicy(change.SetPolicy)
	case *pb.Effect_SetNodeState:
		t.setNodeState(change.SetNodeState)
	case *pb.Effect_RaiseClusterVersion:
		t.raiseClusterVersion(change.RaiseClusterVersion)
	case *pb.Effect_SetPrefetchPins:
		t.setPrefetchPins(change.SetPrefetchPins)
	case *pb.Effect_Snapshot:
		t.applySnapshotEffect(change.Snapshot)
	case *pb.Effect_SetExcludedSites:
		t.setExcludedSites(change.SetExcludedSites)
	case *pb.Effect_SetTailPermit:
		t.setTailPermit(change.SetTailPermit)
	case *pb.Effect_AddSite:
		t.addSite(change.AddSite)
	case *pb.Effect_RetireSite:
		t.retireSite(change.RetireSite)
	default:
		if node := t.modifyInode(effect.GetInode()); t.err == nil {
			t.applyInodeEffect(node, effect)
			t.chargeLinkChange(node, effect)
			t.advanceEpochs(node, effect)
		}
	}
}

func (t *transaction) applyInodeEffect(node *inode, effect *pb.Effect) {
	switch change := effect.GetChange().(type) {
	case *pb.Effect_SetAttributes:
		t.recordPermissions(node, effect)
		t.setAttributes(node, change.SetAttributes)
	case *pb.Effect_AddLink:
		t.addLink(node, change.AddLink, effect.GetHasForeignParent())
	case *pb.Effect_RemoveLink:
		t.recordRemoval(node, effect)
		t.removeLink(node, change.RemoveLink, effect.GetHasForeignParent())
	case *pb.Effect_MarkHardLinked:
		t.markHardLinked(node, change.MarkHardLinked)
	case *pb.Effect_AddVersion:
		t.addVersionWithExclusions(node, change.AddVersion)
	case *pb.Effect_Delete:
		t.deleteInode(node, change.Delete)
	case *pb.Effect_Undelete:
		t.undeleteInode(node)
	case *pb.Effect_Expire:
		t.applyExpiry(node, change.Expire)
	case *pb.Effect_Reschedule:
		t.rescheduleExpiry(node, change.Reschedule)
	case *pb.Effect_AddLocation:
		t.addLocation(node, change.AddLocation)
	case *pb.Effect_DropLocation:
		t.dropLocation(node, change.DropLocation)
	case *pb.Effect_SetStaging:
		t.setStaging(node, change.SetStaging)
	case *pb.Effect_SetHolder:
		t.setHolder(node, change.SetHolder)
	case *pb.Effect_SettleDeparture:
		t.settleDeparture(node, effect)
	case *pb.Effect_SetSeal:
		t.setSeal(node, change.SetSeal)
	case *pb.Effect_SetQuota:
		t.setQuota(node, change.SetQuota)
	case *pb.Effect_SetOwner:
		t.setOwner(node, change.SetOwner)
	default:
		t.recordError(fmt.Errorf("record %d of site %s has an effect of an unknown type", t.record.Position, t.formatSite(core.SiteID(t.record.Site))))
	}
}
