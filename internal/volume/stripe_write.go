package volume

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/stripewriter"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// getSiteLayout returns the layout of the site's stripes.
func (s *server) getSiteLayout() stripe.Layout {
	if !s.disk.store.AcceptsFragments() {
		return stripe.Layout{}
	}
	return s.network.GetLayout()
}

// getSaveLayout returns the layout of a new chunk of chunkLength bytes.
func (s *server) getSaveLayout(chunkLength int) stripe.Layout {
	if chunkLength < stripe.MinChunkLength || !s.endpoint.Config().UsesErasureCoding() {
		return stripe.Layout{}
	}
	return s.getSiteLayout()
}

// encodeCopy returns the fragments of content by index, with its stamp.
func encodeCopy(content chunkCopy, layout stripe.Layout) ([]chunkCopy, error) {
	encoded, err := layout.Encode(content.DescribeChunk(), content.Blocks)
	fragments := make([]chunkCopy, len(encoded))
	for index, blocks := range encoded {
		fragments[index] = chunkCopy{Info: content.Info, Blocks: blocks, IsPresync: content.IsPresync}
		fragments[index].Fragment = layout.GetFragment(index)
	}
	return fragments, err
}

// recreateFragments is encodeCopy after verifying data. A fragment is derived only from
// the whole chunk and never from other fragments alone, so no error can spread within a stripe.
func recreateFragments(chunk *pb.Chunk, stamp store.Stamp, data []byte, layout stripe.Layout) ([]chunkCopy, error) {
	content, err := newChunkCopy(chunk, stamp, data)
	if err != nil {
		return nil, err
	}
	return encodeCopy(content, layout)
}

// releaseEncoding frees the memory that encodeCopy has added, once no transfer uses it.
func releaseEncoding(fragments []chunkCopy) { fragments[len(fragments)-1].Buffer.Release() }

// storeStripe is storeFragments for a whole chunk.
func (s *server) storeStripe(ctx context.Context, content chunkCopy, layout stripe.Layout) error {
	fragments, err := encodeCopy(content, layout)
	if err != nil {
		return err
	}
	defer releaseEncoding(fragments)
	return s.storeFragments(ctx, fragments)
}

// storeFragments returns once a stripe survives the loss of any one machine, as whole copies do.
// So the slowest holder delays no save: its fragment follows in the background, or else is rebuilt.
func (s *server) storeFragments(ctx context.Context, fragments []chunkCopy) error {
	info, layout := fragments[0].Info, fragments[0].Fragment.Layout
	info.Fragment = stripe.Fragment{}
	placer := s.network.NewPlacer(func(peer *peers.Peer) bool { return s.network.IsUnavailable(peer) || holding.IsFull(peer) })
	sendContext, cancel := context.WithCancel(s.fetcher.lifetime)
	writer := stripewriter.New(sendContext, placer.SelectGroup(info.ID[:], layout), s.network.GetStoreTolerance(), func(ctx context.Context, peer *peers.Peer, index int, report func(error)) {
		s.sendFragment(ctx, peer, fragments[index], report)
	})
	err := writer.StartSending(ctx, 0)
	if err == nil {
		err = writer.WaitForFragments(ctx, layout.GetRequiredCount()+1)
	}
	if err != nil {
		cancel()
		return err
	}
	for _, fragment := range fragments {
		fragment.Buffer.Retain() // The last one may yet go to a spare.
	}
	finishStripe := func(ctx context.Context) {
		defer cancel()
		_ = writer.WaitForFragments(ctx, layout.GetWidth())
		for index, peer := range writer.ListMissing() {
			s.repairer.AddMissedFragment(holding.Copy{Peer: peer, Key: fragments[index].GetKey()}, info)
		}
		for _, fragment := range fragments {
			fragment.Buffer.Release()
		}
	}
	memory := s.stragglerMemory
	if fragments[0].IsPresync {
		memory = s.presyncStragglerMemory
	}
	if !memory.TryAcquire(int64(info.Length)) {
		finishStripe(ctx)
		return nil
	}
	go func() {
		defer memory.Release(int64(info.Length))
		finishStripe(sendContext)
	}()
	return nil
}

