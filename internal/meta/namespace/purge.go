package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// purgeRetention ends a retention even if it began by a clock that was ahead.
	purgeRetention = time.Duration(math.MinInt64 / 2)
	// A RetainedPage ends once it has maxRetainedPageSize elements, or has read maxRetainedScanCount inodes.
	maxRetainedPageSize  = 256
	maxRetainedScanCount = 4096
)

// getRetention is the View's, except in a purge.
func (p *planner) getRetention(node *inode, versionNumber uint64, now int64) time.Duration {
	if p.isPurge {
		return purgeRetention
	}
	return p.View.getRetention(node, versionNumber, now)
}

// planPurgeVersions expires versions of this site's inodes until it has done the work of one ExpireVersions. The others are the remainder.
func (p *planner) planPurgeVersions(mutation *pb.Mutation) error {
	versions := mutation.GetPurgeVersions().GetVersions()
	if err := p.requireClusterVersion("quota purge", core.ClusterVersion5); err != nil {
		return err
	}
	if len(versions) > core.MaxListCount {
		return core.Errorf(core.KindTooLarge, "purge_versions has %d versions, the limit is %d", len(versions), core.MaxListCount)
	}
	owned, remaining, err := splitByOwner(p, versions, (*pb.Pin).GetInode)
	if err != nil {
		return err
	}
	p.caller, p.isPurge = mutation.GetCaller(), true
	slices.SortFunc(owned, func(a, b *pb.Pin) int { return cmp.Compare(a.GetInode(), b.GetInode()) })
	for keyCount := 0; len(owned) > 0 && keyCount < maxExpiryKeyCount; {
		node, count := p.loadInode(owned[0].Inode), 1
		for count < len(owned) && owned[count].Inode == node.id {
			count++
		}
		requested := slices.DeleteFunc(slices.Clone(owned[:count]), func(version *pb.Pin) bool { return !p.isPurgeable(node, version.VersionNumber) })
		if owned = owned[count:]; len(requested) == 0 {
			continue
		}
		firstEffect := len(p.record.Effects)
		p.planExpireVersions(&pb.ExpireVersions{Versions: requested})
		for _, effect := range p.record.Effects[firstEffect:] {
			if expiry := effect.GetExpire(); expiry.GetVersionNumber() != historyVersion {
				keyCount += 1 + p.countExpiringExtents(node, expiry.GetVersionNumber())
			} else if expiry.ExpiryTime != 0 { // A deleted inode has more history than one command removes.
				keyCount, remaining = maxExpiryKeyCount, append(remaining, requested...)
			}
		}
	}
	if remaining = append(owned, remaining...); len(remaining) > 0 {
		rest := &pb.Mutation_PurgeVersions{PurgeVersions: &pb.PurgeVersions{Versions: remaining}}
		p.remainder = &pb.Mutation{Origin: uint32(p.origin), Caller: p.caller, Operation: rest}
	}
	return nil
}

// isPurgeable keeps a deleted directory while anything is retained below it: that is found, and charged to its tree, only through the directory.
func (p *planner) isPurgeable(node *inode, versionNumber uint64) bool {
	return versionNumber != historyVersion && !node.isExpiredButPreserved() && p.getCaller().IsOwner(node.getPermissions()) &&
		(!node.isDirectory() || p.getTotals(node.id).getCharge() == charge{})
}

// ListRetained returns a page of the retained versions that are charged to a directory itself, each file's oldest first.
// A deleted subdirectory is not among them, because what is below it must be purged first.
func (v *View) ListRetained(query *pb.RetainedQuery) (*pb.RetainedPage, error) {
	if complete, err := v.IsUsageComplete(); err != nil || !complete {
		return nil, cmp.Or(err, core.Errorf(core.KindUnsupported, "this site is still counting the files of earlier releases"))
	}
	// A cursor is the first version number to list, and the key of that file's entry.
	var firstNumber uint64
	var startKey []byte
	if cursor := query.GetCursor(); len(cursor) > numberSize {
		firstNumber, startKey = binary.BigEndian.Uint64(cursor), cursor[numberSize:]
	}
	page, scanCount := &pb.RetainedPage{}, 0
	for key, node := range v.scanChildren(query.GetDirectory(), startKey) {
		if !bytes.Equal(key, startKey) {
			firstNumber = 0
		}
		scanCount++
		isFull := scanCount > maxRetainedScanCount || len(page.Versions)+len(page.Subdirectories) >= maxRetainedPageSize
		if !isFull && node.isChargedAt(key) {
			firstNumber = v.addRetained(page, node, firstNumber)
			isFull = firstNumber != 0
		}
		if isFull {
			page.Cursor = append(binary.BigEndian.AppendUint64(nil, firstNumber), key...)
			break
		}
	}
	return finishRead(v, page, nil)
}

// addRetained returns the first version number that did not fit in page, or zero.
func (v *View) addRetained(page *pb.RetainedPage, node *inode, firstNumber uint64) uint64 {
	if node.isDirectory() {
		if !node.isLinked() || v.getTotals(node.id).getRetainedCharge().FileCount > 0 {
			page.Subdirectories = append(page.Subdirectories, node.id)
		}
		return 0
	}
	for key := range v.scanRange(tableVersion.makeKey(node.id, max(firstNumber, node.ExpiredVersionNumber+1)), tableVersion.makeKey(node.id, node.VersionNumber)) {
		if len(page.Versions) >= maxRetainedPageSize {
			return getKeyNumber(key, 1)
		}
		page.Versions = append(page.Versions, &pb.Pin{Inode: node.id, VersionNumber: getKeyNumber(key, 1)})
	}
	if !node.isLinked() {
		page.Versions = append(page.Versions, &pb.Pin{Inode: node.id, VersionNumber: node.VersionNumber})
	}
	return 0
}
