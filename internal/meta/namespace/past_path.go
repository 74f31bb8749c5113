package namespace

import (
	"cmp"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxPathTraceStepCount bounds the ancestors and renames that are followed to find one earlier path.
const maxPathTraceStepCount = 1 << 14

// maxRemovedLinkCount bounds StoredInode.removed_links.
const maxRemovedLinkCount = 16

// addRemovedLink keeps the first removals, one of which is usually of the original name, and the latest.
func (n *inode) addRemovedLink(removed *pb.StoredRemovedLink) {
	if len(n.RemovedLinks) == maxRemovedLinkCount {
		n.RemovedLinks = slices.Delete(n.RemovedLinks, maxRemovedLinkCount/2, maxRemovedLinkCount/2+1)
	}
	n.RemovedLinks = append(n.RemovedLinks, removed)
}

// pathTracer follows names back through renames, to their paths at pastTime.
type pathTracer struct {
	*View
	pastTime  int64
	stepCount int
	// skipsGaps takes a name whose rename has expired to have been in the directory that it came from.
	skipsGaps bool
	// isSearchable, unless nil, selects the directories through which a path may lead.
	isSearchable func(directory uint64, path string) bool
}

// GetPastPaths returns the paths that the names of an inode had at pastTime. It omits a hard link that did not
// exist then, and a name whose history has expired. A rename at cluster version 2 is taken not to have happened.
func (v *View) GetPastPaths(id core.InodeID, pastTime int64) ([]string, error) {
	return readFromInode(v, id, (&pathTracer{View: v, pastTime: pastTime}).tracePaths)
}

// EstimatePastPath is GetPastPaths for a directory. It assumes that no move preceded one whose history has expired.
func (v *View) EstimatePastPath(directory core.InodeID, pastTime int64) (string, error) {
	paths, err := readFromInode(v, directory, (&pathTracer{View: v, pastTime: pastTime, skipsGaps: true}).tracePaths)
	return cmp.Or(paths...), err
}

// GetVersionPaths returns the paths that a file had when one of its versions was last current.
func (v *View) GetVersionPaths(id core.InodeID, number uint64) ([]string, error) {
	if stored := v.findRetainedVersion(&inode{id: uint64(id)}, number); stored != nil {
		return v.GetPastPaths(id, stored.SupersedeTime-1)
	}
	return v.GetPaths(id)
}

// CheckPastAccess answers query. It ignores the permissions of the directories above the path subtree.
func (v *View) CheckPastAccess(query *pb.PastAccessQuery, subtree string) error {
	user := core.DecodeCredentials(query.GetUser())
	getPastInode := func(id uint64) *pb.Inode {
		past, _, _ := v.GetPastInode(core.InodeID(id), query.GetTime(), false) // Nil grants nothing, and a storage error is sticky.
		return past
	}
	past := getPastInode(query.GetInode())
	tracer := &pathTracer{View: v, pastTime: query.GetTime(), skipsGaps: user.IsOwner(past), isSearchable: func(directory uint64, path string) bool {
		return (path != subtree && core.IsWithin(subtree, path)) || user.HasAccess(getPastInode(directory), unix.X_OK)
	}}
	paths, err := readFromInode(v, core.InodeID(query.GetInode()), tracer.tracePaths)
	if err == nil && (len(paths) == 0 || !user.HasAccess(past, query.GetAccess())) {
		return core.Errorf(core.KindPermission, "user %d could not reach inode %d at time %d", user.UID, query.GetInode(), query.GetTime())
	}
	return err
}

func (t *pathTracer) tracePaths(node *inode) (paths []string) {
	if node == nil {
		return nil
	}
	paths = t.traceLastNames(node)
	for _, removed := range node.RemovedLinks {
		if removed.Time <= t.pastTime || removed.Time == node.Deletion.GetTime() {
			continue
		}
		if removal := t.findRemoval(removed.Parent, removed.Time, node); removal != nil {
			paths = append(paths, t.traceEntry(node, &pb.Link{Parent: removed.Parent, Name: removal.Name}, removal.Entry)...)
		}
	}
	return paths
}

// traceLastNames traces the names of node or, if it is deleted, the last that it had.
func (t *pathTracer) traceLastNames(node *inode) (paths []string) {
	switch {
	case node.id == rootInode:
		return []string{"/"}
	case node.isLinked():
		for _, link := range t.listLinks(node, core.MaxLinkCount) {
			paths = append(paths, t.traceEntry(node, link, t.readBytes(makeEntryKey(link)))...)
		}
	default:
		if removal := t.findRemoval(node.Parent, node.Deletion.Time, node); removal != nil {
			return t.traceEntry(node, &pb.Link{Parent: node.Parent, Name: removal.Name}, removal.Entry)
		} else if t.skipsGaps || node.Deletion.Time <= t.readHistoryStartTime() {
			return []string{string(node.Deletion.Path)}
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
			defer func(pastTime int64) { t.pastTime = pastTime }(t.pastTime)
			t.pastTime = min(t.pastTime, removalTime-1) // While it was deleted, it did not follow its directory.
			return t.traceEntry(node, &pb.Link{Parent: parent, Name: removal.Name}, removal.Entry)
		}
		if !t.skipsGaps && (parent != link.Parent || !t.isFirstName(node, parent, removalTime)) {
			return nil
		}
		link = &pb.Link{Parent: parent, Name: link.Name}
	}
	paths := t.tracePaths(t.findInode(link.Parent))
	if len(paths) > 0 && t.isSearchable != nil && !t.isSearchable(link.Parent, paths[0]) {
		return nil
	}
	for index := range paths {
		paths[index] = path.Join(paths[index], string(link.Name))
	}
	return paths
}

// isFirstName reports whether history has no name of node before the one that it got in parent at linkTime.
// A change to an inode can precede its creation, by the clocks of two sites.
func (v *View) isFirstName(node *inode, parent uint64, linkTime int64) bool {
	directory := v.findInode(parent)
	return linkTime <= v.readHistoryStartTime() || (!node.HardLinked && directory != nil && directory.History.GetExpiredRemovalTime() < linkTime)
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
