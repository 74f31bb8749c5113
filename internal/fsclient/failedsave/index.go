package failedsave

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// saveIndex lists failed saves in the order of their closes. An outage can leave hundreds of thousands, and each
// save, unlink and failed lookup asks for those of its file. The zero value is ready for concurrent use.
type saveIndex struct {
	mutex          sync.Mutex // No disk access holds it.
	saves          []*Save
	savesByID      map[string]*Save
	savesByLink    saveGroups[core.Link]
	savesByInode   saveGroups[core.InodeID]
	abandonedCount int
}

// saveGroups has no empty group. The zero key means that the value is unknown, and has no group.
type saveGroups[Key comparable] map[Key][]*Save

func (g saveGroups[Key]) insertSave(key Key, failed *Save) {
	if key != *new(Key) {
		g[key] = insertInOrder(g[key], failed)
	}
}

func (g saveGroups[Key]) deleteSave(key Key, failed *Save) {
	if g[key] = deleteInOrder(g[key], failed); len(g[key]) == 0 {
		delete(g, key)
	}
}

// compareCloseOrder depends on no field that changes.
func compareCloseOrder(a, b *Save) int {
	first, second := a.state.Load(), b.state.Load()
	return cmp.Or(cmp.Compare(first.GetSequence(), second.GetSequence()), cmp.Compare(first.GetTime(), second.GetTime()), cmp.Compare(a.id, b.id))
}

func insertInOrder(saves []*Save, failed *Save) []*Save {
	index, _ := slices.BinarySearchFunc(saves, failed, compareCloseOrder)
	return slices.Insert(saves, index, failed)
}

func deleteInOrder(saves []*Save, failed *Save) []*Save {
	switch index, exists := slices.BinarySearchFunc(saves, failed, compareCloseOrder); {
	case !exists:
		return saves
	case index == 0: // Retries remove the oldest.
		saves[0] = nil
		return saves[1:]
	default:
		return slices.Delete(saves, index, index+1)
	}
}

func getTargetInode(state *pb.PendingSave) core.InodeID {
	return core.InodeID(state.GetCommit().GetInode())
}

func (x *saveIndex) insertSave(failed *Save) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.savesByID == nil {
		x.savesByID, x.savesByLink, x.savesByInode = map[string]*Save{}, saveGroups[core.Link]{}, saveGroups[core.InodeID]{}
	}
	state := failed.state.Load()
	x.saves, x.savesByID[failed.id], failed.indexedInode = insertInOrder(x.saves, failed), failed, getTargetInode(state)
	x.savesByLink.insertSave(core.DecodeLink(state.GetLink()), failed)
	x.savesByInode.insertSave(failed.indexedInode, failed)
	if state.GetIsAbandoned() {
		x.abandonedCount++
	}
}

// deleteSave requires that failed is listed.
func (x *saveIndex) deleteSave(failed *Save) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	state := failed.state.Load()
	x.saves = deleteInOrder(x.saves, failed)
	delete(x.savesByID, failed.id)
	x.savesByLink.deleteSave(core.DecodeLink(state.GetLink()), failed)
	x.savesByInode.deleteSave(failed.indexedInode, failed)
	if state.GetIsAbandoned() {
		x.abandonedCount--
	}
}

// replaceState requires that failed is listed, and that state has its link and its order.
func (x *saveIndex) replaceState(failed *Save, state *pb.PendingSave) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	failed.state.Store(state)
	if inode := getTargetInode(state); inode != failed.indexedInode {
		x.savesByInode.deleteSave(failed.indexedInode, failed)
		x.savesByInode.insertSave(inode, failed)
		failed.indexedInode = inode
	}
}

func selectSaves(saves []*Save, isSelected func(*pb.PendingSave) bool) (selected []*Save) {
	for _, failed := range saves {
		if isSelected(failed.state.Load()) {
			selected = append(selected, failed)
		}
	}
	return selected
}

// ListSaves returns the selected saves. It visits every save.
func (x *saveIndex) ListSaves(isSelected func(*pb.PendingSave) bool) []*Save {
	x.mutex.Lock()
	saves := slices.Clone(x.saves)
	x.mutex.Unlock()
	return selectSaves(saves, isSelected)
}

func (x *saveIndex) listSavesOfLink(link core.Link, isSelected func(*pb.PendingSave) bool) []*Save {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return selectSaves(x.savesByLink[link], isSelected)
}

// ListSavesOfFile returns the saves with the name or the inode of state, except those of killed writers.
func (x *saveIndex) ListSavesOfFile(state *pb.PendingSave) []*Save {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	saves := slices.Concat(x.savesByLink[core.DecodeLink(state.GetLink())], x.savesByInode[getTargetInode(state)])
	slices.SortFunc(saves, compareCloseOrder)
	return selectSaves(slices.Compact(saves), func(other *pb.PendingSave) bool {
		return !other.GetIsAbandoned() && pendingsave.IsSameFile(state, other)
	})
}

func (x *saveIndex) getSave(id string) (*Save, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if failed := x.savesByID[id]; failed != nil {
		return failed, nil
	}
	return nil, core.Errorf(core.KindNotFound, "no failed save has the ID %q", id)
}

// findSave returns the first selected save, or nil.
func (x *saveIndex) findSave(isSelected func(*Save) bool) *Save {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if index := slices.IndexFunc(x.saves, isSelected); index >= 0 {
		return x.saves[index]
	}
	return nil
}

// FindOldestSave ignores the bytes of killed writers, which no later save depends on.
func (x *saveIndex) FindOldestSave() *Save {
	return x.findSave(func(failed *Save) bool { return !failed.state.Load().GetIsAbandoned() })
}

// findLatestSave returns the latest save, or nil, and the number of saves. Both ignore killed writers.
func (x *saveIndex) findLatestSave() (latest *Save, saveCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, failed := range slices.Backward(x.saves) {
		if !failed.state.Load().GetIsAbandoned() {
			return failed, len(x.saves) - x.abandonedCount
		}
	}
	return nil, 0
}
