package placement

import (
	"cmp"
	"context"
	"slices"
	"sync"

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

// findLostCopies asks the volumes about copies, and returns those that were not confirmed.
func (r *reconciler) findLostCopies(ctx context.Context, copies []listedCopies, verify bool) ([]listedCopies, error) {
	chunks := make([]*pb.Chunk, len(copies))
	for index, listed := range copies {
		chunks[index] = volumeclient.DescribeChunk(listed.plan.chunk, listed.locations)
	}
	confirm := r.volumes.Confirm
	if verify {
		confirm = r.volumes.Verify
	}
	confirmations, err := confirm(ctx, chunks)
	if err != nil {
		return nil, err
	}
	for index, confirmed := range confirmations {
		copies[index].locations &^= confirmed
	}
	return slices.DeleteFunc(copies, func(listed listedCopies) bool { return listed.locations == 0 }), nil
}

// auditFiles replaces the listed copies that this site is responsible for and has lost.
func (r *reconciler) auditFiles(ctx context.Context, task *pb.PlacementTask, files []*file) error {
	topology := r.getTopology()
	includesBucket := task.GetVerify() || task.GetCheckBucket() && topology.reachable.Contains(core.LocationBucket)
	var copies []listedCopies
	for _, f := range files {
		for plan := range topology.planChunks(f) {
			locations := core.NewLocationSet(topology.self)
			if includesBucket && topology.chooseUploader(f, plan) == topology.self {
				locations |= bucketSet
			}
			locations &= plan.getKept()
			if locations != 0 {
				copies = append(copies, listedCopies{f, plan, locations})
			}
		}
	}
	errorByKey := r.replaceLostCopies(ctx, copies, task.GetVerify())
	for _, f := range files {
		id := core.InodeID(f.inode.GetId())
		r.recordAuditOutcome(task, f, sourceSiteAudit, errorByKey[problemKey{id, sourceSiteAudit}])
		if includesBucket {
			r.recordAuditOutcome(task, f, sourceBucketAudit, errorByKey[problemKey{id, sourceBucketAudit}])
		}
	}
	return ctx.Err()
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
				recordError(lost.file, target, replaceCopy(ctx, r.volumes, lost, target))
				return nil
			})
		}
	}
	_ = transfers.Wait()
	return errorByKey
}

// replaceCopy restores a copy that the namespace already lists, so there is nothing to report.
func replaceCopy(ctx context.Context, volumes volumeClient, lost listedCopies, target core.Location) error {
	chunk := volumeclient.DescribeChunk(lost.plan.chunk, lost.plan.held)
	chunk.InlineData = lost.plan.chunk.GetInlineData()
	if target == core.LocationBucket {
		chunk.Locations, chunk.Generation = uint64(lost.plan.held&^bucketSet), chunk.GetBucketGeneration()
	}
	return volumes.Replicate(ctx, chunk, lost.file.objective.Allowed, target, pb.TrafficClass_TRAFFIC_CLASS_REPAIR)
}

// recordAuditOutcome is recordOutcome for an audit.
func (r *reconciler) recordAuditOutcome(task *pb.PlacementTask, f *file, source problemSource, err error) {
	r.problems.setProblem(f, source, err)
	if err != nil {
		retry := newDirectoryTask(f.getTaskDirectory())
		retry.FailureCount, retry.Verify, retry.CheckBucket = task.GetFailureCount()+1, task.GetVerify(), task.GetCheckBucket()
		r.store.scheduleTask(tableAudit, getRetrySecond(task.GetFailureCount()), retry)
	}
}
