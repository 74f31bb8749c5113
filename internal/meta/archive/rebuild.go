package archive

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	maxFenceCount         = 64
	maxConcurrentSegments = 128
	importBatchSize       = 1 << 20
)

// CheckRebuild fails unless a rebuild is possible, and replaces nothing that only this namespace has.
// isRollback means that the namespace is known to be an earlier state of the archive's.
func (a *Archive) CheckRebuild(ctx context.Context, isRollback bool) error {
	if a.options.Endpoint.Config().Bucket == nil {
		return core.Errorf(core.KindInvalid, "the cluster has no bucket")
	}
	head, err := a.readConfirmedHead(ctx)
	if err != nil && !isDivergence(err) {
		return err
	}
	if err == nil && head.segment != nil {
		return core.Errorf(core.KindExists, "site %s already has everything that the bucket has", a.getSiteName())
	}
	state, err := namespace.ReadView(a.options.View, a.readStatus)
	if err != nil {
		return err
	}
	hasEntries, err := namespace.ReadView(a.options.View, (*namespace.View).HasEntries)
	if err != nil {
		return err
	}
	if hasEntries && head.isForeign(state.StreamID) && !state.IsRebuilding && !isRollback {
		return core.Errorf(core.KindNotEmpty, "the meta nodes of site %s have files of another namespace than the bucket's: check the bucket "+
			"in the configuration, or move their data directories away", a.getSiteName())
	}
	_, err = a.findUsableCheckpoint(ctx, head)
	return err
}

func (a *Archive) findUsableCheckpoint(ctx context.Context, head logHead) (checkpoint, error) {
	newest, err := a.store.readNewestCheckpoint(ctx)
	if err == nil && (head.segment == nil || newest.sequence < head.segment.GetFirstSequence()) {
		err = core.Errorf(core.KindNotFound, "the bucket has no checkpoint of site %s; a site writes one only while it is the cluster's only site", a.getSiteName())
	}
	return newest, err
}

// Rebuild fences the archive's writer and replaces the shared state with the archive. The site
// is left recovering. Call it on the leader, after CheckRebuild, while nothing else proposes commands.
func (a *Archive) Rebuild(ctx context.Context) (*pb.RebuildSiteResponse, error) {
	if err := a.store.checkConditionalWrites(ctx); err != nil {
		return nil, err
	}
	head, err := a.store.fenceLog(ctx)
	if err != nil {
		return nil, err
	}
	slog.Info("fenced the previous writer of the bucket", "epoch", head.getEpoch(), "position", head.segment.GetPosition())
	var installed checkpoint
	// The previous writer may still complete a checkpoint, and delete the one that is being read.
	for isMissing := true; isMissing; isMissing = core.GetKind(err) == core.KindChunkMissing {
		newest, findErr := a.findUsableCheckpoint(ctx, head)
		if findErr != nil || newest.sequence == installed.sequence {
			return nil, cmp.Or(findErr, err)
		}
		installed = newest
		err = a.installArchive(ctx, installed, head)
	}
	if err != nil {
		return nil, err
	}
	response := &pb.RebuildSiteResponse{CheckpointBytes: installed.GetByteCount(), RecordCount: head.segment.GetPosition() - installed.GetPosition()}
	return response, a.options.Commit(ctx, &pb.Command{Step: &pb.Command_Recovery{Recovery: &pb.RecoveryCommand{Recovering: true, ArchiveEpoch: head.getEpoch()}}})
}

// checkConditionalWrites refuses a service on which a fence would not hold, and could replace records.
func (s store) checkConditionalWrites(ctx context.Context) error {
	const probeKey = "probe"
	if err := s.ensureObject(ctx, probeKey, nil); err != nil {
		return err
	}
	err := s.createObject(ctx, probeKey, nil)
	if core.GetKind(err) == core.KindConflict {
		return nil
	}
	return cmp.Or(err, core.Errorf(core.KindUnsupported, "the bucket's service ignores If-None-Match on PUT, so the previous writer cannot be fenced"))
}

