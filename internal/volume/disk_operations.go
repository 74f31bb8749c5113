package volume

import (
	"container/list"
	"sync"
	"time"
)

// operationTracker times the running disk operations, which cannot be canceled. The zero value is ready to use.
type operationTracker struct {
	mutex      sync.Mutex
	startTimes list.List // Of time.Time, oldest first.
}

func (t *operationTracker) beginOperation() (endOperation func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	element := t.startTimes.PushBack(time.Now())
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.startTimes.Remove(element)
	}
}

// getLongestDelay returns the age of the oldest running operation, or zero.
func (t *operationTracker) getLongestDelay() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if oldest := t.startTimes.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}
