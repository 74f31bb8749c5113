package volume

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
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
		fragments[index] = chunkCopy{Info: content.Info, Blocks: blocks}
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

// storeStripe returns once the fragments of content survive the loss of any one machine, as whole copies do.
// So the slowest holder delays no save: its fragment follows in the background, or else is rebuilt.
func (s *server) storeStripe(ctx context.Context, content chunkCopy, layout stripe.Layout) error {
	holders := s.selectForStoring(content.ID, layout)
	if slices.Contains(holders, nil) {
		return core.Errorf(core.KindUnavailable, "fewer than %d machines can take a fragment", len(holders))
	}
	fragments, err := encodeCopy(content, layout)
	if err != nil {
		return err
	}
	sendContext, cancel := context.WithCancel(s.fetcher.lifetime)
	detach := context.AfterFunc(ctx, cancel)
	upload := stripeUpload{holders: holders, results: make(chan error, len(holders)), startTime: time.Now()}
	var sends sync.WaitGroup
	sendErrors := make([]error, len(holders))
	for index, holder := range holders {
		fragments[index].Buffer = content.Buffer // Fragments share its memory, and a straggler outlives the caller.
		content.Buffer.Retain()
		sends.Go(func() {
			defer content.Buffer.Release()
			ctx, cancel := holder.CancelOnSilence(sendContext)
			defer cancel()
			sendErrors[index] = s.storeOnVolume(ctx, holder, fragments[index], classDemand)
			upload.results <- sendErrors[index]
		})
	}
	recordMissedFragments := func() {
		sends.Wait()
		for index, holder := range holders {
			if sendErrors[index] != nil {
				s.repairs.missedFragments.addFragment(holding{holder, fragments[index].GetKey()}, content.Info)
			}
		}
	}
	err = upload.waitForSuccesses(layout.GetRequiredCount() + 1)
	switch {
	case err != nil:
	case s.stragglerMemory.TryAcquire(int64(content.Length)):
		detach()
		go func() {
			defer s.stragglerMemory.Release(int64(content.Length))
			_ = upload.waitForSuccesses(len(holders))
			cancel()
			recordMissedFragments()
		}()
		return nil
	default:
		_ = upload.waitForSuccesses(len(holders))
		go recordMissedFragments()
	}
	cancel()
	return err
}

// selectForStoring avoids volumes with overdue writes only while enough others remain. When all
// disks are overloaded, whole copies would wait as long and write more.
func (s *server) selectForStoring(id core.ChunkID, layout stripe.Layout) (holders []*peers.Peer) {
	for _, isUnhealthy := range []func(*peers.Peer) bool{(*peers.Peer).IsSuspected, (*peers.Peer).IsSilent} {
		isExcluded := func(peer *peers.Peer) bool { return s.network.IsInactive(peer) || isFull(peer) || isUnhealthy(peer) }
		holders = s.network.NewPlacer(isExcluded).SelectHolders(id[:], layout)
		if !slices.Contains(holders, nil) {
			break
		}
	}
	return holders
}

// stripeUpload collects one result from each of holders.
type stripeUpload struct {
	holders                    []*peers.Peer
	results                    chan error
	startTime                  time.Time
	successCount, failureCount int
	lagTimeout                 time.Duration // Zero until the first success.
}

// minLagTimeout and lagTimeoutFactor times the duration of the latest success are how long the other holders may lag behind it.
const (
	minLagTimeout    = 5 * diskStallDelay
	lagTimeoutFactor = 2
)

// waitForSuccesses returns nil once requiredCount holders have their fragments. It fails once that is impossible,
// or if the rest lag and a holder is suspected. The limit is relative, so a load that slows all holders fails nothing.
func (u *stripeUpload) waitForSuccesses(requiredCount int) error {
	err := core.Errorf(core.KindUnavailable, "fewer than %d of %d volumes stored their fragments", requiredCount, len(u.holders))
	for u.successCount < requiredCount {
		if len(u.holders)-u.failureCount < requiredCount {
			return err
		}
		select {
		case result := <-u.results:
			if result != nil {
				u.failureCount, err = u.failureCount+1, result
			} else {
				u.successCount, u.lagTimeout = u.successCount+1, max(lagTimeoutFactor*time.Since(u.startTime), minLagTimeout)
			}
		case <-time.Tick(u.lagTimeout): // It is nil for zero.
			if slices.ContainsFunc(u.holders, (*peers.Peer).IsSuspected) {
				return err
			}
		}
	}
	return nil
}

// RebuildFragments implements pb.VolumeServer. All volumes send the requests for a
// chunk to the first holder of its stripe, where a later one finds its work done.
func (s *server) RebuildFragments(ctx context.Context, request *pb.RebuildFragmentsRequest) (*pb.VolumeAcknowledgement, error) {
	chunk := request.GetChunk()
	targets, err := s.decodeTargets(request)
	if err != nil {
		return nil, err
	}
	mutex := &s.rebuildMutexes[core.ChunkID(chunk.GetId()).GetShard()]
	mutex.Lock()
	defer mutex.Unlock()
	stamp, chunksByPeer := store.Stamp{Lease: core.LeaseID(request.GetLease()), Generation: chunk.GetGeneration()}, map[*peers.Peer][]*pb.Chunk{}
	for _, target := range targets {
		chunksByPeer[target.peer] = []*pb.Chunk{chunk}
	}
	held := queryAllHoldings(ctx, chunksByPeer, false)
	targets = slices.DeleteFunc(targets, func(target holding) bool { return held.hasCovering(target, stamp) })
	if len(targets) > 0 {
		err = s.rebuildFragments(ctx, chunk, stamp, targets)
	}
	return &pb.VolumeAcknowledgement{}, err
}

func (s *server) decodeTargets(request *pb.RebuildFragmentsRequest) (targets []holding, err error) {
	if err := core.ValidateChunk(request.GetChunk()); err != nil {
		return nil, err
	}
	volumes := s.network.List(s.node.Site)
	for name, packed := range request.GetFragmentByNode() {
		fragment, err := stripe.ParseFragment(packed)
		index := slices.IndexFunc(volumes, func(peer *peers.Peer) bool { return peer.Node.Name == name })
		if err != nil || index < 0 || len(targets) > 0 && fragment.Layout != targets[0].Fragment.Layout {
			return nil, core.Errorf(core.KindInvalid, "got fragment %#x for %q, expected fragments of one layout for volumes of this site", packed, name)
		}
		targets = append(targets, holding{volumes[index], store.Key{ID: core.ChunkID(request.GetChunk().GetId()), Fragment: fragment}})
	}
	return targets, nil
}

// rebuildFragments never reads from another location. Too few fragments may be the rest of a
// deletion that a residency rule ordered, and only placement knows whether the site should have the chunk.
func (s *server) rebuildFragments(ctx context.Context, chunk *pb.Chunk, stamp store.Stamp, targets []holding) error {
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
			maintainedChunks.WithLabelValues("rebuilt").Inc()
			return s.network.callUnlessDown(ctx, route{s.location, target.peer, scopeNode}, func(ctx context.Context) error {
				return s.storeOnVolume(ctx, target.peer, fragments[target.Fragment.Index], classRepair)
			})
		})
	}
	return sends.Wait()
}
