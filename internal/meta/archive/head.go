package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// headPageSize lets one request pass the fences of a rebuild.
const headPageSize = 16

// logHead is the end of the log.
type logHead struct {
	segment         *pb.ArchiveSegment // The last one, without its records. Nil if there is none.
	segmentSequence uint64
	lastSequence    uint64 // Above segmentSequence if fences follow.
}

func (h logHead) getEpoch() uint64 {
	if h.lastSequence > h.segmentSequence {
		return h.lastSequence
	}
	return h.segment.GetEpoch()
}

func (h logHead) isForeign(streamID []byte) bool {
	return len(h.segment.GetStreamId()) > 0 && !bytes.Equal(h.segment.GetStreamId(), streamID)
}

func (s store) readHead(ctx context.Context) (head logHead, _ error) {
	for object, err := range s.listObjects(ctx, segmentPrefix, headPageSize) {
		if err != nil {
			return head, err
		}
		head.lastSequence = max(head.lastSequence, object.sequence)
		if !object.isFence() {
			head.segment, head.segmentSequence = &pb.ArchiveSegment{}, object.sequence
			err := s.readObject(ctx, object.GetKey(), core.RemoteTimeout, head.segment)
			head.segment.Records = nil
			return head, err
		}
	}
	return head, nil
}

const foreignCause = "the bucket has another namespace than the meta nodes: check that their data directories are mounted"

// DivergenceError means that the archive has state that the namespace lacks.
type DivergenceError struct {
	// IsRollback means that the namespace itself wrote that state, and has lost it, or has begun to rebuild it.
	IsRollback bool
	// HasSuccessor means that a later rebuild has continued the log, possibly on other machines that still run.
	HasSuccessor bool

	cause, siteName string
}

func (e *DivergenceError) Error() string {
	return fmt.Sprintf("%s; to replace the namespace of these meta nodes with the bucket's, run `shotfs site rebuild %s`", e.cause, e.siteName)
}

func isDivergence(err error) bool {
	_, isMatch := errors.AsType[*DivergenceError](err)
	return isMatch
}

// Confirm fails unless the namespace has all that the archive had before the call. Any replica may call it.
func (a *Archive) Confirm(ctx context.Context) error {
	status, err := namespace.ReadView(a.options.View, a.readStatus)
	if err == nil && status.isRequired {
		_, err = a.readConfirmedHead(ctx)
	}
	return err
}

// CompareLog is Confirm also for a namespace that needs no archive, at any cluster version.
func (a *Archive) CompareLog(ctx context.Context) (err error) {
	if a.options.Endpoint.Config().Bucket != nil {
		_, err = a.readConfirmedHead(ctx)
	}
	return err
}

// readConfirmedHead returns the head also with a *DivergenceError.
func (a *Archive) readConfirmedHead(ctx context.Context) (logHead, error) {
	head, err := a.store.readHead(ctx)
	if err != nil || head.segment == nil {
		return head, err
	}
	// A later leader may have written the head.
	if _, err := a.options.WaitForBarrier(ctx); err != nil {
		return head, err
	}
	return head, a.options.View(func(view *namespace.View) error { return a.compareHead(view, head) })
}

// isOnlyWriter reports whether the namespace has the whole log, without reading a segment: it has
// lost nothing since it was confirmed, and any other writer would have left the fence of its rebuild.
func (a *Archive) isOnlyWriter(ctx context.Context) bool {
	status, err := namespace.ReadView(a.options.View, a.readStatus)
	if err != nil || status.IsRebuilding || a.options.IsStateConfirmed == nil || !a.options.IsStateConfirmed() {
		return false
	}
	for object, err := range a.store.listObjects(ctx, segmentPrefix, listPageSize) {
		if err != nil || object.isFence() && object.sequence > status.Epoch {
			return false
		}
	}
	_, err = a.options.WaitForBarrier(ctx) // A later leader may have written the head.
	return err == nil
}

func (a *Archive) compareHead(view *namespace.View, head logHead) error {
	state, err := view.GetArchiveState(a.site)
	if err != nil {
		return err
	}
	divergence := &DivergenceError{siteName: a.getSiteName()}
	hash, err := view.GetRecordHash(a.site, head.segment.GetPosition())
	divergence.HasSuccessor = head.segment.GetEpoch() > state.Epoch && head.lastSequence == head.segmentSequence
	switch {
	case state.IsRebuilding:
		divergence.IsRollback = true
		divergence.cause = "a rebuild from the bucket was interrupted"
	// A namespace of version 2 has no stream ID. Only the bucket's stamp can identify it.
	case head.isForeign(state.StreamID) && (state.ClusterVersion >= core.ClusterVersion3 || state.Position == 0):
		divergence.cause = foreignCause
	case head.getEpoch() > state.Epoch:
		divergence.IsRollback = true
		divergence.cause = "the site has been rebuilt from the bucket on other disks, or a rebuild on these is incomplete"
	case core.IsNotFound(err) || err == nil && !bytes.Equal(hash, head.segment.GetHash()):
		divergence.IsRollback = true
		divergence.cause = fmt.Sprintf("the meta nodes lack record %d, which the bucket has, so their data directories are old", head.segment.GetPosition())
	case core.GetKind(err) == core.KindCursorExpired: // The stream has advanced while the site needed no archive.
		return nil
	default:
		return err
	}
	return divergence
}
