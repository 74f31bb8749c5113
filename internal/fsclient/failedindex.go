package fsclient

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// failedSaveIndex lists failed saves in the order of their closes. An outage can leave hundreds of thousands, and each
// save, unlink and failed lookup asks for those of its file. The zero value is ready for concurrent use.
type failedSaveIndex struct {
	mutex          sync.Mutex // No disk access holds it.
	saves          []*failedSave
	savesByID      map[string]*failedSave
	savesByLink    failedSaveGroups[Link]
	savesByInode   failedSaveGroups[core.InodeID]
	abandonedCount int
}

// failedSaveGroups has no empty group. The zero key means that the value is unknown, and has no group.
type failedSaveGroups[Key comparable] map[Key][]*failedSave

func (g failedSaveGroups[Key]) insertSave(key Key, failed *failedSave) {
	if key != *new(Key) {
		g[key] = insertInOrder(g[key], failed)
	}
}

func (g failedSaveGroups[Key]) deleteSave(key Key, failed *failedSave) {
	if g[key] = deleteInOrder(g[key], failed); len(g[key]) == 0 {
		delete(g, key)
	}
}

// compareCloseOrder depends on no field that changes.
func compareCloseOrder(a, b *failedSave) int {
	first, second := a.state.Load(), b.state.Load()
	return cmp.Or(cmp.Compare(first.GetSequence(), second.GetSequence()), cmp.Compare(first.GetTime(), second.GetTime()), cmp.Compare(a.id, b.id))
}

func insertInOrder(saves []*failedSave, failed *failedSave) []*failedSave {
	index, _ := slices.BinarySearchFunc(saves, failed, compareCloseOrder)
	return slices.Insert(saves, index, failed)
}

func deleteInOrder(saves []*failedSave, failed *failedSave) []*failedSave {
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

func (x *failedSaveIndex) insertSave(failed *failedSave) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.savesByID == nil {
		x.savesByID, x.savesByLink, x.savesByInode = map[string]*failedSave{}, failedSaveGroups[Link]{}, failedSaveGroups[core.InodeID]{}
	}
	state := failed.state.Load()
	x.saves, x.savesByID[failed.id], failed.indexedInode = insertInOrder(x.saves, failed), failed, getTargetInode(state)
	x.savesByLink.insertSave(decodeLink(state.GetLink()), failed)
	x.savesByInode.insertSave(failed.indexedInode, failed)
	if state.GetIsAbandoned() {
		x.abandonedCount++
	}
}

// deleteSave requires that failed is listed.
func (x *failedSaveIndex) deleteSave(failed *failedSave) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	state := failed.state.Load()
	x.saves = deleteInOrder(x.saves, failed)
	delete(x.savesByID, failed.id)
	x.savesByLink.deleteSave(decodeLink(state.GetLink()), failed)
	x.savesByInode.deleteSave(failed.indexedInode, failed)
	if state.GetIsAbandoned() {
		x.abandonedCount--
	}
}

// replaceState requires that failed is listed, and that state has its link and its order.
func (x *failedSaveIndex) replaceState(failed *failedSave, state *pb.PendingSave) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	failed.state.Store(state)
	if inode := getTargetInode(state); inode != failed.indexedInode {
		x.savesByInode.deleteSave(failed.indexedInode, failed)
		x.savesByInode.insertSave(inode, failed)
		failed.indexedInode = inode
	}
}

func selectSaves(saves []*failedSave, isSelected func(*pb.PendingSave) bool) (selected []*failedSave) {
	for _, failed := range saves {
		if isSelected(failed.state.Load()) {
			selected = append(selected, failed)
		}
	}
	return selected
}

// listSaves visits every save.
func (x *failedSaveIndex) listSaves(isSelected func(*pb.PendingSave) bool) []*failedSave {
	x.mutex.Lock()
	saves := slices.Clone(x.saves)
	x.mutex.Unlock()
	return selectSaves(saves, isSelected)
}

func (x *failedSaveIndex) listSavesOfLink(link Link, isSelected func(*pb.PendingSave) bool) []*failedSave {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return selectSaves(x.savesByLink[link], isSelected)
}

// listSavesOfFile returns the saves with the name or the inode of state, except those of killed writers.
func (x *failedSaveIndex) listSavesOfFile(state *pb.PendingSave) []*failedSave {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	saves := slices.Concat(x.savesByLink[decodeLink(state.GetLink())], x.savesByInode[getTargetInode(state)])
	slices.SortFunc(saves, compareCloseOrder)
	return selectSaves(slices.Compact(saves), func(other *pb.PendingSave) bool {
		return !other.GetIsAbandoned() && pendingsave.IsSameFile(state, other)
	})
}

func (x *failedSaveIndex) getSave(id string) (*failedSave, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if failed := x.savesByID[id]; failed != nil {
		return failed, nil
	}
	return nil, core.Errorf(core.KindNotFound, "no failed save has the ID %q", id)
}

// findSave returns the first selected save, or nil.
func (x *failedSaveIndex) findSave(isSelected func(*failedSave) bool) *failedSave {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if index := slices.IndexFunc(x.saves, isSelected); index >= 0 {
		return x.saves[index]
	}
	return nil
}

// findOldestSave ignores the bytes of killed writers, which no later save depends on.
func (x *failedSaveIndex) findOldestSave() *failedSave {
	return x.findSave(func(failed *failedSave) bool { return !failed.state.Load().GetIsAbandoned() })
}

// findLatestSave returns the latest save, or nil, and the number of saves. Both ignore killed writers.
func (x *failedSaveIndex) findLatestSave() (latest *failedSave, saveCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, failed := range slices.Backward(x.saves) {
		if !failed.state.Load().GetIsAbandoned() {
			return failed, len(x.saves) - x.abandonedCount
		}
	}
	return nil, 0
}
