package placement

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// listedCopies are copies of one chunk that the namespace lists.
type listedCopies struct {
	file      *file
	plan      chunkPlan
	locations core.LocationSet
}

// chooseBucketReader returns the site that downloads the objects of f: zero for this one, or the bucket if none may.
func (t topology) chooseBucketReader(f *file) core.Location {
	allowed := f.objective.Allowed
	if allowed.Contains(t.self) {
		return 0
	}
	return chooseLocation(cmp.Or(allowed&t.reachable&^bucketSet, allowed&^bucketSet, bucketSet), 0)
}

// findLostCopies asks the volumes about copies, and returns those that were not confirmed. Their state may be unknown.
func (r *reconciler) findLostCopies(ctx context.Context, copies []listedCopies, verify bool) ([]listedCopies, error) {
	lost, _, err := r.findBadCopies(ctx, copies, verify)
	return lost, err
}

// findBadCopies is findLostCopies that, with verify, also returns the sites that are repairing a corrupt copy or fragment.
func (r *reconciler) findBadCopies(ctx context.Context, copies []listedCopies, verify bool) (lost, damaged []listedCopies, err error) {
	topology, indexesByReader := r.getTopology(), map[core.Location][]int{}
	for index, listed := range copies {
		var bucketReader core.Location
		if verify && listed.locations.Contains(core.LocationBucket) {
			bucketReader = topology.chooseBucketReader(listed.file)
		}
		indexesByReader[bucketReader] = append(indexesByReader[bucketReader], index)
	}
	for bucketReader, indexes := range indexesByReader {
		var chunks []*pb.Chunk
		for _, index := range indexes {
			chunks = append(chunks, volumeclient.DescribeChunk(copies[index].plan.chunk, copies[index].locations))
		}
		var confirmations, damagedLocations []core.LocationSet
		if verify && bucketReader != core.LocationBucket {
			confirmations, damagedLocations, err = r.volumes.VerifyCopies(ctx, chunks, bucketReader)
		} else {
			confirmations, err = r.volumes.Confirm(ctx, chunks)
		}
		if err != nil {
			return nil, nil, err
		}
		for position, locations := range damagedLocations {
			if listed := copies[indexes[position]]; locations != 0 {
				damaged = append(damaged, listedCopies{listed.file, listed.plan, locations})
			}
		}
		for position, confirmed := range confirmations {
			copies[indexes[position]].locations &^= confirmed
		}
	}
	return slices.DeleteFunc(copies, func(listed listedCopies) bool { return listed.locations == 0 }), damaged, nil
}

// listAuditedCopies returns the listed copies of files that this site is responsible for in task.
func (r *reconciler) listAuditedCopies(task *pb.PlacementTask, files ...*file) (copies []listedCopies, includesBucket bool) {
	topology := r.getTopology()
	includesBucket = task.GetVerify() || task.GetCheckBucket() && topology.reachable.Contains(core.LocationBucket)
	for _, f := range files {
		for plan := range topology.planChunks(f) {
			locations := core.NewLocationSet(topology.self)
			if includesBucket && topology.chooseUploader(f, plan) == topology.self {
				locations |= bucketSet
			}
			if plan.isBucketOnly { // Until the chunk is archived, its other copies protect it.
				plan.desired |= plan.held
			}
			locations &= plan.getKept()
			if locations != 0 {
				copies = append(copies, listedCopies{f, plan, locations})
			}
		}
	}
	return copies, includesBucket
}

// auditFiles replaces those of listAuditedCopies that are lost.
func (r *reconciler) auditFiles(ctx context.Context, task *pb.PlacementTask, files []*file) error {
	copies, includesBucket := r.listAuditedCopies(task, files...)
	r.offerDeletedFiles(files)
	var objects []listedCopies
	if task.GetVerifyBucket() && !task.GetVerify() {
		objects = extractEssentialObjects(task, copies)
	}
	errorByKey := r.replaceLostCopies(ctx, copies, task.GetVerify())
	for key, err := range r.replaceLostCopies(ctx, objects, true) {
		errorByKey[key] = cmp.Or(errorByKey[key], err)
	}
	for _, f := range files {
		id := core.InodeID(f.inode.GetId())
		r.recordAuditOutcome(task, f, sourceSiteAudit, errorByKey[problemKey{id, sourceSiteAudit}])
		if includesBucket {
			r.recordAuditOutcome(task, f, sourceBucketAudit, errorByKey[problemKey{id, sourceBucketAudit}])
		} else if task.GetCheckBucket() && r.getTopology().keepsObjects(f) {
			// The bucket is unreachable. That is no sign of a loss, so no audit counts as pending.
			r.scheduleAuditRetry(tablePeriodicAudit, task, f)
		}
	}
	return ctx.Err()
}

// keepsObjects reports whether a chunk of f has a copy in the bucket that its plan keeps.
func (t topology) keepsObjects(f *file) bool {
	for plan := range t.planChunks(f) {
		if plan.getKept().Contains(core.LocationBucket) {
			return true
		}
	}
	return false
}

