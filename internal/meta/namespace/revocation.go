package namespace

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file is the namespace's side of the revocation of leases in package protocol.

// maxReleaseCount bounds the locks and reservations that one RevokeLeases removes.
const maxReleaseCount = 4096

// Blocker is a lock or reservation that conflicts with a mutation.
type Blocker struct {
	Lease       core.LeaseID
	IsRevocable bool
}

// ListBlockers returns everything that would block mutation if site executed it at time now.
func (v *View) ListBlockers(mutation *pb.Mutation, site core.SiteID, now int64) ([]Blocker, error) {
	if commit := mutation.GetCommitFile(); commit != nil && commit.GetMode() != pb.CommitMode_COMMIT_MODE_EXCLUSIVE {
		return nil, nil
	}
	p := newPlanner(v, site, now)
	_ = p.runPlan(func(p *planner) error { return p.planMutation(mutation) }) // The execution reports any other refusal.
	var blockers []Blocker
	if p.blockingPrefix != nil {
		for key := range v.scanPrefix(p.blockingPrefix) {
			blockers = append(blockers, Blocker{core.LeaseID(getTrailingNumber(key)), v.hasClusterVersion(core.ClusterVersion4)})
		}
	} else if requested, err := p.normalizeLock(mutation.GetSetLock().GetLock()); err == nil && p.outcome.ConflictingLock != nil {
		for _, value := range v.scanPrefix(tableLock.makeKey(v.getLockID(mutation.GetSetLock().GetInode()))) {
			for _, held := range decodeMessage[pb.LockEffect](v, value).Locks {
				if isConflicting(held, requested) {
					blockers = append(blockers, Blocker{core.LeaseID(held.Lease), held.Revocable})
				}
			}
		}
	}
	return finishRead(v, blockers, nil)
}

func isActiveLease(stored *pb.StoredLease) bool { return stored != nil && !stored.Lease.GetRevoked() }

// CheckLockLease fails if the lock_lease of mutation has ended or is revoked.
func (v *View) CheckLockLease(mutation *pb.Mutation) error {
	_, err := finishRead(v, false, v.checkLockLease(mutation))
	return err
}

func (v *View) checkLockLease(mutation *pb.Mutation) error {
	switch lease := mutation.GetLockLease(); {
	case lease == 0 || !v.hasClusterVersion(core.ClusterVersion4) || isActiveLease(v.findLease(lease)):
		return nil
	case lease == mutation.GetRequestId().GetLease():
		return newLeaseEndedError(lease)
	default: // KindLeaseEnded would make the client give up its own lease.
		return core.Errorf(core.KindUnreachable, "the caller's lock was lost with lease %d", lease)
	}
}

func (p *planner) planRevokeLeases(request *pb.RevokeLeases) error {
	for _, lease := range request.GetLeases() {
		if isActiveLease(p.findLease(lease)) {
			p.addEffect(&pb.Effect{Change: &pb.Effect_RevokeLease{RevokeLease: lease}})
		} else if request.GetRelease() {
			p.planLeaseRelease(lease)
		}
	}
	return p.requireClusterVersion("the revocation of a lease", core.ClusterVersion4)
}

// planLeaseRelease leaves out the objects of other owners, whose concurrent records may change them.
func (p *planner) planLeaseRelease(lease uint64) {
	for indexKey := range p.scanPrefix(tableLeasedKey.makeKey(lease)) {
		key := getKeySuffix(indexKey, 1)
		switch id := getKeyNumber(key, 0); {
		case len(p.record.Effects) >= maxReleaseCount:
			return
		case table(key[0]) == tableReservation && p.isOwned(p.loadInode(id)):
			name := getKeySuffix(key[:len(key)-numberSize-1], 1)
			effect := &pb.ReservationEffect{Link: &pb.Link{Parent: id, Name: name}, Lease: lease}
			p.addEffect(&pb.Effect{Change: &pb.Effect_SetReservation{SetReservation: effect}})
		case table(key[0]) == tableLock && p.getLockObject(id).Owner == p.site:
			if effect := readMessage[pb.LockEffect](p.View, key); slices.ContainsFunc(effect.GetLocks(), (*pb.Lock).GetRevocable) {
				effect.Locks = slices.DeleteFunc(effect.Locks, (*pb.Lock).GetRevocable)
				p.addEffect(&pb.Effect{Inode: id, Change: &pb.Effect_SetLocks{SetLocks: effect}})
			}
		}
	}
}

// revokeLease commutes with the end of the lease, and with its requests at other owners.
func (t *transaction) revokeLease(lease uint64) {
	if stored := t.findLease(lease); stored != nil {
		stored.Lease = proto.CloneOf(stored.Lease) // The record of the grant shares it.
		stored.Lease.Revoked = true
		t.writeLease(stored)
	}
}
