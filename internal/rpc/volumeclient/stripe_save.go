package volumeclient

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/stripewriter"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// lastFragmentTimeout is how long a stripe that is already durable waits for its last fragment, before the coordinator has that rebuilt.
	lastFragmentTimeout = 250 * time.Millisecond
	// A planned save takes at most 1/stripeTimeoutDivisor of save_timeout, which leaves time to repeat it as a whole chunk.
	stripeTimeoutDivisor = 3
)

// offSiteRoute brings the fragments of one stripe to the other site, through the volumes that store them in this one.
type offSiteRoute interface {
	// beginForward adds a target to header, and returns the function that takes the result.
	// It returns nil if the other site does not need the fragment at index.
	beginForward(index int, header *pb.FragmentHeader) (report func(error))
	// waitForCopy returns once the chunk is durable there. missedByNode is as in waitForStripe.
	waitForCopy(ctx context.Context) (missedByNode map[string]uint32, err error)
}

func (c *Client) canSendStripe(request SaveRequest) bool {
	return request.MayReplaceID && !request.SiteOnly && len(request.Data) >= stripe.MinChunkLength &&
		c.clusterVersion.Load() >= core.ClusterVersion5 && c.GetSiteLayout().IsCoded()
}

// saveStripe is the writer's part of the protocol in internal/volume/stripe_save.go. It makes one attempt, and increments
// sendCount if that sends data.
func (c *Client) saveStripe(ctx context.Context, request SaveRequest, isBulk bool, sendCount *atomic.Int64) (core.LocationSet, error) {
	startTime := time.Now()
	id := c.directory.NewPlacer(c.directory.IsInactive).DrawChunkID(c.GetSiteLayout()).WithShow(core.ChunkID(request.Chunk.GetId()).GetShow())
	request.Chunk.Id = id[:]
	header := request.encodeHeader()
	volumes := c.rankForSaving(id[:])
	if len(volumes) == 0 {
		return 0, core.Errorf(core.KindUnavailable, "site %s has no volume", c.getSiteName())
	}
	coordinator := volumes[0]
	ctx, cancel := coordinator.CancelOnSilence(ctx)
	defer cancel()
	stream, err := coordinator.Control.SaveStripe(ctx)
	if err != nil {
		coordinator.StartProbe()
		return 0, err
	}
	_ = stream.Send(&pb.SaveStripeRequest{Header: header, IsBulk: isBulk}) // A failure aborts the stream, and Recv returns the cause.
	response, err := receiveSaveResponse(stream.Recv, request.OnProgress)
	if err != nil {
		return 0, err
	}
	RecordSaveStep("plan", startTime)
	upload := &stripeUpload{client: c, header: header, plan: response.GetPlan(), coordinator: coordinator, stream: stream}
	timer := time.AfterFunc(c.getSaveTimeout()/stripeTimeoutDivisor+upload.getPacedDuration(), cancel)
	defer timer.Stop()
	sendCount.Add(1)
	locations, err := upload.sendChunk(ctx, core.Blocks{Data: request.Data, Buffer: request.Buffer})
	if err != nil {
		RecordSaveStep("failed", startTime)
		slog.Debug("the save of a stripe has failed", "chunk", id.String(), "error", err)
	}
	return locations, err
}

// stripeUpload is the execution of one pb.StripePlan.
type stripeUpload struct {
	client      *Client
	header      *pb.SaveChunkRequest
	plan        *pb.StripePlan
	coordinator *peers.Peer
	stream      pb.Volume_SaveStripeClient

	layout       stripe.Layout
	fragments    []core.Blocks
	fingerprints []byte
	route        offSiteRoute
	finished     chan core.LocationSet // Closed once the coordinator has sent locations.
	locations    core.LocationSet
}

func (u *stripeUpload) getPacedDuration() time.Duration {
	return time.Duration(u.plan.GetIntervalNanoseconds()) * time.Duration(u.client.GetSiteLayout().GetWidth())
}

func (u *stripeUpload) encodeChunk(data core.Blocks) error {
	first, err := stripe.ParseFragment(u.plan.GetLayout())
	if err != nil || !first.IsCoded() {
		return core.Errorf(core.KindInternal, "the plan has layout %#x, expected that of a stripe", u.plan.GetLayout())
	}
	// The fingerprints precede the table, so a byte that changes at any time fails one of the volumes' two checks.
	u.layout, u.fingerprints = first.Layout, first.ComputeFingerprints(data.Data)
	data.Table = core.ComputeChecksumTable(data.Data)
	u.fragments, err = u.layout.Encode(u.header.GetChunk(), data)
	return err
}

