// A watch filters by a path without symbolic links. When a link changes what the caller's path names, no event can
// stand for the difference, so the watch ends as if its cursor had expired, and the caller scans the tree again.

package meta

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

func newRedirectionError(symlinkPath string) error {
	return core.Errorf(core.KindCursorExpired, "the symbolic link %s in the watched path has changed", symlinkPath)
}

// verifySymlinks fails if a symbolic link has lost its path since the caller followed it.
func (w *watcher) verifySymlinks(view *namespace.View) error {
	for _, symlink := range w.symlinks {
		paths, err := view.GetPaths(core.InodeID(symlink.GetInode()))
		if err != nil && !core.IsNotFound(err) {
			return err
		}
		if !slices.Contains(paths, string(symlink.GetPath())) {
			return newRedirectionError(string(symlink.GetPath()))
		}
	}
	return nil
}

// checkRedirection fails if one of events changes a symbolic link that the caller followed, or puts one into the resolved path.
func (w *watcher) checkRedirection(events []*pb.WatchEvent) error {
	for _, event := range events {
		eventPath, previousPath := string(event.GetPath()), string(event.GetPreviousPath())
		if event.GetFileType() == pb.FileType_FILE_TYPE_SYMLINK && core.IsWithin(w.filter.root, eventPath) {
			return newRedirectionError(eventPath)
		}
		for _, symlink := range w.symlinks {
			symlinkPath := string(symlink.GetPath())
			isAffected := core.IsWithin(symlinkPath, eventPath) || core.IsWithin(symlinkPath, previousPath)
			if isAffected && event.GetType() != pb.WatchEventType_WATCH_EVENT_TYPE_ACCESS_CHANGED {
				return newRedirectionError(symlinkPath)
			}
		}
	}
	return nil
}
