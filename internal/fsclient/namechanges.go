package fsclient

import (
	"cmp"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/proto/pb"
)

var linkHashSeed = maphash.MakeSeed()

// nameChangeTable numbers this client's changes of names. A collision makes an unchanged name seem changed.
type nameChangeTable struct {
	mutex           sync.Mutex
	lastNumber      uint64
	numberByHash    [1024]uint64
	recentCreations sync.Map // The time.Time at which each Link was created, for recentCreationAge.
	removals        sync.Map // The *nameRemoval of each Link that has one in progress.
}

// nameRemoval is an unlink of a name, or a rename onto it. Drafts that are opened during it miss markUnlinked.
type nameRemoval struct {
	successor *Entry // The file that a rename moves to the name, or nil.
	hasFailed atomic.Bool
}

// startRemoval needs the lock of link.
func (t *nameChangeTable) startRemoval(link Link, successor *Entry) (finish func(err error)) {
	removal := &nameRemoval{successor: successor}
	t.removals.Store(link, removal)
	return func(err error) {
		removal.hasFailed.Store(err != nil)
		t.removals.Delete(link)
	}
}

// findRemoval returns the removal of entry that is in progress, or nil.
func (t *nameChangeTable) findRemoval(entry *Entry) *nameRemoval {
	value, _ := t.removals.Load(entry.Link)
	removal, _ := value.(*nameRemoval)
	if removal != nil && removal.successor != nil && removal.successor.ID() == entry.ID() {
		return nil
	}
	return removal
}

func (r *nameRemoval) mayHaveSucceeded() bool { return r != nil && !r.hasFailed.Load() }

// recentCreationAge exceeds the time between the lookup of an open and its create.
const recentCreationAge = 2 * time.Second

func (t *nameChangeTable) wasJustCreated(link Link) bool {
	_, isRecent := t.recentCreations.Load(link)
	return isRecent
}

func (t *nameChangeTable) getSlot(link Link) *uint64 {
	return &t.numberByHash[maphash.Comparable(linkHashSeed, link)%uint64(len(t.numberByHash))]
}

func (t *nameChangeTable) recordChange(link Link) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastNumber++
	*t.getSlot(link) = t.lastNumber
}

// recordMutation follows a mutation that may have taken effect.
func (t *nameChangeTable) recordMutation(mutation *pb.Mutation) {
	if created := cmp.Or(mutation.GetCreateInode().GetLink(), mutation.GetLinkEntry().GetLink(), mutation.GetRenameEntry().GetDestination()); created != nil {
		link, now := decodeLink(created), time.Now()
		t.recentCreations.Store(link, now)
		time.AfterFunc(recentCreationAge, func() { t.recentCreations.CompareAndDelete(link, now) })
	}
	for _, link := range []*pb.Link{getChangedLink(mutation), mutation.GetRenameEntry().GetSource(), mutation.GetRenameEntry().GetDestination()} {
		if link != nil {
			t.recordChange(decodeLink(link))
		}
	}
}

func (t *nameChangeTable) getLastNumber() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastNumber
}

func (t *nameChangeTable) hasChangedSince(link Link, number uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return *t.getSlot(link) > number
}
