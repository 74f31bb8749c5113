package fsclient

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A draft is a File that is open for writing. Lookups on the same client show it.

// draftState is an immutable snapshot of a File, which lookups read without
// waiting for a commit in progress.
type draftState struct {
	entry   *Entry
	isNamed bool // Other clients can see the file.
	isDirty bool
	// isRewritten means that an uncommitted change is not an append.
	isRewritten bool
	canMerge    bool
	// replacesContent is false for a create without O_TRUNC or writes, which yields to an existing file.
	replacesContent bool
	// contentVersionID is the committed version that has the content of a clean draft, if any does.
	contentVersionID uint64

	committedChangeTime int64
	pendingAttributes   *pb.AttributeChange
	failedSave          *failedsave.Save // The one that has all uncommitted changes, or nil.
}

// draftTable indexes a client's drafts. Lock order: File.mutex, then mutex.
type draftTable struct {
	lastDraftID       atomic.Uint64
	lastGrantSequence atomic.Uint64
	commits           recentCommits

	mutex   sync.Mutex
	byInode multimap[core.InodeID]
	// unnamed has the drafts whose names are uncommitted, by parent and name.
	unnamed map[core.InodeID]multimap[string]
}

// multimap holds files in the order of their draft IDs. Its slices are immutable.
type multimap[Key comparable] map[Key][]*File

func (m multimap[Key]) add(key Key, file *File) {
	m[key] = sortFiles(append(slices.Clone(m[key]), file))
}

func (m multimap[Key]) remove(key Key, file *File) {
	m[key] = slices.DeleteFunc(slices.Clone(m[key]), func(other *File) bool { return other == file })
	if len(m[key]) == 0 {
		delete(m, key)
	}
}

// sortFiles puts files in the order in which their mutexes are locked, without duplicates.
func sortFiles(files []*File) []*File {
	slices.SortFunc(files, func(a, b *File) int { return cmp.Compare(a.draftID, b.draftID) })
	return slices.Compact(files)
}

// draftKey is the position of a draft in the table. The zero value is outside it.
type draftKey struct {
	inode       core.InodeID
	unnamedLink Link
}

func (t *draftTable) moveDraft(file *File, from, to draftKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byInode == nil {
		t.byInode, t.unnamed = multimap[core.InodeID]{}, map[core.InodeID]multimap[string]{}
	}
	t.byInode.remove(from.inode, file)
	if names := t.unnamed[from.unnamedLink.Parent]; names != nil {
		names.remove(from.unnamedLink.Name, file)
		if len(names) == 0 {
			delete(t.unnamed, from.unnamedLink.Parent)
		}
	}
	if to.inode != 0 {
		t.byInode.add(to.inode, file)
	}
	if parent := to.unnamedLink.Parent; parent != 0 {
		if t.unnamed[parent] == nil {
			t.unnamed[parent] = multimap[string]{}
		}
		t.unnamed[parent].add(to.unnamedLink.Name, file)
	}
}

func (t *draftTable) isEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.byInode) == 0
}

func (t *draftTable) listAll() []*File {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Concat(slices.Collect(maps.Values(t.byInode))...)
}

func (t *draftTable) findByInode(id core.InodeID) []*File {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byInode[id]
}

func (t *draftTable) findUnnamed(link Link) []*File {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.unnamed[link.Parent][link.Name]
}

func (t *draftTable) listUnnamed(directory core.InodeID) multimap[string] {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.unnamed[directory])
}

// hidesEntry reports whether lookups show f, in state, instead of committed, which may be nil.
func (f *File) hidesEntry(state *draftState, committed *Entry) bool {
	if isRetriedOrDiscarded := state.failedSave != nil && state.failedSave.IsRemoved(); f.truncation.isTruncated() || committed != nil && isRetriedOrDiscarded {
		return false
	}
	return committed == nil || state.isDirty && (state.isNamed || state.replacesContent) && !f.isBehind(state, committed)
}

// overlayDrafts returns what this client shows for a file, given its drafts and
// what other clients see. The result is nil if there is neither.
func overlayDrafts(drafts []*File, committed *Entry) *Entry {
	result := committed
	var grantSequence uint64
	for _, file := range slices.Backward(drafts) {
		state := file.state.Load()
		if committed != nil {
			file.observeAttributes(committed.Inode)
		}
		if file.hidesEntry(state, committed) {
			overlay := *file.getEntry(state)
			overlay.Committed = committed
			if committed != nil && committed.Link.Parent != 0 {
				overlay.Link = committed.Link
			}
			return &overlay
		}
		// A lock holder's other opens must share its draft, or its next save would undo theirs.
		isPreferred := result == committed || file.grantSequence.Load() > grantSequence
		if committed != nil && isPreferred && state.failedSave == nil && state.isNamed && state.contentVersionID == committed.Inode.GetVersion().GetId() {
			overlay := *committed
			overlay.DraftID, overlay.Committed = file.draftID, committed
			result, grantSequence = &overlay, file.grantSequence.Load()
		}
	}
	return result
}
