package volume

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxConcurrentMoves bounds the share of the disk and the LAN that rebalancing takes.
	maxConcurrentMoves = 8
	// maxMovesPerReceiver is shared by the site's volumes, but each may send one. All of them send to an added volume.
	maxMovesPerReceiver = 32
	queryRetryPause     = 100 * time.Millisecond
	// balancedScanRate, in copies per second, limits a pass while it finds nothing to move. Every restart
	// of a volume starts such a pass on all volumes of its site (journal/placement-churn.md).
	balancedScanRate = 16_384
)

// holding is the fact that a volume has a copy of a chunk.
type holding struct {
	peer *peers.Peer
	id   core.ChunkID
}

// moveBatch is what the moves of one batch of copies share.
type moveBatch struct {
	isHeld      map[holding]bool
	slotCount   int64
	slotsByPeer sync.Map // From a receiver's *peers.Peer to a *semaphore.Weighted of slotCount.
}

func (b *moveBatch) getSlots(peer *peers.Peer) *semaphore.Weighted {
	slots, _ := b.slotsByPeer.LoadOrStore(peer, semaphore.NewWeighted(b.slotCount))
	return slots.(*semaphore.Weighted)
}

func (s *server) isUnavailable(peer *peers.Peer) bool {
	return s.network.isInactive(peer) || s.isLost(peer)
}

// isLost reports whether peer has been silent for longer than a reboot, so that its copies are replaced.
func (s *server) isLost(peer *peers.Peer) bool {
	return peer.IsSilentFor(time.Duration(s.endpoint.Config().RepairDelay))
}

// listCandidates returns, in rendezvous order, the volumes that may hold id.
func (s *server) listCandidates(id core.ChunkID) []*peers.Peer {
	return slices.DeleteFunc(s.network.Rank(s.node.Site, id[:]), s.isUnavailable)
}

func (s *server) runRebalances(ctx context.Context) { s.repeatPass(ctx, "rebalance", s.rebalanceDisk) }

// rebalanceDisk sends each copy to the volumes that should hold it and do not,
// and deletes it if this volume should not. Every volume does so for its own
// copies, which is repair, rebalancing and drain in one, at the speed of all disks.
// Only a copy that moves costs the meta nodes a read. A batch that has one is not rate-limited.
func (s *server) rebalanceDisk(ctx context.Context) error {
	var batchErr error
	balancedLimiter := rate.NewLimiter(balancedScanRate, sweepBurst)
	err := s.scanInventory(ctx, nil, func(infos []store.Info) error {
		batchErr = cmp.Or(batchErr, s.rebalanceCopies(ctx, infos, balancedLimiter))
		return nil
	})
	return cmp.Or(err, batchErr)
}

func (s *server) rebalanceCopies(ctx context.Context, infos []store.Info, balancedLimiter *rate.Limiter) error {
	volumes := s.network.List(s.node.Site)
	candidates := slices.DeleteFunc(slices.Clone(volumes), s.isUnavailable)
	infosByPeer, holdersByID := map[*peers.Peer][]store.Info{}, map[core.ChunkID][]*peers.Peer{}
	for _, info := range infos {
		holdersByID[info.ID] = peers.SelectHolders(volumes, candidates, info.ID[:])
		for _, peer := range holdersByID[info.ID] {
			infosByPeer[peer] = append(infosByPeer[peer], info)
		}
	}
	isHeld := s.queryAllHoldings(ctx, infosByPeer)
	var surplus, underReplicated []store.Info
	for _, info := range infos {
		lacksCopy := func(peer *peers.Peer) bool { return !s.network.isSelf(peer) && !isHeld[holding{peer, info.ID}] }
		if holders := holdersByID[info.ID]; !slices.ContainsFunc(holders, s.network.isSelf) {
			surplus = append(surplus, info)
		} else if slices.ContainsFunc(holders, lacksCopy) && !slices.ContainsFunc(holders, (*peers.Peer).IsDown) {
			underReplicated = append(underReplicated, info)
		}
	}
	if len(surplus)+len(underReplicated) == 0 {
		return balancedLimiter.WaitN(ctx, len(infos))
	}
	batch := &moveBatch{isHeld: isHeld, slotCount: int64(max(maxMovesPerReceiver/max(len(volumes), 1), 1))}
	// Both holders of a chunk see that an added volume lacks it. The displaced one
	// sends it in the first call, so the other usually finds it there in the second.
	return cmp.Or(s.rebalanceConcurrently(ctx, surplus, batch), s.rebalanceConcurrently(ctx, underReplicated, batch))
}

func (s *server) queryAllHoldings(ctx context.Context, infosByPeer map[*peers.Peer][]store.Info) map[holding]bool {
	var queries sync.WaitGroup
	var mutex sync.Mutex
	isHeld := map[holding]bool{}
	for peer, infos := range infosByPeer {
		if s.network.isSelf(peer) || peer.IsDown() {
			continue
		}
		queries.Go(func() {
			hasCopies := queryHoldings(ctx, peer, infos, false)
			mutex.Lock()
			defer mutex.Unlock()
			for index, hasCopy := range hasCopies {
				isHeld[holding{peer, infos[index].ID}] = hasCopy
			}
		})
	}
	queries.Wait()
	return isHeld
}

