package placement

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// walkPageSize is the number of entries read from one snapshot. A walk's stack
	// holds at most walkPageSize * maxWalkConcurrency positions per level of the tree.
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
	// concurrency is the number of pages read at one time. Zero means getWalkConcurrency.
	concurrency int
}

// walkTree calls visit with the files of a few pages at a time, after advancing
// walk.task past them. A directory is among the files of its own first page.
//
// Each page has its own snapshot, so a walk can miss what is renamed while it
// runs. The change feed reports every rename.
func (s *Service) walkTree(ctx context.Context, walk treeWalk, visit func([]*file) error) error {
	patterns := walk.task.GetPatterns()
	if len(patterns) == 0 {
		patterns = []string{"**"}
	}
	filter := policy.DecodePatterns(patterns)
	for len(walk.task.GetStack()) > 0 {
		files, err := s.readPages(ctx, walk, filter)
		if err != nil {
			return err
		}
		walkedFiles.Add(float64(len(files)))
		if err := visit(files); err != nil {
			return err
		}
	}
	return nil
}

// readPages reads the top positions of the task's stack in parallel, and replaces them with those that follow.
func (s *Service) readPages(ctx context.Context, walk treeWalk, filter *policy.Policy) ([]*file, error) {
	firstIndex := max(len(walk.task.Stack)-cmp.Or(walk.concurrency, getWalkConcurrency()), 0)
	positions := walk.task.Stack[firstIndex:]
	readers, pages := make([]pageReader, len(positions)), make([][]*file, len(positions))
	var reads errgroup.Group
	for index, position := range positions {
		reads.Go(func() error {
			if err := s.walkSlots.Acquire(ctx, 1); err != nil {
				return err
			}
			defer s.walkSlots.Release(1)
			return s.options.View(func(view *namespace.View) error {
				reader, err := newFileReader(view, walk.policy)
				if err == nil {
					readers[index] = pageReader{fileReader: reader, filter: filter, isRecursive: walk.task.GetRecursive()}
					pages[index], err = readers[index].readPage(position)
				}
				return err
			})
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	walk.task.Stack = walk.task.Stack[:firstIndex]
	for _, reader := range readers {
		walk.task.Stack = append(walk.task.Stack, reader.following...)
	}
	slices.Reverse(pages)
	return slices.Concat(pages...), nil
}

type pageReader struct {
	fileReader
	filter      *policy.Policy
	isRecursive bool
	// following are the positions that the page leads to, the first last.
	following []*pb.WalkPosition
}

func (r *pageReader) isSelected(f *file) bool {
	return len(r.filter.Evaluate(f.path, policy.GetAttributes(f.inode), 0).Rules) > 0
}

func (r *pageReader) readPage(position *pb.WalkPosition) ([]*file, error) {
	root, err := r.readFile(core.InodeID(position.GetInode()))
	switch {
	case err != nil || root == nil:
		return nil, err
	case position.GetAfterExpiry() != nil:
		return r.readDeletedPage(root, position.GetAfterExpiry())
	case !root.isDirectory():
		return []*file{root}, nil
	}
	return r.readDirectoryPage(root, position.GetAfterName())
}

func (r *pageReader) readDirectoryPage(directory *file, afterName []byte) ([]*file, error) {
	entries, hasMore, err := r.view.ListEntries(core.InodeID(directory.inode.GetId()), afterName, walkPageSize, namespace.DetailType)
	if err != nil {
		return nil, err
	}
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
	if inode.GetLinkCount() > 1 {
		f.linkPaths, err = r.view.GetPaths(core.InodeID(inode.GetId()))
		f.objective = r.policy.EvaluateLinks(f.linkPaths, policy.GetAttributes(inode), r.now)
	} else {
		f.objective = scope.EvaluateEntry(name, policy.GetAttributes(inode), r.now)
	}
	return f, cmp.Or(err, r.attachChunks(f))
}

// readDeletedPage finds deleted files in the expiry queue. Rules match them by
// their last path, whose directories may since have been moved or have expired.
func (r *pageReader) readDeletedPage(root *file, after *pb.ExpiryPosition) ([]*file, error) {
	start := namespace.Expiry{Time: after.GetTime(), Inode: core.InodeID(after.GetInode()), VersionNumber: after.GetVersionNumber()}
	expiries, err := r.view.ListExpiries(start, math.MaxInt64, walkPageSize)
	if err != nil || len(expiries) == 0 {
		return nil, err
	}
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
		if len(f.retained) > 0 && core.IsWithin(f.path, root.path) && r.isSelected(f) {
			files = append(files, f)
		}
	}
	return files, nil
}
