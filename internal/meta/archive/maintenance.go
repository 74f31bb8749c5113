package archive

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
)

const (
	// An inspection is followed by a pause of inspectionPauseFactor times its duration, or at least minInspectionPause.
	minInspectionPause    = time.Minute
	inspectionPauseFactor = 50

	// A checkpoint is due once the log is larger than the previous one, and than minLogSize. That
	// bounds the bytes written, the bytes stored and the work of a rebuild to a multiple of the namespace.
	minLogSize = 32 << 20
	// minSegmentWeight is the size that a small segment counts as, because each costs a rebuild one request.
	minSegmentWeight = 64 << 10
	// maxCheckpointAge bounds how long deleted inline bytes remain, and keeps every object younger than a lifecycle rule's day.
	maxCheckpointAge = 20 * time.Hour

	removalInterval = time.Second
)

// maintainCheckpoints keeps one complete checkpoint and a bounded log while the
// archive is required, and removes the archive once it is not.
func (w *logWriter) maintainCheckpoints(ctx context.Context) {
	var nextInspectionTime time.Time
	var inspectedRevision uint64
	for pause := time.Duration(0); core.Sleep(ctx, pause) == nil; {
		status, err := namespace.ReadView(w.options.View, w.readStatus)
		current := w.getProgress()
		pause = appendInterval
		switch {
		case err != nil:
		case !status.isRequired:
			pause = removalInterval
			err = w.removeArchive(ctx, status)
		case current.head == nil || !current.isConfirmed:
			w.waitForHead(ctx)
			pause = 0
		case !current.hasCheckpoint() || current.checkpointSequence <= current.distrustedSequence ||
			time.Now().After(nextInspectionTime) || status.SettingsRevision != inspectedRevision:
			nextInspectionTime, err = w.renewCheckpoint(ctx, max(current.head.GetFirstSequence(), current.distrustedSequence+1))
			inspectedRevision = status.SettingsRevision
		}
		if err != nil && ctx.Err() == nil {
			pause, err = comparisonInterval, fmt.Errorf("maintain the checkpoints in the bucket: %w", err)
			if current.checkpointFailure == nil && status.isRequired {
				slog.Warn("a checkpoint failed and will be retried", "error", err)
			}
		}
		w.updateProgress(func(p *progress) { p.checkpointFailure = err })
	}
}

// ReplaceCheckpoint has the leader write a checkpoint, which replaces every object that a rebuild would read, corrupt or not.
// It returns once that is done, or the archive has a failure, which GetStatus reports.
func (a *Archive) ReplaceCheckpoint(ctx context.Context) error {
	a.updateProgress(func(p *progress) { p.distrustedSequence = p.checkpointSequence })
	return a.changed.WaitUntil(ctx, func() bool {
		current := a.getProgress()
		return !current.isRequired || current.distrustedSequence == 0 || current.failure != nil || current.checkpointFailure != nil
	})
}

func (w *logWriter) waitForHead(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, removalInterval)
	defer cancel()
	_ = w.changed.WaitUntil(ctx, func() bool {
		current := w.getProgress()
		return current.head != nil && current.isConfirmed
	})
}

// renewCheckpoint writes a checkpoint if one is due, and returns the time of the next inspection.
func (w *logWriter) renewCheckpoint(ctx context.Context, firstSequence uint64) (time.Time, error) {
	startTime := time.Now()
	newest, err := w.store.readNewestCheckpoint(ctx)
	if core.GetKind(err) == core.KindCorrupt {
		newest, err = checkpoint{}, nil
	}
	if err != nil {
		return time.Time{}, err
	}
	w.updateProgress(func(p *progress) { p.checkpointSequence = newest.sequence })
	isDue := newest.sequence < firstSequence
	if !isDue {
		isDue, err = w.isCheckpointDue(ctx, newest)
	}
	pause := max(inspectionPauseFactor*time.Since(startTime), minInspectionPause)
	if err == nil && isDue {
		w.updateProgress(func(p *progress) { p.hasBegunCheckpoint = true })
		err = w.writeCheckpoint(ctx)
	}
	if err != nil {
		return time.Time{}, err
	}
	return time.Now().Add(pause), nil
}

// isCheckpointDue also completes the deletions that the writer of newest left.
func (w *logWriter) isCheckpointDue(ctx context.Context, newest checkpoint) (bool, error) {
	found, err := w.store.listInventory(ctx, newest)
	if err != nil {
		return false, err
	}
	if !found.isComplete {
		slog.Error("the bucket has lost objects of the archive, so saves wait for a new checkpoint", "checkpoint_sequence", newest.sequence)
		w.updateProgress(func(p *progress) { p.checkpointSequence = 0 })
		return true, nil
	}
	revision, err := namespace.ReadView(w.options.View, (*namespace.View).GetWithholdingPolicyRevision)
	if err == nil && found.hasObsoleteObjects {
		err = w.store.deleteBelow(ctx, newest.sequence)
	}
	isOutdated := revision != newest.GetWithholdingPolicyRevision() || time.Since(time.Unix(0, newest.GetTime())) > maxCheckpointAge
	return isOutdated || found.hasAbandonedPages || found.logWeight > max(newest.GetByteCount(), minLogSize), err
}

// inventory describes the objects in the bucket, relative to a checkpoint.
type inventory struct {
	isComplete         bool // Every page exists, and every later segment.
	hasObsoleteObjects bool
	hasAbandonedPages  bool // Of a later checkpoint. Only one that follows them may delete them.
	logWeight          uint64
}

func (s store) listInventory(ctx context.Context, newest checkpoint) (found inventory, _ error) {
	var pageCount uint32
	var segmentCount, lastSequence uint64
	for _, prefix := range []keyPrefix{pagePrefix, segmentPrefix} {
		for object, err := range s.listObjects(ctx, prefix, listPageSize) {
			switch {
			case err != nil:
				return found, err
			case object.sequence < newest.sequence:
				found.hasObsoleteObjects = found.hasObsoleteObjects || !object.isFence()
			case prefix == segmentPrefix:
				segmentCount, lastSequence = segmentCount+1, max(lastSequence, object.sequence)
				found.logWeight += max(object.GetSize(), minSegmentWeight)
			case object.sequence == newest.sequence:
				pageCount++
			default:
				found.hasAbandonedPages = true
			}
		}
	}
	found.isComplete = pageCount == newest.GetPageCount() && newest.sequence+segmentCount == lastSequence+1
	return found, nil
}

// removeArchive deletes the site's own archive once every site has more of its stream.
func (w *logWriter) removeArchive(ctx context.Context, status siteStatus) error {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	if current := w.getProgress(); current.isAbsent || current.hasWaiter() || !status.isSupported {
		return nil
	}
	head, err := w.store.readHead(ctx)
	if err != nil {
		return err
	}
	if head.segment != nil {
		if head.isForeign(status.StreamID) { // Empty meta nodes take the retired sites of the configuration for members.
			return &DivergenceError{cause: foreignCause, siteName: w.getSiteName()}
		}
		if status.StablePosition <= head.segment.GetPosition() {
			return nil
		}
		w.head = nil
		w.updateProgress(func(p *progress) { p.head, p.checkpointSequence, p.requestedPosition = nil, 0, 0 })
		err = w.store.deleteBelow(ctx, math.MaxUint64)
	}
	w.updateProgress(func(p *progress) { p.isAbsent = err == nil })
	return err
}
