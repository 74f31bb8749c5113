package namespace

import (
	"encoding/binary"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// An inode ID is the site, the lease's number at that site, and leaseInodeBits that the client chooses.
const (
	leaseInodeBits = 26
	maxLeaseNumber = 1<<(core.SiteShift-leaseInodeBits) - 1
)

var errLeaseRequired = core.Errorf(core.KindInvalid, "this mutation requires a request ID with a lease")

// getLeaseBase returns the ID that the site's lease number 0, which is never granted, would have.
func getLeaseBase(site core.SiteID) uint64 { return uint64(site) << core.SiteShift }

func getLeaseNumber(lease uint64) uint64 { return lease - getLeaseBase(core.LeaseID(lease).Site()) }

// findLease returns nil for a lease that has ended.
func (v *View) findLease(lease uint64) *pb.StoredLease {
	if stored := v.writtenLeases[lease]; stored != nil {
		return stored
	}
	return readMessage[pb.StoredLease](v, tableLease.makeKey(lease))
}

func (t *transaction) writeLease(stored *pb.StoredLease) {
	t.writtenLeases[stored.Lease.GetId()] = stored
	t.writeMessage(tableLease.makeKey(stored.Lease.GetId()), stored)
}

// writeLeaseCounters is writeLease for a stored lease whose Lease field has not changed. Only
// findLease reads the other fields, so the write can wait for the end of the batch.
func (t *transaction) writeLeaseCounters(stored *pb.StoredLease) {
	t.writtenLeases[stored.Lease.GetId()], t.dirtyLeases[stored.Lease.GetId()] = stored, struct{}{}
}

func (t *transaction) flushLeases() {
	for id := range t.dirtyLeases { // The batch sorts its keys.
		if stored := t.writtenLeases[id]; stored != nil {
			t.writeLease(stored)
		}
	}
	clear(t.dirtyLeases)
}

func isInLeaseRange(lease *pb.Lease, id uint64) bool {
	return id-lease.GetFirstInode() < lease.GetInodeCount()
}

// isInExtensionRange reports whether id is in the range of another active lease of the requesting client.
func (p *planner) isInExtensionRange(id uint64) bool {
	base := getLeaseBase(core.LeaseID(p.lease.Lease.GetId()).Site())
	extension := p.findLease(base | id>>leaseInodeBits&maxLeaseNumber).GetLease()
	return p.hasClusterVersion(core.ClusterVersion3) && isInLeaseRange(extension, id) && extension.GetClientName() == p.lease.Lease.GetClientName()
}

func newLeaseEndedError(lease uint64) error {
	return core.Errorf(core.KindLeaseEnded, "lease %d has ended", lease)
}

// GetLease returns an active lease, or KindLeaseEnded.
func (v *View) GetLease(id core.LeaseID) (*pb.Lease, error) {
	stored := v.findLease(uint64(id))
	if stored == nil {
		return finishRead[*pb.Lease](v, nil, newLeaseEndedError(uint64(id)))
	}
	return finishRead(v, stored.Lease, nil)
}

// ListLeases returns the active leases that site granted.
func (v *View) ListLeases(site core.SiteID) ([]*pb.Lease, error) {
	return finishRead(v, v.listLeases(site), nil)
}

func (v *View) listLeases(site core.SiteID) []*pb.Lease {
	pairs := v.scanRange(tableLease.makeKey(getLeaseBase(site)), tableLease.makeKey(getLeaseBase(site+1)))
	return collectPage(pairs, math.MaxInt, func(_, value []byte) *pb.Lease { return decodeMessage[pb.StoredLease](v, value).Lease })
}

func (p *planner) planGrantLease(request *pb.GrantLease) error {
	if granted := p.readBytes(makeLeaseNonceKey(p.site, request.GetNonce(), request.GetClientName())); granted != nil {
		p.outcome.Lease = p.findLease(getTrailingNumber(granted)).GetLease()
		return nil
	}
	number := max(p.findSite(p.site).GetLastLeaseNumber()+1, p.loadLocalState().MinimumLeaseNumber)
	if number > maxLeaseNumber {
		return core.Errorf(core.KindNoSpace, "site %s has granted its limit of %d leases", p.formatSite(p.site), maxLeaseNumber)
	}
	base := getLeaseBase(p.site)
	p.outcome.Lease = &pb.Lease{
		Id: base | number, FirstInode: base | number<<leaseInodeBits, InodeCount: 1 << leaseInodeBits,
		ClientName: request.GetClientName(), Nonce: request.GetNonce(),
	}
	p.addEffect(&pb.Effect{Change: &pb.Effect_GrantLease{GrantLease: p.outcome.Lease}})
	return nil
}

func (t *transaction) grantLease(lease *pb.Lease) {
	t.writeLease(&pb.StoredLease{Lease: lease})
	if lease.GetNonce() != 0 {
		key := makeLeaseNonceKey(core.LeaseID(lease.GetId()).Site(), lease.GetNonce(), lease.GetClientName())
		t.writeBytes(key, binary.BigEndian.AppendUint64(nil, lease.GetId()))
		t.writeBytes(makeLeaseIndexKey(lease.GetId(), key), nil)
	}
	t.loadSite(t.record.Site).LastLeaseNumber = getLeaseNumber(lease.GetId())
	t.writeSettings()
}

// planFlush changes nothing. A recovery raises MinimumLeaseNumber above every earlier lease.
func (p *planner) planFlush(request *pb.Flush) (err error) {
	if lease := request.GetSinceLease(); lease != 0 && getLeaseNumber(lease) < p.loadLocalState().MinimumLeaseNumber {
		return core.Errorf(core.KindConflict, "site %s was restored from a backup, which may have undone changes made under lease %d", p.formatSite(p.site), lease)
	}
	if request.GetProbe() {
		_, err = p.requireInode(request.GetInode())
		p.outcome.Inode = 0 // A flush is not authorized to read the inode.
	}
	return err
}

func (p *planner) planEndLease(request *pb.EndLease) error {
	for _, lease := range slices.Compact(slices.Sorted(slices.Values(request.GetLeases()))) {
		if site := core.LeaseID(lease).Site(); site != p.site {
			return core.Errorf(core.KindInvalid, "lease %d was granted by site %s, not by site %s", lease, p.formatSite(site), p.formatSite(p.site))
		}
		if p.findLease(lease) != nil {
			p.addEffect(&pb.Effect{Change: &pb.Effect_EndLease{EndLease: lease}})
		}
	}
	return nil
}

// endLease removes the lease's locks, reservations and requests at every owner. It
// commutes with a concurrent record that adds one, which is ignored if it arrives later.
func (t *transaction) endLease(lease uint64) {
	for key := range t.scanPrefix(tableLeasedKey.makeKey(lease)) {
		t.deleteLeasedKey(lease, getKeySuffix(key, 1))
	}
	t.deleteKeys(tableRequest.makeKey(lease), tableRequest.makeKey(lease+1))
	t.deleteKey(tableLease.makeKey(lease))
	delete(t.writtenLeases, lease)
	t.addGarbage(makeLeaseSubject(lease), &pb.StoredGarbage{})
}

// writeLeasedKey writes a pair that exists only while lease does. value may be nil.
func (t *transaction) writeLeasedKey(lease uint64, key []byte, value proto.Message) {
	if stored := t.findLease(lease); stored != nil {
		stored.HadLeasedKeys = true
		t.writeLease(stored)
		t.writeMessage(key, value)
		t.writeBytes(makeLeaseIndexKey(lease, key), nil)
	}
}

func (t *transaction) deleteLeasedKey(lease uint64, key []byte) {
	t.deleteKey(key)
	t.deleteKey(makeLeaseIndexKey(lease, key))
}
