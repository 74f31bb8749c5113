package fsclient

import "sync"

// failedAppendList has every failed append of one File. A later commit can succeed without
// them, but the descriptors that were open at the time must not take that for their own success.
type failedAppendList struct {
	mutex sync.Mutex
	saves []*failedSave
}

func (l *failedAppendList) addSave(failed *failedSave) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.saves = append(l.saves, failed)
}

// GetFailedAppendCount returns the startIndex of CheckFailedAppends for a descriptor that is opened now.
func (f *File) GetFailedAppendCount() uint64 {
	f.failedAppends.mutex.Lock()
	defer f.failedAppends.mutex.Unlock()
	return uint64(len(f.failedAppends.saves))
}

// CheckFailedAppends reports whether the file lacks a failed append from startIndex on, and returns
// the startIndex of the next call. An append is reported for as long as it is kept, and once after it is discarded.
func (f *File) CheckFailedAppends(startIndex uint64) (nextIndex uint64, hasUnsavedAppend bool) {
	f.failedAppends.mutex.Lock()
	defer f.failedAppends.mutex.Unlock()
	for index, failed := range f.failedAppends.saves {
		switch {
		case uint64(index) < startIndex, failed.result.Load() != nil, failed.isCovered.Load():
		case failed.isRemoved.Load():
			hasUnsavedAppend = true
		default:
			return uint64(index), true
		}
	}
	return uint64(len(f.failedAppends.saves)), hasUnsavedAppend
}
