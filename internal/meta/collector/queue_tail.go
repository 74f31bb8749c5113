package collector

import (
	"slices"
	"sort"
	"sync"

	"github.com/tallowmere/shotfs/internal/meta/namespace"
)

// maxTailLength is 25 s of deletions at the studio's peak, and about 10 MB.
const maxTailLength = 16 * deletionPageSize

// queueTail keeps the latest part of the deletion queue that a consumer has read, so that the others need not read it again.
// Only one that is more than maxTailLength behind reads for itself. It is safe for concurrent use.
type queueTail struct {
	readPage func(afterSequence uint64) ([]namespace.Deletion, error)

	mutex         sync.Mutex
	afterSequence uint64               // Deletions are all those from it to their last.
	deletions     []namespace.Deletion // Elements are never overwritten.
	lastSequence  uint64               // Of the queue, at the latest pass. It keeps consumers from polling for single deletions.
}

// setBounds supplies the fields of namespace.DeletionQueue.
func (t *queueTail) setBounds(trimmedSequence, lastSequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastSequence = lastSequence
	t.discardThrough(trimmedSequence)
}

func (t *queueTail) findIndex(afterSequence uint64) int {
	return sort.Search(len(t.deletions), func(index int) bool { return t.deletions[index].Sequence > afterSequence })
}

func (t *queueTail) discardThrough(sequence uint64) {
	if sequence > t.afterSequence {
		t.afterSequence, t.deletions = sequence, t.deletions[t.findIndex(sequence):]
	}
}

// getPage returns at most deletionPageSize deletions that follow afterSequence. The caller must not modify them.
func (t *queueTail) getPage(afterSequence uint64) ([]namespace.Deletion, error) {
	t.mutex.Lock()
	if afterSequence < t.afterSequence {
		t.mutex.Unlock()
		return t.readPage(afterSequence)
	}
	defer t.mutex.Unlock()
	if t.findIndex(afterSequence) == len(t.deletions) && afterSequence < t.lastSequence {
		page, err := t.readPage(afterSequence)
		if err != nil {
			return nil, err
		}
		if count := len(t.deletions); count == 0 || t.deletions[count-1].Sequence != afterSequence {
			t.discardThrough(afterSequence)
		}
		if t.deletions = append(t.deletions, page...); len(t.deletions) > maxTailLength {
			t.discardThrough(t.deletions[len(t.deletions)-maxTailLength-1].Sequence)
		}
	}
	page := t.deletions[t.findIndex(afterSequence):]
	return slices.Clip(page[:min(len(page), deletionPageSize)]), nil
}