// extractEssentialObjects moves out of copies the bucket's objects without which a chunk would not survive
// the loss of a site. Volumes scrub their own copies, but nothing else reads these. It takes only those in the sample of task.
func extractEssentialObjects(task *pb.PlacementTask, copies []listedCopies) (objects []listedCopies) {
	for index, listed := range copies {
		if listed.locations.Contains(core.LocationBucket) && !(listed.plan.getKept() &^ bucketSet).SurvivesSiteLoss() && isInSample(task, listed.plan.chunk) {
			objects = append(objects, listedCopies{listed.file, listed.plan, bucketSet})
			copies[index].locations &^= bucketSet
		}
	}
	return objects
}

// isInSample selects by a hash of the ID. Successive values of SampleIndex select every chunk once.
func isInSample(task *pb.PlacementTask, chunk *pb.Chunk) bool {
	return uint32(bits.TrailingZeros32(uint32(xxhash.Sum64(chunk.GetId()))^task.GetSampleIndex())) >= task.GetSampleBitCount()
}

// replaceLostCopies returns one error for each file with a copy that it could neither confirm nor replace.
func (r *reconciler) replaceLostCopies(ctx context.Context, copies []listedCopies, verify bool) map[problemKey]error {
	var mutex sync.Mutex
	errorByKey := map[problemKey]error{}
	recordError := func(f *file, location core.Location, err error) {
		key := problemKey{core.InodeID(f.inode.GetId()), sourceSiteAudit}
		if location == core.LocationBucket {
			key.source = sourceBucketAudit
		}
		mutex.Lock()
		defer mutex.Unlock()
		errorByKey[key] = cmp.Or(errorByKey[key], err)
	}
	lostCopies, err := r.findLostCopies(ctx, copies, verify)
	if err != nil {
		for _, listed := range copies {
			recordError(listed.file, r.site.Location(), err)
		}
	}
	var transfers errgroup.Group
	transfers.SetLimit(transferWindow / core.MaxChunkSize)
	for _, lost := range lostCopies {
		for target := range lost.locations.All() {
			transfers.Go(func() error {
				recordError(lost.file, target, replaceCopy(ctx, r.volumes, lost, target, r.getTopology().chooseBucketReader(lost.file)))
				return nil
			})
		}
	}
	_ = transfers.Wait()
	return errorByKey
}

// replaceCopy restores a copy that the namespace already lists, so there is nothing to report.
// An object is replaced only once the bucket has answered that it is lost, through the site bucketReader.
func replaceCopy(ctx context.Context, volumes volumeClient, lost listedCopies, target, bucketReader core.Location) error {
	if target == core.LocationBucket && bucketReader != core.LocationBucket {
		// The verification of a single object fails if its state is unknown, as under throttling.
		intact, err := volumes.VerifyThrough(ctx, []*pb.Chunk{volumeclient.DescribeChunk(lost.plan.chunk, bucketSet)}, bucketReader)
		if err != nil || intact[0] != 0 {
			return err
		}
	}
	chunk := volumeclient.DescribeChunk(lost.plan.chunk, lost.plan.held)
	chunk.InlineData = lost.plan.chunk.GetInlineData()
	if target == core.LocationBucket {
		chunk.Locations, chunk.Generation = uint64(lost.plan.held&^bucketSet), chunk.GetBucketGeneration()
	}
	err := volumes.Replicate(ctx, chunk, lost.file.objective.Allowed, target, pb.TrafficClass_TRAFFIC_CLASS_REPAIR)
	if err != nil && ctx.Err() == nil && lost.plan.chunk.GetArchived() { // It may still have been in a cache.
		return core.Errorf(core.KindCorrupt, "%w of the chunk at offset %d: %w", errObjectLost, lost.plan.chunk.GetOffset(), err)
	}
	return err
}

// recordAuditOutcome is recordOutcome for an audit.
func (r *reconciler) recordAuditOutcome(task *pb.PlacementTask, f *file, source problemSource, err error) {
	r.problems.setProblem(f, source, err)
	if errors.Is(err, errObjectLost) { // The flush of the retry writes it.
		r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { checkpoint.HasLostObject = true })
	}
	if err != nil {
		r.scheduleAuditRetry(tableAudit, task, f)
	}
}

// scheduleAuditRetry repeats task for the directory of f, after a delay that grows with each failure.
func (r *reconciler) scheduleAuditRetry(target table, task *pb.PlacementTask, f *file) {
	retry := newDirectoryTask(f.getTaskDirectory())
	retry.FailureCount, retry.Verify, retry.CheckBucket = task.GetFailureCount()+1, task.GetVerify(), task.GetCheckBucket()
	retry.VerifyBucket, retry.SampleBitCount, retry.SampleIndex = task.GetVerifyBucket(), task.GetSampleBitCount(), task.GetSampleIndex()
	r.store.scheduleTask(target, getRetrySecond(task.GetFailureCount()), retry)
}
