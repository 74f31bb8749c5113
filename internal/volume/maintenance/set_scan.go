// Rebalancing and conversion visit only the copies that may need them. A volume's copies form a few thousand sets (store.CopySet),
// and all copies of a set have the same holders. A set is balanced if this volume is its holder and the other holders have the same digest.
// If they differ, the digests of ever older parts of the set confine the difference to its latest chunks. An outage
// at the peak rate touches nearly every group, so the group alone would exclude little (journal/maintenance-by-digests.md).

package maintenance

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// MinNarrowedCount is the size below which visiting a set costs no more than comparing its parts.
	MinNarrowedCount = 16
	// digestBatchSize bounds the work of one call of GetSetDigests, which may read most copies of each set.
	digestBatchSize = 512
)

// narrowingAges are the ages of the chunks that successive comparisons leave out.
var narrowingAges = [...]time.Duration{2 * time.Minute, 20 * time.Minute, 4 * time.Hour, 2 * 24 * time.Hour, 30 * 24 * time.Hour}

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

// RunIndexMigration indexes by group the copies from before cluster version 5, in half of the committer's time.
func (r *Rebalancer) RunIndexMigration(ctx context.Context) {
	for pause := time.Duration(0); !r.Store.HasGroupIndex() && core.Sleep(ctx, pause) == nil; {
		if pause = wan.HeartbeatInterval / 4; !r.Store.TracksChanges() || r.Store.IsCompactionBehind() {
			continue
		}
		startTime := time.Now()
		err := r.Store.ExtendGroupIndex()
		if pause = time.Since(startTime); err != nil {
			pause = repairRetryPause
		}
		if err != nil || r.Store.HasGroupIndex() {
			reportPass(ctx, "index_migration", err)
		}
	}
}

