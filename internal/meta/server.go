// Package meta is the metadata server. It runs the namespace on the site's Raft
// group, starts replication and placement, and serves clients.
//
// Its protocols are explained in the packages that implement them: consensus, delegation,
// replication/protocol, stamp and archive.
package meta

import (
	"context"
	"maps"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/placement"
	"github.com/tallowmere/shotfs/internal/meta/replication"
	"github.com/tallowmere/shotfs/internal/meta/stamp"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/internal/rpc/tracing"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// barrierTimeout outlasts an election. After it the client tries another node.
const barrierTimeout = 3 * time.Second

// Options are the operator's statements about a node's disk. The zero value is a normal start.
type Options struct {
	// Restored means that the whole site was restored from a backup.
	Restored bool
	// ForceRecovery restarts the Raft group from too few voters. Committed changes may be lost.
	ForceRecovery bool
}

type server struct {
	pb.UnimplementedMetaServer

	endpoint   *transport.Endpoint
	node       config.Node
	state      *stateMachine
	group      *consensus.Group
	replicator *replication.Replicator
	placement  *placement.Service
	backlog    *placement.BacklogDrainer
	stamps     *stamp.Keeper
	auditLog   *auditLog
	barriers   *barrierLimiter[error]

	delegations  delegation.Table
	inlineBudget *inlineBudget
	excerpts     policyExcerpts
	versions     versionGate
	// Mutations that wait for a second site have their own queue, so that they
	// cannot fill the slots of those that a cut-off site can still complete. Saves have
	// another, because they alone keep their slots while they wait for an outage to end.
	saveAdmission, durableAdmission, localAdmission admissionQueue
	// leases is nil unless this node leads.
	leases atomic.Pointer[leaseTable]
	// Renewals have their own batches, which wait for no commit.
	renewals, leaseChanges leaseRelay
	nodeStateMutex         sync.Mutex
	idleViews              sync.Pool // Of *checkedView.
}

func (s *server) runServer(ctx context.Context) error {
	tracing.KeepRecentSpans()
	rules := buildAccessRules(placement.AccessRules)
	grpcServer := s.endpoint.NewServer(rules)
	s.endpoint.RegisterMultiplexer(grpcServer, rules, &pb.Meta_ServiceDesc, s)
	pb.RegisterMetaServer(grpcServer, s)
	pb.RegisterDelegationServer(grpcServer, s.newDelegationService())
	s.group.Register(grpcServer)
	s.replicator.Register(grpcServer)
	s.placement.Register(grpcServer)

	// The listener outlives ctx, because the group needs it to transfer leadership.
	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.endpoint.Serve(serveContext, grpcServer) })
	tasks.Go(func() error {
		defer stopServing()
		return s.group.Run(ctx)
	})
	for _, task := range []func(){
		func() { s.replicator.Run(ctx) },
		func() { s.replicator.GetArchive().WatchConfiguration(ctx) },
		func() { s.stamps.Run(ctx) },
		func() { s.state.prefetcher.runWorkers(ctx, s.group, chooseBlockCacheSize(s.node)) },
		func() { s.storeClusterID(ctx) },
		func() { s.removeDivergedDirectories(ctx) },
		func() { s.group.RunWhileLeader(ctx, s.stamps.RunAsLeader) },
		func() { s.group.RunWhileLeader(ctx, s.maintainLeases) },
		func() { s.group.RunWhileLeader(ctx, s.maintainClusterVersion) },
		func() { s.group.RunWhileLeader(ctx, s.maintainOverdueCharges) },
		func() { s.group.RunWhileLeader(ctx, s.placement.RunAsLeader) },
		func() { s.group.RunWhileLeader(ctx, s.backlog.RunAsLeader) },
	} {
		tasks.Go(func() error {
			task()
			return nil
		})
	}
	return tasks.Wait()
}

func openServer(endpoint *transport.Endpoint, options Options) (*server, error) {
	node, err := endpoint.GetNode()
	if err != nil {
		return nil, err
	}
	s := &server{
		endpoint:     endpoint,
		node:         node,
		state:        &stateMachine{machine: namespace.NewMachine(node.Site), prefetcher: newPrefetcher(), onClusterVersion: endpoint.SetClusterVersion},
		auditLog:     &auditLog{path: filepath.Join(node.DataDirectory, "audit.log")},
		inlineBudget: newInlineBudget(),
	}
	s.group, err = consensus.Open(consensus.Options{
		Name:             node.Name,
		Directory:        GetRaftDirectory(node),
		BlockCacheSize:   chooseBlockCacheSize(node),
		StateMachine:     s.state,
		GetStorageAction: getStorageAction,
		GetMembers:       s.listMembers,
		Connect:          s.connectToMember,
		ForceRecovery:    options.ForceRecovery,
		Restored:         options.Restored,
		PrepareCommand:   s.delegations.RecallForCommand,
		LeaderDelay:      delegation.MaxRecallDuration,
	})
	if err != nil {
		return nil, err
	}
	s.replicator = replication.New(replication.Options{
		Endpoint: endpoint, Group: s.group, Delegations: &s.delegations, GetPinReport: s.getPinReport, Restored: options.Restored,
		AuditRebuild: s.auditLog.auditRebuild,
		CheckStamps:  func() error { return s.stamps.CheckServing() },
		CheckRecovery: func(ctx context.Context, conditions namespace.RecoveryConditions) error {
			return s.stamps.CheckRecovery(ctx, conditions)
		},
		IsVolumeAhead:    func() bool { return s.stamps.IsVolumeAhead() },
		AreVolumesEmpty:  func() bool { return s.stamps.AreVolumesEmpty() },
		IsStateConfirmed: func() bool { return s.stamps.GetStatus().GetDeletionRefusal() == "" && s.stamps.CheckServing() == nil },
	})
	s.stamps = s.newStampKeeper()
	s.versions.locateChunks = s.replicator.LocateChunks
	s.barriers = newBarrierLimiter(s.passBarrierBriefly)
	s.placement = s.newPlacement()
	s.backlog = s.placement.NewBacklogDrainer()
	s.state.onResults = s.placement.HandleResults
	return s, nil
}