// sendFragment is storeOnVolume that does not wait.
func (s *server) sendFragment(ctx context.Context, peer *peers.Peer, fragment chunkCopy, report func(error)) {
	if s.network.IsSelf(peer) || !s.acceptsFragmentStreams() {
		go func() { report(s.storeOnVolume(ctx, peer, fragment, classDemand)) }()
		return
	}
	header := &pb.FragmentHeader{Chunk: fragment.DescribeChunk(), Lease: uint64(fragment.Stamp.Lease), Fragment: fragment.Fragment.Pack(), Table: fragment.Table, IsPresync: fragment.IsPresync}
	peer.Fragments.Send(ctx, header, fragment.Blocks, func(_ fragmentstream.Step, err error) { report(err) })
}

// RebuildFragments implements pb.VolumeServer. All volumes send the requests for a
// chunk to the first holder of its stripe, where a later one finds its work done.
func (s *server) RebuildFragments(ctx context.Context, request *pb.RebuildFragmentsRequest) (*pb.VolumeAcknowledgement, error) {
	chunk := request.GetChunk()
	targets, err := s.decodeTargets(s.node.Site, chunk, request.GetFragmentByNode())
	if err != nil {
		return nil, err
	}
	mutex := &s.rebuildMutexes[core.ChunkID(chunk.GetId()).GetShard()]
	mutex.Lock()
	defer mutex.Unlock()
	stamp, chunksByPeer := store.Stamp{Lease: core.LeaseID(request.GetLease()), Generation: chunk.GetGeneration()}, map[*peers.Peer][]*pb.Chunk{}
	for _, target := range targets {
		chunksByPeer[target.Peer] = []*pb.Chunk{chunk}
	}
	held := holding.QueryAll(ctx, chunksByPeer, false)
	targets = slices.DeleteFunc(targets, func(target holding.Copy) bool { return held.HasCovering(target, stamp) })
	if len(targets) > 0 {
		err = s.rebuildFragments(ctx, chunk, stamp, targets)
	}
	return &pb.VolumeAcknowledgement{}, err
}

func (s *server) decodeTargets(site core.SiteID, chunk *pb.Chunk, fragmentByNode map[string]uint32) (targets []holding.Copy, err error) {
	if err := core.ValidateChunk(chunk); err != nil {
		return nil, err
	}
	for name, packed := range fragmentByNode {
		fragment, err := stripe.ParseFragment(packed)
		peer := s.network.Find(site, name)
		if err != nil || peer == nil || len(targets) > 0 && fragment.Layout != targets[0].Fragment.Layout {
			return nil, core.Errorf(core.KindInvalid, "got fragment %#x for %q, expected fragments of one layout for volumes of site %d", packed, name, site)
		}
		targets = append(targets, holding.Copy{Peer: peer, Key: store.Key{ID: core.ChunkID(chunk.GetId()), Fragment: fragment}})
	}
	return targets, nil
}

// rebuildFragments never reads from another location. Too few fragments may be the rest of a
// deletion that a residency rule ordered, and only placement knows whether the site should have the chunk.
func (s *server) rebuildFragments(ctx context.Context, chunk *pb.Chunk, stamp store.Stamp, targets []holding.Copy) error {
	if err := s.rebuildMemory.Acquire(ctx, int64(chunk.GetLength())); err != nil {
		return err
	}
	defer s.rebuildMemory.Release(int64(chunk.GetLength()))
	blocks, err := s.readWholeInSite(ctx, newChunkRange(chunk, 0, classRepair))
	if err != nil {
		return err
	}
	fragments, err := recreateFragments(chunk, stamp, blocks.Data, targets[0].Fragment.Layout)
	if err != nil {
		return err
	}
	var sends errgroup.Group
	for _, target := range targets {
		sends.Go(func() error {
			maintenance.MaintainedChunks.WithLabelValues("rebuilt").Inc()
			return s.network.CallUnlessDown(ctx, wan.Route{Location: s.location, Peer: target.Peer, Scope: scopeNode}, func(ctx context.Context) error {
				return s.storeOnVolume(ctx, target.Peer, fragments[target.Fragment.Index], classRepair)
			})
		})
	}
	return sends.Wait()
}
