package archive

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	pageSize = 4 << 20
	// maxConcurrentPages fills a link of 1 Gbit/s at 250 ms twice over.
	maxConcurrentPages = 16
)

// checkpoint is a complete checkpoint. The zero value means that there is none.
type checkpoint struct {
	*pb.ArchiveCheckpoint
	sequence uint64
}

func (s store) readNewestCheckpoint(ctx context.Context) (checkpoint, error) {
	for object, err := range s.listObjects(ctx, checkpointPrefix, headPageSize) {
		if err != nil {
			return checkpoint{}, err
		}
		newest := checkpoint{&pb.ArchiveCheckpoint{}, object.sequence}
		return newest, s.readObject(ctx, object.GetKey(), core.RemoteTimeout, newest.ArchiveCheckpoint)
	}
	return checkpoint{}, nil
}

// writeCheckpoint writes a checkpoint, and deletes what that makes obsolete.
func (w *logWriter) writeCheckpoint(ctx context.Context) error {
	sequence, err := w.appendSegment(ctx, true)
	if err != nil {
		return err
	}
	manifest, err := namespace.ReadView(w.options.View, func(view *namespace.View) (*pb.ArchiveCheckpoint, error) {
		return w.uploadPages(ctx, view, sequence)
	})
	if err != nil {
		return err
	}
	if err := w.changed.WaitUntil(ctx, func() bool {
		current := w.getProgress()
		return !current.isRequired || current.head.GetPosition() >= manifest.GetPosition()
	}); err != nil || !w.getProgress().isRequired {
		return err
	}
	if err := w.store.ensureObject(ctx, checkpointPrefix.formatKey(sequence), manifest); err != nil {
		return err
	}
	w.updateProgress(func(p *progress) { p.checkpointSequence, p.distrustedSequence = sequence, 0 })
	slog.Info("wrote a checkpoint to the bucket", "sequence", sequence, "position", manifest.GetPosition(), "bytes", manifest.GetByteCount())
	return w.store.deleteBelow(ctx, sequence)
}

func (w *logWriter) uploadPages(ctx context.Context, view *namespace.View, sequence uint64) (*pb.ArchiveCheckpoint, error) {
	state, err := view.GetArchiveState(w.site)
	if err != nil {
		return nil, err
	}
	manifest := &pb.ArchiveCheckpoint{ClusterVersion: state.ClusterVersion, Position: state.Position, Time: time.Now().UnixNano()}
	manifest.WithholdingPolicyRevision, err = view.GetWithholdingPolicyRevision()
	uploads, uploadContext := errgroup.WithContext(ctx)
	uploads.SetLimit(maxConcurrentPages)
	keys := namespace.NewInstallProgress(w.site, state.ClusterVersion, sequence, nil).GetMissingRanges()[0]
	for err == nil && !bytes.Equal(keys.Start, keys.End) {
		var table bytes.Buffer
		var endKey []byte
		endKey, err = view.ExportState(keys, pageSize, namespace.BucketRecipient, &table, consensus.NewTableOptions())
		if err != nil {
			break
		}
		key := formatPageKey(sequence, manifest.PageCount)
		page := &pb.StatePage{ExportId: sequence, Keys: &pb.KeyRange{Start: keys.Start, End: endKey}, Table: table.Bytes()}
		uploads.Go(func() error { return w.store.ensureObject(uploadContext, key, page) })
		manifest.PageCount++
		manifest.ByteCount += uint64(table.Len())
		keys.Start, err = endKey, uploadContext.Err()
	}
	return manifest, cmp.Or(uploads.Wait(), err)
}
