package placement

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// walkPageSize is the number of entries at which a page ends; it has fewer than twice as many.
	// A walk's stack holds the positions of at most 2 * maxWalkConcurrency pages per level of the tree.
	walkPageSize       = 256
	maxWalkConcurrency = 8
	// processorsPerReader leaves most processors to the node's clients.
	processorsPerReader = 4
)

// getWalkConcurrency returns the number of pages that all walks of a node together read at one time.
func getWalkConcurrency() int {
	return min(max(runtime.GOMAXPROCS(0)/processorsPerReader, 1), maxWalkConcurrency)
}

type treeWalk struct {
	task   *pb.PlacementTask
	policy *policy.Policy // Nil evaluates each page under the policy that is active then.
	// concurrency is the number of pages that are being read or await their visit. Zero keeps every reader busy.
	concurrency int
}

// walkTree calls visit with the files of one page at a time, after advancing walk.task past
// them. A directory is among the files of its own first page. Further pages are read
// meanwhile; their positions stay in walk.task until they are visited.
//
// Each page has its own snapshot, so a walk can miss what is renamed while it
// runs. The change feed reports every rename.
func (s *Service) walkTree(ctx context.Context, walk treeWalk, visit func([]*file) error) error {
	ctx, cancel := context.WithCancel(ctx)
	w := s.newWalker(walk)
	defer w.reads.Wait()
	defer cancel()
	for w.startReads(ctx); len(w.started) > 0; {
		finished := <-w.finished
		if finished.err != nil {
			return finished.err
		}
		w.started = slices.DeleteFunc(w.started, func(position *pb.WalkPosition) bool { return position == finished.start })
		w.pending = append(w.pending, finished.following...)
		w.startReads(ctx)
		walk.task.Stack = slices.Concat(w.pending, w.started)
		walkedFiles.Add(float64(len(finished.files)))
		if err := visit(finished.files); err != nil {
			return err
		}
	}
	return nil
}

// walker keeps the readers of one walk busy. It reads as many pages at a time as finished has capacity.
type walker struct {
	*Service
	treeWalk
	filter           *policy.Policy
	pending, started []*pb.WalkPosition // The next pending position is the last.
	finished         chan page
	reads            sync.WaitGroup
}

type page struct {
	start     *pb.WalkPosition
	files     []*file
	following []*pb.WalkPosition
	err       error
}

func (s *Service) newWalker(walk treeWalk) *walker {
	patterns := walk.task.GetPatterns()
	if len(patterns) == 0 {
		patterns = []string{"**"}
	}
	return &walker{
		Service: s, treeWalk: walk, filter: policy.DecodePatterns(patterns), pending: slices.Clone(walk.task.GetStack()),
		finished: make(chan page, cmp.Or(walk.concurrency, 2*getWalkConcurrency())),
	}
}

func (w *walker) startReads(ctx context.Context) {
	for len(w.pending) > 0 && len(w.started) < cap(w.finished) {
		start := popPosition(&w.pending)
		w.started = append(w.started, start)
		w.reads.Go(func() { w.finished <- w.readPage(ctx, start) })
	}
}

func popPosition(stack *[]*pb.WalkPosition) *pb.WalkPosition {
	top := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return top
}

// readPage continues depth first from start, so that small directories share a snapshot and their ancestors.
func (w *walker) readPage(ctx context.Context, start *pb.WalkPosition) page {
	result := page{start: start}
	result.err = w.walkSlots.Acquire(ctx, 1)
	if result.err != nil {
		return result
	}
	defer w.walkSlots.Release(1)
	result.err = w.options.View(func(view *namespace.View) (err error) {
		reader := pageReader{filter: w.filter, subtree: getCallerSubtree(ctx), isRecursive: w.task.GetRecursive(), following: []*pb.WalkPosition{start}}
		reader.objectiveByInode = map[uint64]policy.Objective{}
		reader.fileReader, err = newFileReader(view, w.policy)
		for err == nil && len(reader.following) > 0 && reader.entryCount < walkPageSize {
			var files []*file
			files, err = reader.readPosition(popPosition(&reader.following))
			result.files = append(result.files, files...)
		}
		result.following = reader.following
		return err
	})
	return result
}

type pageReader struct {
	fileReader
	filter      *policy.Policy
	subtree     string
	isRecursive bool
	// following are the positions that the page leads to, the first last.
	following  []*pb.WalkPosition
	entryCount int // Listed so far.
	// objectiveByInode has the hard-linked files of the page, whose evaluation reads every name.
	objectiveByInode map[uint64]policy.Objective
}