// rebalanceConcurrently deletes the garbage among infos instead of spreading it.
func (s *server) rebalanceConcurrently(ctx context.Context, infos []store.Info, batch *moveBatch) error {
	infos, err := s.collectGarbage(ctx, infos)
	if err != nil && !errors.Is(err, errDeletionRefused) {
		return err
	}
	var moves errgroup.Group
	moves.SetLimit(maxConcurrentMoves)
	for _, info := range infos {
		moves.Go(func() error { return s.rebalanceCopy(ctx, info, batch) })
	}
	return moves.Wait()
}

// queryHoldings reports for each of infos whether peer has a copy whose stamp
// covers this volume's. It returns nil if peer does not answer.
func queryHoldings(ctx context.Context, peer *peers.Peer, infos []store.Info, verify bool) []bool {
	request := &pb.ConfirmChunksRequest{Scope: scopeNode, Verify: verify, IncludeGarbage: !verify}
	for _, info := range infos {
		request.Chunks = append(request.Chunks, info.DescribeChunk())
	}
	response, err := confirmOnSibling(ctx, peer, request)
	for core.GetKind(err) == core.KindCanceled && !peer.IsDown() && core.Sleep(ctx, queryRetryPause) == nil {
		response, err = confirmOnSibling(ctx, peer, request) // Moves that saturate its link make a peer late.
	}
	var hasCopy []bool
	for index, encoded := range response.GetStamps() {
		stamp := store.Stamp{Lease: core.LeaseID(encoded.GetLease()), Generation: encoded.GetGeneration()}
		hasCopy = append(hasCopy, response.GetLocations()[index] != 0 && stamp.Covers(infos[index].Stamp))
	}
	return hasCopy
}

// rebalanceCopy walks the candidates until enough machines have the chunk, skipping full volumes.
func (s *server) rebalanceCopy(ctx context.Context, info store.Info, batch *moveBatch) error {
	candidates := s.listCandidates(info.ID)
	requiredCount := getCopyCount(candidates)
	var holders []*peers.Peer
	for _, peer := range candidates {
		if len(holders) == requiredCount || slices.ContainsFunc(holders, func(holder *peers.Peer) bool { return holder.Node.Machine == peer.Node.Machine }) {
			continue
		}
		if peer.IsDown() {
			return nil // Its return, or the end of repair_delay, starts another pass.
		}
		switch err := s.ensureCopy(ctx, peer, info, batch); {
		case err == nil:
			holders = append(holders, peer)
		case core.GetKind(err) == core.KindChunkMissing:
			return nil // It was deleted after the batch was listed.
		case core.GetKind(err) != core.KindNoSpace:
			return err
		}
	}
	if len(holders) < requiredCount {
		return core.Errorf(core.KindNoSpace, "only %d of %d machines have space for chunk %v", len(holders), requiredCount, info.ID)
	}
	// Lost volumes are not candidates, but they must not lower the number of copies to keep.
	activeVolumes := slices.DeleteFunc(s.network.List(s.node.Site), s.network.isInactive)
	if slices.ContainsFunc(holders, s.network.isSelf) || len(holders) < max(getCopyCount(activeVolumes), 1) {
		return nil
	}
	return s.deleteIfSurplus(ctx, info, holders)
}

// ensureCopy sends this volume's copy to peer unless peer has one. It queries
// peer again, because another volume may have sent a copy since batch was built.
func (s *server) ensureCopy(ctx context.Context, peer *peers.Peer, info store.Info, batch *moveBatch) error {
	if batch.isHeld[holding{peer, info.ID}] || s.network.isSelf(peer) {
		return nil
	}
	slots := batch.getSlots(peer)
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	if slices.Contains(queryHoldings(ctx, peer, []store.Info{info}, false), true) {
		return nil
	}
	if status := peer.GetStatus(); status != nil && status.GetAvailableBytes() < uint64(info.Length) {
		return core.Errorf(core.KindNoSpace, "volume %s is full", peer.Node.Name)
	}
	blocks, err := s.readDurableCopy(newChunkRange(info.DescribeChunk(), 0, classRepair))
	if err == nil {
		err = s.network.sendCopyUnlessDown(ctx, route{s.location, peer, scopeNode}, chunkCopy{Info: info, Blocks: blocks}, classRepair)
	}
	if err == nil {
		maintainedChunks.WithLabelValues("copied").Inc()
	}
	return err
}

// deleteIfSurplus deletes this volume's copy once every holder has verified its own.
//
// The copy is marked before the holders are asked, and a marked copy confirms
// nothing. So of several volumes that rely on each other, under different views of
// the site, the last to mark its copy sees that it must keep it.
func (s *server) deleteIfSurplus(ctx context.Context, info store.Info, holders []*peers.Peer) error {
	s.surplusCopies.Store(info.ID, nil)
	defer s.surplusCopies.Delete(info.ID)
	for _, holder := range holders {
		if !slices.Contains(queryHoldings(ctx, holder, []store.Info{info}, true), true) {
			return core.Errorf(core.KindUnavailable, "volume %s did not confirm chunk %v", holder.Node.Name, info.ID)
		}
	}
	maintainedChunks.WithLabelValues("moved").Inc()
	return s.disk.store.Delete([]store.Deletion{newExactDeletion(info.ID, info.Stamp)})
}
