package placement

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/placement/inputs"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

type inputStream = grpc.ServerStreamingServer[pb.InputResult]

// fileWalk calls visit, from one goroutine at a time, with the files of a request.
type fileWalk func(ctx context.Context, visit func([]*file) error) error

func (s server) ProcessInputs(request *pb.InputRequest, stream inputStream) error {
	ctx := stream.Context()
	caller := transport.GetPeerIdentity(ctx)
	if err := caller.CheckWritable(); err != nil && request.PinNanoseconds != nil {
		return err
	}
	r, err := s.getReconciler(ctx)
	if err != nil {
		return err
	}
	result := &pb.InputResult{}
	getInodes := func() ([]core.InodeID, error) {
		return decodeInodeDeltas(request.GetInodeDeltas()), s.waitUntilApplied(ctx, func(vector core.Vector) bool { return vector.Covers(request.GetAppliedVector()) })
	}
	if caller.Role != config.RoleMeta {
		getInodes = func() ([]core.InodeID, error) { return s.resolveInputs(ctx, request, result) }
	}
	getInodes = sync.OnceValues(getInodes)
	send := throttleProgress(stream)
	switch {
	case r.isOtherSite(request.GetSite()):
		var answer *pb.InputResult
		answer, err = r.forwardInputs(ctx, request, getInodes, func(partial *pb.InputResult) { _ = send(partial) }) // A failure also cancels ctx.
		result.Progress, result.Sites = answer.GetProgress(), answer.GetSites()
	case request.GetPrefetch():
		result.Progress, err = r.prefetchInputs(ctx, request, getInodes, func(progress *pb.TreeProgress) error { return send(&pb.InputResult{Progress: progress}) })
	default:
		result.Sites, err = r.locateInputs(ctx, request.GetSite() == 0, getInodes)
	}
	if _, resolutionErr := getInodes(); len(result.GetUnknownTargets()) > 0 {
		return stream.Send(&pb.InputResult{UnknownTargets: result.GetUnknownTargets()})
	} else if resolutionErr != nil {
		return resolutionErr
	} else if err != nil {
		return err
	}
	return stream.Send(result)
}

// resolveInputs records the problems and unknown targets of request in result. The latter are an error.
func (s server) resolveInputs(ctx context.Context, request *pb.InputRequest, result *pb.InputResult) ([]core.InodeID, error) {
	resolution, err := inputs.Resolve(ctx, request.GetList(), inputs.Options{
		View: s.viewInWalkSlot(ctx), Subtree: getCallerSubtree(ctx), Concurrency: getWalkConcurrency(), NeedsWriteAccess: request.PinNanoseconds != nil,
	})
	result.Problems, result.UnknownTargets = resolution.Problems, resolution.UnknownTargets
	if err == nil && len(resolution.UnknownTargets) > 0 {
		err = core.Errorf(core.KindInvalid, "%d targets of symbolic links have no alias", len(resolution.UnknownTargets))
	}
	return resolution.Inodes, err
}

func (s *Service) viewInWalkSlot(ctx context.Context) func(func(*namespace.View) error) error {
	return func(read func(*namespace.View) error) error {
		if err := s.walkSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.walkSlots.Release(1)
		return s.options.View(read)
	}
}

// forwardInputs has the site of request process the inodes. It finds that site's leader before it waits for them.
func (r *reconciler) forwardInputs(ctx context.Context, request *pb.InputRequest, getInodes func() ([]core.InodeID, error), onProgress func(*pb.InputResult)) (*pb.InputResult, error) {
	peer, err := r.getPeer(ctx, core.Location(request.GetSite()))
	if err != nil {
		return nil, err
	}
	open := func(leader pb.PlacementClient, ctx context.Context, forwarded *pb.InputRequest, options ...grpc.CallOption) (grpc.ServerStreamingClient[pb.InputResult], error) {
		ids, err := getInodes()
		if err != nil {
			return nil, err
		}
		forwarded.InodeDeltas = encodeInodeDeltas(ids)
		if forwarded.AppliedVector, err = namespace.ReadView(r.options.View, (*namespace.View).GetVector); err != nil {
			return nil, err
		}
		return leader.ProcessInputs(ctx, forwarded, options...)
	}
	return streamFromLeader(ctx, peer, open, &pb.InputRequest{Prefetch: request.GetPrefetch(), Site: request.GetSite(), PinNanoseconds: request.PinNanoseconds}, onProgress)
}

