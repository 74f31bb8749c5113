package archive

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// appendInterval bounds the delay of a record for which nobody waits.
	appendInterval = 250 * time.Millisecond
	// The volumes back off from a failing bucket, so a short retryInterval sends it few requests.
	retryInterval      = 200 * time.Millisecond
	comparisonInterval = 2 * time.Second
	// idleHeadInterval bounds how long a fenced site that changes nothing keeps serving.
	idleHeadInterval = 10 * time.Second
	maxSegmentSize   = 1 << 20
)

// logWriter appends to the log during one term.
type logWriter struct {
	*Archive

	writeMutex sync.Mutex
	head       *logHead // Nil until it has been read, and after a failure, whose outcome is unknown.
	headTime   time.Time
}

// RunAsLeader maintains the archive until ctx ends. It calls stopServing whenever the namespace is found to lack a part of it.
func (a *Archive) RunAsLeader(ctx context.Context, stopServing func(*DivergenceError)) {
	w := &logWriter{Archive: a}
	var tasks sync.WaitGroup
	a.updateProgress(func(p *progress) { *p = progress{} })
	defer a.updateProgress(func(p *progress) { *p = progress{} })
	defer tasks.Wait()
	tasks.Go(func() { w.maintainCheckpoints(ctx) })
	for ctx.Err() == nil {
		startTime := time.Now()
		err := w.advanceLog(ctx)
		if ctx.Err() != nil {
			return
		}
		w.recordOutcome(err, startTime)
		if divergence, isDiverged := errors.AsType[*DivergenceError](err); isDiverged {
			stopServing(divergence)
			_ = core.Sleep(ctx, comparisonInterval)
		} else if err != nil {
			_ = core.Sleep(ctx, retryInterval)
		} else {
			w.waitForRecords(ctx)
		}
	}
}

func (w *logWriter) recordOutcome(err error, startTime time.Time) {
	w.updateProgress(func(p *progress) {
		if err != nil && p.failure == nil {
			p.outageTime = startTime
		}
		p.failure = err
	})
}

func (w *logWriter) waitForRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, appendInterval)
	defer cancel()
	_ = w.changed.WaitUntil(ctx, func() bool {
		current := w.getProgress()
		return current.hasWaiter() || current.isRequired && current.head != nil && current.Position > current.head.GetPosition()
	})
}

func (p progress) hasWaiter() bool { return p.requestedPosition > p.head.GetPosition() }

func (w *logWriter) advanceLog(ctx context.Context) error {
	status, err := namespace.ReadView(w.options.View, w.readStatus)
	if err != nil {
		return err
	}
	w.store.volumes.SetNodeStates(status.NodeStates)
	w.updateProgress(func(p *progress) {
		p.isRunning, p.siteStatus = true, status
		if !status.isRequired && status.StablePosition >= p.requestedPosition {
			p.requestedPosition = 0 // Another site has those records.
		}
	})
	if status.isRequired || status.IsRebuilding || w.getProgress().hasWaiter() {
		_, err = w.appendSegment(ctx, false)
	}
	return err
}

// appendSegment appends the next records, and returns the sequence of the last segment.
// With isForced it appends a segment even if there are none.
func (w *logWriter) appendSegment(ctx context.Context, isForced bool) (sequence uint64, err error) {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	head, err := w.takeHead(ctx)
	if err != nil {
		return 0, err
	}
	segment, err := namespace.ReadView(w.options.View, func(view *namespace.View) (*pb.ArchiveSegment, error) { return w.buildSegment(view, head) })
	if err != nil {
		return 0, err
	}
	if sequence := head.lastSequence + 1; isForced || len(segment.Records) > 0 || segment.FirstSequence == sequence {
		w.updateProgress(func(p *progress) { p.isAbsent = false })
		if err := w.store.createObject(ctx, segmentPrefix.formatKey(sequence), segment); err != nil {
			return 0, err
		}
		segment.Records, w.headTime = nil, time.Now()
		head = logHead{segment: segment, segmentSequence: sequence, lastSequence: sequence}
	}
	w.head = &head
	w.updateProgress(func(p *progress) { p.head = head.segment })
	return head.segmentSequence, nil
}

// takeHead returns the head to continue from, and clears w.head.
func (w *logWriter) takeHead(ctx context.Context) (logHead, error) {
	known := w.head
	w.head = nil
	if known != nil && (time.Since(w.headTime) < idleHeadInterval || w.getProgress().hasWaiter()) {
		return *known, nil
	}
	head, err := w.readConfirmedHead(ctx)
	if known != nil && core.GetKind(err) == core.KindCorrupt && head.lastSequence == known.lastSequence {
		// Nothing follows the segment that this term has confirmed. The log starts again, so saves wait for a new checkpoint.
		known.segment = proto.CloneOf(known.segment)
		known.segment.FirstSequence = known.lastSequence + 1
		return *known, nil
	}
	if core.GetKind(err) == core.KindCorrupt && w.isOnlyWriter(ctx) { // An earlier leader wrote that segment.
		head.segment, err = nil, nil
	}
	if err == nil || isDivergence(err) {
		w.headTime = time.Now()
		w.updateProgress(func(p *progress) { p.isConfirmed = err == nil })
	}
	if err != nil {
		return head, err
	}
	if head.segment == nil {
		w.updateProgress(func(p *progress) { p.head, p.checkpointSequence = nil, 0 })
		// A checkpoint may have outlived its log, and the next one must sort before it.
		newest, err := w.store.readNewestCheckpoint(ctx)
		head.lastSequence = max(head.lastSequence, newest.sequence)
		return head, cmp.Or(err, w.options.CheckStamps())
	}
	return head, nil
}

func (w *logWriter) buildSegment(view *namespace.View, head logHead) (*pb.ArchiveSegment, error) {
	state, err := view.GetArchiveState(w.site)
	if err != nil {
		return nil, err
	}
	segment := &pb.ArchiveSegment{StreamId: state.StreamID, Epoch: state.Epoch, FirstSequence: head.segment.GetFirstSequence()}
	records, err := view.GetRecords(w.site, head.segment.GetPosition(), maxSegmentSize, namespace.BucketRecipient)
	if head.segment == nil || core.GetKind(err) == core.KindCursorExpired {
		// The log starts here, and a new checkpoint supplies the earlier records.
		segment.FirstSequence, segment.Position, err = head.lastSequence+1, state.Position, nil
	} else {
		segment.Records, segment.Position = core.PackRecords(records), head.segment.GetPosition()+uint64(len(records))
	}
	hash, hashErr := view.GetRecordHash(w.site, segment.Position)
	segment.Hash = hash
	return segment, cmp.Or(err, hashErr)
}
