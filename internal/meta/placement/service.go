// Package placement makes the locations of each file's chunks meet the policy. It
// runs on the meta leader of every site: each site copies what it should hold,
// and drops the surplus copies of the files that it owns.
package placement

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/collector"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

var errNotRunning = core.Errorf(core.KindUnavailable, "placement is not running on this node")

type submitFunc = func(context.Context, *pb.Mutation) (*pb.MutationResult, error)

// Options connects a Service to its meta node.
type Options struct {
	Endpoint *transport.Endpoint
	// View calls read with a snapshot of the namespace.
	View func(read func(*namespace.View) error) error
	// CheckLeader fails unless this node leads a site that is serving, and passes a read barrier.
	CheckLeader func(context.Context) error
	// Submit applies a mutation at its owner, and returns once this site has applied it.
	Submit        func(context.Context, *pb.Mutation) (*pb.MutationResult, error)
	GetPeerStatus func() []*pb.PeerStatus
	// CheckArchiveRemoved is archive.Archive.CheckRemoved.
	CheckArchiveRemoved func() error
	// ReplaceArchive, if set, writes the only site's namespace to the bucket again.
	ReplaceArchive func(context.Context) error
	// GetPurgedPolicyRevision returns the highest policy revision for which every client has purged its cache.
	GetPurgedPolicyRevision func() uint64
	// EraseDeletedData removes the values that the namespace has deleted from this node's disk.
	EraseDeletedData func(context.Context) error
}

// volumeClient is the part of volumeclient.Client that placement uses.
type volumeClient interface {
	collector.Volumes
	Replicate(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet, target core.Location, class pb.TrafficClass) error
	ReplicateBatch(ctx context.Context, chunks []*pb.Chunk, class pb.TrafficClass) ([]bool, error)
	CheckPrefetched(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet) error
	CountCachedBytes(context.Context, []*pb.Chunk) []uint32
	Prefetch(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet, class pb.TrafficClass, pinDuration time.Duration) error
	Confirm(context.Context, []*pb.Chunk) ([]core.LocationSet, error)
	Verify(context.Context, []*pb.Chunk) ([]core.LocationSet, error)
	VerifyThrough(ctx context.Context, chunks []*pb.Chunk, bucketReader core.Location) ([]core.LocationSet, error)
	VerifyCopies(ctx context.Context, chunks []*pb.Chunk, bucketReader core.Location) (intact, damaged []core.LocationSet, err error)
	EvictFromCache(context.Context, []core.ChunkID) error
	GetStatus(context.Context) []volumeclient.NodeStatus
	SetNodeStates(map[string]pb.NodeState)
}

// Service is the placement component of one meta node.
type Service struct {
	options Options
	site    core.SiteID

	queueCapacity  int
	transferWindow windowSize
	walkSlots      *semaphore.Weighted

	// savedVersionCount is the number of new versions that the change feed has seen.
	savedVersionCount atomic.Int64

	// observedVector can be ahead of View, which shows a command only after HandleResults has returned.
	observedVector atomic.Pointer[core.Vector]
	recordsApplied core.Signal
	reconciler     atomic.Pointer[reconciler] // Nil except on the leader.
	// stableRevision is the latest policy revision with new residency rules that has passed checkPolicyIsStable.
	stableRevision atomic.Uint64
}

// New returns a Service. It performs no I/O.
func New(options Options) *Service {
	return &Service{
		options: options, site: options.Endpoint.Identity().Site,
		queueCapacity: queueCapacity, transferWindow: computeWindowSize(options.Endpoint.Config(), options.Endpoint.Identity().Site),
		walkSlots: semaphore.NewWeighted(int64(getWalkConcurrency())),
	}
}

// Register adds the Placement service to registrar, whose rules must include AccessRules.
func (s *Service) Register(registrar grpc.ServiceRegistrar) {
	pb.RegisterPlacementServer(registrar, server{Service: s})
}

// HandleResults receives the results of applied commands. It does not block.
func (s *Service) HandleResults(results []*namespace.Result) {
	for _, result := range slices.Backward(results) {
		if len(result.Records) > 0 || result.StateReplaced {
			s.observedVector.Store(&result.Vector)
			s.recordsApplied.Broadcast()
			return
		}
	}
}

// RunAsLeader reconciles placement and collects garbage until ctx ends.
func (s *Service) RunAsLeader(ctx context.Context) {
	volumes := volumeclient.New(s.options.Endpoint, s.site)
	defer volumes.Close()
	s.runReconcilers(ctx, volumes)
}

// runReconcilers treats any error like a crash: it starts again from the stored state.
func (s *Service) runReconcilers(ctx context.Context, volumes volumeClient) {
	errorLogLimit := rate.Sometimes{Interval: time.Minute}
	core.RunPeriodically(ctx, restartDelay, func() {
		r, err := loadReconciler(s, volumes)
		if err == nil {
			err = r.runLoops(ctx)
		}
		if ctx.Err() == nil && core.GetKind(err) != core.KindUnavailable && core.GetKind(err) != core.KindNotLeader {
			errorLogLimit.Do(func() { slog.Error("placement failed and will restart", "error", err) })
		}
	})
}

// getReconciler returns the reconciler for an RPC, after a read barrier.
func (s *Service) getReconciler(ctx context.Context) (*reconciler, error) {
	if err := s.options.CheckLeader(ctx); err != nil {
		return nil, err
	}
	if r := s.reconciler.Load(); r != nil {
		return r, nil
	}
	return nil, errNotRunning
}
