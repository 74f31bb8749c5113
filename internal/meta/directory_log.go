package meta

import (
	"sort"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
)

// directoryLogLength bounds the log, and so the list in one barrier response. A
// client that is further behind revalidates the directories that it uses.
const directoryLogLength = 1024

// directoryLog remembers the most recent changes that invalidate a cached directory.
// It is the same for all clients, so a replica keeps no state per client.
type directoryLog struct {
	mutex sync.RWMutex
	// changes has every change after startIndex, in order of index.
	changes    []directoryChange
	startIndex uint64
}

type directoryChange struct {
	index     uint64
	directory core.InodeID
}

func (l *directoryLog) resetToIndex(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.changes, l.startIndex = nil, index
}

func (l *directoryLog) appendChanges(index uint64, directories []core.InodeID) {
	if len(directories) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, directory := range directories {
		l.changes = append(l.changes, directoryChange{index: index, directory: directory})
	}
	if excessCount := len(l.changes) - directoryLogLength; excessCount > 0 {
		l.startIndex = l.changes[excessCount-1].index
		l.changes = l.changes[excessCount:]
	}
}

// listChanges returns the directories that changed after afterIndex, up to and
// including throughIndex. isComplete is false if the log no longer has them all.
func (l *directoryLog) listChanges(afterIndex, throughIndex uint64) (directories []uint64, isComplete bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if afterIndex < l.startIndex || afterIndex > throughIndex {
		return nil, false
	}
	first := sort.Search(len(l.changes), func(i int) bool { return l.changes[i].index > afterIndex })
	for _, change := range l.changes[first:] {
		if change.index <= throughIndex {
			directories = append(directories, uint64(change.directory))
		}
	}
	return directories, true
}
