package locks

import (
	"context"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/ordered"
	"github.com/tallowmere/shotfs/proto/pb"
)

// WholeFile is the range of a flock, and of a lock from the first byte without an end.
var WholeFile = content.Range{End: math.MaxInt64}

// GetRange returns the bytes that lock covers.
func GetRange(lock *pb.Lock) content.Range {
	if lock.GetFlock() {
		return WholeFile
	}
	return content.Range{Start: int64(min(lock.GetStart(), math.MaxInt64-1)), End: int64(min(lock.GetEnd(), math.MaxInt64-1)) + 1}
}

type holderKey struct {
	holder  uint64
	isFlock bool
}

func getHolderKey(lock *pb.Lock) holderKey { return holderKey{lock.GetHolder(), lock.GetFlock()} }

// NewLock returns the request of holder for byteRange.
func NewLock(holder uint64, isFlock bool, lockType pb.LockType, byteRange content.Range) *pb.Lock {
	lock := &pb.Lock{Type: lockType, Start: uint64(byteRange.Start), End: uint64(byteRange.End - 1), Holder: holder, Flock: isFlock}
	if byteRange.End == WholeFile.End {
		lock.End = math.MaxUint64
	}
	return lock
}

// lockHolder has the locks of one holder on one inode, as its application knows them.
// Its range sets are replaced, never modified.
type lockHolder struct {
	sender      ordered.Sender
	process     uint32   // Of the latest granted request.
	isRevocable bool     // See pb.Lock.
	isInput     bool     // The file is not empty, and was locked through a read-only descriptor.
	guards      []*Guard // Of the files through which it has locked. The slice is immutable.

	granted, exclusive content.RangeSet // exclusive is a subset of granted.
	// added and addedExclusive are what the latest granted request added to them.
	added, addedExclusive content.RangeSet
	// unsettled is where the owner may have more than these locks, after an unlock or a request in doubt.
	unsettled     content.RangeSet
	hasRetryTimer bool
}

func (h *lockHolder) recordGrant(lock *pb.Lock) {
	byteRange := GetRange(lock)
	h.process, h.added, h.addedExclusive = lock.GetPid(), h.granted.ListGaps(byteRange), nil
	h.granted = slices.Clone(h.granted).Add(byteRange)
	if lock.GetType() == pb.LockType_LOCK_TYPE_EXCLUSIVE {
		h.addedExclusive, h.exclusive = h.exclusive.ListGaps(byteRange), slices.Clone(h.exclusive).Add(byteRange)
	} else {
		h.removeExclusive(byteRange)
	}
}

// mayShareLockFile reports whether a shared lock of h may guard other files. That of an input
// or of a range guards only reads, and the holder keeps its version even if the lock is lost.
func (h *lockHolder) mayShareLockFile() bool {
	return !h.isInput && slices.Contains(h.granted, WholeFile)
}

func (h *lockHolder) removeExclusive(byteRange content.Range) {
	h.exclusive = slices.Clone(h.exclusive).Remove(byteRange)
}

func (h *lockHolder) markUnsettled(byteRange content.Range) {
	h.unsettled = slices.Clone(h.unsettled).Add(byteRange)
}

func (h *lockHolder) downgradeRange(byteRange content.Range) {
	h.removeExclusive(byteRange)
	h.markUnsettled(byteRange)
}

func (h *lockHolder) releaseRange(byteRange content.Range) {
	h.downgradeRange(byteRange)
	h.granted = slices.Clone(h.granted).Remove(byteRange)
}

// settleRanges reduces the owner's locks in the unsettled ranges to those of h.
func (h *lockHolder) settleRanges(ctx context.Context, inode core.InodeID, key holderKey) error {
	var requests []*pb.Lock
	for _, unsettled := range h.unsettled {
		for _, released := range h.granted.ListGaps(unsettled) {
			requests = append(requests, NewLock(key.holder, key.isFlock, pb.LockType_LOCK_TYPE_UNLOCK, released))
		}
		for _, granted := range h.granted.Intersect(unsettled) {
			for _, shared := range h.exclusive.ListGaps(granted) {
				requests = append(requests, NewLock(key.holder, key.isFlock, pb.LockType_LOCK_TYPE_SHARED, shared))
			}
		}
	}
	for _, request := range requests {
		request.Pid = h.process
		if _, err := sendLock(ctx, &h.sender, inode, request, false); err != nil && !h.sender.Lease.HasEnded() && !core.IsNotFound(err) {
			return err
		}
	}
	h.unsettled = nil
	return nil
}

func sendLock(ctx context.Context, sender *ordered.Sender, inode core.InodeID, lock *pb.Lock, isTest bool) (*pb.MutationResult, error) {
	lock = proto.CloneOf(lock)
	lock.Lease, lock.Revocable = uint64(sender.Lease.ID()), true
	// An interrupted caller still waits for the answer, so that it knows whether it holds the lock.
	return sender.SendMutation(context.WithoutCancel(ctx), &pb.Mutation{
		Operation: &pb.Mutation_SetLock{SetLock: &pb.SetLock{Inode: uint64(inode), Lock: lock, Test: isTest}},
	})
}
