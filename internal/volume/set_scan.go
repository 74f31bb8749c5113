// Rebalancing and conversion visit only the copies that may need them. A volume's copies form a few thousand sets (store.CopySet),
// and all copies of a set have the same holders. A set is balanced if this volume is its holder and the other holders have the same digest.
// If they differ, the digests of ever older parts of the set confine the difference to its latest chunks. An outage
// at the peak rate touches nearly every group, so the group alone would exclude little (journal/maintenance-by-digests.md).

package volume

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// minNarrowedCount is the size below which visiting a set costs no more than comparing its parts.
	minNarrowedCount = 16
	// digestBatchSize bounds the work of one call of GetSetDigests, which may read most copies of each set.
	digestBatchSize = 512
)

// narrowingAges are the ages of the chunks that successive comparisons leave out.
var narrowingAges = [...]time.Duration{2 * time.Minute, 20 * time.Minute, 4 * time.Hour, 2 * 24 * time.Hour, 30 * 24 * time.Hour}

var visitedCopies = promauto.NewCounter(prometheus.CounterOpts{
	Name: "shotfs_volume_visited_copies_total", Help: "Copies that rebalancing or conversion has compared with their plans.",
})

// errSiteChanged ends a pass whose order may be outdated. The next one skips what it has completed.
var errSiteChanged = errors.New("the site has changed during the pass")

// setRange is the copies of a set whose IDs do not sort before start.
type setRange struct {
	store.SetDigest
	start []byte
	// margin is the number of further volumes whose loss the chunks of the range would survive, as far as digests show.
	margin int
	// others are the sets that should equal this one, on the holders that are not down. The first earlierCount have lower indexes.
	others       []peerSet
	earlierCount int
}

type peerSet struct {
	peer *peers.Peer
	store.CopySet
}

// runIndexMigration indexes by group the copies from before cluster version 5, in half of the committer's time.
func (s *server) runIndexMigration(ctx context.Context) {
	for pause := time.Duration(0); !s.disk.store.HasGroupIndex() && core.Sleep(ctx, pause) == nil; {
		if pause = wan.HeartbeatInterval / 4; !s.disk.store.TracksChanges() || s.disk.store.IsCompactionBehind() {
			continue
		}
		startTime := time.Now()
		err := s.disk.store.ExtendGroupIndex()
		if pause = time.Since(startTime); err != nil {
			pause = repairRetryPause
		}
		if err != nil || s.disk.store.HasGroupIndex() {
			reportPass(ctx, "index_migration", err)
		}
	}
}

// GetSetDigests implements pb.VolumeServer.
func (s *server) GetSetDigests(_ context.Context, request *pb.SetDigestsRequest) (*pb.SetDigestsResponse, error) {
	groups, fragments := request.GetGroups(), request.GetFragments()
	if len(groups) != len(fragments) {
		return nil, core.Errorf(core.KindInvalid, "got %d fragments for %d groups", len(fragments), len(groups))
	}
	if err := validateCount(len(groups)); err != nil {
		return nil, err
	}
	sets := make([]store.CopySet, len(groups))
	for index, group := range groups {
		var err error
		if sets[index].Fragment, err = stripe.ParseFragment(fragments[index]); err != nil {
			return nil, err
		}
		binary.BigEndian.PutUint16(sets[index].Group[:], uint16(group))
	}
	digests, err := s.disk.store.GetDigests(sets, request.GetEnd())
	response := &pb.SetDigestsResponse{}
	for _, digest := range digests {
		response.Counts, response.Hashes = append(response.Counts, digest.Count), append(response.Hashes, digest.Hash)
	}
	return response, err
}

// queryDigests returns the digests of sets on peer, without LargeCount.
func queryDigests(ctx context.Context, peer *peers.Peer, sets []store.CopySet, end []byte) (digests []store.Digest, err error) {
	for batch := range slices.Chunk(sets, digestBatchSize) {
		request := &pb.SetDigestsRequest{End: end}
		for _, set := range batch {
			request.Groups, request.Fragments = append(request.Groups, uint32(binary.BigEndian.Uint16(set.Group[:]))), append(request.Fragments, set.Fragment.Pack())
		}
		response, err := holding.CallUntilDown(ctx, peer, func(ctx context.Context) (*pb.SetDigestsResponse, error) {
			return peer.Control.GetSetDigests(ctx, request)
		})
		if err != nil {
			return nil, err
		}
		if len(response.GetCounts()) != len(batch) || len(response.GetHashes()) != len(batch) {
			return nil, core.Errorf(core.KindInternal, "volume %s did not answer for each of %d sets", peer.Node.Name, len(batch))
		}
		for index, count := range response.GetCounts() {
			digests = append(digests, store.Digest{Count: count, Hash: response.GetHashes()[index]})
		}
	}
	return digests, nil
}

