package namespace

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A descriptor can outlive its inode. From cluster version 4 the locks of an expired inode stay, and belong to the site
// that allocated its ID. That site grants none before it has applied the expiry, and so every lock of the former owner.

// expiredLockBit marks the ID under which such locks are stored. An ID that is yet to be used looks expired, and its file must not inherit them.
const expiredLockBit = 1 << 63

// getLockID returns the ID under which the locks of an inode are stored.
func (v *View) getLockID(id uint64) uint64 {
	if v.findInode(id) != nil {
		return id
	}
	return id | expiredLockBit
}

// getLockObject returns the object that contains the locks with lockID.
func (v *View) getLockObject(lockID uint64) Object {
	id := lockID &^ expiredLockBit
	if id == lockID {
		return v.getObject(v.loadInode(id))
	}
	owner := v.resolveSite(getAllocatingSite(id))
	return Object{Inode: core.InodeID(id), Owner: owner, Home: owner, IsLeaf: true}
}

func getAllocatingSite(id uint64) core.SiteID { return core.SiteID(id >> core.SiteShift) }

// requireLockOwner requires ownership of the locks of an inode, and returns the result of getLockID.
func (p *planner) requireLockOwner(id uint64) (uint64, error) {
	if lockID := p.getLockID(id); lockID != id && p.findSite(getAllocatingSite(id)) != nil && p.hasClusterVersion(core.ClusterVersion4) {
		return lockID, p.requireObjects(p.getLockObject(lockID))
	}
	_, err := p.requireInode(id)
	return id, err
}

// expireLocks runs when the inode with id expires.
func (t *transaction) expireLocks(id uint64) {
	var effects []*pb.LockEffect
	for _, value := range t.scanPrefix(tableLock.makeKey(id)) {
		effects = append(effects, decodeMessage[pb.LockEffect](t.View, value))
	}
	for _, effect := range effects {
		t.setLocks(id, &pb.LockEffect{Lease: effect.GetLease()})
		if t.record.Format >= core.ClusterVersion4 {
			t.setLocks(id|expiredLockBit, effect)
		}
	}
}
