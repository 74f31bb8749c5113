package fsclient

import (
	"context"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/load"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// uploaderWindow is half of the client's budget for uploads, so that saves need not queue behind an Uploader.
const uploaderWindow = 64 << 20

// Uploader stores local files as chunks, ahead of their commits. It is safe for concurrent use, but an Upload is not.
type Uploader struct {
	client   *Client
	window   *semaphore.Weighted
	progress core.Progress
	source   load.Source
}

// WithSaveTimeout returns a context that ends after save_timeout without the progress of an upload, or a call of recordProgress.
func (u *Uploader) WithSaveTimeout(ctx context.Context) (_ context.Context, cancel context.CancelFunc, recordProgress func()) {
	ctx, cancel = u.progress.WithIdleTimeout(ctx, u.client.getSaveTimeout(commitTimeoutMargin), errSaveTimeout)
	return ctx, cancel, u.progress.Record
}

// NewUploader returns an Uploader with a window of its own, whose load counts for uid and directory.
func (c *Client) NewUploader(uid uint32, directory core.InodeID) *Uploader {
	return &Uploader{client: c, source: load.Source{UID: uid, Directory: uint64(directory)}, window: semaphore.NewWeighted(uploaderWindow)}
}

// Upload has the stored chunks of one local file, which no commit names. The zero value has none.
type Upload struct {
	target content.Target // Without Preferred.
	chunks []*pb.Chunk    // Ordered by offset.
}

// LocalFile describes the source of an Upload.
type LocalFile struct {
	Path       string // In the namespace. It selects the rules.
	Size       int64
	Descriptor int
	// IsGrowing limits the work to whole chunks after those that are stored.
	IsGrowing bool
}

// TakeChunks hands the chunks to a commit. They are then never discarded, whatever its outcome.
func (u *Upload) TakeChunks() (chunks []*pb.Chunk) {
	chunks, u.chunks = u.chunks, nil
	return chunks
}

// GetEnd returns the offset that follows the last stored byte.
func (u *Upload) GetEnd() int64 {
	if len(u.chunks) == 0 {
		return 0
	}
	last := u.chunks[len(u.chunks)-1]
	return int64(last.GetOffset()) + int64(last.GetLength())
}

// getTarget applies the policy as of the last barrier.
func (u *Uploader) getTarget(ctx context.Context, path string, size int64) (content.Target, error) {
	objective, err := u.client.evaluatePolicy([]string{path}, size)
	if err != nil {
		return content.Target{}, err
	}
	lease, err := u.client.getLease(ctx)
	if err != nil {
		return content.Target{}, err
	}
	return (&observation{objective: objective}).getTarget(lease.ID()), u.client.checkResidency(objective.Allowed, path)
}

func (u *Upload) hasTarget(target content.Target) bool {
	target.Preferred = 0
	return u.target == target
}

// IsUsable reports whether upload was stored under the current lease, and as the rules of path require.
func (u *Uploader) IsUsable(ctx context.Context, upload *Upload, path string, size int64) bool {
	target, err := u.getTarget(ctx, path, size)
	return err == nil && upload.hasTarget(target)
}

// Store makes upload the content of file. It keeps each stored chunk whose checksum is unchanged. After an error, upload has only some chunks.
func (u *Uploader) Store(ctx context.Context, upload *Upload, file LocalFile) error {
	if file.Size > core.MaxFileSize {
		return core.Errorf(core.KindTooLarge, "the file has %d bytes, the limit is %d", file.Size, core.MaxFileSize)
	}
	target, err := u.getTarget(ctx, file.Path, file.Size)
	if err != nil {
		return err
	}
	if !upload.hasTarget(target) {
		u.Discard(upload)
		upload.target = target
		upload.target.Preferred = 0
	}
	offset, end, unusedByOffset := int64(0), file.Size, map[int64]*pb.Chunk{}
	if file.IsGrowing {
		offset, end = upload.GetEnd(), end-end%core.MaxChunkSize
	} else {
		for _, chunk := range upload.TakeChunks() {
			unusedByOffset[int64(chunk.GetOffset())] = chunk
		}
	}
	var stored []*pb.Chunk
	var length int64
	tasks, taskContext := errgroup.WithContext(ctx)
	for ; offset < end; offset += length {
		if offset, length, err = findChunkRange(file.Descriptor, offset, end); err != nil || length == 0 {
			break
		}
		if err = u.window.Acquire(taskContext, length); err != nil {
			break
		}
		chunk, previous := &pb.Chunk{Offset: uint64(offset), Length: uint32(length)}, unusedByOffset[offset]
		stored = append(stored, chunk)
		tasks.Go(func() error {
			defer u.window.Release(int64(chunk.GetLength()))
			return u.storeChunk(taskContext, file, target, chunk, previous)
		})
	}
	if taskErr := tasks.Wait(); taskErr != nil {
		err = taskErr
	}
	for _, chunk := range slices.DeleteFunc(stored, func(chunk *pb.Chunk) bool { return chunk.GetId() == nil }) {
		upload.chunks = append(upload.chunks, chunk)
		if offset := int64(chunk.GetOffset()); slices.Equal(unusedByOffset[offset].GetId(), chunk.GetId()) {
			delete(unusedByOffset, offset)
		}
	}
	unused := &Upload{target: upload.target}
	for _, chunk := range unusedByOffset {
		unused.chunks = append(unused.chunks, chunk)
	}
	u.Discard(unused)
	return err
}

// findChunkRange returns the next range of a chunk in [offset, end), which is empty if only a hole is left.
// A range crosses no multiple of core.MaxChunkSize, and includes the holes between its data.
func findChunkRange(descriptor int, offset, end int64) (start, length int64, err error) {
	start, err = unix.Seek(descriptor, offset, unix.SEEK_DATA)
	end = min(end, start-start%core.MaxChunkSize+core.MaxChunkSize)
	for next := start; err == nil && next < end; {
		if next, err = unix.Seek(descriptor, next, unix.SEEK_HOLE); err == nil {
			if length = min(next, end) - start; next < end {
				next, err = unix.Seek(descriptor, next, unix.SEEK_DATA)
			}
		}
	}
	if errors.Is(err, unix.ENXIO) {
		err = nil
	}
	return start, length, err
}

// storeChunk completes result, which has an offset and a length. previous may be nil.
func (u *Uploader) storeChunk(ctx context.Context, file LocalFile, target content.Target, result, previous *pb.Chunk) error {
	memory := core.AcquireBuffer(int(result.GetLength()))
	defer memory.Release()
	data := memory.Data
	for count := 0; count < len(data); {
		readCount, err := unix.Pread(file.Descriptor, data[count:], int64(result.GetOffset())+int64(count))
		if err != nil {
			return err
		} else if readCount == 0 {
			return io.ErrUnexpectedEOF
		}
		count += readCount
	}
	chunk := core.NewChunk(result.GetOffset(), data)
	if previous.GetLength() == chunk.GetLength() && previous.GetChecksum() == chunk.GetChecksum() {
		proto.Merge(result, previous)
		u.progress.Record()
		return nil
	}
	return u.client.buffers.RunUpload(ctx, target, int64(len(data)), u.progress.Record, func(onProgress func()) error {
		if err := u.client.Barrier(ctx); err != nil { // No byte may leave against a residency rule that this site has.
			return err
		}
		if objective, _ := u.client.evaluatePolicy([]string{file.Path}, file.Size); objective.Allowed != target.Allowed {
			return core.Errorf(core.KindUnprotected, "the residency of %q has changed", file.Path)
		}
		store := newChunkStore(u.client, nil)
		store.loadSource = u.source
		store.show.Store(uint32(core.GetShow(file.Path)))
		store.recordWrite(len(data))
		locations, err := store.SaveChunk(ctx, target, chunk, core.Blocks{Data: data, Buffer: memory}, onProgress)
		if err == nil {
			proto.Merge(result, chunk)
			result.Locations = uint64(locations)
		}
		return err
	})
}

func groupByTarget(uploads []*Upload) map[content.Target][]*pb.Chunk {
	chunksByTarget := map[content.Target][]*pb.Chunk{}
	for _, upload := range uploads {
		if len(upload.chunks) > 0 {
			chunksByTarget[upload.target] = append(chunksByTarget[upload.target], upload.chunks...)
		}
	}
	return chunksByTarget
}

// Discard deletes the chunks of uploads in the background.
func (u *Uploader) Discard(uploads ...*Upload) {
	for target, chunks := range groupByTarget(uploads) {
		for page := range slices.Chunk(chunks, core.MaxQueryCount) {
			u.client.discardChunks(target.Lease, page, 0)
		}
	}
	for _, upload := range uploads {
		upload.chunks = nil
	}
}

// DropUnprotectedChunks removes the chunks that have lost a location since they were stored, and returns the uploads that had one, also with an error.
func (u *Uploader) DropUnprotectedChunks(ctx context.Context, uploads []*Upload) (map[*Upload]bool, error) {
	isIncomplete := map[*Upload]bool{}
	for target, chunks := range groupByTarget(uploads) {
		store := newChunkStore(u.client, nil)
		store.observed = &observation{objective: policy.Objective{Allowed: target.Allowed, SiteDurability: target.SiteOnly, MayDeferOffSiteCopy: target.MayDeferOffSiteCopy}}
		unprotected, err := (&save{store: store}).findUnprotectedChunks(ctx, chunks)
		if err != nil {
			return isIncomplete, err
		}
		for _, upload := range uploads {
			count := len(upload.chunks)
			upload.chunks = slices.DeleteFunc(upload.chunks, func(chunk *pb.Chunk) bool { return unprotected[string(chunk.GetId())] })
			if len(upload.chunks) < count {
				isIncomplete[upload] = true
			}
		}
	}
	return isIncomplete, nil
}