// digestAnswers has no digest for a volume that has failed to answer, or that has no index by group yet.
type digestAnswers struct {
	digestBySet map[peerSet]store.Digest
	errorByPeer map[*peers.Peer]error
}

// queryAllDigests asks the other holders of ranges concurrently.
func queryAllDigests(ctx context.Context, ranges []setRange, end []byte) digestAnswers {
	setsByPeer := map[*peers.Peer][]store.CopySet{}
	for _, r := range ranges {
		for _, other := range r.others {
			setsByPeer[other.peer] = append(setsByPeer[other.peer], other.CopySet)
		}
	}
	var queries sync.WaitGroup
	var mutex sync.Mutex
	answers := digestAnswers{map[peerSet]store.Digest{}, map[*peers.Peer]error{}}
	for peer, sets := range setsByPeer {
		queries.Go(func() {
			digests, err := queryDigests(ctx, peer, sets, end)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				answers.errorByPeer[peer] = err
			}
			for index, digest := range digests {
				answers.digestBySet[peerSet{peer, sets[index]}] = digest
			}
		})
	}
	queries.Wait()
	return answers
}

func (a digestAnswers) isEqual(other peerSet, own store.Digest) bool {
	digest, isKnown := a.digestBySet[other]
	return isKnown && digest.Count == own.Count && digest.Hash == own.Hash
}

// hasFailed is false for a volume without an index by group, which is asked about each copy instead.
func (a digestAnswers) hasFailed(other peerSet) bool {
	err := a.errorByPeer[other.peer]
	return err != nil && core.GetKind(err) != core.KindUnsupported
}

// getExample returns a copy that has the plan of all the copies of set, under their own layout.
func getExample(set store.CopySet) store.Info {
	return store.Info{ID: core.NewChunkIDInGroup(set.Group), Fragment: set.Fragment}
}

// listUnbalancedRanges returns the copies that rebalancing must visit, the least protected first. Its
// error does not invalidate them: a volume that is not down has failed to answer, and may lack others.
func (s *server) listUnbalancedRanges(ctx context.Context, digests []store.SetDigest) ([]setRange, error) {
	placer := s.network.NewPlacer(s.network.IsUnavailable)
	var surplus, held []setRange
	for _, digest := range digests {
		p, r := newPlan(placer, getExample(digest.CopySet), digest.Fragment.Layout), setRange{SetDigest: digest}
		if s.isSurplus(p) {
			r.margin = p.layout.GetWidth() - p.layout.GetRequiredCount()
			surplus = append(surplus, r)
			continue
		}
		for _, target := range p.targets {
			if s.isOwnCopy(p, target) {
				r.earlierCount = len(r.others)
			} else if !target.Peer.IsDown() {
				r.others = append(r.others, peerSet{target.Peer, target.GetSet()})
			}
		}
		held = append(held, r)
	}
	answers := queryAllDigests(ctx, held, nil)
	var whole, narrowed []setRange
	for _, r := range held {
		if isUnbalanced, mayBeNarrowed := r.compareWithHolders(answers); isUnbalanced && mayBeNarrowed {
			narrowed = append(narrowed, r)
		} else if isUnbalanced {
			whole = append(whole, r)
		}
	}
	var queryErr error
	for peer, err := range answers.errorByPeer {
		if answers.hasFailed(peerSet{peer: peer}) && !peer.IsDown() {
			queryErr = err
		}
	}
	ranges := slices.Concat(s.narrowRanges(ctx, narrowed), whole, surplus)
	// Unmigrated sets stay in the list, so passes that end early must not all start with the same ones.
	rand.Shuffle(len(ranges), func(a, b int) { ranges[a], ranges[b] = ranges[b], ranges[a] })
	slices.SortStableFunc(ranges, func(a, b setRange) int { return cmp.Compare(a.margin, b.margin) })
	return ranges, queryErr
}

