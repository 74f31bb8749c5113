package failedsave

import "sync"

// AppendList has every failed append of one open file. A later commit can succeed without
// them, but the descriptors that were open at the time must not take that for their own success.
type AppendList struct {
	mutex sync.Mutex
	saves []*Save
}

// AddSave records an append that has failed.
func (l *AppendList) AddSave(failed *Save) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.saves = append(l.saves, failed)
}

// CountSaves returns the startIndex of CheckSaves for a descriptor that is opened now.
func (l *AppendList) CountSaves() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return uint64(len(l.saves))
}

// CheckSaves reports whether the file lacks a failed append from startIndex on, and returns
// the startIndex of the next call. An append is reported for as long as it is kept, and once after it is discarded.
func (l *AppendList) CheckSaves(startIndex uint64) (nextIndex uint64, hasUnsavedAppend bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, failed := range l.saves {
		switch {
		case uint64(index) < startIndex, failed.result.Load() != nil, failed.isCovered.Load():
		case failed.isRemoved.Load():
			hasUnsavedAppend = true
		default:
			return uint64(index), true
		}
	}
	return uint64(len(l.saves)), hasUnsavedAppend
}