// sendChunk returns once the chunk is durable at both locations. Its transfers end with ctx.
func (u *stripeUpload) sendChunk(ctx context.Context, data core.Blocks) (core.LocationSet, error) {
	startTime := time.Now()
	if err := u.encodeChunk(data); err != nil {
		return 0, err
	}
	startTime = RecordSaveStep("encode", startTime)
	defer u.fragments[len(u.fragments)-1].Buffer.Release()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	u.finished = make(chan core.LocationSet)
	go func() {
		if response, err := u.stream.Recv(); err != nil {
			cancel(err)
		} else {
			u.locations = core.LocationSet(response.GetLocations())
			close(u.finished)
		}
	}()
	if err := u.storeCopies(ctx, startTime); err != nil {
		return 0, cmp.Or(context.Cause(ctx), err)
	}
	select {
	case <-u.finished:
		return u.locations, nil
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

// storeCopies stores the stripe in this site and the copy at the other, and sends the report to the coordinator.
func (u *stripeUpload) storeCopies(ctx context.Context, startTime time.Time) (err error) {
	isDirect, report := u.plan.GetDirect() != nil, &pb.SaveStripeRequest{}
	copies, ctx := errgroup.WithContext(ctx)
	step := "assembled_copy"
	u.route = assemblerRoute{u, newDeliveryTracker(u.layout.GetRequiredCount())}
	if isDirect {
		step = "direct_copy"
		if u.route, err = u.startDirectRoute(ctx); err != nil {
			return err
		}
	}
	directory := u.client.directory
	u.client.adoptLagReport(u.plan.GetLaggingVolumes())
	placer := directory.NewPlacer(func(peer *peers.Peer) bool {
		return directory.IsInactive(peer) || slices.Contains(u.plan.GetExcludedVolumes(), peer.Node.Name)
	})
	writer := stripewriter.New(ctx, placer.SelectGroup(u.header.GetChunk().GetId(), u.layout), directory.GetStoreTolerance(), u.sendFragment)
	if err := writer.StartSending(ctx, time.Duration(u.plan.GetIntervalNanoseconds())); err != nil {
		return err
	}
	copies.Go(func() (err error) {
		defer RecordSaveStep("site_copy", startTime)
		if report.MissedFragmentByNode, err = u.waitForStripe(ctx, writer); err == nil && !isDirect {
			_ = u.stream.Send(report) // Recv reports a failure.
		}
		return err
	})
	var missedOffSite map[string]uint32
	copies.Go(func() (err error) {
		defer RecordSaveStep(step, startTime)
		missedOffSite, err = u.route.waitForCopy(ctx)
		return err
	})
	if err = copies.Wait(); err == nil && isDirect {
		report.MissedOffSite = missedOffSite
		_ = u.stream.Send(report)
	}
	return err
}

// waitForStripe returns once the stripe of writer survives the loss of a machine. missedByNode has the fragment that it may still lack.
func (u *stripeUpload) waitForStripe(ctx context.Context, writer *stripewriter.Writer) (missedByNode map[string]uint32, err error) {
	if err := writer.WaitForFragments(ctx, u.layout.GetRequiredCount()+1); err != nil {
		return nil, err
	}
	lastContext, cancel := context.WithTimeout(ctx, lastFragmentTimeout)
	defer cancel()
	_ = writer.WaitForFragments(lastContext, u.layout.GetWidth())
	missedByNode = map[string]uint32{}
	for index, peer := range writer.ListMissing() {
		missedByNode[peer.Node.Name] = u.layout.GetFragment(index).Pack()
	}
	return missedByNode, nil
}

// repeatForward sends the fragment at index through the coordinator, which is known to reach the other site.
func (u *stripeUpload) repeatForward(ctx context.Context, index int) {
	u.sendFragment(ctx, u.coordinator, index, nil)
}

// sendFragment has peer store the fragment at index unless onStored is nil, and forward it if the other site lacks it.
func (u *stripeUpload) sendFragment(ctx context.Context, peer *peers.Peer, index int, onStored func(error)) {
	header := &pb.FragmentHeader{
		Chunk: u.header.GetChunk(), Lease: u.header.GetLease(), Fragment: u.layout.GetFragment(index).Pack(),
		Table: u.fragments[index].Table, Fingerprints: u.fingerprints, SkipsStore: onStored == nil,
	}
	onDelivered := u.route.beginForward(index, header)
	if onDelivered == nil && onStored == nil {
		return
	}
	peer.Fragments.Send(ctx, header, u.fragments[index], func(step fragmentstream.Step, err error) {
		if step == fragmentstream.StepStore {
			onStored(err)
		} else {
			onDelivered(err)
		}
	})
}