// compareWithHolders sets r.margin, and leaves in r.others the sets that differ from r. A set
// that an earlier holder has too is not unbalanced here, because only the first holder of a copy acts.
func (r *setRange) compareWithHolders(answers digestAnswers) (isUnbalanced, mayBeNarrowed bool) {
	isEqual := func(other peerSet) bool { return answers.isEqual(other, r.Digest) }
	if slices.ContainsFunc(r.others[:r.earlierCount], isEqual) {
		return false, false
	}
	r.others = slices.DeleteFunc(r.others, answers.hasFailed)
	r.margin, mayBeNarrowed = 1-r.Fragment.GetRequiredCount(), r.Count >= minNarrowedCount
	for _, other := range r.others {
		count := answers.digestBySet[other].Count
		if count >= r.Count {
			r.margin++
		}
		mayBeNarrowed = mayBeNarrowed && count > r.Count/2
	}
	r.others = slices.DeleteFunc(r.others, isEqual)
	return len(r.others) > 0, mayBeNarrowed
}

// narrowRanges sets the start of each of ranges to the latest time before which its holders agree, if it finds one.
func (s *server) narrowRanges(ctx context.Context, ranges []setRange) (narrowed []setRange) {
	for _, age := range narrowingAges {
		end, sets := core.GetChunkIDPrefix(time.Now().Add(-age)), make([]store.CopySet, len(ranges))
		for index, r := range ranges {
			sets[index] = r.CopySet
		}
		own, err := s.disk.store.GetDigests(sets, end)
		if err != nil {
			break
		}
		answers := queryAllDigests(ctx, ranges, end)
		var remaining []setRange
		for index, r := range ranges {
			if r.others = slices.DeleteFunc(r.others, func(other peerSet) bool { return answers.isEqual(other, own[index]) }); len(r.others) == 0 {
				r.start = end
				narrowed = append(narrowed, r)
			} else {
				remaining = append(remaining, r)
			}
		}
		ranges = remaining
	}
	return append(narrowed, ranges...)
}

// listConvertibleRanges returns the sets that may have a copy of another layout than the site's, or on its former holder.
func (s *server) listConvertibleRanges(_ context.Context, digests []store.SetDigest) (ranges []setRange, _ error) {
	placer, layout := s.network.NewPlacer(s.network.IsUnavailable), s.getSiteLayout()
	for _, digest := range digests {
		isConvertible := digest.Fragment.Layout != layout && (digest.Fragment.IsCoded() || digest.LargeCount > 0 && s.endpoint.Config().UsesErasureCoding())
		if isConvertible || s.network.MayHaveUngroupedChunks() && s.isSurplus(newPlan(placer, getExample(digest.CopySet), digest.Fragment.Layout)) {
			ranges = append(ranges, setRange{SetDigest: digest})
		}
	}
	return ranges, nil
}

// rangeSelector returns the ranges that a pass visits, in order, even with an error.
type rangeSelector func(context.Context, []store.SetDigest) ([]setRange, error)

// scanSelected is scanInventory for the copies that selectRanges selects, or for all until the store has its index by group.
func (s *server) scanSelected(ctx context.Context, selectRanges rangeSelector, visit func([]store.Info) error) error {
	if !s.disk.store.HasGroupIndex() || !s.network.UsesGroups() {
		return s.scanInventory(ctx, nil, visit)
	}
	fingerprint := s.getSiteFingerprint()
	digests, err := s.disk.store.ListDigests()
	if err != nil {
		return err
	}
	ranges, selectErr := selectRanges(ctx, digests)
	for len(ranges) > 0 && ctx.Err() == nil {
		var infos []store.Info
		if infos, ranges, err = s.takeBatch(ranges); err == nil && len(infos) > 0 {
			err = visit(infos)
		}
		if err == nil && len(ranges) > 0 && s.getSiteFingerprint() != fingerprint {
			err = errSiteChanged
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(ctx.Err(), selectErr)
}

// takeBatch returns the first sweepBatchSize copies of ranges, and the ranges of the others.
func (s *server) takeBatch(ranges []setRange) (infos []store.Info, remaining []setRange, err error) {
	for len(ranges) > 0 {
		limit := sweepBatchSize - len(infos)
		listed, err := s.disk.store.ListSet(ranges[0].CopySet, ranges[0].start, limit+1)
		if err != nil {
			return nil, nil, err
		}
		if len(listed) > limit {
			ranges[0].start = listed[limit].ID[:]
			return append(infos, listed[:limit]...), ranges, nil
		}
		infos, ranges = append(infos, listed...), ranges[1:]
	}
	return infos, nil, nil
}