func encodeInodeDeltas(ascendingIDs []core.InodeID) []uint64 {
	deltas, previous := make([]uint64, len(ascendingIDs)), core.InodeID(0)
	for index, id := range ascendingIDs {
		deltas[index], previous = uint64(id-previous), id
	}
	return deltas
}

func decodeInodeDeltas(deltas []uint64) []core.InodeID {
	ids, id := make([]core.InodeID, len(deltas)), core.InodeID(0)
	for index, delta := range deltas {
		id += core.InodeID(delta)
		ids[index] = id
	}
	return ids
}

func (r *reconciler) prefetchInputs(ctx context.Context, request *pb.InputRequest, getInodes func() ([]core.InodeID, error), send func(*pb.TreeProgress) error) (*pb.TreeProgress, error) {
	ids, err := getInodes()
	if err == nil && request.PinNanoseconds != nil {
		err = r.pinInodes(ctx, ids, time.Duration(request.GetPinNanoseconds()))
	}
	if err != nil {
		return nil, err
	}
	return r.prefetchFiles(ctx, r.newInputWalk(ids), send)
}

func (r *reconciler) pinInodes(ctx context.Context, ids []core.InodeID, duration time.Duration) error {
	if len(ids) > maxPinCount {
		return core.Errorf(core.KindTooLarge, "the list names %d files and directories, and a site has at most %d pins; pin their directories", len(ids), maxPinCount)
	}
	var paths []string
	for _, id := range ids {
		_, f, err := server{Service: r.Service}.openInode(ctx, uint64(id))
		if ignoreNotFound(err) != nil {
			return err
		} else if err == nil {
			paths = append(paths, f.path)
		}
	}
	return r.pins.setPins(ctx, duration, paths...)
}

// newInputWalk returns the walk of ids and of the trees among them. It visits each regular file once.
func (r *reconciler) newInputWalk(ids []core.InodeID) fileWalk {
	return func(ctx context.Context, visit func([]*file) error) error {
		var mutex sync.Mutex
		var directories []*pb.WalkPosition
		isVisited := make(map[uint64]bool, len(ids))
		visitOnce := func(files []*file) error {
			mutex.Lock()
			defer mutex.Unlock()
			return visit(slices.DeleteFunc(files, func(f *file) bool {
				isRepeated := isVisited[f.inode.GetId()]
				isVisited[f.inode.GetId()] = true
				return isRepeated || f.current == nil
			}))
		}
		reads, readContext := errgroup.WithContext(ctx)
		reads.SetLimit(getWalkConcurrency())
		for batch := range slices.Chunk(ids, walkPageSize) {
			reads.Go(func() error {
				files, err := r.readInputs(readContext, batch)
				if err != nil {
					return err
				}
				mutex.Lock()
				for _, f := range files {
					if f.isDirectory() {
						directories = append(directories, &pb.WalkPosition{Inode: f.inode.GetId()})
					}
				}
				mutex.Unlock()
				return visitOnce(files)
			})
		}
		err := reads.Wait()
		for positions := range slices.Chunk(directories, walkPageSize) {
			if err == nil {
				err = r.walkTree(ctx, treeWalk{task: &pb.PlacementTask{Recursive: true, Stack: positions}}, visitOnce)
			}
		}
		return err
	}
}

// readInputs omits the inodes that no longer exist.
func (r *reconciler) readInputs(ctx context.Context, ids []core.InodeID) ([]*file, error) {
	subtree := getCallerSubtree(ctx)
	return namespace.ReadView(r.viewInWalkSlot(ctx), func(view *namespace.View) (files []*file, err error) {
		reader, err := newFileReader(view, nil)
		view.PreloadInodes(ids)
		for index := 0; index < len(ids) && err == nil; index++ {
			var f *file
			if f, err = reader.readFile(ids[index]); f != nil && err == nil {
				files = append(files, f)
				if subtree != "/" {
					_, err = f.selectPathWithin(view, subtree)
				}
			}
		}
		return files, err
	})
}
