package meta

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// eventResolver gives events the paths that they had at the watcher's position. The first storage error is kept in err.
type eventResolver struct {
	view           *namespace.View
	names          *pendingNames
	subtree        string            // Of the watcher's certificate, or empty.
	directoryPaths map[uint64]string // See invalidatePaths.
	err            error
}

// invalidatePaths precedes the events of record. A directory changes its name also when it is removed or restored.
func (r *eventResolver) invalidatePaths(record *pb.Record) {
	isCached := func(change *linkChange) bool {
		_, exists := r.directoryPaths[change.inode]
		return exists
	}
	if slices.ContainsFunc(listLinkChanges(record), isCached) {
		r.directoryPaths = map[uint64]string{uint64(core.RootInode): "/"}
	}
}

// resolveAccessChanges returns an event for each existing directory whose owner, group, mode or ACL record sets.
func (r *eventResolver) resolveAccessChanges(record *pb.Record) (events []*pb.WatchEvent) {
	var createdID uint64
	for _, effect := range record.GetEffects() {
		if effect.GetCreate() != nil {
			createdID = effect.GetInode()
		}
		if !changesAccess(effect.GetSetAttributes()) || effect.GetInode() == createdID {
			continue
		}
		inode, err := r.view.GetInode(core.InodeID(effect.GetInode()), false)
		if !core.IsNotFound(err) {
			r.err = cmp.Or(r.err, err)
		}
		if !core.IsDirectory(inode) {
			continue
		}
		for _, link := range r.listLinks(inode.GetId()) {
			if linkPath := r.resolveLink(link, record.GetTime()); r.subtree == "" || core.IsWithin(string(linkPath), r.subtree) {
				events = append(events, &pb.WatchEvent{
					Type: pb.WatchEventType_WATCH_EVENT_TYPE_ACCESS_CHANGED, Path: linkPath, Inode: inode.GetId(), FileType: inode.GetType(),
					Origin: record.GetOrigin(), Time: record.GetTime(),
				})
			}
		}
	}
	return events
}

func changesAccess(change *pb.AttributeChange) bool {
	isACL := func(name []byte) bool { return string(name) == core.AccessACLName }
	return change != nil && (change.Mode != nil || change.Uid != nil || change.Gid != nil || slices.ContainsFunc(change.GetRemoveXattrs(), isACL) ||
		slices.ContainsFunc(change.GetSetXattrs(), func(xattr *pb.Xattr) bool { return isACL(xattr.GetName()) }))
}

// resolveEvents reports a new version under every name of its file.
func (r *eventResolver) resolveEvents(record *pb.Record) (events []*pb.WatchEvent) {
	for _, event := range record.GetEvents() {
		links := []*pb.Link{event.GetLink()}
		if event.GetType() == pb.WatchEventType_WATCH_EVENT_TYPE_SAVED && slices.Contains(listOverwrittenInodes(record), event.GetInode()) {
			links = append(links, slices.DeleteFunc(r.listLinks(event.GetInode()), func(link *pb.Link) bool { return proto.Equal(link, event.GetLink()) })...)
		}
		for _, link := range links {
			events = append(events, &pb.WatchEvent{
				Type: event.GetType(), Path: r.resolveLink(link, record.GetTime()), PreviousPath: r.resolveLink(event.GetPreviousLink(), record.GetTime()),
				Directory: link.GetParent(), PreviousDirectory: event.GetPreviousLink().GetParent(),
				Inode: event.GetInode(), FileType: event.GetFileType(), VersionNumber: event.GetVersionNumber(), Size: event.GetSize(),
				Origin: record.GetOrigin(), Time: record.GetTime(), Author: record.GetAuthor(),
			})
		}
	}
	return events
}

func (r *eventResolver) listLinks(inode uint64) []*pb.Link {
	links, err := r.names.listLinks(r.view, inode)
	r.err = cmp.Or(r.err, err)
	return links
}

// wasOutsideSubtree reports whether the directory of link has entered the subtree since commitTime.
// The watcher's position does not tell, because the client chooses its cursor.
func (r *eventResolver) wasOutsideSubtree(link *pb.Link, commitTime int64) bool {
	directoryPath, err := r.view.EstimatePastPath(core.InodeID(link.GetParent()), commitTime)
	if core.IsNotFound(err) {
		return false
	}
	r.err = cmp.Or(r.err, err)
	return !core.IsWithin(path.Join(directoryPath, string(link.GetName())), r.subtree)
}

