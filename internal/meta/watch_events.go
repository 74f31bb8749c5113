package meta

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// eventResolver gives events the paths that their directories have in view, so
// that a watcher can open them. The first storage error is kept in err.
type eventResolver struct {
	view           *namespace.View
	subtree        string // Of the watcher's certificate, or empty.
	directoryPaths map[uint64]string
	err            error
}

func (r *eventResolver) resolveEvents(record *pb.Record) []*pb.WatchEvent {
	events := make([]*pb.WatchEvent, len(record.GetEvents()))
	for index, event := range record.GetEvents() {
		events[index] = &pb.WatchEvent{
			Type: event.GetType(), Path: r.resolveLink(event.GetLink(), record.GetTime()), PreviousPath: r.resolveLink(event.GetPreviousLink(), record.GetTime()),
			Inode: event.GetInode(), FileType: event.GetFileType(), VersionNumber: event.GetVersionNumber(), Size: event.GetSize(),
			Origin: record.GetOrigin(), Time: record.GetTime(),
		}
	}
	return events
}

// wasOutsideSubtree reports whether the directory of link has entered the subtree since commitTime.
func (r *eventResolver) wasOutsideSubtree(link *pb.Link, commitTime int64) bool {
	directoryPath, err := r.view.EstimatePastPath(core.InodeID(link.GetParent()), commitTime)
	r.err = cmp.Or(r.err, err)
	return !core.IsWithin(path.Join(directoryPath, string(link.GetName())), r.subtree)
}

// resolveLink returns nil if link is nil, was outside the subtree at commitTime, or its directory is deleted and has expired.
func (r *eventResolver) resolveLink(link *pb.Link, commitTime int64) []byte {
	if link == nil {
		return nil
	}
	directoryPath, isCached := r.directoryPaths[link.GetParent()]
	if !isCached {
		paths, err := r.view.GetPaths(core.InodeID(link.GetParent()))
		if !core.IsNotFound(err) {
			r.err = cmp.Or(r.err, err)
		}
		directoryPath = cmp.Or(paths...)
		r.directoryPaths[link.GetParent()] = directoryPath
	}
	linkPath := path.Join(directoryPath, string(link.GetName()))
	if directoryPath == "" || (r.subtree != "" && core.IsWithin(linkPath, r.subtree) && r.wasOutsideSubtree(link, commitTime)) {
		return nil
	}
	return []byte(linkPath)
}

// newChildEvent returns the event that the rename of a directory implies for one of its entries.
func newChildEvent(parent *pb.WatchEvent, entry *pb.DirectoryEntry) *pb.WatchEvent {
	inode, name := entry.GetInode(), string(entry.GetName())
	return &pb.WatchEvent{
		Type: parent.GetType(), Origin: parent.GetOrigin(), Time: parent.GetTime(),
		Path:         []byte(path.Join(string(parent.GetPath()), name)),
		PreviousPath: []byte(path.Join(string(parent.GetPreviousPath()), name)),
		Inode:        inode.GetId(), FileType: inode.GetType(),
		VersionNumber: inode.GetVersion().GetNumber(), Size: inode.GetVersion().GetSize(),
	}
}

// watchFilter selects the paths at or below root that match one of patterns, if there are any.
type watchFilter struct {
	root     string
	patterns []string
}

func (f watchFilter) matchesPath(absolutePath string) bool {
	if !core.IsWithin(absolutePath, f.root) {
		return false
	}
	relativePath := strings.TrimPrefix(absolutePath[len(f.root):], "/")
	return f.patterns == nil || slices.ContainsFunc(f.patterns, func(pattern string) bool { return doublestar.MatchUnvalidated(pattern, relativePath) })
}

// needsDescendants reports whether the arrival of a directory at directoryPath
// can bring selected paths that the directory's own event does not stand for.
func (f watchFilter) needsDescendants(directoryPath string) bool {
	if core.IsWithin(directoryPath, f.root) {
		return f.patterns != nil
	}
	return core.IsWithin(f.root, directoryPath)
}

// filterEvent reports whether the watcher gets event. It rewrites a rename from outside
// root as a save, and a rename to a path that is not selected as a removal.
func (f watchFilter) filterEvent(event *pb.WatchEvent) bool {
	switch {
	case f.matchesPath(string(event.GetPath())):
		if event.GetType() == pb.WatchEventType_WATCH_EVENT_TYPE_RENAMED && !core.IsWithin(string(event.GetPreviousPath()), f.root) {
			event.Type, event.PreviousPath = pb.WatchEventType_WATCH_EVENT_TYPE_SAVED, nil
		}
		return true
	case f.matchesPath(string(event.GetPreviousPath())):
		event.Type, event.Path, event.PreviousPath = pb.WatchEventType_WATCH_EVENT_TYPE_REMOVED, event.GetPreviousPath(), nil
		return true
	default:
		return false
	}
}