// fenceLog returns a head after which no earlier writer can append. A busy writer may take the next
// sequence first every time, so each round also fences twice as many of the sequences beyond it.
func (s store) fenceLog(ctx context.Context) (logHead, error) {
	head, err := s.readHead(ctx)
	for fenceCount := uint64(1); err == nil; fenceCount = min(2*fenceCount, maxFenceCount) {
		var fences errgroup.Group
		lastSequence := head.lastSequence + fenceCount
		for sequence := head.segmentSequence + 1; sequence <= lastSequence; sequence++ {
			fences.Go(func() error { return s.ensureObject(ctx, segmentPrefix.formatKey(sequence), nil) })
		}
		if err := fences.Wait(); err != nil {
			return head, err
		}
		head, err = s.readHead(ctx)
		if head.lastSequence == lastSequence && head.segmentSequence < lastSequence {
			break
		}
	}
	return head, err
}

func (a *Archive) installArchive(ctx context.Context, source checkpoint, head logHead) error {
	if err := a.installCheckpoint(ctx, source); err != nil {
		return err
	}
	if err := a.importLog(ctx, source.sequence+1, head.segmentSequence+1); err != nil {
		return err
	}
	// An import skips the records that do not continue the hash chain.
	state, err := namespace.ReadView(a.options.View, a.readStatus)
	if err == nil && state.Position != head.segment.GetPosition() {
		return core.Errorf(core.KindCorrupt, "the records in the bucket apply only up to position %d of %d", state.Position, head.segment.GetPosition())
	}
	return err
}

func (a *Archive) installCheckpoint(ctx context.Context, source checkpoint) error {
	commitStep := func(install *pb.InstallCommand) error {
		return a.options.Commit(ctx, &pb.Command{Step: &pb.Command_Install{Install: install}})
	}
	begin := namespace.NewInstallProgress(a.site, source.GetClusterVersion(), source.sequence, nil)
	if err := commitStep(&pb.InstallCommand{Step: &pb.InstallCommand_Begin{Begin: begin}}); err != nil {
		return err
	}
	getKey := func(index uint64) string { return formatPageKey(source.sequence, uint32(index)) }
	err := readInOrder(ctx, a.store, uint64(source.GetPageCount()), maxConcurrentPages, getKey, func(page *pb.StatePage) error {
		return commitStep(&pb.InstallCommand{Step: &pb.InstallCommand_Page{Page: page}})
	})
	if err != nil {
		return err
	}
	return commitStep(&pb.InstallCommand{Step: &pb.InstallCommand_End{End: true}})
}

// importLog applies the segments from firstSequence up to but excluding endSequence. A fence reads as one without records.
func (a *Archive) importLog(ctx context.Context, firstSequence, endSequence uint64) error {
	batch, batchSize := &pb.ImportCommand{}, 0
	commitBatch := func() error {
		command := &pb.Command{Time: time.Now().UnixNano(), Step: &pb.Command_Import{Import: batch}}
		batch, batchSize = &pb.ImportCommand{}, 0
		return a.options.Commit(ctx, command)
	}
	getKey := func(index uint64) string { return segmentPrefix.formatKey(firstSequence + index) }
	err := readInOrder(ctx, a.store, endSequence-min(firstSequence, endSequence), maxConcurrentSegments, getKey, func(segment *pb.ArchiveSegment) error {
		batch.Records, batchSize = append(batch.Records, segment.GetRecords()...), batchSize+proto.Size(segment)
		if batchSize < importBatchSize {
			return nil
		}
		return commitBatch()
	})
	if err != nil {
		return err
	}
	return commitBatch()
}

// readInOrder passes objectCount objects to consume, in order, while it downloads up to windowSize further ones.
func readInOrder[M any, P interface {
	*M
	proto.Message
}](ctx context.Context, s store, objectCount uint64, windowSize int, getKey func(index uint64) string, consume func(P) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(windowSize)
	previous := make(chan struct{})
	close(previous)
	for index := range objectCount {
		if err := ctx.Err(); err != nil {
			return cmp.Or(tasks.Wait(), err)
		}
		turn, consumed := previous, make(chan struct{})
		previous = consumed
		tasks.Go(func() error {
			message := P(new(M))
			if err := s.readObject(ctx, getKey(index), bulkTimeout, message); err != nil {
				return err
			}
			select {
			case <-turn:
			case <-ctx.Done():
				return ctx.Err()
			}
			err := consume(message)
			if err == nil {
				close(consumed)
			}
			return err
		})
	}
	return tasks.Wait()
}
