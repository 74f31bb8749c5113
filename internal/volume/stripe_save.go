// At a site with stripes, a chunk's writer encodes it, and no volume of that site receives all of it (journal/byte-path.md).
//
//  1. The writer asks any volume, the coordinator, for a plan. That admits the save, chooses another site and an
//     assembler there, waits for the link, and calls AssembleChunk.
//  2. The writer sends each fragment to a volume of the chunk's placement group. The volume stores it, and forwards a
//     data fragment to the assembler (fragment_service.go).
//  3. The assembler verifies the chunk, and stores the chunk in its own site (assembly.go).
//  4. The coordinator answers once the assembler has, and the writer has reported that its stripe is durable.
//
// The direct route (direct_route.go) has no assembler. There is one attempt. SaveChunk has the retries, the other routes and the errors that callers act on.

package volume

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The saves of a writer with many in progress have their own queue on a link, which takes turns with classDemand. In stripeWindow they yield to it.
const (
	classBulkSave   = pb.TrafficClass_TRAFFIC_CLASS_BULK_SAVE
	classBulkWindow = pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_NORMAL
)

// maxWindowDuration bounds how long a paused or slow writer keeps others out of stripeWindow, which reserves no memory.
const maxWindowDuration = 2 * time.Second

var errStripeDeclined = core.Errorf(core.KindWouldBlock, "the chunk must be saved whole")

// SaveStripe implements pb.VolumeServer.
func (s *server) SaveStripe(stream pb.Volume_SaveStripeServer) error {
	ctx, startTime := stream.Context(), time.Now()
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	if err := s.validateSave(ctx, request.GetHeader()); err != nil {
		return err
	}
	save := &stripeSave{server: s, stream: stream, header: request.GetHeader(), length: int(request.GetHeader().GetChunk().GetLength())}
	release, err := save.waitForAdmission(ctx, request.GetIsBulk(), startTime)
	if err != nil {
		stripeSaves.WithLabelValues("declined").Inc()
		return err
	}
	timer := time.AfterFunc(maxWindowDuration+save.getPacedDuration(), release)
	report, err := save.executePlan(ctx)
	timer.Stop()
	release()
	if err == nil && report == nil {
		report, err = stream.Recv()
	}
	if err == nil {
		err = save.scheduleRebuilds(report)
	}
	if err != nil {
		stripeSaves.WithLabelValues("failed").Inc()
		return err
	}
	stripeSaves.WithLabelValues("saved").Inc()
	saveSeconds.Observe(time.Since(startTime).Seconds())
	s.network.GetLink(save.location, wan.Outbound).DemandProgress.Record()
	return stream.Send(&pb.SaveStripeResponse{Locations: uint64(core.NewLocationSet(s.location, save.location))})
}

// stripeSave is the coordinator's part of one save.
type stripeSave struct {
	*server
	stream pb.Volume_SaveStripeServer
	header *pb.SaveChunkRequest
	length int

	layout   stripe.Layout
	location core.Location   // Of the off-site copy.
	direct   *pb.DirectRoute // Nil if the copy goes through an assembler.
}

func (s *stripeSave) getCandidates() core.LocationSet {
	return s.network.GetSaveLocations() & s.network.GetReachableLocations() & core.LocationSet(s.header.GetAllowedLocations())
}

// selectLocation declines a save that belongs in the bucket, which takes only whole chunks, and one that this site cannot code now.
func (s *stripeSave) selectLocation() error {
	s.layout = s.getSaveLayout(s.length)
	usable := slices.DeleteFunc(s.network.List(s.node.Site), func(peer *peers.Peer) bool { return s.network.IsInactive(peer) || isUnableToStore(peer) })
	sorted := s.sortSaveLocations(s.getCandidates(), core.LocationSet(s.header.GetPreferredLocations()))
	if !s.acceptsFragmentStreams() || !s.layout.IsCoded() || len(peers.SelectMachines(usable)) < s.layout.GetWidth() || len(sorted) == 0 || !sorted[0].IsSite() {
		return errStripeDeclined
	}
	s.location = sorted[0]
	return nil
}

