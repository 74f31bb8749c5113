package volumeclient

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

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

// canSendStripe is false for a chunk without an off-site copy, because only its assembler checks the writer's parity.
func (c *Client) canSendStripe(request SaveRequest) bool {
	return request.MayReplaceID && !request.SiteOnly && len(request.Data) >= stripe.MinChunkLength &&
		c.clusterVersion.Load() >= core.ClusterVersion5 && c.GetSiteLayout().IsCoded()
}

// saveStripe is the writer's part of the protocol in internal/volume/stripe_save.go. It makes one attempt, and increments
// sendCount if that sends data. After KindCorrupt, volumes may have wrong fragments under the chunk's ID, so it must not be saved again.
func (c *Client) saveStripe(ctx context.Context, request SaveRequest, isBulk bool, sendCount *atomic.Int64) (core.LocationSet, error) {
	startTime := time.Now()
	id := c.directory.NewPlacer(c.directory.IsInactive).DrawChunkID(c.GetSiteLayout())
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
	locations, err := upload.sendChunk(ctx, request.Data)
	if err != nil {
		RecordSaveStep("failed", startTime)
		slog.Debug("the save of a stripe has failed", "chunk", id.String(), "error", err)
		err = cmp.Or(upload.checkEncoding(request.Data), err)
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

	layout     stripe.Layout
	fragments  []core.Blocks
	digest     uint64
	deliveries *deliveryTracker
}

func (u *stripeUpload) getPacedDuration() time.Duration {
	return time.Duration(u.plan.GetIntervalNanoseconds()) * time.Duration(u.client.GetSiteLayout().GetWidth())
}

func (u *stripeUpload) encodeChunk(data []byte) error {
	first, err := stripe.ParseFragment(u.plan.GetLayout())
	if err != nil || !first.IsCoded() {
		return core.Errorf(core.KindInternal, "the plan has layout %#x, expected that of a stripe", u.plan.GetLayout())
	}
	u.layout = first.Layout
	u.fragments, err = u.layout.Encode(u.header.GetChunk(), core.Blocks{Table: core.ComputeChecksumTable(data), Data: data})
	u.digest, u.deliveries = stripe.ComputeDigest(u.fragments), newDeliveryTracker(u.layout.GetRequiredCount())
	return err
}

// checkEncoding stands in for the assembler's check, because the fragments of a failed attempt stay in the stripe.
func (u *stripeUpload) checkEncoding(data []byte) error {
	sentDigest := u.digest
	if err := u.encodeChunk(data); err != nil || u.digest == sentDigest {
		return err
	}
	return core.Errorf(core.KindCorrupt, "two encodings of chunk %x differ: test this machine's memory", u.header.GetChunk().GetId())
}

// sendChunk returns once the chunk is durable at both locations. Its transfers end with ctx.
func (u *stripeUpload) sendChunk(ctx context.Context, data []byte) (core.LocationSet, error) {
	startTime := time.Now()
	if err := u.encodeChunk(data); err != nil {
		return 0, err
	}
	startTime = RecordSaveStep("encode", startTime)
	defer u.fragments[len(u.fragments)-1].Buffer.Release()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	finished := make(chan core.LocationSet, 1)
	go func() {
		if response, err := u.stream.Recv(); err != nil {
			cancel(err)
		} else {
			finished <- core.LocationSet(response.GetLocations())
		}
	}()
	missed, err := u.storeFragments(ctx)
	if err != nil {
		return 0, cmp.Or(context.Cause(ctx), err)
	}
	defer RecordSaveStep("off_site", RecordSaveStep("in_site", startTime))
	_ = u.stream.Send(&pb.SaveStripeRequest{MissedFragmentByNode: missed}) // Recv reports a failure.
	// The coordinator reaches the assembler, so it is the best volume to forward what another has not.
	return u.deliveries.waitForResult(ctx, finished, func(index int) { u.sendFragment(ctx, u.coordinator, index, nil) })
}

// storeFragments returns once the stripe survives the loss of a machine. missedByNode has the fragment that it may still lack.
func (u *stripeUpload) storeFragments(ctx context.Context) (missedByNode map[string]uint32, err error) {
	directory := u.client.directory
	u.client.adoptLagReport(u.plan.GetLaggingVolumes())
	placer := directory.NewPlacer(func(peer *peers.Peer) bool {
		return directory.IsInactive(peer) || slices.Contains(u.plan.GetExcludedVolumes(), peer.Node.Name)
	})
	writer := stripewriter.New(ctx, placer.SelectGroup(u.header.GetChunk().GetId(), u.layout), directory.GetStoreTolerance(), u.sendFragment)
	if err := writer.StartSending(ctx, time.Duration(u.plan.GetIntervalNanoseconds())); err != nil {
		return nil, err
	}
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

// sendFragment has peer store the fragment at index unless onStored is nil, and forward it if the assembler lacks it.
func (u *stripeUpload) sendFragment(ctx context.Context, peer *peers.Peer, index int, onStored func(error)) {
	header := &pb.FragmentHeader{Chunk: u.header.GetChunk(), Lease: u.header.GetLease(), Fragment: u.layout.GetFragment(index).Pack()}
	if onStored != nil {
		header.Table = u.fragments[index].Table
	}
	onDelivered := u.deliveries.beginDelivery(index)
	if onDelivered != nil {
		header.Assembler, header.AssemblyId, header.StripeDigest = u.plan.GetAssembler(), u.plan.GetAssemblyId(), u.digest
	} else if onStored == nil {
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
