package namespace

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Object is a unit of ownership: a directory with its entries and files, a file
// that was ever hard-linked, or a deleted inode. Owner and Home are never retired sites.
type Object struct {
	Inode core.InodeID
	Owner core.SiteID
	// Home is the site to which a borrowed object returns. It is Owner otherwise.
	Home core.SiteID
}

// getObject returns the object that contains node. Heirs are resolved here, on
// reading, which also covers a transfer that was concurrent with a retirement.
func (v *View) getObject(node *inode) Object {
	if node.Owner == 0 {
		node = v.loadDirectory(node.Parent)
	}
	return Object{
		Inode: core.InodeID(node.id),
		Owner: v.resolveSite(core.SiteID(node.Owner)),
		Home:  v.resolveSite(core.SiteID(cmp.Or(node.Home, node.Owner))),
	}
}

// GetObject returns the object that contains an inode, or KindNotFound.
func (v *View) GetObject(id core.InodeID) (Object, error) { return readFromInode(v, id, v.getObject) }

// ListBorrowed returns the objects that owner has borrowed and not yet returned, in
// inode order. After a retirement Home can equal Owner; a transfer there still ends the loan.
func (v *View) ListBorrowed(owner core.SiteID) ([]Object, error) {
	objects := collectPage(v.scanPrefix(tableBorrowed.makeKey()), math.MaxInt, func(key, _ []byte) Object {
		return v.getObject(v.loadInode(getKeyNumber(key, 0)))
	})
	return finishRead(v, slices.DeleteFunc(objects, func(object Object) bool { return object.Owner != owner }), nil)
}

// GetAncestorOwners returns the sites that own a directory above any name of an inode.
func (v *View) GetAncestorOwners(id core.InodeID) (core.LocationSet, error) {
	return readFromInode(v, id, func(node *inode) (owners core.LocationSet) {
		for _, link := range v.listLinks(node, core.MaxLinkCount) {
			for _, ancestor := range v.listAncestry(v.loadDirectory(link.Parent)) {
				owners = owners.With(v.getObject(ancestor).Owner.Location())
			}
		}
		return owners
	})
}

// GetSubtreeOwners returns the sites that own an inode or anything below it.
// It walks the subtree until it has found every site or ctx ends.
func (v *View) GetSubtreeOwners(ctx context.Context, id core.InodeID) (core.LocationSet, error) {
	owners, err := readFromInode(v, id, func(top *inode) core.LocationSet {
		owners := core.NewLocationSet(v.getObject(top).Owner.Location())
		activeSites := v.getActiveSites()
		for _, node := range v.walkSubtree(top.id) {
			if owners == activeSites || ctx.Err() != nil {
				break
			}
			owners = owners.With(v.getObject(node).Owner.Location())
		}
		return owners
	})
	return finishRead(v, owners, cmp.Or(err, ctx.Err()))
}

func (p *planner) isOwned(node *inode) bool { return p.getObject(node).Owner == p.site }

// requireOwnership returns errNotOwner unless this site owns each of nodes that is not
// nil. A plan calls it once, before any check whose answer another site could change.
func (p *planner) requireOwnership(nodes ...*inode) error {
	for _, node := range nodes {
		if node != nil {
			p.required = append(p.required, p.getObject(node))
		}
	}
	if !slices.ContainsFunc(p.required, func(object Object) bool { return object.Owner != p.site }) {
		return nil
	}
	slices.SortFunc(p.required, func(a, b Object) int { return cmp.Compare(a.Inode, b.Inode) })
	p.required = slices.Compact(p.required)
	return errNotOwner
}

// requireInode requires ownership of an inode, which may be deleted, and makes it the mutation's result.
func (p *planner) requireInode(id uint64) (*inode, error) {
	node := p.findInode(id)
	if node == nil {
		return nil, newInodeNotFoundError(id)
	}
	p.outcome.Inode = id
	return node, p.requireOwnership(node)
}

// splitByOwner divides the independent parts of a mutation, omitting those of expired
// inodes. If this site owns none, it requires the first, so that the mutation is forwarded.
func splitByOwner[Part any](p *planner, parts []Part, getInode func(Part) uint64) (owned, others []Part, err error) {
	for _, part := range parts {
		if node := p.findInode(getInode(part)); node != nil && p.isOwned(node) {
			owned = append(owned, part)
		} else if node != nil {
			others = append(others, part)
		}
	}
	if len(owned) == 0 && len(others) > 0 {
		err = p.requireOwnership(p.findInode(getInode(others[0])))
	}
	return owned, others, err
}

func (p *planner) planSetOwner(request *pb.SetOwner, durable bool) error {
	if err := p.checkActiveSite(request.GetSite()); err != nil {
		return err
	}
	owned, others, err := splitByOwner(p, request.Inodes, func(id uint64) uint64 { return id })
	if err != nil {
		return err
	}
	if len(others) > 0 {
		rest := &pb.SetOwner{Inodes: others, Site: request.Site}
		p.remainder = &pb.Mutation{Origin: uint32(p.origin), Durable: durable, Operation: &pb.Mutation_SetOwner{SetOwner: rest}}
	}
	return p.planTransfer(&pb.TransferCommand{Inodes: owned, Site: request.Site})
}

func (p *planner) planTransfer(command *pb.TransferCommand) error {
	if err := p.checkActiveSite(command.GetSite()); err != nil {
		return err
	}
	for _, id := range command.Inodes {
		node := p.findInode(id)
		if node == nil || node.Owner == 0 || !p.isOwned(node) {
			continue
		}
		effect := &pb.OwnerEffect{Owner: command.Site}
		if home := uint32(p.getObject(node).Home); command.Borrow && home != command.Site {
			effect.Home = home
		}
		if effect.Owner != node.Owner || effect.Home != node.Home {
			p.addEffect(&pb.Effect{Inode: id, Change: &pb.Effect_SetOwner{SetOwner: effect}})
		}
	}
	return nil
}

func (t *transaction) setOwner(node *inode, effect *pb.OwnerEffect) {
	if node.Home != 0 || effect.GetHome() != 0 {
		t.setIndexKey(tableBorrowed.makeKey(node.id), effect.GetHome() != 0)
		t.result.ControlChanged = true
	}
	node.Owner, node.Home = effect.GetOwner(), effect.GetHome()
}
