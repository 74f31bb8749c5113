// The owner that orders a change checks it against the quotas above it, with the totals that its site has.
// So one site never exceeds a quota, and several do only by the changes that they have not yet exchanged.

package namespace

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// charge is a pb.Charge, or a difference of two.
type charge struct{ byteCount, fileCount int64 }

func (c *charge) addCharge(other charge, sign int64) {
	c.byteCount, c.fileCount = c.byteCount+sign*other.byteCount, c.fileCount+sign*other.fileCount
}

func (c charge) export() *pb.Charge {
	return &pb.Charge{ByteCount: uint64(c.byteCount), FileCount: uint64(c.fileCount)}
}

func (s totals) getCharge() charge {
	return charge{
		byteCount: s.getCounter(counterCurrentBytes) + s.getCounter(counterRetainedBytes),
		fileCount: s.getCounter(counterFiles) + s.getCounter(counterOtherInodes) + s.getCounter(counterRetainedVersions),
	}
}

func (p *planner) planSetQuota(request *pb.SetQuota) error {
	if err := p.requireClusterVersion("quotas", core.ClusterVersion5); err != nil {
		return err
	}
	node, err := p.requireInode(request.GetDirectory())
	if err != nil {
		return err
	}
	quota := &pb.Quota{
		ByteLimit: *cmp.Or(request.ByteLimit, new(node.Quota.GetByteLimit())), FileLimit: *cmp.Or(request.FileLimit, new(node.Quota.GetFileLimit())),
	}
	if max(quota.ByteLimit, quota.FileLimit) > core.MaxQuotaLimit {
		return core.Errorf(core.KindInvalid, "byte_limit is %d and file_limit is %d, expected at most %d", quota.ByteLimit, quota.FileLimit, core.MaxQuotaLimit)
	}
	p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_SetQuota{SetQuota: quota}})
	return cmp.Or(checkDirectory(node.id, node), checkLinked(node))
}

func (t *transaction) setQuota(node *inode, quota *pb.Quota) {
	node.Quota = nil
	if quota.GetByteLimit() != 0 || quota.GetFileLimit() != 0 {
		node.Quota = quota
	}
	if settings := t.loadSettings(); node.Quota != nil && !settings.HasQuotas {
		settings.HasQuotas = true
		t.publishSettings()
	}
}

// scanLimitedTrees yields those of directory and its ancestors that have a quota, the innermost first.
func (v *View) scanLimitedTrees(directory uint64) iter.Seq[*inode] {
	return func(yield func(*inode) bool) {
		for id, depth := directory, 0; id != 0 && depth < maxAncestorCount; depth++ {
			node := v.findInode(id)
			if node != nil && node.Quota != nil && !yield(node) {
				return
			}
			id = getChargedParent(id, node)
		}
	}
}

// quotaChange is what a record adds to a tree that has a quota.
type quotaChange struct {
	directory *inode
	growth    charge
}

// quotaPlan sums the effects of one record.
type quotaPlan struct {
	*View
	changes []quotaChange
}

// addGrowth calls getGrowth only if a quota covers directory.
func (q *quotaPlan) addGrowth(directory uint64, sign int64, getGrowth func() charge) {
	for limited := range q.scanLimitedTrees(directory) {
		index := slices.IndexFunc(q.changes, func(change quotaChange) bool { return change.directory.id == limited.id })
		if index < 0 {
			index, q.changes = len(q.changes), append(q.changes, quotaChange{directory: limited})
		}
		q.changes[index].growth.addCharge(getGrowth(), sign)
	}
}

// getVersionGrowth follows addVersion. node is nil for a new file.
func (v *View) getVersionGrowth(node *inode, effect *pb.VersionEffect) (growth charge) {
	for _, chunk := range effect.GetVersion().GetChunks() {
		if chunk.GetNew() {
			growth.byteCount += int64(chunk.GetLength())
		}
	}
	switch {
	case node == nil:
	case effect.GetMergedTail() != nil:
		growth.byteCount -= v.countReleasedBytes(node, v.loadRemovedExtents(node, effect))
	case node.FirstDisposableVersion == 0:
		growth.fileCount++
	default:
		if removed := v.loadRemovedExtents(node, effect); node.canDisposeOf(removed) {
			growth.byteCount -= v.countReleasedBytes(node, removed)
		}
	}
	return growth
}

