package fsclient

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
)

// nameLockTable serializes this client's changes of one name, each of which reads the name's drafts and later updates them.
type nameLockTable struct {
	mutex    sync.Mutex
	isLocked map[Link]bool
	unlocked core.Signal
}

// lockNames takes all of links at once. Lock order: names, then File.mutex.
func (t *nameLockTable) lockNames(ctx context.Context, links ...Link) (unlock func(), err error) {
	err = t.unlocked.WaitUntil(ctx, func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if slices.ContainsFunc(links, func(link Link) bool { return t.isLocked[link] }) {
			return false
		}
		if t.isLocked == nil {
			t.isLocked = map[Link]bool{}
		}
		for _, link := range links {
			t.isLocked[link] = true
		}
		return true
	})
	return func() {
		defer t.unlocked.Broadcast()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, link := range links {
			delete(t.isLocked, link)
		}
	}, err
}