// AnswerSetDigests returns the digests in localStore that another volume's Rebalancer has requested.
func AnswerSetDigests(localStore *store.Store, request *pb.SetDigestsRequest) (*pb.SetDigestsResponse, error) {
	groups, fragments := request.GetGroups(), request.GetFragments()
	if len(groups) != len(fragments) {
		return nil, core.Errorf(core.KindInvalid, "got %d fragments for %d groups", len(fragments), len(groups))
	}
	sets := make([]store.CopySet, len(groups))
	for index, group := range groups {
		var err error
		if sets[index].Fragment, err = stripe.ParseFragment(fragments[index]); err != nil {
			return nil, err
		}
		binary.BigEndian.PutUint16(sets[index].Group[:], uint16(group))
	}
	digests, err := localStore.GetDigests(sets, request.GetEnd())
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
func (r *Rebalancer) listUnbalancedRanges(ctx context.Context, digests []store.SetDigest) ([]setRange, error) {
	placer := r.Network.NewPlacer(r.Network.IsUnavailable)
	var surplus, held []setRange
	for _, digest := range digests {
		p, candidate := NewPlan(placer, getExample(digest.CopySet), digest.Fragment.Layout), setRange{SetDigest: digest}
		if r.isSurplus(p) {
			candidate.margin = p.layout.GetWidth() - p.layout.GetRequiredCount()
			surplus = append(surplus, candidate)
			continue
		}
		for _, target := range p.targets {
			if r.isOwnCopy(p, target) {
				candidate.earlierCount = len(candidate.others)
			} else if !target.Peer.IsDown() {
				candidate.others = append(candidate.others, peerSet{target.Peer, target.GetSet()})
			}
		}
		held = append(held, candidate)
	}
	answers := queryAllDigests(ctx, held, nil)
	var whole, narrowed []setRange
	for _, candidate := range held {
		if isUnbalanced, mayBeNarrowed := candidate.compareWithHolders(answers); isUnbalanced && mayBeNarrowed {
			narrowed = append(narrowed, candidate)
		} else if isUnbalanced {
			whole = append(whole, candidate)
		}
	}
	var queryErr error
	for peer, err := range answers.errorByPeer {
		if answers.hasFailed(peerSet{peer: peer}) && !peer.IsDown() {
			queryErr = err
		}
	}
	ranges := slices.Concat(r.narrowRanges(ctx, narrowed), whole, surplus)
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
	r.margin, mayBeNarrowed = 1-r.Fragment.GetRequiredCount(), r.Count >= MinNarrowedCount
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
func (r *Rebalancer) narrowRanges(ctx context.Context, ranges []setRange) (narrowed []setRange) {
	for _, age := range narrowingAges {
		end, sets := core.GetChunkIDPrefix(time.Now().Add(-age)), make([]store.CopySet, len(ranges))
		for index, candidate := range ranges {
			sets[index] = candidate.CopySet
		}
		own, err := r.Store.GetDigests(sets, end)
		if err != nil {
			break
		}
		answers := queryAllDigests(ctx, ranges, end)
		var remaining []setRange
		for index, candidate := range ranges {
			if candidate.others = slices.DeleteFunc(candidate.others, func(other peerSet) bool { return answers.isEqual(other, own[index]) }); len(candidate.others) == 0 {
				candidate.start = end
				narrowed = append(narrowed, candidate)
			} else {
				remaining = append(remaining, candidate)
			}
		}
		ranges = remaining
	}
	return append(narrowed, ranges...)
}

// listConvertibleRanges returns the sets that may have a copy of another layout than the site's, or on its former holder.
func (r *Rebalancer) listConvertibleRanges(_ context.Context, digests []store.SetDigest) (ranges []setRange, _ error) {
	placer, layout := r.Network.NewPlacer(r.Network.IsUnavailable), r.layouts.GetSiteLayout()
	for _, digest := range digests {
		isConvertible := digest.Fragment.Layout != layout && (digest.Fragment.IsCoded() || digest.LargeCount > 0 && r.Endpoint.Config().UsesErasureCoding())
		if isConvertible || r.Network.MayHaveUngroupedChunks() && r.isSurplus(NewPlan(placer, getExample(digest.CopySet), digest.Fragment.Layout)) {
			ranges = append(ranges, setRange{SetDigest: digest})
		}
	}
	return ranges, nil
}

// ScanUnbalanced passes the copies that rebalancing must visit to visit, in batches, the least protected first.
func (r *Rebalancer) ScanUnbalanced(ctx context.Context, visit func([]store.Info) error) error {
	return r.scanSelected(ctx, r.listUnbalancedRanges, visit)
}

// scanConvertible is ScanUnbalanced for conversion.
func (r *Rebalancer) scanConvertible(ctx context.Context, visit func([]store.Info) error) error {
	return r.scanSelected(ctx, r.listConvertibleRanges, visit)
}

// rangeSelector returns the ranges that a pass visits, in order, even with an error.
type rangeSelector func(context.Context, []store.SetDigest) ([]setRange, error)

// scanSelected is scanInventory for the copies that selectRanges selects, or for all until the store has its index by group.
func (r *Rebalancer) scanSelected(ctx context.Context, selectRanges rangeSelector, visit func([]store.Info) error) error {
	if !r.Store.HasGroupIndex() || !r.Network.UsesGroups() {
		return r.scanInventory(ctx, nil, visit)
	}
	fingerprint := r.getSiteFingerprint()
	digests, err := r.Store.ListDigests()
	if err != nil {
		return err
	}
	ranges, selectErr := selectRanges(ctx, digests)
	for len(ranges) > 0 && ctx.Err() == nil {
		var infos []store.Info
		if infos, ranges, err = r.takeBatch(ranges); err == nil && len(infos) > 0 {
			err = visit(infos)
		}
		if err == nil && len(ranges) > 0 && r.getSiteFingerprint() != fingerprint {
			err = errSiteChanged
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(ctx.Err(), selectErr)
}

// takeBatch returns the first BatchSize copies of ranges, and the ranges of the others.
func (r *Rebalancer) takeBatch(ranges []setRange) (infos []store.Info, remaining []setRange, err error) {
	for len(ranges) > 0 {
		limit := BatchSize - len(infos)
		listed, err := r.Store.ListSet(ranges[0].CopySet, ranges[0].start, limit+1)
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
