package placement

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// progressReporter accumulates and streams a pb.TreeProgress. It is safe for concurrent use.
type progressReporter struct {
	mutex    sync.Mutex
	progress *pb.TreeProgress
	send     func(*pb.TreeProgress) error
}

func newProgressReporter(send func(*pb.TreeProgress) error) *progressReporter {
	return &progressReporter{progress: &pb.TreeProgress{Done: &pb.FileUsage{}}, send: send}
}

func (p *progressReporter) addFile(f *file, problem error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.progress.Done.FileCount++
	p.progress.Done.ByteCount += f.current.GetSize()
	if problem != nil {
		p.progress.ProblemCount++
		if p.progress.ProblemCount <= maxListedCount {
			p.progress.Problems = append(p.progress.Problems, newFileProblem(f, problem))
		}
	}
	_ = p.send(p.progress) // A broken stream also cancels its context.
}

func (s server) PrefetchTree(request *pb.PrefetchTreeRequest, stream grpc.ServerStreamingServer[pb.TreeProgress]) error {
	if len(request.GetUnpinnedPath()) > 0 {
		return s.endPin(request, stream)
	}
	ctx := stream.Context()
	if err := transport.GetPeerIdentity(ctx).CheckWritable(); err != nil && request.PinNanoseconds != nil {
		return err
	}
	if err := s.waitUntilApplied(ctx, func(vector core.Vector) bool { return vector.Covers(request.GetAppliedVector()) }); err != nil {
		return err
	}
	r, root, err := s.openInode(ctx, request.GetInode())
	if err != nil {
		return err
	}
	if r.isOtherSite(request.GetSite()) {
		return r.forwardPrefetch(request, stream)
	}
	if request.PinNanoseconds != nil {
		if err := r.pins.setPins(ctx, time.Duration(request.GetPinNanoseconds()), root.path); err != nil {
			return err
		}
	}
	walk := func(ctx context.Context, visit func([]*file) error) error {
		return r.walkTree(ctx, treeWalk{task: newTreeTask(core.InodeID(request.GetInode()), nil)}, visit)
	}
	progress, err := r.prefetchFiles(ctx, walk, throttleProgress(stream))
	if err != nil {
		return err
	}
	return stream.Send(progress)
}

// prefetchFiles calls send after each file, and returns the totals.
func (r *reconciler) prefetchFiles(ctx context.Context, walk fileWalk, send func(*pb.TreeProgress) error) (*pb.TreeProgress, error) {
	startTime, reporter := time.Now().UnixNano(), newProgressReporter(send)
	err := r.visitRemoteFiles(ctx, walk, reporter, func(w work) error {
		_, err := r.executor.transferChunks(ctx, w)
		return err
	})
	if err == nil && reporter.progress.GetProblemCount() == 0 {
		err = r.reportEvictedFiles(ctx, walk, startTime, reporter.progress)
	}
	return reporter.progress, err
}

// endPin serves a request with an unpinned_path.
func (s server) endPin(request *pb.PrefetchTreeRequest, stream grpc.ServerStreamingServer[pb.TreeProgress]) error {
	ctx, treePath := stream.Context(), string(request.GetUnpinnedPath())
	if err := transport.GetPeerIdentity(ctx).CheckWritable(); err != nil {
		return err
	}
	if subtree := getCallerSubtree(ctx); !core.IsWithin(treePath, subtree) {
		return core.Errorf(core.KindPermission, "%q is outside the certificate's subtree %q", treePath, subtree)
	}
	r, err := s.getReconciler(ctx)
	if err != nil {
		return err
	}
	if r.isOtherSite(request.GetSite()) {
		return r.forwardPrefetch(request, stream)
	}
	if !r.pins.hasPin(treePath) {
		return core.Errorf(core.KindNotFound, "%q does not exist and has no pin", treePath)
	}
	if err := r.pins.setPins(ctx, 0, treePath); err != nil {
		return err
	}
	return stream.Send(&pb.TreeProgress{Done: &pb.FileUsage{}})
}

// reportEvictedFiles follows a prefetch, because a tree larger than the cache evicts its own first files.
func (r *reconciler) reportEvictedFiles(ctx context.Context, walk fileWalk, startTime int64, progress *pb.TreeProgress) error {
	checked := newProgressReporter(func(*pb.TreeProgress) error { return nil })
	err := r.visitRemoteFiles(ctx, walk, checked, func(w work) error {
		if w.file.inode.GetChangeTime() > startTime {
			return nil // The prefetch may have passed before this file was saved or moved here.
		}
		for _, plan := range w.prefetches {
			if err := r.volumes.CheckPrefetched(ctx, plan.chunk, w.file.objective.Allowed); err != nil {
				return err
			}
		}
		return nil
	})
	progress.ProblemCount, progress.Problems = checked.progress.GetProblemCount(), checked.progress.GetProblems()
	return err
}

// forwardPrefetch lets a mount, which may call only its own site, prefetch to another.
func (r *reconciler) forwardPrefetch(request *pb.PrefetchTreeRequest, stream grpc.ServerStreamingServer[pb.TreeProgress]) error {
	state, err := r.readState()
	if err != nil {
		return err
	}
	request.AppliedVector = state.vector
	peer, err := r.getPeer(stream.Context(), core.Location(request.GetSite()))
	if err != nil {
		return err
	}
	// A failed Send also cancels the stream's context.
	_, err = peer.PrefetchTree(stream.Context(), request, func(progress *pb.TreeProgress) { _ = stream.Send(progress) })
	return err
}

var errSiteExcluded = core.Errorf(core.KindPermission, "a residency rule excludes the site")

// visitRemoteFiles calls visit concurrently for each current version of walk, with the
// chunks that have no instance here. A failed file does not stop it.
func (r *reconciler) visitRemoteFiles(ctx context.Context, walk fileWalk, reporter *progressReporter, visit func(work) error) error {
	window := semaphore.NewWeighted(int64(r.transferWindow))
	var transfers sync.WaitGroup
	defer transfers.Wait()
	return walk(ctx, func(files []*file) error {
		for _, f := range files {
			if f.current == nil {
				continue
			}
			if !f.objective.Allowed.Contains(r.site.Location()) {
				reporter.addFile(f, errSiteExcluded)
				continue
			}
			w := work{file: f, class: classHigh, pinDuration: r.getPinDuration(f)}
			for _, chunk := range r.listRemoteChunks(f) {
				w.prefetches = append(w.prefetches, chunkPlan{chunk: chunk})
			}
			weight := r.transferWindow.getWeight(w)
			if err := window.Acquire(ctx, weight); err != nil {
				return err
			}
			transfers.Go(func() {
				defer window.Release(weight)
				reporter.addFile(f, visit(w))
			})
		}
		return nil
	})
}

// listRemoteChunks returns the chunks of the current version of f that have no instance at this site.
func (r *reconciler) listRemoteChunks(f *file) (chunks []*pb.Chunk) {
	for _, chunk := range f.current.GetChunks() {
		if core.GetLocations(chunk)&inlineSet.With(r.site.Location()) == 0 {
			chunks = append(chunks, chunk)
		}
	}
	return chunks
}
