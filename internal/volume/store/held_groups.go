package store

import (
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
)

// heldGroups counts the members of the index by group. A count rises before its commit and falls after it, so it is never too low.
type heldGroups struct {
	mutex  sync.Mutex
	counts core.GroupCounts
}

// applyChanges applies the increases among changes, or the decreases.
func (h *heldGroups) applyChanges(changes map[CopySet]Digest, isIncrease bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for set, change := range changes {
		if change.Count > 0 == isIncrease {
			h.counts.AddCount(set.Group, change.Count)
		}
	}
}

func (s *Store) loadHeldGroups() error {
	digests, err := s.listStoredDigests()
	s.held.counts = core.GroupCounts{}
	for _, digest := range digests {
		s.held.counts.AddCount(digest.Group, digest.Count)
	}
	return err
}

// AddHeldGroups adds the placement group of every copy to set. It returns false, and adds none, until HasGroupIndex.
func (s *Store) AddHeldGroups(set *core.GroupSet) (isKnown bool) {
	if !s.HasGroupIndex() {
		return false
	}
	s.held.mutex.Lock()
	defer s.held.mutex.Unlock()
	s.held.counts.AddGroupsTo(set)
	return true
}
