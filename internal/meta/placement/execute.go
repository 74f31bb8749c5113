package placement

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ownerBatchers report to one owner site, so that an unreachable owner delays no other.
type ownerBatchers struct {
	additions *batcher[*pb.LocationChange]
	transfers *batcher[uint64]
	// verifications are those whose work.bucketReader is the site.
	verifications *batcher[*verificationRequest]
}

// executor performs the I/O of work.
type executor struct {
	service        *Service
	volumes        volumeClient
	confirmations  *batcher[*dropRequest]
	copierByClass  map[workClass]*batchCopier
	batchersBySite [core.MaxSiteID + 1]func() ownerBatchers
}

// startExecutor returns an executor whose goroutines run in group until ctx ends.
func startExecutor(ctx context.Context, group *sync.WaitGroup, service *Service, volumes volumeClient) *executor {
	e := &executor{service: service, volumes: volumes, copierByClass: map[workClass]*batchCopier{}}
	for class := range trafficClassByWorkClass {
		e.copierByClass[class] = startBatchCopier(ctx, group, &service.savedVersionCount, volumes, class)
	}
	e.confirmations = startBatcher(ctx, group, &service.savedVersionCount, e.dropConfirmedCopies)
	for site := range e.batchersBySite {
		e.batchersBySite[site] = sync.OnceValue(func() ownerBatchers {
			return ownerBatchers{
				additions: startBatcher(ctx, group, &service.savedVersionCount, func(ctx context.Context, pace *pacer, changes []*pb.LocationChange) error {
					return e.submitMutation(ctx, pace, &pb.Mutation{Operation: &pb.Mutation_AddLocations{AddLocations: &pb.AddLocations{Changes: changes}}})
				}),
				transfers: startBatcher(ctx, group, &service.savedVersionCount, func(ctx context.Context, pace *pacer, inodes []uint64) error {
					return e.submitMutation(ctx, pace, &pb.Mutation{Operation: &pb.Mutation_SetOwner{SetOwner: &pb.SetOwner{Inodes: inodes, Site: uint32(site)}}})
				}),
				verifications: startBatcher(ctx, group, &service.savedVersionCount, func(ctx context.Context, _ *pacer, requests []*verificationRequest) error {
					return e.verifyCopies(ctx, core.Location(site), requests)
				}),
			}
		})
	}
	return e
}

// submitMutation gives pace the latency of the mutation alone. A confirmation's depends on the distance of the
// locations that it asks, which pace would take for queueing.
func (e *executor) submitMutation(ctx context.Context, pace *pacer, mutation *pb.Mutation) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return pace.runBatch(ctx, func() error {
		_, err := e.service.options.Submit(ctx, mutation)
		return err
	})
}

// transferChunks performs the copies and prefetches of w. It returns the copies
// that are durable, also together with an error.
func (e *executor) transferChunks(ctx context.Context, w work) ([]*pb.LocationChange, error) {
	if w.isUnreportable {
		var err error
		if w.copies, err = e.omitExistingCopies(ctx, w.copies); err != nil {
			return nil, err
		}
	}
	if w.isBatchable() {
		return e.copierByClass[w.class].copyChunk(ctx, w)
	}
	volumes, allowed, class := e.volumes, w.file.objective.Allowed, trafficClassByWorkClass[w.class]
	var transfers errgroup.Group
	transfers.SetLimit(e.service.transferWindow.getChunkConcurrency(w.file.current))
	var mutex sync.Mutex
	var changes []*pb.LocationChange
	for index, action := range w.copies {
		if e.isSuperseded(w.file, index) {
			break
		}
		transfers.Go(func() error {
			if err := volumes.Replicate(ctx, action.chunk, allowed, action.location, class); err != nil {
				return err
			}
			copiedBytes.WithLabelValues(string(w.class)).Add(float64(action.chunk.GetLength()))
			mutex.Lock()
			defer mutex.Unlock()
			changes = appendChange(changes, w.file, action, 0)
			return nil
		})
	}
	for index, plan := range w.prefetches {
		if e.isSuperseded(w.file, index) {
			break
		}
		transfers.Go(func() error { return volumes.Prefetch(ctx, plan.chunk, allowed, class, w.pinDuration) })
	}
	err := transfers.Wait()
	return changes, err
}

// omitExistingCopies returns those of copies that no earlier turn has made.
func (e *executor) omitExistingCopies(ctx context.Context, copies []chunkAction) (missing []chunkAction, err error) {
	chunks := make([]*pb.Chunk, len(copies))
	for index, action := range copies {
		chunks[index] = volumeclient.DescribeUnlistedCopies(action.chunk, core.NewLocationSet(action.location))
	}
	confirmations, err := e.volumes.Confirm(ctx, chunks)
	for index, confirmed := range confirmations {
		if confirmed == 0 {
			missing = append(missing, copies[index])
		}
	}
	return missing, err
}

// isSuperseded reports, once per minChunkConcurrency chunks, whether f has another
// current version by now. The change feed then queues f again.
func (e *executor) isSuperseded(f *file, chunkIndex int) bool {
	if chunkIndex == 0 || chunkIndex%minChunkConcurrency != 0 {
		return false
	}
	latest, err := e.service.loadFile(core.InodeID(f.inode.GetId()))
	return err == nil && (latest == nil || latest.current.GetId() != f.current.GetId())
}

// appendChange adds the chunk of action to the change with the same location and confirmed locations.
func appendChange(changes []*pb.LocationChange, f *file, action chunkAction, confirmed core.LocationSet) []*pb.LocationChange {
	archives := action.isBucketOnly && confirmed != 0
	index := slices.IndexFunc(changes, func(change *pb.LocationChange) bool {
		return change.GetLocation() == uint32(action.location) && change.GetConfirmedLocations() == uint64(confirmed) && change.GetArchives() == archives
	})
	if index < 0 {
		index = len(changes)
		changes = append(changes, &pb.LocationChange{Inode: f.inode.GetId(), Location: uint32(action.location), ConfirmedLocations: uint64(confirmed), Archives: archives})
	}
	changes[index].Chunks = append(changes[index].Chunks, &pb.ChunkStamp{Id: action.chunk.GetId(), Generation: action.chunk.GetGeneration()})
	return changes
}

// commitWork records the result of transferChunks and performs the rest of w.
func (e *executor) commitWork(ctx context.Context, w work, additions []*pb.LocationChange) error {
	switch {
	case w.isUnreportable && len(w.copies) > 0:
		return errOwnerUnreachable
	case len(additions) > 0:
		// Drops wait for the next turn, because they would void these additions.
		return e.batchersBySite[w.file.inode.GetOwnerSite()]().additions.submitItems(ctx, additions...)
	case len(w.drops) > 0:
		request := &dropRequest{work: w}
		if err := e.confirmations.submitItems(ctx, request); err != nil {
			return err
		}
		return request.err
	case w.newOwner != 0:
		return e.batchersBySite[w.newOwner]().transfers.submitItems(ctx, w.file.inode.GetId())
	}
	return nil
}
