package namespace

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxLockCount bounds the disjoint ranges that one lease has locked in one file.
const maxLockCount = 1024

func (p *planner) planSetLock(request *pb.SetLock) error {
	lock, err := p.normalizeLock(request.GetLock())
	if err != nil {
		return err
	}
	id, err := p.requireLockOwner(request.Inode)
	if err != nil {
		return err
	}
	var leaseLocks []*pb.Lock
	for _, value := range p.scanPrefix(tableLock.makeKey(id)) {
		for _, held := range decodeMessage[pb.LockEffect](p.View, value).Locks {
			if isConflicting(held, lock) {
				p.outcome.ConflictingLock = held
				return nil
			}
			if held.Lease == lock.Lease {
				leaseLocks = append(leaseLocks, held)
			}
		}
	}
	if request.Test {
		return nil
	}
	effect := &pb.LockEffect{Lease: lock.Lease, Locks: mergeLock(leaseLocks, lock)}
	if len(effect.Locks) > maxLockCount {
		return core.Errorf(core.KindNoSpace, "lease %d has reached the limit of %d locks on inode %d", lock.Lease, maxLockCount, request.Inode)
	}
	p.outcome.RevocableLock = lock.Revocable
	p.addEffect(&pb.Effect{Inode: id, Change: &pb.Effect_SetLocks{SetLocks: effect}})
	return nil
}

// normalizeLock returns a validated copy of requested that belongs to the request's lease.
func (p *planner) normalizeLock(requested *pb.Lock) (*pb.Lock, error) {
	if p.lease == nil {
		return nil, errLeaseRequired
	}
	if _, isKnown := pb.LockType_name[int32(requested.GetType())]; requested == nil || !isKnown || requested.Start > requested.End {
		return nil, core.Errorf(core.KindInvalid, "invalid lock of type %d from %d to %d", requested.GetType(), requested.GetStart(), requested.GetEnd())
	}
	lock := proto.CloneOf(requested)
	lock.Lease = p.getLeaseID()
	lock.Revocable = lock.Revocable && core.LeaseID(lock.Lease).Site() != p.site && p.hasClusterVersion(core.ClusterVersion4)
	if lock.Flock {
		lock.Start, lock.End = 0, math.MaxUint64
	}
	return lock, nil
}

func hasSameHolder(a, b *pb.Lock) bool {
	return a.Lease == b.Lease && a.Holder == b.Holder && a.Flock == b.Flock
}

func isOverlapping(a, b *pb.Lock) bool { return a.Start <= b.End && b.Start <= a.End }

func isAdjacent(a, b *pb.Lock) bool {
	return !isOverlapping(a, b) && max(a.Start, b.Start)-min(a.End, b.End) == 1
}

func isConflicting(held, requested *pb.Lock) bool {
	if requested.Type == pb.LockType_LOCK_TYPE_UNLOCK || held.Flock != requested.Flock || hasSameHolder(held, requested) {
		return false
	}
	return isOverlapping(held, requested) && max(held.Type, requested.Type) == pb.LockType_LOCK_TYPE_EXCLUSIVE
}

// mergeLock applies lock, which it may extend, to locks as fcntl(2) does: the holder's
// ranges of the same type coalesce with it, and those of another type are cut.
func mergeLock(locks []*pb.Lock, lock *pb.Lock) []*pb.Lock {
	var merged []*pb.Lock
	for _, held := range locks {
		switch isOwn := hasSameHolder(held, lock); {
		case isOwn && held.Type == lock.Type && (isOverlapping(held, lock) || isAdjacent(held, lock)):
			lock.Start, lock.End = min(lock.Start, held.Start), max(lock.End, held.End)
		case isOwn && isOverlapping(held, lock):
			merged = append(merged, subtractRange(held, lock)...)
		default:
			merged = append(merged, held)
		}
	}
	if lock.Type != pb.LockType_LOCK_TYPE_UNLOCK {
		merged = append(merged, lock)
	}
	return merged
}

// subtractRange returns the parts of held outside the range of removed, which overlaps it.
func subtractRange(held, removed *pb.Lock) []*pb.Lock {
	var parts []*pb.Lock
	if held.Start < removed.Start {
		before := proto.CloneOf(held)
		before.End = removed.Start - 1
		parts = append(parts, before)
	}
	if held.End > removed.End {
		after := proto.CloneOf(held)
		after.Start = removed.End + 1
		parts = append(parts, after)
	}
	return parts
}

func (t *transaction) setLocks(id uint64, effect *pb.LockEffect) {
	key := tableLock.makeKey(id, effect.GetLease())
	if len(effect.GetLocks()) > 0 {
		t.writeLeasedKey(effect.GetLease(), key, effect)
	} else {
		t.deleteLeasedKey(effect.GetLease(), key)
	}
}
