package metaclient

import (
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Pin identifies a version that a client holds open.
type Pin struct {
	Inode         core.InodeID
	VersionNumber uint64
}

// PinSet counts the open versions of a client. Lease renewals report it, which
// keeps the garbage collector from deleting their chunks. The zero value is empty.
type PinSet struct {
	mutex  sync.Mutex
	counts map[Pin]int
	// reportedIndex is the pins_index of the last report: a promise to open no
	// unlisted version that was superseded before this index.
	reportedIndex uint64
}

// TryAdd pins a version that was current at the given Raft index. It fails if a
// report has ruled that version out, in which case the caller rereads the inode.
func (s *PinSet) TryAdd(pin Pin, index uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index < s.reportedIndex && s.counts[pin] == 0 {
		return false
	}
	s.incrementCount(pin)
	return true
}

// GetReportedIndex returns the lowest index that TryAdd accepts.
func (s *PinSet) GetReportedIndex() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reportedIndex
}

// ResetReportedIndex follows a recovery of the site, which has ended the lease of the last report and lowered the Raft index.
func (s *PinSet) ResetReportedIndex() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportedIndex = 0
}

// Add pins a version that the client has just committed. If another client
// superseded it before the last report, the pin may come too late.
func (s *PinSet) Add(pin Pin) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.incrementCount(pin)
}

func (s *PinSet) incrementCount(pin Pin) {
	if s.counts == nil {
		s.counts = map[Pin]int{}
	}
	s.counts[pin]++
}

// Remove undoes one Add or successful TryAdd.
func (s *PinSet) Remove(pin Pin) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts[pin]--
	if s.counts[pin] == 0 {
		delete(s.counts, pin)
	}
}

// ListInodes returns the inode of each pin.
func (s *PinSet) ListInodes() (ids []core.InodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for pin := range s.counts {
		ids = append(ids, pin.Inode)
	}
	return ids
}

// buildReport lists the pins, and from then on refuses others from before index.
func (s *PinSet) buildReport(index uint64) []*pb.Pin {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportedIndex = index
	pins := make([]*pb.Pin, 0, len(s.counts))
	for pin := range s.counts {
		pins = append(pins, &pb.Pin{Inode: uint64(pin.Inode), VersionNumber: pin.VersionNumber})
	}
	return pins
}
