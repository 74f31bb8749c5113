package placement

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

var (
	inlineSet = core.NewLocationSet(core.LocationInline)
	bucketSet = core.NewLocationSet(core.LocationBucket)
)

// file is an inode together with everything that decides its placement.
type file struct {
	inode     *pb.Inode
	path      string // One of its names; see namespace.View.GetPresentPath.
	objective policy.Objective
	current   *pb.Version // Nil for a deleted inode and for anything but a regular file.
	retained  []*pb.Chunk // The chunks that only superseded or deleted versions name.
	readTime  int64       // The time for which objective was evaluated.
}

// getInlineEndTime returns the time at which the current version's inline bytes move to volumes.
func (f *file) getInlineEndTime() int64 {
	if f.objective.Confined || f.objective.EvictOrigin {
		return math.MinInt64
	}
	duration := int64(f.objective.KeepInline)
	return min(f.current.GetCommitTime(), math.MaxInt64-duration) + duration
}

// getChangeTime returns the next time at which age alone changes the plan, or zero.
func (f *file) getChangeTime() int64 {
	if f.current == nil {
		return 0
	}
	changeTime := f.objective.ChangeTime
	if endTime := f.getInlineEndTime(); endTime > f.readTime && (changeTime == 0 || endTime < changeTime) {
		for _, chunk := range f.current.GetChunks() {
			if core.GetLocations(chunk).Contains(core.LocationInline) {
				return endTime
			}
		}
	}
	return changeTime
}

// chunkPlan compares the locations of one chunk with its objective.
type chunkPlan struct {
	chunk     *pb.Chunk
	isCurrent bool
	held      core.LocationSet // Without retired sites.
	desired   core.LocationSet
	// droppable are the surplus locations that no longer have to wait for a missing one.
	droppable core.LocationSet
	// isBucketOnly means that desired is the bucket alone, and that it protects the chunk.
	isBucketOnly bool
	// isArchivalBlocked means that it would be, but for topology.archiveBlocker. Meanwhile the chunk is kept in two locations.
	isArchivalBlocked bool
}

// isAligned is false for a chunk that has the bucket alone because its sites were retired, until that copy has been verified.
func (p chunkPlan) isAligned() bool {
	return p.held == p.desired && !p.isArchivalBlocked && (!p.isBucketOnly || p.chunk.GetArchived())
}

// isSufficient reports whether the chunk may be left with the locations kept.
func (p chunkPlan) isSufficient(kept core.LocationSet) bool {
	return kept.SurvivesSiteLoss() || p.isBucketOnly && kept.Contains(core.LocationBucket)
}

func (p chunkPlan) getMissing() core.LocationSet { return p.desired &^ p.held }

func (p chunkPlan) getKept() core.LocationSet { return p.held & p.desired }

func (p chunkPlan) getSurplus() core.LocationSet { return p.held &^ p.desired }

// planChunks yields a plan for each distinct chunk of f, the current version's
// first. It is a pure function of f and t, so sites with the same view agree on
// which of them copies what without exchanging a message.
func (t topology) planChunks(f *file) iter.Seq[chunkPlan] {
	return func(yield func(chunkPlan) bool) {
		for _, chunk := range f.current.GetChunks() {
			if !yield(t.planChunk(f, chunk, true)) {
				return
			}
		}
		for _, chunk := range f.retained {
			if !yield(t.planChunk(f, chunk, false)) {
				return
			}
		}
	}
}

