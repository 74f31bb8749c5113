package meta

import (
	"cmp"
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/tracing"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *server) Mutate(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
	return s.mutateAs(ctx, transport.GetPeerIdentity(ctx), mutation)
}

func (s *server) mutateAs(ctx context.Context, identity transport.Identity, mutation *pb.Mutation) (*pb.MutationResult, error) {
	execute := s.executeMutation
	if mutation.GetGrantLease() != nil || mutation.GetEndLease() != nil {
		execute = s.changeLease
	} else if _, err := s.getLeaseTable(); err != nil {
		if isRelayRequested(ctx) {
			return s.relayMutation(ctx, identity, mutation)
		}
		return nil, markNotExecuted(err)
	} else if mutation.GetRetireSite() != nil {
		execute = s.retireSite
	} else if mutation.GetSetNodeState() != nil {
		execute = s.setNodeState
	}
	if err := namespace.SanitizeMutation(mutation); err != nil { // The leader does that for a relayed one.
		return nil, markNotExecuted(err)
	}
	startTime := time.Now()
	operation := describeOperation(mutation)
	result, err := execute(ctx, identity, mutation, operation)
	recordMutationDuration(operation.name, time.Since(startTime), err)
	return result, err
}

func (s *server) executeMutation(ctx context.Context, identity transport.Identity, mutation *pb.Mutation, operation operationInfo) (*pb.MutationResult, error) {
	startTime, wasDurable := time.Now(), mutation.GetDurable()
	err := s.checkState(ctx, func(view *namespace.View, _ uint64) error {
		if err := (authorizer{view: view, identity: identity}).checkMutation(mutation, operation); err != nil {
			return err
		}
		return s.prepareMutation(view, mutation)
	})
	err = markNotExecuted(err)
	if operation.class == classAdministrative {
		result, err := s.submitAudited(ctx, identity, mutation, err)
		if err == nil && mutation.GetBeginOfflineMode() != nil {
			s.stamps.WaitForOfflineStamps(ctx)
		}
		return result, err
	} else if err != nil {
		return nil, err
	}

	mutationFlow := flow{lease: mutation.GetRequestId().GetLease()}
	if len(operation.inodes) > 0 {
		mutationFlow.inode = operation.inodes[0]
	}
	// The client keeps the request ID after this refusal, so refusing a retry cannot commit twice.
	if err := s.inlineBudget.consumeBytes(time.Now(), mutationFlow, countInlineBytes(mutation.GetCommitFile())); err != nil {
		return nil, err
	}
	release, err := s.selectAdmissionQueue(mutation).admitMutation(ctx, mutationFlow)
	if err != nil {
		return nil, markNotExecuted(err)
	}
	defer func() { release(err == nil) }()
	admissionTime := time.Now()
	result, err := s.replicator.Submit(ctx, mutation)
	if !mutation.GetDurable() && (wasDurable || isSave(mutation)) {
		s.stamps.RecordSiteDurableSave(ctx)
	}
	tracing.RecordMutation(mutation, result, tracing.StageAdmission, startTime, admissionTime)
	tracing.RecordMutation(mutation, result, tracing.StageReplication, admissionTime, time.Now())
	return result, err
}

// isSave reports whether a client may have left out mutation.Durable because of `durability: site`.
func isSave(mutation *pb.Mutation) bool {
	return mutation.GetCommitFile() != nil || mutation.GetRenameEntry() != nil || mutation.GetLinkEntry() != nil || mutation.GetPublishTree() != nil
}

// markNotExecuted lets a client whose lease then ends repeat the mutation under its next one.
func markNotExecuted(err error) error {
	if err == nil {
		return nil
	}
	encoded := core.EncodeError(err)
	encoded.NotExecuted = true
	return core.DecodeError(encoded)
}

func (s *server) selectAdmissionQueue(mutation *pb.Mutation) *admissionQueue {
	switch {
	case !mutation.GetDurable():
		return &s.localAdmission
	case mutation.GetCommitFile() != nil:
		return &s.saveAdmission
	}
	return &s.durableAdmission
}

// prepareMutation sets the fields that a client may not choose, and checks a
// policy against the configuration, which the namespace does not know.
func (s *server) prepareMutation(view *namespace.View, mutation *pb.Mutation) error {
	mutation.Origin = uint32(s.node.Site)
	if request := mutation.GetApplyPolicy(); request != nil {
		newPolicy, err := policy.Parse(request.GetSource(), s.state.siteState.Load().GetSites())
		if err != nil {
			return err
		}
		if err := cmp.Or(newPolicy.CheckExpandedSize(), newPolicy.CheckClusterVersion(s.state.siteState.Load().GetClusterVersion())); err != nil {
			return err
		}
		available := s.endpoint.Config().GetLocations()
		request.LacksBucket = !available.Contains(core.LocationBucket)
		if err := newPolicy.CheckLocations(available); err != nil {
			return err
		}
		return checkHardLinkedFiles(view, newPolicy, available)
	}
	if addition := mutation.GetAddSite(); addition != nil {
		return view.CheckSiteAddition(addition)
	}
	if !mutation.GetDurable() {
		return nil
	}
	hasSiteDurability, err := view.HasSiteDurability(mutation)
	mutation.Durable = !hasSiteDurability
	return err
}
