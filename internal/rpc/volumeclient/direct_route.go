package volumeclient

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/stripewriter"
	"github.com/tallowmere/shotfs/proto/pb"
)

// directRoute is the offSiteRoute on which each fragment is forwarded to the volume that stores it at the other site.
type directRoute struct {
	upload *stripeUpload
	writer *stripewriter.Writer

	mutex     sync.Mutex
	forwards  []*forward // By index, the latest.
	isStarted bool       // The first forwards have been chosen. Those leave with the fragments that this site stores.
}

// forward is one transfer of writer. It has several attempts if the fragment goes to a spare in this site.
type forward struct {
	target       *peers.Peer
	report       func(error) // Nil once it has been called.
	runningCount int
}

func (u *stripeUpload) startDirectRoute(ctx context.Context) (*directRoute, error) {
	offSite := u.plan.GetDirect()
	site := core.SiteID(offSite.GetSite())
	directory := u.client.directory.GetRelayedDirectory(site)
	directory.AdoptLagReport(site, offSite.GetLaggingVolumes())
	placer := directory.NewPlacer(func(peer *peers.Peer) bool { return slices.Contains(offSite.GetExcludedVolumes(), peer.Node.Name) })
	route := &directRoute{upload: u, forwards: make([]*forward, u.layout.GetWidth())}
	route.writer = stripewriter.New(ctx, placer.SelectGroup(u.header.GetChunk().GetId(), u.layout), directory.GetStoreTolerance(), route.addForward)
	err := route.writer.StartSending(ctx, 0)
	route.isStarted = true
	return route, err
}

// addForward is the stripewriter.SendFunction of the other site.
func (r *directRoute) addForward(ctx context.Context, target *peers.Peer, index int, report func(error)) {
	r.mutex.Lock()
	r.forwards[index] = &forward{target: target, report: report}
	r.mutex.Unlock()
	if r.isStarted {
		r.upload.repeatForward(ctx, index)
	}
}

func (r *directRoute) beginForward(index int, header *pb.FragmentHeader) func(error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.forwards[index]
	if current.report == nil {
		return nil
	}
	current.runningCount++
	header.OffSiteHolder = current.target.Node.Name
	return func(err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if current.runningCount--; current.report != nil && (err == nil || current.runningCount == 0) {
			current.report(err)
			current.report = nil
		}
	}
}

func (r *directRoute) waitForCopy(ctx context.Context) (map[string]uint32, error) {
	return r.upload.waitForStripe(ctx, r.writer)
}
