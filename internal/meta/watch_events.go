package meta

import (
	"cmp"
	"path"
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
	directoryPaths map[uint64]string
	err            error
}

func (r *eventResolver) resolveEvents(record *pb.Record) []*pb.WatchEvent {
	events := make([]*pb.WatchEvent, len(record.GetEvents()))
	for index, event := range record.GetEvents() {
		events[index] = &pb.WatchEvent{
			Type: event.GetType(), Path: r.resolveLink(event.GetLink()), PreviousPath: r.resolveLink(event.GetPreviousLink()),
			Inode: event.GetInode(), FileType: event.GetFileType(), VersionNumber: event.GetVersionNumber(), Size: event.GetSize(),
			Origin: record.GetOrigin(), Time: record.GetTime(),
		}
	}
	return events
}

// resolveLink returns nil if link is nil, or its directory is deleted and has expired.
func (r *eventResolver) resolveLink(link *pb.Link) []byte {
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
	if directoryPath == "" {
		return nil
	}
	return []byte(path.Join(directoryPath, string(link.GetName())))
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

// watchFilter selects the paths at or below root that match pattern, if there is one.
type watchFilter struct {
	root, pattern string
}

func (f watchFilter) matchesPath(absolutePath string) bool {
	if !core.IsWithin(absolutePath, f.root) {
		return false
	}
	return f.pattern == "" || doublestar.MatchUnvalidated(f.pattern, strings.TrimPrefix(absolutePath[len(f.root):], "/"))
}

// needsDescendants reports whether the arrival of a directory at directoryPath
// can bring selected paths that the directory's own event does not stand for.
func (f watchFilter) needsDescendants(directoryPath string) bool {
	if core.IsWithin(directoryPath, f.root) {
		return f.pattern != ""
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
