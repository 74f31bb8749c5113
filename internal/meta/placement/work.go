package placement

import (
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// workClass selects a queue. Each class has its own concurrency window, so no
// class waits for another here; the volumes order their transfers on each link.
type workClass string

const (
	classHigh   workClass = "high"
	classNormal workClass = "normal"
	classLow    workClass = "low"
	classRepair workClass = "repair"   // Copies that no place_on rule requests.
	classDrop   workClass = "metadata" // Drops, which read the remaining copies. The value names a stored table.
	classOwner  workClass = "owner"    // Owner changes, which move no bytes.
)

var (
	workClasses = []workClass{classHigh, classNormal, classLow, classRepair, classDrop, classOwner}

	workClassByPriority = map[policy.Priority]workClass{
		policy.PriorityHigh: classHigh, policy.PriorityNormal: classNormal, policy.PriorityLow: classLow,
	}
	trafficClassByWorkClass = map[workClass]pb.TrafficClass{
		classHigh:   pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_HIGH,
		classNormal: pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_NORMAL,
		classLow:    pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_LOW,
		classRepair: pb.TrafficClass_TRAFFIC_CLASS_REPAIR,
	}
)

// getBacklogTable returns the table of the directories whose files did not fit in the class's queue.
func (c workClass) getBacklogTable() table { return "backlog-" + table(c) }

// maxActionCount bounds the copies and drops of one turn, so that a large file
// reports progress and lets other files run. Each report puts the file in the
// change feed, which gives it its next turn.
const maxActionCount = 256

// chunkAction adds or drops the copy of a chunk at location. If the plan isBucketOnly, a drop is of all the other locations.
type chunkAction struct {
	chunkPlan
	location core.Location
}

// work is what this site must do next for one file.
type work struct {
	file        *file
	class       workClass // Empty if there is nothing to do.
	copies      []chunkAction
	drops       []chunkAction
	prefetches  []chunkPlan
	pinDuration time.Duration
	newOwner    core.SiteID
	// isUnreportable means that the owner is unreachable, so no report starts another turn and copies has no limit.
	isUnreportable bool
	// bucketReader is the site that verifies the bucket's copies before drops. Zero is this one.
	bucketReader core.Location
	// blocker is the reason why an action is missing from copies or drops, if one is.
	blocker error
}

// planWork returns this site's share of the plan of f. pinDuration is positive if f is in a pinned tree.
func (t topology) planWork(f *file, pinDuration time.Duration) work {
	result := work{file: f, pinDuration: pinDuration, isUnreportable: !t.reachable.Contains(core.Location(f.inode.GetOwnerSite()))}
	// Only the owner drops: it alone orders the file's changes, so two drops cannot each count on the other's copy.
	isOwner := core.Location(f.inode.GetOwnerSite()) == t.self
	if isOwner && t.needsOwnerChange(f) {
		result.newOwner = f.objective.Owner
		if !t.reachable.Contains(result.newOwner.Location()) {
			return work{file: f, blocker: core.Errorf(core.KindUnreachable, "the site that a rule names as owner is unreachable")}
		}
	}
	for plan := range t.planChunks(f) {
		if plan.held&(t.counting|inlineSet) == 0 && !mayHaveOnlyUnreportedCopies(f, plan) {
			continue // The return of a lost location starts a repair scan, so this needs no retry.
		}
		for target := range t.getLocalTargets(f, plan).All() {
			if err := t.checkCopy(f, plan, target); err != nil {
				result.blocker = err
			} else if len(result.copies) < maxActionCount || result.isUnreportable {
				result.copies = append(result.copies, chunkAction{plan, target})
			}
		}
		if plan.isArchivalBlocked {
			result.blocker = t.archiveBlocker
		}
		switch {
		case !isOwner || len(result.drops) == maxActionCount:
		case plan.droppable != 0:
			t.addDrop(&result, plan)
		case plan.isBucketOnly && plan.getMissing() == 0 && !plan.isAligned():
			t.addArchival(&result, plan)
		}
		if pinDuration > 0 && plan.isCurrent && plan.desired&inlineSet.With(t.self) == 0 {
			result.prefetches = append(result.prefetches, plan)
		}
	}
	result.class = result.chooseClass()
	return result
}

// mayHaveOnlyUnreportedCopies is true once every listed location is retired. A copy then searches the unlisted ones.
func mayHaveOnlyUnreportedCopies(f *file, plan chunkPlan) bool {
	return plan.held == 0 && plan.isCurrent && !f.objective.SiteDurability
}

// addDrop adds one drop per chunk and turn, because each changes the generation.
func (t topology) addDrop(w *work, plan chunkPlan) {
	plan.desired &= t.reachable | inlineSet
	if !plan.getKept().SurvivesSiteLoss() {
		w.blocker = errUnconfirmed
		return
	}
	if plan.getKept().Contains(core.LocationBucket) && !w.file.objective.Allowed.Contains(t.self) {
		w.bucketReader = chooseLocation(plan.getKept()&^bucketSet, w.file.inode.GetId()) // No byte may pass through this site.
	}
	w.drops = append(w.drops, chunkAction{plan, chooseLocation(plan.droppable, w.file.inode.GetId())})
}

var (
	errNoSource          = core.Errorf(core.KindUnreachable, "no location that holds the file is reachable")
	errOwnerUnreachable  = core.Errorf(core.KindUnreachable, "the file's owner is unreachable and cannot record a new instance")
	errBucketUnreachable = core.Errorf(core.KindUnreachable, "the bucket is unreachable")
	errSiteFull          = core.Errorf(core.KindNoSpace, "the site's volumes are full")
)

// checkCopy returns the error that a copy to target is known to end with.
func (t topology) checkCopy(f *file, plan chunkPlan, target core.Location) error {
	switch {
	case plan.held != 0 && plan.held&(t.reachable|inlineSet) == 0:
		return errNoSource
	case !t.reachable.Contains(target):
		return errBucketUnreachable
	case t.full.Contains(target):
		return errSiteFull
	case !t.reachable.Contains(core.Location(f.inode.GetOwnerSite())) && t.isProtected(plan):
		// An unprotected chunk is copied anyway: the unreported copy is kept, and reported once there is an owner.
		return errOwnerUnreachable
	}
	return nil
}

func (w *work) chooseClass() workClass {
	switch {
	case len(w.prefetches) > 0, len(w.copies) > 0 && (w.copies[0].isCurrent || w.copies[0].isBucketOnly) && w.file.objective.PlaceOn.Contains(w.copies[0].location):
		return workClassByPriority[w.file.objective.Priority]
	case len(w.copies) > 0:
		return classRepair
	case len(w.drops) > 0:
		return classDrop
	case w.newOwner != 0:
		return classOwner
	}
	return ""
}

func (f *file) isDirectory() bool { return core.IsDirectory(f.inode) }

func (t topology) needsOwnerChange(f *file) bool {
	return f.isDirectory() && f.inode.GetLinkCount() > 0 && t.existing.Contains(f.objective.Owner.Location()) && uint32(f.objective.Owner) != f.inode.GetOwnerSite()
}

// getTaskDirectory returns the inode whose task visits f. No directory lists a deleted file.
func (f *file) getTaskDirectory() core.InodeID {
	if f.isDirectory() || f.inode.GetLinkCount() == 0 {
		return core.InodeID(f.inode.GetId())
	}
	return core.InodeID(f.inode.GetParent())
}

// isBatchable reports whether the only transfer of w is the copy of one small chunk to this site.
func (w *work) isBatchable() bool {
	return len(w.copies) == 1 && len(w.prefetches) == 0 && w.copies[0].location.IsSite() && w.copies[0].chunk.GetLength() <= volumeclient.MaxBatchedChunkSize
}

// countBytes returns the bytes that w copies, verifies or prefetches.
func (w *work) countBytes() (byteCount uint64) {
	for _, action := range slices.Concat(w.copies, w.drops) {
		byteCount += uint64(action.chunk.GetLength())
	}
	for _, plan := range w.prefetches {
		byteCount += uint64(plan.chunk.GetLength())
	}
	return byteCount
}
