package namespace

import (
	"cmp"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxMoveScanCount bounds the inodes that one directory move reads for each of its checks.
const maxMoveScanCount = 20000

// move is one inode's change of name. An exchange has two.
type move struct{ from, to entry }

func (m move) changesParent() bool { return m.from.parent.id != m.to.parent.id }

func (p *planner) planRenameEntry(request *pb.RenameEntry) error {
	source, sourceErr := p.findEntry(request.GetSource())
	destination, destinationErr := p.findEntry(request.GetDestination())
	if err := cmp.Or(sourceErr, destinationErr); err != nil {
		return err
	}
	moves := []move{{source, destination}}
	if request.Exchange {
		moves = append(moves, move{destination, source})
	}
	if err := p.requireObjects(p.listRenameRequirements(request, moves)...); err != nil {
		return err
	}
	if err := p.checkRenameEntries(request, source, destination); err != nil {
		return err
	}
	p.outcome.Inode = source.child.id
	if destination.child != nil && destination.child.id == source.child.id {
		return nil // POSIX: two names of one file stay as they are.
	}
	for _, m := range moves {
		if err := p.checkRenameMove(m); err != nil {
			return err
		}
	}
	if destination.child != nil && !request.Exchange {
		if err := p.planRemoval(destination, source.child.isDirectory()); err != nil {
			return err
		}
	}
	p.planMoves(moves)
	return nil
}

func (p *planner) listRenameRequirements(request *pb.RenameEntry, moves []move) []Object {
	source, destination, lendsRights := moves[0].from, moves[0].to, p.hasClusterVersion(core.ClusterVersion3)
	if lendsRights && source.child == nil {
		return []Object{p.getObject(source.parent)}
	}
	required := []Object{p.getObject(destination.parent)}
	if !request.Exchange && !request.NoReplace {
		required = p.listRemovalRequirements(destination)
	}
	if !lendsRights {
		required = append(required, p.getObject(source.parent))
	}
	for _, m := range moves {
		if node := m.from.child; node != nil && (lendsRights || !node.isDirectory()) {
			required = append(required, p.getRight(node, pb.Right_RIGHT_NAME))
		}
		directories := p.listFixedDirectories(m)
		if len(directories) > 0 {
			required = append(required, p.listDepthRequirements(m.to.parent, m.from.child)...)
		}
		if !request.Exchange && len(directories) > 0 && p.canSkipAncestors(m, directories) {
			directories = []*inode{m.from.child}
		}
		for _, directory := range directories {
			required = append(required, p.getRight(directory, pb.Right_RIGHT_MOVE))
		}
	}
	return required
}

// listFixedDirectories returns the directories whose move rights m needs: the one that it moves, and the
// destination's ancestors below the common ancestor, so that no concurrent move can close a cycle.
func (p *planner) listFixedDirectories(m move) []*inode {
	if !m.from.child.isDirectory() || !m.changesParent() || !m.to.parent.isLinked() {
		return nil
	}
	sourceAncestry, ancestry := p.listAncestry(m.from.parent), p.listAncestry(m.to.parent)
	for _, shared := range slices.Backward(sourceAncestry) {
		if len(ancestry) == 0 || ancestry[len(ancestry)-1].id != shared.id {
			break
		}
		ancestry = ancestry[:len(ancestry)-1]
	}
	return append(ancestry, m.from.child)
}

// canSkipAncestors reports whether m, which is not part of an exchange, should do without the move rights of fixedDirectories.
// If the destination's owner has every right in the moved tree, no concurrent record moves anything into or out of it. The move
// is then equivalent to removing the tree and creating it again, which cannot close a cycle.
func (p *planner) canSkipAncestors(m move, fixedDirectories []*inode) bool {
	site := p.getObject(m.to.parent).Owner
	isForeign := func(node *inode) bool {
		return p.getObject(node).Owner != site || p.getRight(node, pb.Right_RIGHT_MOVE).Owner != site
	}
	if !p.hasClusterVersion(core.ClusterVersion4) || !slices.ContainsFunc(fixedDirectories, isForeign) || isForeign(m.from.child) {
		return false
	}
	scanCount := 0
	for _, node := range p.walkSubtree(m.from.child.id) {
		scanCount++
		if scanCount > maxMoveScanCount || isForeign(node) || p.getRight(node, pb.Right_RIGHT_NAME).Owner != site {
			return false
		}
	}
	return true
}

func (p *planner) checkRenameEntries(request *pb.RenameEntry, source, destination entry) error {
	switch {
	case request.Exchange && request.NoReplace:
		return core.Errorf(core.KindInvalid, "exchange and no_replace are mutually exclusive")
	case source.child == nil:
		return newEntryNotFoundError(source.link)
	case request.Exchange && destination.child == nil:
		return newEntryNotFoundError(destination.link)
	case request.NoReplace:
		return cmp.Or(checkLinked(destination.parent), p.checkNameIsFree(destination))
	}
	return cmp.Or(checkLinked(destination.parent), p.checkExpectedInode(destination, request.ExpectedDestinationInode))
}

func (p *planner) checkRenameMove(m move) error {
	if err := p.authorizeMove(m); err != nil {
		return err
	}
	node := m.from.child
	if node.isDirectory() && m.changesParent() {
		if slices.ContainsFunc(p.listAncestry(m.to.parent), func(ancestor *inode) bool { return ancestor.id == node.id }) {
			return newEntryError(core.KindInvalid, m.from.link, "cannot be moved into itself")
		}
		if err := cmp.Or(p.checkDepth(m.to.parent), p.checkSubtreeDepth(m)); err != nil {
			return err
		}
	}
	return p.checkMove(node, p.getPath(m.from.link), p.getPath(m.to.link))
}

// planMoves removes every old name before it adds a new one, as an exchange requires.
func (p *planner) planMoves(moves []move) {
	for _, m := range moves {
		p.planRemoveLink(m.from.child, m.from.link).HasForeignParent = !p.isOwned(m.from.parent)
	}
	for _, m := range moves {
		p.planAddLink(m.from.child, m.to.link).HasForeignParent = !p.isOwned(m.to.parent)
		p.addEvent(pb.WatchEventType_WATCH_EVENT_TYPE_RENAMED, m.from.child, m.to.link).PreviousLink = m.from.link
		p.planHardLinkOwner(m.from.child, m.from.link, m.to.link)
	}
}

// checkMove checks that the policy lets node, at sourcePath, get the name destinationPath.
func (p *planner) checkMove(node *inode, sourcePath, destinationPath string) error {
	rules := p.loadPolicy()
	if rules.CrossesResidency(sourcePath, destinationPath, node.isDirectory()) {
		return core.Errorf(core.KindCrossResidency, "%q and %q have different residency", sourcePath, destinationPath)
	}
	if p.needsUpgrade(node, sourcePath, destinationPath) {
		return core.Errorf(core.KindUnprotected, "%q is stored at one site only, and %q requires two failure domains", sourcePath, destinationPath)
	}
	if !node.isDirectory() || rules == nil || !p.hasPrefix(tableUnprotected.makeKey()) {
		return nil
	}
	return p.checkSubtreeProtection(node, sourcePath, destinationPath)
}

// needsUpgrade reports whether the move takes an unprotected file out of `durability: site`.
func (p *planner) needsUpgrade(node *inode, sourcePath, destinationPath string) bool {
	if !node.isLinked() {
		sourcePath = string(node.Deletion.Path)
	}
	return node.UnprotectedExtentCount > 0 &&
		p.evaluatePath(sourcePath, node, p.now).SiteDurability && !p.evaluatePath(destinationPath, node, p.now).SiteDurability
}

// checkSubtreeProtection refuses with EXDEV, on which mv copies the tree and so protects each file.
func (p *planner) checkSubtreeProtection(directory *inode, sourcePath, destinationPath string) error {
	rules := p.selectDurabilityRules()
	if source := rules.GetScope(sourcePath); !source.CanMatchBelow() || source.IsEquivalent(rules.GetScope(destinationPath)) {
		return nil
	}
	scanCount := 0
	for path, node := range p.walkSubtree(directory.id) {
		scanCount++
		if scanCount > maxMoveScanCount || p.needsUpgrade(node, sourcePath+path, destinationPath+path) {
			return core.Errorf(core.KindCrossResidency,
				"%q may contain files stored at one site only, and %q requires two failure domains: copy it instead", sourcePath, destinationPath)
		}
	}
	return nil
}
