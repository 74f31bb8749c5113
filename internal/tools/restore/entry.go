package restore

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Entry is a path with the inodes that have it and had it.
type Entry struct {
	Path    string
	Live    *pb.Inode
	Deleted *pb.Inode // The last that was removed, or replaced by a rename.

	// holders are the periods during which a retained inode had the whole path, newest first.
	holders []holder
	denied  deniedPeriods
	// historyStartTime is when the cluster began to record holders.
	historyStartTime int64
}

type holder struct {
	period
	inode, directory *pb.Inode
	// interval is that of the last name of the path, which period is a part of. It is nil for the root.
	interval *pb.NameInterval
}

// GetLatest returns the live inode, or else the deleted one. It is nil if every holder was renamed.
func (e *Entry) GetLatest() *pb.Inode { return cmp.Or(e.Live, e.Deleted) }

// listDirectories returns each directory that has or had the path.
func (e *Entry) listDirectories() []*pb.Inode {
	directoryByID := map[uint64]*pb.Inode{}
	for _, held := range append([]holder{{inode: e.Live}, {inode: e.Deleted}}, e.holders...) {
		if core.IsDirectory(held.inode) {
			directoryByID[held.inode.GetId()] = held.inode
		}
	}
	return slices.Collect(maps.Values(directoryByID))
}

// FindEntry resolves an absolute path, through every directory that has had the path of an ancestor.
func (r Reader) FindEntry(ctx context.Context, path string) (*Entry, error) {
	entries, err := r.resolveEntries(ctx, path)
	if err != nil {
		return nil, err
	}
	return entries[len(entries)-1], nil
}

// resolveEntries returns an Entry for the root and for each element of path.
func (r Reader) resolveEntries(ctx context.Context, path string) ([]*Entry, error) {
	root, err := r.Meta.GetInode(ctx, core.RootInode)
	if err != nil {
		return nil, err
	}
	entries := []*Entry{{Path: "/", Live: root, holders: []holder{{period: period{0, presentTime}, inode: root}}}}
	for _, name := range core.SplitPath(path) {
		if err := core.ValidateName([]byte(name)); err != nil {
			return nil, err
		}
		children, err := r.ListChildren(ctx, entries[len(entries)-1], name)
		if err != nil {
			return nil, err
		}
		if len(children) == 0 {
			return nil, core.Errorf(core.KindNotFound, "%s: %q does not exist and is not retained", path, name)
		}
		entries = append(entries, children[0])
	}
	return entries, nil
}

// childSet collects the children of parent: all or, unless name is empty, only that one.
type childSet struct {
	Reader
	parent      *Entry
	name        string
	childByName map[string]*Entry
	denied      deniedPeriods
}

// ListChildren returns, ordered by name, the present and former entries of the directories that have had
// the path of parent. Unless name is empty, it returns only that one. It omits what the caller could not see.
func (r Reader) ListChildren(ctx context.Context, parent *Entry, name string) ([]*Entry, error) {
	set := &childSet{Reader: r, parent: parent, name: name, childByName: map[string]*Entry{}, denied: slices.Clone(parent.denied)}
	for _, directory := range parent.listDirectories() {
		err := r.checkReadable(parent.Path, getDirectoryAccess(name), directory)
		if err == nil {
			err = set.addDirectory(ctx, directory)
		} else if directory.GetId() != parent.GetLatest().GetId() {
			continue
		}
		if err != nil {
			return nil, err
		}
	}
	children := slices.SortedFunc(maps.Values(set.childByName), func(a, b *Entry) int { return cmp.Compare(a.Path, b.Path) })
	for _, child := range children {
		child.denied = set.denied
		slices.SortFunc(child.holders, func(a, b holder) int { return cmp.Compare(b.endTime, a.endTime) })
	}
	return children, nil
}

func (s *childSet) getChild(name []byte) *Entry {
	if s.childByName[string(name)] == nil {
		s.childByName[string(name)] = &Entry{Path: path.Join(s.parent.Path, string(name))}
	}
	return s.childByName[string(name)]
}

func (s *childSet) addDirectory(ctx context.Context, directory *pb.Inode) error {
	if s.hasHistory() {
		history, err := s.readNameHistory(ctx, directory.GetId(), s.name, 0)
		if err != nil {
			return err
		}
		s.addHistory(directory, history)
	}
	if directory.GetId() == s.parent.Live.GetId() {
		entries, err := s.listLiveEntries(ctx, directory.GetId(), s.name)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			s.getChild(entry.GetName()).Live = entry.GetInode()
		}
	} else if directory.GetLinkCount() > 0 {
		return nil // It has moved, with its deleted entries.
	}
	entries, err := s.listDeletedEntries(ctx, directory.GetId(), s.name)
	if err != nil {
		return err
	}
	entries, err = selectReachable(ctx, s.Reader, entries, func(entry *pb.DirectoryEntry) *pb.Query {
		return s.NewAccessQuery(directory, entry.GetInode().GetChangeTime()-1, getDirectoryAccess(s.name))
	})
	for _, entry := range entries {
		deletionTime := entry.GetInode().GetChangeTime()
		if !s.denied.hidesState(deletionTime) && deletionTime > s.getChild(entry.GetName()).Deleted.GetChangeTime() {
			s.getChild(entry.GetName()).Deleted = entry.GetInode()
		}
	}
	return err
}

// addHistory adds the parts of the history of directory during which it had the parent's path.
func (s *childSet) addHistory(directory *pb.Inode, history *pb.NameHistory) {
	heldPeriods := slices.DeleteFunc(slices.Clone(s.parent.holders), func(held holder) bool { return held.inode.GetId() != directory.GetId() })
	var startTime int64
	if len(heldPeriods) > 0 && len(s.parent.holders) > len(heldPeriods) {
		startTime = heldPeriods[len(heldPeriods)-1].startTime // Until then, the permissions of another directory applied.
	}
	for _, permissions := range history.GetPermissions() {
		if !s.hasAccess(s.parent.Path, permissions.GetInode(), getDirectoryAccess(s.name)) {
			s.denied = append(s.denied, period{startTime, permissions.GetEndTime()})
		}
		startTime = permissions.GetEndTime()
	}
	for _, interval := range history.GetIntervals() {
		for _, held := range heldPeriods {
			overlap := period{max(held.startTime, interval.GetStartTime()), min(held.endTime, interval.GetEndTime())}
			if interval.GetInode() != nil && overlap.startTime < overlap.endTime && !s.denied.hidesState(overlap.endTime) {
				child := s.getChild(interval.GetName())
				child.historyStartTime = history.GetStartTime()
				child.holders = append(child.holders, holder{overlap, interval.GetInode(), directory, interval})
			}
		}
	}
}