// isSelected reports whether a walk of root includes f, a deleted file. A subtree excludes what was deleted outside it.
func (r *pageReader) isSelected(f, root *file) (bool, error) {
	deletionPath, err := r.view.FindPath(core.InodeID(f.inode.GetId()), func(path string) bool { return core.IsWithin(path, r.subtree) })
	return deletionPath != "" && slices.ContainsFunc([]string{f.path, deletionPath}, func(path string) bool {
		return core.IsWithin(path, root.path) && len(r.filter.Evaluate(path, policy.GetAttributes(f.inode), 0).Rules) > 0
	}), err
}

func (r *pageReader) readPosition(position *pb.WalkPosition) ([]*file, error) {
	root, err := r.readFile(core.InodeID(position.GetInode()))
	switch {
	case err != nil || root == nil:
		return nil, err
	case position.GetAfterExpiry() != nil:
		return r.readDeletedPage(root, position.GetAfterExpiry())
	case !root.isDirectory():
		_, err := root.selectPathWithin(r.view, r.subtree)
		return []*file{root}, err
	}
	return r.readDirectoryPage(root, position.GetAfterName())
}

func (r *pageReader) readDirectoryPage(directory *file, afterName []byte) ([]*file, error) {
	entries, hasMore, err := r.view.ListEntries(core.InodeID(directory.inode.GetId()), afterName, walkPageSize, namespace.DetailType)
	if err != nil {
		return nil, err
	}
	r.entryCount += len(entries)
	if hasMore {
		r.following = append(r.following, &pb.WalkPosition{Inode: directory.inode.GetId(), AfterName: entries[len(entries)-1].GetName()})
	}
	files := make([]*file, 0, len(entries)+1)
	if len(afterName) == 0 {
		files = append(files, directory)
	}
	scope, filter := r.policy.GetScope(directory.path), r.filter.GetScope(directory.path)
	prefix, firstChildIndex := strings.TrimSuffix(directory.path, "/")+"/", len(r.following)
	selected := entries[:0]
	for _, entry := range entries {
		name, fileType := string(entry.GetName()), entry.GetInode().GetType()
		isDirectory := fileType == pb.FileType_FILE_TYPE_DIRECTORY
		switch isSelected := filter.MatchesEntry(name, isDirectory); {
		case isDirectory && r.isRecursive && (isSelected || filter.EnterDirectory(name).CanMatchBelow()):
			r.following = append(r.following, &pb.WalkPosition{Inode: entry.GetInode().GetId()})
		case isSelected && fileType == pb.FileType_FILE_TYPE_REGULAR:
			selected = append(selected, entry)
		}
	}
	slices.Reverse(r.following[firstChildIndex:])
	if err := r.view.ExpandEntries(selected, namespace.DetailChunks); err != nil {
		return nil, err
	}
	for _, entry := range selected {
		path := prefix + string(entry.GetName())
		f, err := r.readEntry(scope, entry.GetInode(), path, path[len(prefix):])
		if err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	return files, nil
}

// readEntry is readFile for a regular file whose inode and path are known, in the directory of scope.
func (r *pageReader) readEntry(scope policy.Scope, inode *pb.Inode, path, name string) (f *file, err error) {
	f = &file{inode: inode, path: path}
	if objective, isKnown := r.objectiveByInode[inode.GetId()]; isKnown {
		f.objective = objective
	} else if inode.GetLinkCount() > 1 {
		f.objective, err = r.view.EvaluateRules(r.policy, core.InodeID(inode.GetId()), r.now)
		r.objectiveByInode[inode.GetId()] = f.objective
	} else {
		f.objective = scope.EvaluateEntry(name, policy.GetAttributes(inode), r.now)
	}
	return f, cmp.Or(err, r.attachChunks(f))
}

// readDeletedPage finds deleted files in the expiry queue, because their directories may have expired.
func (r *pageReader) readDeletedPage(root *file, after *pb.ExpiryPosition) ([]*file, error) {
	start := namespace.Expiry{Time: after.GetTime(), Inode: core.InodeID(after.GetInode()), VersionNumber: after.GetVersionNumber()}
	expiries, err := r.view.ListExpiries(start, math.MaxInt64, walkPageSize)
	if err != nil || len(expiries) == 0 {
		return nil, err
	}
	r.entryCount += len(expiries)
	if last := expiries[len(expiries)-1]; len(expiries) == walkPageSize {
		next := &pb.ExpiryPosition{Time: last.Time, Inode: uint64(last.Inode), VersionNumber: last.VersionNumber}
		r.following = append(r.following, &pb.WalkPosition{Inode: root.inode.GetId(), AfterExpiry: next})
	}
	var files []*file
	for _, expiry := range expiries {
		if !expiry.IsDeletion {
			continue
		}
		f, err := r.readFile(expiry.Inode)
		if err != nil {
			return nil, err
		}
		if isSelected, err := r.isSelected(f, root); err != nil {
			return nil, err
		} else if isSelected && len(f.retained) > 0 {
			files = append(files, f)
		}
	}
	return files, nil
}
