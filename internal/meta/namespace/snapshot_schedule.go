package namespace

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ListSubdirectories returns the subdirectories among up to limit entries of directory with names above
// afterName. It also returns the afterName of the next call, which is nil at the end.
func (v *View) ListSubdirectories(directory core.InodeID, afterName []byte, limit int) (subdirectories []*pb.DirectoryEntry, next []byte, err error) {
	if node := v.findInode(uint64(directory)); node == nil || node.SubdirectoryCount == 0 {
		return nil, nil, v.err
	}
	entries, hasMore, err := v.ListEntries(directory, afterName, limit, DetailType)
	for _, entry := range entries {
		if core.IsDirectory(entry.Inode) {
			subdirectories = append(subdirectories, entry)
		}
		if hasMore {
			next = entry.Name
		}
	}
	return subdirectories, next, err
}

// NeedsScheduledSnapshot reports whether site owns directory, and that has entries but no snapshot by rule from sinceTime or later.
// An empty directory gets none, so that it can be removed once its snapshots have expired.
func (v *View) NeedsScheduledSnapshot(directory core.InodeID, site core.SiteID, rule string, sinceTime int64) (bool, error) {
	node := v.findInode(uint64(directory))
	if !node.isLinked() || v.getObject(node).Owner != site || !v.hasPrefix(tableEntry.makeKey(node.id)) {
		return false, v.err
	}
	for _, snapshot := range v.loadSnapshots(node.SnapshotIds) {
		if !snapshot.Pending && snapshot.Schedule.GetRule() == rule && snapshot.CreateTime >= sinceTime {
			return false, v.err
		}
	}
	return finishRead(v, true, nil)
}
