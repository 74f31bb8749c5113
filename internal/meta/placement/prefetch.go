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

func newProgressReporter(stream grpc.ServerStreamingServer[pb.TreeProgress]) *progressReporter {
	return &progressReporter{progress: &pb.TreeProgress{Done: &pb.FileUsage{}}, send: throttleProgress(stream)}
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
		if err := r.pins.setPin(ctx, root.path, time.Duration(request.GetPinNanoseconds())); err != nil {
			return err
		}
	}
	reporter := newProgressReporter(stream)
	err = r.visitRemoteFiles(ctx, core.InodeID(request.GetInode()), reporter, func(w work) error {
		_, err := r.executor.transferChunks(ctx, w)
		return err
	})
	if err == nil && reporter.progress.GetProblemCount() == 0 {
		err = r.reportEvictedFiles(ctx, root, reporter.progress)
	}
	if err != nil {
		return err
	}
	return stream.Send(reporter.progress)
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
	if err := r.pins.setPin(ctx, treePath, 0); err != nil {
		return err
	}
	return stream.Send(&pb.TreeProgress{Done: &pb.FileUsage{}})
}

// reportEvictedFiles follows a prefetch, because a tree larger than the cache evicts its own first files.
func (r *reconciler) reportEvictedFiles(ctx context.Context, root *file, progress *pb.TreeProgress) error {
	checked := &progressReporter{progress: &pb.TreeProgress{Done: &pb.FileUsage{}}, send: func(*pb.TreeProgress) error { return nil }}
	err := r.visitRemoteFiles(ctx, core.InodeID(root.inode.GetId()), checked, func(w work) error {
		if w.file.inode.GetChangeTime() > root.readTime {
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

// visitRemoteFiles calls visit concurrently for each current version below root, with the
// chunks that have no instance here. A failed file does not stop it.
func (r *reconciler) visitRemoteFiles(ctx context.Context, root core.InodeID, reporter *progressReporter, visit func(work) error) error {
	window := semaphore.NewWeighted(int64(r.transferWindow))
	var transfers sync.WaitGroup
	defer transfers.Wait()
	return r.walkTree(ctx, treeWalk{task: newTreeTask(root, nil)}, func(files []*file) error {
		for _, f := range files {
			if f.current == nil {
				continue
			}
			if !f.objective.Allowed.Contains(r.site.Location()) {
				reporter.addFile(f, errSiteExcluded)
				continue
			}
			w := work{file: f, class: classHigh, pinDuration: r.getPinDuration(f)}
			for _, chunk := range f.current.GetChunks() {
				if core.GetLocations(chunk)&inlineSet.With(r.site.Location()) == 0 {
					w.prefetches = append(w.prefetches, chunkPlan{chunk: chunk})
				}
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