func buildAccessRules(others ...transport.Rules) transport.Rules {
	clients := transport.Rule{SameSite: []config.Role{config.RoleMount, config.RoleAdmin}}
	readers := transport.Rule{SameSite: []config.Role{config.RoleMount, config.RoleAdmin, config.RoleVolume, config.RoleMeta}}
	rules := transport.Rules{
		consensus.ServiceName:              {SameSite: []config.Role{config.RoleMeta}},
		replication.ServiceName:            {AnySite: []config.Role{config.RoleMeta}},
		pb.Meta_ServiceDesc.ServiceName:    clients,
		pb.Delegation_Hold_FullMethodName:  clients,
		pb.Meta_Read_FullMethodName:        readers,
		pb.Meta_CheckChunks_FullMethodName: readers,
		pb.Meta_GetStatus_FullMethodName:   readers,

		pb.Multiplexer_ServiceDesc.ServiceName:     {SameSite: []config.Role{config.RoleMount, config.RoleAdmin, config.RoleMeta}},
		pb.SiteArchive_ServiceDesc.ServiceName:     {SameSite: []config.Role{config.RoleAdmin}},
		pb.Delegation_HoldForMounts_FullMethodName: {SameSite: []config.Role{config.RoleMeta}},
		pb.Meta_RelayMutation_FullMethodName:       {SameSite: []config.Role{config.RoleMeta}},
		pb.Meta_RelayLeases_FullMethodName:         {SameSite: []config.Role{config.RoleMeta}},
	}
	for _, other := range others {
		maps.Copy(rules, other)
	}
	return rules
}

func (s *server) listMembers() []consensus.Member {
	nodeStates := s.state.siteState.Load().GetNodeStates()
	var members []consensus.Member
	for _, node := range s.endpoint.Config().ListNodes(s.node.Site, config.RoleMeta) {
		if state := nodeStates[node.Name]; state != pb.NodeState_NODE_STATE_REMOVED {
			isDraining := state == pb.NodeState_NODE_STATE_DRAINING
			members = append(members, consensus.Member{Name: node.Name, ReadReplica: node.ReadReplica || isDraining})
		}
	}
	return members
}

func (s *server) connectToMember(name string) (*grpc.ClientConn, error) {
	node, err := s.endpoint.Config().FindNode(name)
	if err != nil {
		return nil, err
	}
	return s.endpoint.Connect(node)
}

// viewFunc reads the namespace as of a Raft index.
type viewFunc func(view *namespace.View, index uint64) error

// checkedView is a view of reader that has passed CheckServing. The requests that one barrier
// releases share a reader, so most of them reuse a view and what it has decoded.
type checkedView struct {
	reader pebble.Reader
	view   *namespace.View
}

// readLocal calls read with this replica's state, which may lag the site's.
func (s *server) readLocal(read viewFunc) error {
	return s.group.View(func(reader pebble.Reader, index uint64) error {
		checked, _ := s.idleViews.Get().(*checkedView)
		if checked == nil || checked.reader != reader {
			checked = &checkedView{reader, namespace.NewView(reader)}
			if err := s.replicator.CheckServing(checked.view); err != nil {
				return err
			}
		}
		if err := s.stamps.CheckServing(); err != nil {
			return err
		}
		err := read(checked.view, index)
		if err == nil { // A storage error would stay with the view.
			s.idleViews.Put(checked)
		}
		return err
	})
}

// readAfterBarrier calls read with a state that includes everything that any
// client of this site saw before the call.
func (s *server) readAfterBarrier(ctx context.Context, read viewFunc) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if _, err := s.group.WaitForBarrier(ctx); err != nil {
		return core.Errorf(core.KindUnavailable, "read barrier at %s: %w", s.node.Name, err)
	}
	return s.readLocal(read)
}

// checkState runs check on the local state. It reports a failure only if the check
// also fails after a barrier, so that a deposed leader never refuses from stale state.
func (s *server) checkState(ctx context.Context, check viewFunc) error {
	if s.readLocal(check) == nil {
		return nil
	}
	return s.readAfterBarrier(ctx, check)
}

// getLeaseTable fails with KindNotLeader unless this node leads.
func (s *server) getLeaseTable() (*leaseTable, error) {
	if table := s.leases.Load(); table != nil {
		return table, nil
	}
	return nil, &core.Error{Kind: core.KindNotLeader, Message: s.node.Name + " is not the leader", Leader: s.group.GetLeader()}
}

// GetRaftDirectory returns the directory of a meta node's log and state.
func GetRaftDirectory(node config.Node) string { return filepath.Join(node.DataDirectory, "group") }