// getPath returns the empty string if a directory above link had no name.
func (r *eventResolver) getPath(link *pb.Link) string {
	directory := link.GetParent()
	if _, isCached := r.directoryPaths[directory]; !isCached {
		r.directoryPaths[directory] = "" // This ends a cycle, which a cursor that is not causally closed can produce.
		for _, directoryLink := range r.listLinks(directory) {
			r.directoryPaths[directory] = r.getPath(directoryLink)
		}
	}
	if r.directoryPaths[directory] == "" {
		return ""
	}
	return path.Join(r.directoryPaths[directory], string(link.GetName()))
}

// resolveLink returns nothing if link is nil or was outside the subtree at commitTime.
func (r *eventResolver) resolveLink(link *pb.Link, commitTime int64) []byte {
	if link == nil {
		return nil
	}
	linkPath := r.getPath(link)
	if core.IsWithin(linkPath, r.subtree) && r.wasOutsideSubtree(link, commitTime) {
		return nil
	}
	return []byte(linkPath)
}

func isDirectoryRename(event *pb.WatchEvent) bool {
	return event.GetType() == pb.WatchEventType_WATCH_EVENT_TYPE_RENAMED && event.GetFileType() == pb.FileType_FILE_TYPE_DIRECTORY
}

// newChildEvent returns the event that the rename of a directory implies for one of its entries.
func newChildEvent(parent *pb.WatchEvent, entry *pb.DirectoryEntry) *pb.WatchEvent {
	inode, name := entry.GetInode(), string(entry.GetName())
	return &pb.WatchEvent{
		Type: parent.GetType(), Origin: parent.GetOrigin(), Time: parent.GetTime(),
		Path:         []byte(path.Join(string(parent.GetPath()), name)),
		PreviousPath: []byte(path.Join(string(parent.GetPreviousPath()), name)),
		Directory:    parent.GetInode(), PreviousDirectory: parent.GetInode(),
		Inode: inode.GetId(), FileType: inode.GetType(),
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

// matchesName reports whether the expansion of a directory's rename can select a file with this name.
func (f watchFilter) matchesName(name []byte) bool {
	return string(name) == path.Base(f.root) ||
		slices.ContainsFunc(f.patterns, func(pattern string) bool { return doublestar.MatchUnvalidated(path.Base(pattern), string(name)) })
}

// needsDescendants reports whether the move of a directory to or from directoryPath
// can change selected paths that the directory's own event does not stand for.
func (f watchFilter) needsDescendants(directoryPath string) bool {
	if core.IsWithin(directoryPath, f.root) {
		return f.patterns != nil
	}
	return core.IsWithin(f.root, directoryPath)
}

// filterEvent reports whether the watcher gets event. It rewrites a rename from outside
// root as a save, and a rename to a path that is not selected as a removal.
func (f watchFilter) filterEvent(event *pb.WatchEvent) bool {
	switch eventPath := string(event.GetPath()); {
	case event.GetType() == pb.WatchEventType_WATCH_EVENT_TYPE_ACCESS_CHANGED:
		return eventPath != "" && (core.IsWithin(eventPath, f.root) || core.IsWithin(f.root, eventPath))
	case f.matchesPath(eventPath):
		if event.GetType() == pb.WatchEventType_WATCH_EVENT_TYPE_RENAMED && !core.IsWithin(string(event.GetPreviousPath()), f.root) {
			convertToSave(event)
		}
		return true
	case f.matchesPath(string(event.GetPreviousPath())):
		convertToRemoval(event)
		return true
	default:
		return false
	}
}

func convertToSave(rename *pb.WatchEvent) {
	rename.Type, rename.PreviousPath = pb.WatchEventType_WATCH_EVENT_TYPE_SAVED, nil
}

func convertToRemoval(rename *pb.WatchEvent) {
	rename.Type, rename.Path, rename.PreviousPath = pb.WatchEventType_WATCH_EVENT_TYPE_REMOVED, rename.GetPreviousPath(), nil
	rename.Directory = rename.GetPreviousDirectory()
}

// isExchange reports whether the events of a record have two renames.
func isExchange(events []*pb.WatchEvent) bool {
	isRename := func(event *pb.WatchEvent) bool { return event.GetType() == pb.WatchEventType_WATCH_EVENT_TYPE_RENAMED }
	index := slices.IndexFunc(events, isRename)
	return index >= 0 && slices.ContainsFunc(events[index+1:], isRename)
}
