package namespace

import (
	"cmp"
	"path"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxPathTraceStepCount bounds the ancestors and renames that are followed to find one earlier path.
const maxPathTraceStepCount = 1 << 14

// pathTracer follows names back through renames, to their paths at pastTime.
type pathTracer struct {
	*View
	pastTime  int64
	stepCount int
}

// GetPastPaths returns the paths that the names of an inode had at pastTime. It omits a name that did not
// exist then, or whose history has expired. A rename at cluster version 2 is taken not to have happened.
func (v *View) GetPastPaths(id core.InodeID, pastTime int64) ([]string, error) {
	return readFromInode(v, id, (&pathTracer{View: v, pastTime: pastTime}).tracePaths)
}

// GetVersionPaths returns the paths that a file had when one of its versions was last current.
func (v *View) GetVersionPaths(id core.InodeID, number uint64) ([]string, error) {
	return readFromInode(v, id, func(node *inode) []string {
		if stored := v.findRetainedVersion(node, number); stored != nil {
			return (&pathTracer{View: v, pastTime: stored.SupersedeTime - 1}).tracePaths(node)
		}
		return v.listPaths(node)
	})
}

func (t *pathTracer) tracePaths(node *inode) (paths []string) {
	switch {
	case node == nil:
	case node.id == rootInode:
		return []string{"/"}
	case node.isLinked():
		for _, link := range t.listLinks(node, core.MaxLinkCount) {
			paths = append(paths, t.traceEntry(node, link, t.readBytes(makeEntryKey(link)))...)
		}
	default:
		if removal := t.findRemoval(node.Parent, node.Deletion.Time, node); removal != nil {
			return t.traceEntry(node, &pb.Link{Parent: node.Parent, Name: removal.Name}, removal.Entry)
		} else if node.Deletion.Time <= t.readHistoryStartTime() {
			return t.listPaths(node)
		}
	}
	return paths
}

// traceEntry returns at most one path, for the present or former entry link of node, whose value is given.
func (t *pathTracer) traceEntry(node *inode, link *pb.Link, value []byte) []string {
	t.stepCount++
	if t.stepCount > maxPathTraceStepCount {
		return nil
	}
	if origin := t.decodeLinkOrigin(value); origin.Time > t.pastTime {
		parent, removalTime := cmp.Or(origin.PreviousParent, link.Parent), origin.Time-origin.UnlinkedDuration
		if removal := t.findRemoval(parent, removalTime, node); removal != nil {
			return t.traceEntry(node, &pb.Link{Parent: parent, Name: removal.Name}, removal.Entry)
		}
		if wasDeletedAtVersion2 := parent == link.Parent && removalTime <= t.readHistoryStartTime(); !wasDeletedAtVersion2 {
			return nil
		}
	}
	paths := t.tracePaths(t.findInode(link.Parent))
	for index := range paths {
		paths[index] = path.Join(paths[index], string(link.Name))
	}
	return paths
}

// findRemoval returns the first removal of a name of node from the directory parent at removalTime, or nil.
func (v *View) findRemoval(parent uint64, removalTime int64, node *inode) *pb.StoredRemoval {
	for _, keys := range []table{tableHistory, tableDeparture} {
		for _, value := range v.scanPrefix(keys.makeKey(parent, uint64(removalTime))) {
			if removal := decodeMessage[pb.StoredHistoryEntry](v, value).GetRemoval(); removal != nil && getTrailingNumber(removal.Entry) == node.id {
				return removal
			}
		}
	}
	return nil
}