// countReleasedBytes returns the length of those of the expiring current extents that no snapshot holds, or will hold after planPreservation.
func (v *View) countReleasedBytes(node *inode, expiring []extent) (byteCount int64) {
	if settings := v.loadSettings(); settings.SnapshotCount > 0 && node.isLinked() {
		if _, isNeeded := v.chooseHolder(node, epochRange{node.SnapshotEpoch, settings.SnapshotEpoch}); isNeeded {
			return 0
		}
	}
	isPreserved := func(key *pb.StoredExtentKey) bool { return key.LastVersion&preservedExtentBit != 0 }
	for _, e := range expiring {
		if node.PreservedStateCount == 0 || !slices.ContainsFunc(v.findChunk(e.Chunk.Id).GetExtents(), isPreserved) {
			byteCount += int64(e.Chunk.Length)
		}
	}
	return byteCount
}

// checkQuotas refuses the planned record if it adds to a tree that is then above a limit. So a change that
// adds nothing, such as a removal, a rename inside the tree or the restoration of a deleted file, always succeeds.
func (p *planner) checkQuotas() error {
	if !p.loadSettings().HasQuotas {
		return nil
	}
	plan, newParents := quotaPlan{View: p.View}, map[uint64]uint64{}
	for _, effect := range p.record.Effects {
		if link := cmp.Or(effect.GetAddLink(), effect.GetSetStaging().GetLink()); link != nil {
			newParents[effect.Inode] = link.Parent
		}
	}
	var createdID uint64 // The effects of a new inode are consecutive, and it needs no read.
	for _, effect := range p.record.Effects {
		switch version := effect.GetAddVersion(); {
		case effect.GetCreate() != nil:
			createdID = effect.Inode
			plan.addGrowth(newParents[createdID], 1, func() charge { return charge{fileCount: 1} })
		case effect.Inode == createdID && version != nil:
			plan.addGrowth(newParents[createdID], 1, func() charge { return p.getVersionGrowth(nil, version) })
		case version != nil:
			node := p.loadInode(effect.Inode)
			plan.addGrowth(cmp.Or(newParents[node.id], node.Parent), 1, func() charge { return p.getVersionGrowth(node, version) })
		case effect.Inode != createdID && effect.GetAddLink() != nil:
			if node := p.loadInode(effect.Inode); node.Parent != newParents[node.id] {
				getSubtreeCharge := func() charge { return p.getSubtreeTotals(node).getCharge() }
				plan.addGrowth(node.Parent, -1, getSubtreeCharge)
				plan.addGrowth(newParents[node.id], 1, getSubtreeCharge)
			}
		}
	}
	for _, change := range plan.changes {
		if err := p.checkQuotaChange(change); err != nil {
			return err
		}
	}
	return nil
}

func (v *View) checkQuotaChange(change quotaChange) error {
	used, quota := v.getTotals(change.directory.id).getCharge(), change.directory.Quota
	isExceeded := func(limit uint64, used, growth int64) bool {
		return limit != 0 && growth > 0 && used+growth > int64(limit)
	}
	if !isExceeded(quota.ByteLimit, used.byteCount, change.growth.byteCount) && !isExceeded(quota.FileLimit, used.fileCount, change.growth.fileCount) {
		return nil
	}
	return core.CheckQuota(v.exportTreeUsage(change.directory), change.growth.byteCount, change.growth.fileCount)
}

func (v *View) exportTreeUsage(directory *inode) *pb.TreeUsage {
	below := v.getTotals(directory.id)
	usage := &pb.TreeUsage{Path: []byte(v.getPresentPath(directory)), Current: below.getCurrentCharge(), Retained: below.getRetainedCharge(), Quota: directory.Quota}
	if directory.Quota != nil {
		usage.Overdue = v.readOverdueCharges().GetByDirectory()[directory.id]
	}
	return usage
}

// GetUsage returns the totals of a directory, or of the directory to which another inode is charged, and the quotas that cover it.
func (v *View) GetUsage(id core.InodeID) (*pb.UsageAnswer, error) {
	return readFromInode(v, id, func(node *inode) *pb.UsageAnswer {
		if !node.isDirectory() {
			node = cmp.Or(v.findInode(node.Parent), v.loadInode(rootInode))
		}
		answer := &pb.UsageAnswer{Tree: v.exportTreeUsage(node), Incomplete: v.getUsageCursor() != completeUsageCursor}
		for limited := range v.scanLimitedTrees(node.id) {
			answer.LimitedTrees = append(answer.LimitedTrees, v.exportTreeUsage(limited))
		}
		return answer
	})
}
