package placement

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// walkPageSize is the number of entries read from one snapshot. A walk's stack
// holds at most this many positions per level of the tree.
const walkPageSize = 256

type treeWalk struct {
	task   *pb.PlacementTask
	policy *policy.Policy // Nil evaluates each page under the policy that is active then.
}

// walkTree calls visit with each page of files, after advancing walk.task past
// it. A directory is among the files of its own first page.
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
		if err := s.walkSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		files, err := readView(s, func(view *namespace.View) ([]*file, error) {
			reader, err := newFileReader(view, walk.policy)
			if err != nil {
				return nil, err
			}
			return pageReader{reader, walk.task, filter}.readPage()
		})
		s.walkSlots.Release(1)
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

type pageReader struct {
	fileReader
	task   *pb.PlacementTask
	filter *policy.Policy
}

func (r pageReader) isSelected(f *file) bool {
	return len(r.filter.Evaluate(f.path, policy.GetAttributes(f.inode), 0).Rules) > 0
}

// readPage pops the top of the task's stack, and pushes the positions that follow it.
func (r pageReader) readPage() ([]*file, error) {
	top := len(r.task.Stack) - 1
	position := r.task.Stack[top]
	r.task.Stack = r.task.Stack[:top]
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

func (r pageReader) readDirectoryPage(directory *file, afterName []byte) ([]*file, error) {
	entries, hasMore, err := r.view.ListEntries(core.InodeID(directory.inode.GetId()), afterName, walkPageSize, namespace.DetailChunks)
	if err != nil {
		return nil, err
	}
	if hasMore {
		r.task.Stack = append(r.task.Stack, &pb.WalkPosition{Inode: directory.inode.GetId(), AfterName: entries[len(entries)-1].GetName()})
	}
	files := make([]*file, 0, len(entries)+1)
	if len(afterName) == 0 {
		files = append(files, directory)
	}
	scope, filter := r.policy.GetScope(directory.path), r.filter.GetScope(directory.path)
	prefix, firstChildIndex := strings.TrimSuffix(directory.path, "/")+"/", len(r.task.Stack)
	for _, entry := range entries {
		f := &file{inode: entry.GetInode(), path: prefix + string(entry.GetName())}
		name, attributes := f.path[len(prefix):], policy.GetAttributes(f.inode)
		switch isSelected := filter.MatchesEntry(name, attributes.IsDirectory); {
		case attributes.IsDirectory:
			if r.task.GetRecursive() && (isSelected || filter.EnterDirectory(name).CanMatchBelow()) {
				r.task.Stack = append(r.task.Stack, &pb.WalkPosition{Inode: f.inode.GetId()})
			}
			continue
		case !isSelected || f.inode.GetType() != pb.FileType_FILE_TYPE_REGULAR:
			continue
		case f.inode.GetLinkCount() > 1:
			f.linkPaths, err = r.view.GetPaths(core.InodeID(f.inode.GetId()))
			f.objective = r.policy.EvaluateLinks(f.linkPaths, attributes, r.now)
		default:
			f.objective = scope.EvaluateEntry(name, attributes, r.now)
		}
		if err := cmp.Or(err, r.attachChunks(f)); err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	slices.Reverse(r.task.Stack[firstChildIndex:])
	return files, nil
}

// readDeletedPage finds deleted files in the expiry queue. Rules match them by
// their last path, whose directories may since have been moved or have expired.
func (r pageReader) readDeletedPage(root *file, after *pb.ExpiryPosition) ([]*file, error) {
	start := namespace.Expiry{Time: after.GetTime(), Inode: core.InodeID(after.GetInode()), VersionNumber: after.GetVersionNumber()}
	expiries, err := r.view.ListExpiries(start, math.MaxInt64, walkPageSize)
	if err != nil || len(expiries) == 0 {
		return nil, err
	}
	if last := expiries[len(expiries)-1]; len(expiries) == walkPageSize {
		next := &pb.ExpiryPosition{Time: last.Time, Inode: uint64(last.Inode), VersionNumber: last.VersionNumber}
		r.task.Stack = append(r.task.Stack, &pb.WalkPosition{Inode: root.inode.GetId(), AfterExpiry: next})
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
