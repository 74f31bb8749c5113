package fsclient

import (
	"hash/maphash"
	"sync"

	"github.com/tallowmere/shotfs/proto/pb"
)

var linkHashSeed = maphash.MakeSeed()

// nameChangeTable numbers this client's changes of names. A collision makes an unchanged name seem changed.
type nameChangeTable struct {
	mutex        sync.Mutex
	lastNumber   uint64
	numberByHash [1024]uint64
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
