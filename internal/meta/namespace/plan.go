package namespace

import (
	"cmp"
	"errors"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// errNotOwner ends a plan that needs an object of another site. It never leaves the package.
var errNotOwner = errors.New("this site does not own every required object")

// planner decides the effects of one command. It only reads.
type planner struct {
	*View
	site   core.SiteID
	now    int64
	origin core.SiteID
	// lease is the request's lease, or nil.
	lease *pb.StoredLease
	// caller is Mutation.caller. See getCaller.
	caller *pb.Credentials
	// isPurge makes every retention end at once.
	isPurge bool

	required []Object
	// blockingPrefix selects the reservations that have refused the mutation.
	blockingPrefix []byte
	remainder      *pb.Mutation
	outcome        *pb.RequestOutcome
	record         *pb.Record
	backlog        []*pb.StoredBacklogEntry
	// localChange is a change to local tables, which needs no record.
	localChange func(*transaction)
}

func newPlanner(view *View, site core.SiteID, now int64) *planner {
	return &planner{View: view, site: site, now: now, origin: site, outcome: &pb.RequestOutcome{}, record: &pb.Record{}}
}

// GetRequiredObjects returns the objects that mutation needs in this state, in inode
// order. It returns none if this site can answer without owning anything.
func (v *View) GetRequiredObjects(mutation *pb.Mutation) ([]Object, error) {
	p := newPlanner(v, 0, 0) // Site 0 owns nothing, so the plan ends at requireOwnership.
	if !errors.Is(p.runPlan(func(p *planner) error { return p.planMutation(mutation) }), errNotOwner) {
		p.required = nil
	}
	return finishRead(v, p.required, nil)
}

// IsSaveInOwnDirectory reports, with one read, whether mutation saves to a name in a directory of site.
// Unless that file is borrowed or hard-linked, GetRequiredObjects would then return only an object of site.
func (v *View) IsSaveInOwnDirectory(mutation *pb.Mutation, site core.SiteID) bool {
	parent := v.findInode(mutation.GetCommitFile().GetLink().GetParent())
	return parent != nil && core.SiteID(parent.Owner) == site
}

// executePlan runs plan, emits its record and fills in the result. It returns the refusal, if any.
func (t *transaction) executePlan(plan func(*planner) error) error {
	if err := t.checkActive(); err != nil {
		return err
	}
	p := newPlanner(t.View, t.machine.site, t.now)
	if err := p.runPlan(plan); errors.Is(err, errNotOwner) {
		t.result.Required = p.required
		return nil
	} else if err != nil || t.err != nil {
		return err
	}
	if p.localChange != nil {
		p.localChange(t)
	}
	if len(p.record.Effects) > 0 {
		p.planPreservation()
		p.record.Origin = uint32(p.origin)
		t.emitRecord(p.record)
		t.extendBacklog(p.backlog)
	}
	if p.outcome.Error != nil {
		return core.DecodeError(p.outcome.Error)
	}
	t.result.Outcome, t.result.Remainder = t.exportOutcome(p.outcome), p.remainder
	return nil
}

func (v *View) exportOutcome(outcome *pb.RequestOutcome) *pb.MutationResult {
	result := &pb.MutationResult{
		VersionNumber:   outcome.VersionNumber,
		Lease:           outcome.Lease,
		ConflictingLock: outcome.ConflictingLock,
		PolicyRevision:  outcome.PolicyRevision,
		RevocableLock:   outcome.RevocableLock,
	}
	if node := v.findInode(outcome.Inode); node != nil {
		result.Inode = v.exportInode(node, false)
	} else if outcome.Inode != 0 {
		result.Inode = &pb.Inode{Id: outcome.Inode} // The inode expired before this retry.
	}
	return result
}

// planMutation plans the mutations that are never deduplicated, and passes the others to planRequest.
func (p *planner) planMutation(mutation *pb.Mutation) error {
	p.origin = cmp.Or(core.SiteID(mutation.GetOrigin()), p.site)
	switch operation := mutation.GetOperation().(type) {
	case *pb.Mutation_Flush:
		return p.planFlush(operation.Flush)
	case *pb.Mutation_GrantLease:
		return p.planGrantLease(operation.GrantLease)
	case *pb.Mutation_EndLease:
		return p.planEndLease(operation.EndLease)
	case *pb.Mutation_RevokeLeases:
		return p.planRevokeLeases(operation.RevokeLeases)
	case *pb.Mutation_SetOwner:
		return p.planSetOwner(operation.SetOwner, mutation.GetDurable())
	case *pb.Mutation_SetNodeState:
		return p.planSetNodeState(operation.SetNodeState)
	case *pb.Mutation_SetPrefetchPins:
		return p.planSetPrefetchPins(operation.SetPrefetchPins)
	case *pb.Mutation_AddSite:
		return p.planAddSite(operation.AddSite)
	case *pb.Mutation_RaiseClusterVersion:
		return p.planRaiseClusterVersion(operation.RaiseClusterVersion.GetVersion())
	case *pb.Mutation_AddLocations:
		return p.planAddLocations(operation.AddLocations)
	case *pb.Mutation_DropLocations:
		return p.planDropLocations(operation.DropLocations)
	case *pb.Mutation_BeginOfflineMode:
		return p.planBeginOfflineMode()
	case *pb.Mutation_EndOfflineMode:
		return p.planEndOfflineMode()
	case *pb.Mutation_AddDeferredCopies:
		p.localChange = func(t *transaction) { t.addDeferredCopies(operation.AddDeferredCopies.GetCopies()) }
	case *pb.Mutation_ExpireVersions:
		p.planExpireVersions(operation.ExpireVersions)
	case *pb.Mutation_CreateSnapshot, *pb.Mutation_FinishSnapshot, *pb.Mutation_DeleteSnapshot, *pb.Mutation_ReviewPreserved:
		return p.planSnapshotMutation(mutation)
	case *pb.Mutation_ChangeSeal:
		p.caller = mutation.GetCaller()
		return p.planChangeSeal(operation.ChangeSeal)
	case *pb.Mutation_PurgeVersions:
		return p.planPurgeVersions(mutation)
	case *pb.Mutation_BackfillUsage:
		return p.planBackfillUsage()
	case *pb.Mutation_AcknowledgeDeletions:
		p.localChange = func(t *transaction) { t.acknowledgeDeletions(operation.AcknowledgeDeletions) }
	case *pb.Mutation_SetLocalValue:
		p.localChange = func(t *transaction) { t.setLocalValue(operation.SetLocalValue) }
	default:
		return p.planRequest(mutation)
	}
	return nil
}

// planOperation plans the first execution of a request.
func (p *planner) planOperation(mutation *pb.Mutation) error {
	p.caller = mutation.GetCaller()
	switch operation := mutation.GetOperation().(type) {
	case *pb.Mutation_CommitFile:
		return p.planSave(operation.CommitFile)
	case *pb.Mutation_CreateInode:
		return p.planCreateInode(operation.CreateInode)
	case *pb.Mutation_ReserveName:
		return p.planReserveName(operation.ReserveName)
	case *pb.Mutation_RemoveEntry:
		return p.planRemoveEntry(operation.RemoveEntry)
	case *pb.Mutation_RenameEntry:
		return p.planRenameEntry(operation.RenameEntry)
	case *pb.Mutation_LinkEntry:
		return p.planLinkEntry(operation.LinkEntry)
	case *pb.Mutation_SetAttributes:
		return p.planSetAttributes(operation.SetAttributes)
	case *pb.Mutation_SetLock:
		return p.planSetLock(operation.SetLock)
	case *pb.Mutation_RestoreVersion:
		return p.planRestoreVersion(operation.RestoreVersion)
	case *pb.Mutation_RestoreEntry:
		return p.planRestoreEntry(operation.RestoreEntry)
	case *pb.Mutation_ExpireSaveOutcomes:
		if p.hasClusterVersion(core.ClusterVersion3) {
			p.planExpireSaveOutcomes(operation.ExpireSaveOutcomes)
			return nil
		}
	case *pb.Mutation_StartTree, *pb.Mutation_CreateEntries, *pb.Mutation_PublishTree, *pb.Mutation_AbandonTree:
		return p.planStaging(mutation)
	case *pb.Mutation_RevertEntry:
		return p.planRevertEntry(operation.RevertEntry)
	case *pb.Mutation_SetQuota:
		return p.planSetQuota(operation.SetQuota)
	case *pb.Mutation_ApplyPolicy:
		return p.planApplyPolicy(operation.ApplyPolicy)
	}
	return core.Errorf(core.KindUnsupported, "unsupported mutation type %T", mutation.GetOperation())
}

func (p *planner) addEffect(effect *pb.Effect) *pb.Effect {
	p.record.Effects = append(p.record.Effects, effect)
	return effect
}

// addEvent tells watchers of a change to node, which has or had the name link.
func (p *planner) addEvent(eventType pb.WatchEventType, node *inode, link *pb.Link) *pb.RecordEvent {
	event := &pb.RecordEvent{
		Type: eventType, Link: link, Inode: node.id, FileType: node.Type, VersionNumber: node.VersionNumber, Size: node.Size,
	}
	p.record.Events = append(p.record.Events, event)
	return event
}