// waitForAdmission returns once the chunk may enter the link to s.location. The caller calls release when it has arrived.
func (s *stripeSave) waitForAdmission(ctx context.Context, isBulk bool, startTime time.Time) (release func(), err error) {
	if err := s.selectLocation(); err != nil {
		return nil, err
	}
	defer s.reportQueueProgress(s.getCandidates(), startTime, func() error { return s.stream.Send(&pb.SaveStripeResponse{Queued: true}) })()
	leaveWindow, err := s.enterWindow(ctx, isBulk)
	if err != nil {
		return nil, err
	}
	if err := s.selectLocation(); err != nil { // The loads of the links have changed meanwhile.
		leaveWindow()
		return nil, err
	}
	class := classDemand
	if isBulk {
		class = classBulkSave
	}
	grantSize := s.length
	if s.direct = s.planDirectRoute(); s.direct != nil {
		grantSize = s.layout.GetWidth() * s.layout.GetFragmentLength(s.length)
	}
	endTransfer := s.network.BeginTransfer(s.location, wan.Outbound, s.length)
	release = sync.OnceFunc(func() {
		endTransfer()
		leaveWindow()
	})
	if err := s.network.AcquireBandwidth(ctx, s.location, wan.Outbound, class, core.ChunkID(s.header.GetChunk().GetId()), grantSize); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func (s *stripeSave) enterWindow(ctx context.Context, isBulk bool) (leave func(), err error) {
	class := classBulkWindow
	if !isBulk {
		if class = classDemand; s.lightStripeWindow.TryAcquire(int64(s.length)) {
			return func() { s.lightStripeWindow.Release(int64(s.length)) }, nil
		}
	}
	// However many saves a connection announces, only its share of them is ahead of another's.
	id := core.ChunkID(s.header.GetChunk().GetId())
	_, releaseShare, err := s.senders.uploadShares.acquireShare(ctx, getCallerAddress(ctx), connectionShareSize, id, int64(s.length))
	if err != nil {
		return nil, err
	}
	defer releaseShare()
	return func() { s.stripeWindow.Release(s.length) }, s.stripeWindow.AcquireForChunk(ctx, class, id, s.length)
}

// getPacedDuration returns the time on the link that the chunk's grant covers.
func (s *stripeSave) getPacedDuration() time.Duration {
	return time.Duration(float64(s.length) / (s.network.GetBandwidth(s.location) * pacer.BulkShare) * float64(time.Second))
}

// getFragmentInterval spreads a chunk over getPacedDuration, unless that is no longer than a piece's.
func (s *stripeSave) getFragmentInterval() time.Duration {
	duration := s.getPacedDuration()
	if duration <= wan.MaxPieceDuration {
		return 0
	}
	return duration / time.Duration(s.layout.GetRequiredCount())
}

// executePlan returns once the chunk is durable at s.location, with the writer's report if that has shown it.
func (s *stripeSave) executePlan(ctx context.Context) (*pb.SaveStripeRequest, error) {
	assembler := s.network.SelectAssembler(core.SiteID(s.location), s.header.GetChunk())
	if assembler == nil {
		return nil, errStripeDeclined
	}
	assembler.AssemblyBytes.Add(int64(s.length))
	defer assembler.AssemblyBytes.Add(-int64(s.length))
	plan := &pb.StripePlan{
		Layout: s.layout.GetFragment(0).Pack(), Assembler: assembler.Node.Name, AssemblyId: rand.Uint64(), IntervalNanoseconds: int64(s.getFragmentInterval()),
		LaggingVolumes:  s.network.BuildLagReport(),
		ExcludedVolumes: s.network.ListNames(func(peer *peers.Peer) bool { return s.network.IsInactive(peer) || holding.IsFull(peer) }),
	}
	if s.direct != nil {
		plan.Assembler, plan.Direct = "", s.direct
	}
	if err := s.stream.Send(&pb.SaveStripeResponse{Plan: plan}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(s.endpoint.Config().SaveTimeout)/2+s.getPacedDuration()) // A writer that runs gives up earlier.
	defer cancel()
	ctx, cancel = assembler.CancelOnSilence(ctx)
	defer cancel()
	if s.direct != nil { // The assembler only shows whether its site answers.
		return s.waitForReport(ctx)
	}
	request := &pb.AssembleChunkRequest{Chunk: s.header.GetChunk(), Lease: s.header.GetLease(), AssemblyId: plan.GetAssemblyId(), Push: s.header.GetPush()}
	_, err := assembler.Control.AssembleChunk(ctx, request)
	if err != nil {
		assembler.StartProbe()
	}
	return nil, err
}

// scheduleRebuilds has the fragments rebuilt that the writer could not store.
func (s *stripeSave) scheduleRebuilds(report *pb.SaveStripeRequest) error {
	chunk := s.header.GetChunk()
	local, localErr := s.decodeTargets(s.node.Site, chunk, report.GetMissedFragmentByNode())
	remote, remoteErr := s.decodeTargets(core.SiteID(s.location), chunk, report.GetMissedOffSite())
	for _, target := range slices.Concat(local, remote) {
		s.repairer.AddMissedFragment(target, newInfo(chunk, store.Stamp{Lease: core.LeaseID(s.header.GetLease())}, stripe.Fragment{}))
	}
	return cmp.Or(localErr, remoteErr)
}
