package namespace

import (
	"cmp"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A site that is cut off keeps what it has borrowed. So a rename between owners borrows no directory.
// The destination's owner executes it, and borrows only rights over single inodes:
//
//   - The name right belongs to the owner of the inode's parent. Nobody else removes or replaces that
//     entry. For a file it includes the content, which is about to get the destination's owner.
//   - The move right belongs to a directory's own owner. Nobody else changes that directory's parent.
//
// The holder of a name right removes the entry from a directory that it does not own. That must commute
// with the owner's records, so it leaves the modification time and the history alone and stores a
// departure. The owner settles the departure in a record of its own, which updates both.

// hasRights reports whether the rights of node can be lent. A hard-linked or deleted inode is lent whole.
func (v *View) hasRights(node *inode) bool {
	return node.isLinked() && !node.HardLinked && node.id != rootInode && v.hasClusterVersion(core.ClusterVersion3)
}

// getRight returns the object that has the given right over node.
func (v *View) getRight(node *inode, right pb.Right) Object {
	var holder core.SiteID
	switch {
	case right == pb.Right_RIGHT_NAME && v.hasRights(node):
		holder = cmp.Or(core.SiteID(node.NameHolder), core.SiteID(v.loadDirectory(node.Parent).Owner))
	case right == pb.Right_RIGHT_MOVE && v.hasRights(node) && node.isDirectory():
		holder = core.SiteID(cmp.Or(node.MoveHolder, node.Owner))
	default:
		return v.getObject(node)
	}
	return Object{Inode: core.InodeID(node.id), Right: right, Owner: v.resolveSite(holder), IsLeaf: true}
}

// listLentRights accepts nil.
func (v *View) listLentRights(node *inode) (objects []Object) {
	if node != nil && node.NameHolder != 0 {
		objects = append(objects, v.getRight(node, pb.Right_RIGHT_NAME))
	}
	if node != nil && node.MoveHolder != 0 {
		objects = append(objects, v.getRight(node, pb.Right_RIGHT_MOVE))
	}
	return objects
}

// listRemovalRequirements returns the objects that the removal or replacement of target needs.
func (p *planner) listRemovalRequirements(target entry) []Object {
	if target.child == nil {
		return []Object{p.getObject(target.parent)}
	}
	child := p.getObject(target.child) // Only a subdirectory's owner knows that it is empty.
	if target.child.isDirectory() && p.hasRights(target.child) {
		if !p.isEmpty(target.child) { // The name right orders the refusal with any duplicate of the request.
			return []Object{child, p.getRight(target.child, pb.Right_RIGHT_NAME)}
		}
		child.IsLeaf = true
	}
	return append(p.listLentRights(target.child), child, p.getObject(target.parent))
}

// planLoan lends a right that this site has to site, or returns it if site is zero.
func (p *planner) planLoan(node *inode, right pb.Right, site uint32) {
	if object := p.getRight(node, right); object.Right == right && object.Owner == p.site {
		p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_SetHolder{SetHolder: &pb.HolderEffect{Right: right, Site: site}}})
	}
}

func (t *transaction) setHolder(node *inode, effect *pb.HolderEffect) {
	if effect.GetRight() == pb.Right_RIGHT_NAME {
		node.NameHolder = effect.GetSite()
	} else {
		node.MoveHolder = effect.GetSite()
	}
	t.indexLoans(node)
}

// endLoans runs when node stops having rights. The record's site holds any that were lent.
func (t *transaction) endLoans(node *inode) {
	if node.NameHolder != 0 || node.MoveHolder != 0 {
		node.NameHolder, node.MoveHolder = 0, 0
		t.indexLoans(node)
	}
}

func (n *inode) hasOpenLoan() bool {
	return n.Home != 0 || n.NameHolder != 0 || n.MoveHolder != 0 || n.DepartureCount != 0
}

func (t *transaction) indexLoans(node *inode) {
	t.setIndexKey(tableBorrowed.makeKey(node.id), node.hasOpenLoan())
	t.result.ControlChanged = true
}

// getModifyTime shows a departure before it is settled. The departure has advanced ChangeTime, which commutes.
func (n *inode) getModifyTime() int64 {
	if n.DepartureCount > 0 {
		return n.ChangeTime
	}
	return n.ModifyTime
}

func (t *transaction) addDeparture(directory *inode, removal *pb.StoredHistoryEntry) {
	t.writeMessage(tableDeparture.makeKey(directory.id, uint64(t.record.Time), uint64(t.record.Site), t.record.Position), removal)
	directory.DepartureCount++
	t.indexLoans(directory)
}

// planSettlement settles the departures from a directory that this site owns.
func (p *planner) planSettlement(directory *inode) {
	isSettlement := func(effect *pb.Effect) bool {
		return effect.Inode == directory.id && effect.GetSettleDeparture() != nil
	}
	if directory.DepartureCount == 0 || slices.ContainsFunc(p.record.Effects, isSettlement) { // A transfer may list it twice.
		return
	}
	for key := range p.scanPrefix(tableDeparture.makeKey(directory.id)) {
		departure := &pb.Departure{Time: int64(getKeyNumber(key, 1)), Site: uint32(getKeyNumber(key, 2)), Position: getKeyNumber(key, 3)}
		p.addEffect(&pb.Effect{
			Inode: directory.id, Change: &pb.Effect_SettleDeparture{SettleDeparture: departure}, HistoryExpiryTime: p.getFirstHistoryExpiryTime(directory),
		})
	}
}

func (t *transaction) settleDeparture(directory *inode, effect *pb.Effect) {
	departure := effect.GetSettleDeparture()
	key := tableDeparture.makeKey(directory.id, uint64(departure.GetTime()), uint64(departure.GetSite()), departure.GetPosition())
	t.appendHistory(directory, departure.GetTime(), effect, readMessage[pb.StoredHistoryEntry](t.View, key))
	t.deleteKey(key)
	directory.DepartureCount--
	directory.ModifyTime = t.record.Time
	directory.advanceChangeTime(t.record.Time)
	t.indexLoans(directory)
}
