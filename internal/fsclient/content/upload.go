package content

import (
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxDeferredOffset is how far into a file writes never wait for the upload budget.
// A mount has few writeback requests: frames that held them all would delay manifests.
// So the writer of a frame waits in close, and only that of a larger file in write.
const maxDeferredOffset = 256 << 20

// maxCommitUploadCount bounds the concurrent uploads of one commit. The budget counts only
// bytes, and thousands of tiny chunks of a sparse file would delay the volumes' heartbeats.
const maxCommitUploadCount = 128

// uploadBudget bounds the bytes of the uploads in progress.
type uploadBudget struct {
	*semaphore.Weighted
	progress core.Progress // Of any of those uploads.
}

// acquireBytes is Acquire that calls onProgress while the uploads ahead of the caller advance.
func (u *uploadBudget) acquireBytes(ctx context.Context, byteCount int64, onProgress func()) error {
	if u.TryAcquire(byteCount) {
		return nil
	}
	defer core.WatchProgress(u.progress.GetTime, onProgress)()
	return u.Acquire(ctx, byteCount)
}

// upload stores a segment's bytes as a new chunk. Its goroutine owns chunk and
// err until done is closed.
type upload struct {
	target Target
	cancel context.CancelFunc
	done   chan struct{}
	chunk  *pb.Chunk
	err    error
	// isInDoubt means that a commit with an unknown outcome names the chunk, so it
	// may be neither discarded nor committed as new.
	isInDoubt bool
	// isEarly means that the upload started before the commit, and so times out before it.
	isEarly bool
}

func (u *upload) hasSucceeded() bool { return u != nil && core.IsClosed(u.done) && u.err == nil }

// isUsable reports whether the upload gives, or may still give, a chunk for a commit to target.
func (u *upload) isUsable(target Target) bool {
	if u == nil || u.isInDoubt || (core.IsClosed(u.done) && u.err != nil) {
		return false
	}
	target.Preferred = u.target.Preferred
	return u.target == target
}

// uploadEarly starts the upload of a full segment. Errors are left to the commit, which uploads it again.
func (b *Buffer) uploadEarly(ctx context.Context, source *segment) {
	if b.hasUploadFailed.Load() {
		return
	}
	target, err := b.store.GetTarget(ctx)
	if budget := b.pool.getUploadBudget(target); err == nil && source.offset < maxDeferredOffset {
		if !budget.TryAcquire(source.length) {
			return
		}
		budget.Release(source.length) // If another writer takes it now, this one waits only once.
	}
	if err != nil || b.startUpload(ctx, source, target) != nil {
		b.hasUploadFailed.Store(true)
		return
	}
	source.upload.isEarly = true
}

func (p *Pool) getUploadBudget(target Target) *uploadBudget {
	if target.SiteOnly {
		return p.siteUploads
	}
	return p.globalUploads
}

// startRemainingUploads uploads each segment that has no usable chunk for target.
func (b *Buffer) startRemainingUploads(ctx context.Context, target Target) error {
	var started []*upload
	for _, current := range b.getCommitSegments() {
		if current.committed != nil || current.upload.isUsable(target) {
			continue
		}
		if err := b.startUpload(ctx, current, target); err != nil {
			return err
		}
		started = append(started, current.upload)
		if len(started) < maxCommitUploadCount {
			continue
		}
		select {
		case <-started[0].done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := started[0].err; err != nil {
			return err
		}
		started = started[1:]
	}
	return nil
}

// startUpload blocks while the pool's upload budget is exhausted, which slows a
// writer down to the rate of the links.
func (b *Buffer) startUpload(ctx context.Context, source *segment, target Target) error {
	budget, offset, length := b.pool.getUploadBudget(target), uint64(source.offset), source.length
	isLight, release, err := b.admitUpload(ctx, target, length)
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	data, err := b.detachSegment(ctx, source)
	if err != nil {
		release()
		return err
	}
	recordProgress := func() {
		budget.progress.Record()
		b.store.RecordProgress()
	}
	ctx, cancel := context.WithCancel(context.Background()) // The upload outlives the call.
	started := &upload{target: target, cancel: cancel, done: make(chan struct{})}
	source.upload, source.isShared, target.IsLight = started, true, isLight
	go func() {
		defer cancel()
		defer release()
		defer data.Buffer.Release()
		defer close(started.done)
		chunk := core.NewChunk(offset, data.Data)
		locations, err := b.store.SaveChunk(ctx, target, chunk, data, recordProgress)
		if err == nil {
			recordProgress()
		} else if ctx.Err() == nil {
			b.hasUploadFailed.Store(true)
		}
		started.chunk, started.err = proto.CloneOf(chunk), err
		started.chunk.Locations = uint64(locations)
	}()
	return nil
}

// detachSegment makes source local only, and returns its bytes for a new chunk.
func (b *Buffer) detachSegment(ctx context.Context, source *segment) (core.Blocks, error) {
	if err := b.loadSegment(ctx, source); err != nil {
		return core.Blocks{}, err
	}
	b.detachChunks(source)
	return b.getSegmentData(ctx, source)
}

// detachChunks records that no stored chunk has the bytes of segments any more.
func (b *Buffer) detachChunks(segments ...*segment) {
	unusedChunks := map[core.LeaseID][]*pb.Chunk{}
	for _, detached := range segments {
		if previous := detached.upload; previous != nil {
			previous.cancel()
			if previous.hasSucceeded() && !previous.isInDoubt {
				unusedChunks[previous.target.Lease] = append(unusedChunks[previous.target.Lease], previous.chunk)
			}
		}
		detached.borrowed, detached.upload, detached.committed = nil, nil, nil
	}
	for lease, chunks := range unusedChunks {
		b.store.DiscardChunks(lease, chunks)
	}
}
