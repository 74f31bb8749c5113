package fsclient

import (
	"cmp"
	"hash/maphash"
	"sync"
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
}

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
