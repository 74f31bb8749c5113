package namespace

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxOwnerScanLinkCount bounds the names that the removal of one hard link reads.
const maxOwnerScanLinkCount = 64

// Object is a unit of ownership: a directory with its entries and files, a file that was ever
// hard-linked, a deleted inode, or one right over an inode. Owner and Home are never retired sites.
type Object struct {
	Inode core.InodeID
	Right pb.Right
	Owner core.SiteID
	// Home is the site to which a borrowed object returns. It is Owner otherwise, and zero for a right.
	Home core.SiteID
	// IsLeaf means that lending the object takes no other inode from its owner.
	IsLeaf bool
}

// ObjectID identifies an Object, whoever owns it.
type ObjectID struct {
	Inode core.InodeID
	Right pb.Right
}

// ID returns the identity of o.
func (o Object) ID() ObjectID { return ObjectID{o.Inode, o.Right} }

// NewLoan returns the command that lends the object to site, or returns it if site is its Home.
func (id ObjectID) NewLoan(site core.SiteID) *pb.TransferCommand {
	return &pb.TransferCommand{Inodes: []uint64{uint64(id.Inode)}, Right: id.Right, Site: uint32(site), Borrow: true}
}

// getObject returns the object that contains node. Heirs are resolved here, on
// reading, which also covers a transfer that was concurrent with a retirement.
func (v *View) getObject(node *inode) Object {
	if node.Owner == 0 && node.NameHolder != 0 {
		return v.getRight(node, pb.Right_RIGHT_NAME)
	}
	if node.Owner == 0 {
		node = v.loadDirectory(node.Parent)
	}
	return Object{
		Inode:  core.InodeID(node.id),
		Owner:  v.resolveSite(core.SiteID(node.Owner)),
		Home:   v.resolveSite(core.SiteID(cmp.Or(node.Home, node.Owner))),
		IsLeaf: !node.isDirectory(),
	}
}

// GetObject returns the object that contains an inode, or KindNotFound.
func (v *View) GetObject(id core.InodeID) (Object, error) { return readFromInode(v, id, v.getObject) }

// ResolveObject returns the object that now has the right in id, or KindNotFound.
func (v *View) ResolveObject(id ObjectID) (Object, error) {
	return readFromInode(v, id.Inode, func(node *inode) Object { return v.getRight(node, id.Right) })
}

// ListBorrowed returns the objects that owner must transfer to their Home, in inode order. Home can
// equal Owner: that transfer ends a loan from a retired site, or settles a directory's departures.
func (v *View) ListBorrowed(owner core.SiteID) ([]Object, error) {
	var objects []Object
	for key := range v.scanPrefix(tableBorrowed.makeKey()) {
		node := v.loadInode(getKeyNumber(key, 0))
		if node.Home != 0 || node.DepartureCount != 0 {
			objects = append(objects, v.getObject(node))
		}
		objects = append(objects, v.listLentRights(node)...)
	}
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

// getFirstOwner returns the owner of a file that becomes an object of its own.
func (p *planner) getFirstOwner(node *inode) uint32 {
	return uint32(p.getObject(p.loadDirectory(node.Parent)).Home)
}

// planHardLinkOwner follows the removal of a name. Once all names of a hard-linked file are in one site's directories, that
// site gets the file, so that the loss of another cannot block them. A site in offline mode keeps it: its backlog relies on that.
func (p *planner) planHardLinkOwner(node *inode, removed *pb.Link, added ...*pb.Link) {
	if !node.HardLinked || node.HardLinkCount > maxOwnerScanLinkCount || p.isOffline() || !p.hasClusterVersion(core.ClusterVersion4) {
		return
	}
	var homes []core.SiteID
	for _, link := range append(p.listLinks(node, maxOwnerScanLinkCount), added...) {
		if !proto.Equal(link, removed) {
			homes = append(homes, p.getObject(p.loadDirectory(link.Parent)).Home)
		}
	}
	if homes = slices.Compact(homes); len(homes) == 1 && homes[0] != p.getObject(node).Home {
		p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_SetOwner{SetOwner: &pb.OwnerEffect{Owner: uint32(homes[0])}}})
	}
}

// requireOwnership returns errNotOwner unless this site owns each of nodes that is not
// nil. A plan calls it once, before any check whose answer another site could change.
func (p *planner) requireOwnership(nodes ...*inode) error {
	for _, node := range nodes {
		if node != nil {
			p.required = append(p.required, p.getObject(node))
		}
	}
	return p.requireObjects()
}

// requireObjects is requireOwnership for objects.
func (p *planner) requireObjects(objects ...Object) error {
	p.required = append(p.required, objects...)
	if !slices.ContainsFunc(p.required, func(object Object) bool { return object.Owner != p.site }) {
		return nil
	}
	slices.SortFunc(p.required, func(a, b Object) int { return cmp.Or(cmp.Compare(a.Inode, b.Inode), cmp.Compare(a.Right, b.Right)) })
	p.required = slices.CompactFunc(p.required, func(a, b Object) bool { return a.ID() == b.ID() })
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
	isRight := command.GetRight() != pb.Right_RIGHT_UNSPECIFIED
	if err := p.checkActiveSite(command.GetSite()); err != nil && (!isRight || command.GetSite() != 0) {
		return err
	}
	for _, id := range command.Inodes {
		node := p.findInode(id)
		switch {
		case node == nil:
		case isRight:
			p.planLoan(node, command.GetRight(), command.GetSite())
		case node.Owner != 0 && p.isOwned(node):
			p.planOwnerChange(node, command)
		}
	}
	return nil
}

func (p *planner) planOwnerChange(node *inode, command *pb.TransferCommand) {
	p.planSettlement(node)
	effect := &pb.OwnerEffect{Owner: command.Site}
	if home := uint32(p.getObject(node).Home); command.Borrow && home != command.Site {
		effect.Home = home
	}
	if effect.Owner != node.Owner || effect.Home != node.Home {
		p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_SetOwner{SetOwner: effect}})
	}
}

func (t *transaction) setOwner(node *inode, effect *pb.OwnerEffect) {
	isLoan := node.Home != 0 || effect.GetHome() != 0
	node.Owner, node.Home = effect.GetOwner(), effect.GetHome()
	if isLoan || node.DepartureCount != 0 { // The new owner must settle a departure that was concurrent with the transfer.
		t.indexLoans(node)
	}
}