func (t topology) planChunk(f *file, chunk *pb.Chunk, isCurrent bool) chunkPlan {
	held := core.GetLocations(chunk) & (t.existing | inlineSet)
	allowed := f.objective.Allowed & (t.existing | inlineSet)
	if t.isBucketSufficient(f, chunk, isCurrent) {
		return chunkPlan{chunk: chunk, isCurrent: isCurrent, held: held, desired: bucketSet, isBucketOnly: true}
	}

	// A superseded version is never pre-synced. It keeps the copies that it has until it expires.
	desired, evicted := held&allowed&^(t.transit&^f.objective.PlaceOn), core.LocationSet(0)
	if isCurrent {
		origin := core.NewLocationSet(core.Location(f.current.GetOrigin()))
		if f.objective.EvictOrigin {
			evicted = origin
		}
		desired = (f.objective.PlaceOn | origin&^evicted&^t.transit) & allowed
		if held.Contains(core.LocationInline) && f.getInlineEndTime() > f.readTime {
			desired = inlineSet | desired&(held|bucketSet) // Every site already has inline bytes.
		}
	}
	// With site durability a second location is needed only to confirm a drop.
	isUnpadded := f.objective.SiteDurability && held&^desired == 0
	if !isUnpadded && !desired.Contains(core.LocationInline) {
		// An outage does not fill a transit site. It gets new copies only where too few other locations are allowed at all.
		transit := allowed & t.transit
		if (allowed &^ t.transit &^ inlineSet).Len() >= core.FailureDomainCount {
			transit &= held
		}
		for _, candidates := range [...]core.LocationSet{allowed &^ t.transit &^ evicted, allowed &^ t.transit, transit} {
			desired = t.padLocations(desired, held, candidates, f.inode.GetId())
		}
	}

	plan := chunkPlan{chunk: chunk, isCurrent: isCurrent, held: held, desired: desired}
	plan.isArchivalBlocked = t.isBucketMultiSite && t.archiveBlocker != nil && f.objective.IsBucketOnly()
	switch {
	case !(held & desired & (t.counting | inlineSet)).SurvivesSiteLoss():
	case plan.getMissing()&t.counting&^t.full == 0:
		plan.droppable = plan.getSurplus()
	default:
		// A drop changes the generation and so voids the reports of copies in progress.
		plan.droppable = held &^ allowed
	}
	return plan
}

// padLocations extends desired with candidates until it spans two failure
// domains. It prefers locations that need no transfer.
func (t topology) padLocations(desired, held, candidates core.LocationSet, seed uint64) core.LocationSet {
	usable := t.counting & (held | ^(t.full | t.getUnusableForRepair()))
	for _, preferred := range [...]core.LocationSet{held, core.AllLocations} {
		for (desired&usable).Len() < core.FailureDomainCount && candidates&usable&preferred&^desired != 0 {
			desired = desired.With(chooseLocation(candidates&usable&preferred&^desired, seed))
		}
	}
	return desired
}

// chooseLocation picks one of candidates by rendezvous hashing. It returns zero for an empty set.
func chooseLocation(candidates core.LocationSet, seed uint64) core.Location {
	var chosen core.Location
	var highestScore uint64
	for location := range candidates.All() {
		var key [12]byte
		binary.LittleEndian.PutUint64(key[:], seed)
		binary.LittleEndian.PutUint32(key[8:], uint32(location))
		if score := xxhash.Sum64(key[:]); score >= highestScore {
			chosen, highestScore = location, score
		}
	}
	return chosen
}

// chooseUploader returns the site that copies a chunk to the bucket: one that has
// it, or else one that will have it, or else any that may relay it.
func (t topology) chooseUploader(f *file, plan chunkPlan) core.Location {
	sites := t.counting & f.objective.Allowed &^ bucketSet
	for _, preferred := range [...]core.LocationSet{plan.held, plan.desired &^ t.full} {
		if sites&preferred != 0 {
			return chooseLocation(sites&preferred, f.inode.GetId())
		}
	}
	return chooseLocation(sites, f.inode.GetId())
}

// getLocalTargets returns the missing locations that this site is responsible for.
func (t topology) getLocalTargets(f *file, plan chunkPlan) core.LocationSet {
	missing := plan.getMissing()
	targets := missing & core.NewLocationSet(t.self)
	if missing.Contains(core.LocationBucket) && t.chooseUploader(f, plan) == t.self {
		targets |= bucketSet
	}
	return targets
}

// isProtected reports whether the chunk survives the loss of another location.
func (t topology) isProtected(plan chunkPlan) bool {
	counted := plan.held & (t.counting | inlineSet)
	return counted.SurvivesSiteLoss() || counted == bucketSet && t.isBucketMultiSite && plan.chunk.GetArchived()
}
