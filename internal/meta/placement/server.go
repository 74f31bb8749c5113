package placement

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const progressInterval = 250 * time.Millisecond

// AccessRules are the roles that may call the service. The handlers also confine a mount to its subtree.
var AccessRules = transport.Rules{
	pb.Placement_ServiceDesc.ServiceName:           {SameSite: clientRoles},
	pb.Placement_PrefetchTree_FullMethodName:       {SameSite: clientRoles, AnySite: metaRoles},
	pb.Placement_ProcessInputs_FullMethodName:      {SameSite: clientRoles, AnySite: metaRoles},
	pb.Placement_GetPlacementStatus_FullMethodName: {SameSite: clientRoles, AnySite: metaRoles},
	pb.Placement_AuditDirectories_FullMethodName:   {AnySite: metaRoles},
	pb.Placement_EraseDeletedData_FullMethodName:   {SameSite: metaRoles},
}

var (
	clientRoles = []config.Role{config.RoleAdmin, config.RoleMount}
	metaRoles   = []config.Role{config.RoleMeta}
)

// server implements pb.PlacementServer.
type server struct {
	pb.UnimplementedPlacementServer
	*Service
}

func requireAdministrator(ctx context.Context, action string) error {
	if role := transport.GetPeerIdentity(ctx).Role; role != config.RoleAdmin {
		return core.Errorf(core.KindPermission, "role %s may not %s", role, action)
	}
	return nil
}

// openInode returns the file that a request names, with a path inside the caller's subtree.
func (s server) openInode(ctx context.Context, inode uint64) (*reconciler, *file, error) {
	r, err := s.getReconciler(ctx)
	if err != nil {
		return nil, nil, err
	}
	f, err := r.loadFile(core.InodeID(inode))
	if err != nil {
		return nil, nil, err
	}
	if f == nil {
		return nil, nil, core.Errorf(core.KindNotFound, "inode %d does not exist", inode)
	}
	subtree := getCallerSubtree(ctx)
	isWithin, err := namespace.ReadView(r.options.View, func(view *namespace.View) (bool, error) { return f.selectPathWithin(view, subtree) })
	if isWithin || err != nil {
		return r, f, err
	}
	return nil, nil, core.Errorf(core.KindPermission, "inode %d is outside the certificate's subtree %q", inode, subtree)
}

// throttleProgress returns a function that sends at most one message per progressInterval.
func throttleProgress[T any](stream grpc.ServerStreamingServer[T]) func(*T) error {
	sendTime := time.Now()
	return func(message *T) error {
		if time.Since(sendTime) < progressInterval {
			return nil
		}
		sendTime = time.Now()
		return stream.Send(message)
	}
}

func (s server) LocateFile(ctx context.Context, request *pb.LocateFileRequest) (*pb.FileLocation, error) {
	r, f, err := s.openInode(ctx, request.GetInode())
	if err != nil {
		return nil, err
	}
	rules, err := namespace.ReadView(s.options.View, (*namespace.View).GetPolicy)
	if err != nil {
		return nil, err
	}
	ruleNames := slices.DeleteFunc(listVisibleRules(ctx, rules), func(name string) bool { return !slices.Contains(f.objective.Rules, name) })
	topology := r.getTopology()
	response := &pb.FileLocation{
		VersionNumber: f.current.GetNumber(), Size: f.current.GetSize(), Origin: f.current.GetOrigin(), Owner: f.inode.GetOwnerSite(),
		Rules: ruleNames, PlaceOn: uint64(f.objective.PlaceOn), Allowed: uint64(f.objective.Allowed & (topology.existing | inlineSet)),
		Problem: r.problems.getReason(f.inode.GetId()), BytesByLocation: map[uint32]uint64{},
		LacksMultiSite: f.objective.IsBucketOnly() && !topology.isBucketMultiSite,
	}
	if f.current != nil {
		response.Instances = uint64(core.GetInstances(f.current) & (topology.existing | inlineSet))
	}
	for location := range core.LocationSet(response.Instances).All() {
		response.BytesByLocation[uint32(location)] = 0 // An empty file has an instance but no chunk.
	}
	f.retained = nil
	for plan := range topology.planChunks(f) {
		response.Missing |= uint64(plan.getMissing())
		response.Surplus |= uint64(plan.getSurplus())
		for location := range plan.held.All() {
			response.BytesByLocation[uint32(location)] += uint64(plan.chunk.GetLength())
		}
	}
	return response, nil
}

func (s server) SurveyTree(request *pb.SurveyRequest, stream grpc.ServerStreamingServer[pb.Survey]) error {
	ctx := stream.Context()
	if request.PolicySource != nil {
		if err := requireAdministrator(ctx, "plan a policy"); err != nil {
			return err
		}
	}
	r, _, err := s.openInode(ctx, request.GetInode())
	if err != nil {
		return err
	}
	survey, err := s.findTotals(r, request)
	if survey == nil && err == nil {
		survey, err = r.surveyTree(ctx, request, 0, throttleProgress(stream))
	}
	if err != nil {
		return err
	}
	return stream.Send(survey)
}

func (s server) AuditDirectories(ctx context.Context, request *pb.AuditDirectoriesRequest) (*pb.PlacementAcknowledgement, error) {
	if count := len(request.GetDirectories()); count > core.MaxListCount {
		return nil, core.Errorf(core.KindTooLarge, "request has %d directories, the limit is %d", count, core.MaxListCount)
	}
	r, err := s.getReconciler(ctx)
	if err != nil {
		return nil, err
	}
	if r.isOtherSite(request.GetSite()) {
		return &pb.PlacementAcknowledgement{}, r.forwardAudit(ctx, request)
	}
	r.scheduleAudits(request.GetDirectories())
	return &pb.PlacementAcknowledgement{}, r.store.waitForFlush(ctx)
}

func (s server) EraseDeletedData(ctx context.Context, _ *pb.EraseDeletedDataRequest) (*pb.PlacementAcknowledgement, error) {
	return &pb.PlacementAcknowledgement{}, s.options.EraseDeletedData(ctx)
}
