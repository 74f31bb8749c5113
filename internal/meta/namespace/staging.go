package namespace

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A staged directory has a parent and a name, but no entry. So rules, certificates and totals apply to its
// tree by the final path, while no lookup, listing or watch reaches it. Publishing it adds the entry.
//
// The owner of the parent orders the start, the publication and the abandonment of a staged directory, and
// the parent is not empty meanwhile. Only the lease that started a tree can publish it, and only an abandoned
// tree is emptied. So a published tree is complete.

func (n *inode) isStaged() bool { return n.isLinked() && n.StagingLease != nil }

func makeStagedTreeKey(node *inode) []byte { return tableStagedTree.makeKey(node.Parent, node.id) }

func (p *planner) planStaging(mutation *pb.Mutation) error {
	if err := p.requireClusterVersion("staging a tree", core.ClusterVersion5); err != nil {
		return err
	}
	switch operation := mutation.GetOperation().(type) {
	case *pb.Mutation_StartTree:
		return p.planStartTree(operation.StartTree)
	case *pb.Mutation_PublishTree:
		return p.planPublishTree(operation.PublishTree)
	case *pb.Mutation_AbandonTree:
		return p.planAbandonTree(operation.AbandonTree)
	default:
		return p.planCreateEntries(mutation.GetCreateEntries())
	}
}

// planStartTree is the creation of a directory, without its entry and its event.
func (p *planner) planStartTree(request *pb.CreateInode) error {
	if request.GetType() != pb.FileType_FILE_TYPE_DIRECTORY {
		return core.Errorf(core.KindInvalid, "start_tree has type %v, expected a directory", request.GetType())
	}
	if err := p.planCreateInode(request); err != nil {
		return err
	}
	p.record.Effects = slices.DeleteFunc(p.record.Effects, func(effect *pb.Effect) bool { return effect.GetAddLink() != nil })
	p.record.Events = nil
	p.addStagingEffect(request.Inode, &pb.StagingEffect{Link: request.Link, Lease: p.getLeaseID()})
	return p.authorizeNameChange(entry{link: request.Link, parent: p.loadDirectory(request.Link.Parent)})
}

func (p *planner) addStagingEffect(id uint64, effect *pb.StagingEffect) {
	p.addEffect(&pb.Effect{Inode: id, Change: &pb.Effect_SetStaging{SetStaging: effect}})
}

// findStagedDirectory returns nil unless tree is still staged.
func (v *View) findStagedDirectory(tree *pb.StagedTree) *inode {
	if node := v.findInode(tree.GetInode()); node.isStaged() && node.Parent == tree.GetLink().GetParent() {
		return node
	}
	return nil
}

func (p *planner) planPublishTree(request *pb.PublishTree) error {
	target, err := p.requireEntry(request.GetTree().GetLink())
	if err != nil {
		return err
	}
	if target.child != nil && target.child.id == request.Tree.Inode { // The client has lost the first result.
		p.outcome.Inode = target.child.id
		return nil
	}
	if err := p.checkNameIsFree(target); err != nil {
		return err
	}
	node := p.findStagedDirectory(request.Tree)
	if node == nil || p.lease == nil || node.GetStagingLease() != p.getLeaseID() || !slices.Equal(node.Name, target.link.Name) {
		return newEntryError(core.KindConflict, target.link, "is not staged under the request's lease")
	}
	if path := p.getPath(target.link); path != string(request.Path) {
		return core.Errorf(core.KindNotFound, "%q was moved to %q", request.Path, path)
	}
	if err := p.authorizeNameChange(target); err != nil {
		return err
	}
	p.addStagingEffect(node.id, &pb.StagingEffect{IsFinished: true})
	p.planAddLink(node, target.link)
	// As for a directory that is moved in, watchers and placement visit its content.
	p.addEvent(pb.WatchEventType_WATCH_EVENT_TYPE_RENAMED, node, target.link)
	p.outcome.Inode = node.id
	return nil
}

// planAbandonTree keeps a tree from being published, and deletes its directory if that is empty.
func (p *planner) planAbandonTree(tree *pb.StagedTree) error {
	node := p.findStagedDirectory(tree)
	isRemovable := node != nil && p.isEmpty(node)
	if isRemovable {
		object := p.getObject(node) // Only its owner knows that it is empty.
		object.IsLeaf = true
		p.required = append(p.required, object)
	}
	if _, err := p.requireEntry(tree.GetLink()); err != nil {
		return err
	}
	if node == nil {
		return newEntryError(core.KindNotFound, tree.Link, "is not staged")
	}
	if isRemovable || node.GetStagingLease() != 0 {
		p.addStagingEffect(node.id, &pb.StagingEffect{IsFinished: isRemovable})
	}
	if isRemovable {
		p.planDeletion(node)
	}
	return nil
}

// setStaging leaves StagingLease present. addLink clears it.
func (t *transaction) setStaging(node *inode, effect *pb.StagingEffect) {
	if link := effect.GetLink(); link != nil {
		node.Parent, node.Name = link.GetParent(), link.GetName()
	}
	node.StagingLease = new(effect.GetLease())
	t.setIndexKey(makeStagedTreeKey(node), !effect.GetIsFinished())
}

func (p *planner) planCreateEntries(request *pb.CreateEntries) error {
	if err := validateCreateEntries(request); err != nil {
		return err
	}
	var required []*inode
	for _, id := range core.ListAddressedInodes(request) {
		required = append(required, p.findInode(id))
	}
	if err := p.requireOwnership(required...); err != nil {
		return err
	}
	err := planEach(request.Inodes, p.planCreateInode)
	if err == nil {
		err = planEach(request.Files, p.planCommitFile)
	}
	if err == nil {
		err = planEach(request.Attributes, p.planSetAttributes)
	}
	if err != nil {
		p.backlog = nil
		return err
	}
	p.outcome = &pb.RequestOutcome{}
	for _, effect := range p.record.Effects { // completeRequest takes the lease's highest inode from the outcome.
		if effect.GetCreate() != nil && isInLeaseRange(p.lease.Lease, effect.Inode) {
			p.outcome.Inode = max(p.outcome.Inode, effect.Inode)
		}
	}
	return nil
}

func planEach[Request any](requests []Request, plan func(Request) error) error {
	for _, request := range requests {
		if err := plan(request); err != nil {
			return err
		}
	}
	return nil
}

// validateCreateEntries requires that the parts of request are independent, because each is planned on the state before all of them.
func validateCreateEntries(request *pb.CreateEntries) error {
	if count := len(request.GetInodes()) + len(request.GetFiles()) + len(request.GetAttributes()); count == 0 || count > core.MaxQueryCount {
		return core.Errorf(core.KindInvalid, "create_entries has %d parts, expected 1 to %d", count, core.MaxQueryCount)
	}
	var keys []string
	for _, created := range request.Inodes {
		keys = append(keys, string(makeEntryKey(created.GetLink())), string(tableInode.makeKey(created.GetInode())))
	}
	for _, file := range request.Files {
		chunks := file.GetVersion().GetChunks()
		if file.GetLink() == nil || file.GetMode() != pb.CommitMode_COMMIT_MODE_EXCLUSIVE || slices.ContainsFunc(chunks, isInline) {
			return core.Errorf(core.KindInvalid, "file %d of create_entries needs a link, the exclusive mode and no inline chunk", file.GetInode())
		}
		keys = append(keys, string(makeEntryKey(file.Link)), string(tableInode.makeKey(file.Inode)))
		for _, chunk := range chunks {
			keys = append(keys, string(makeChunkKey(chunk.GetId())))
		}
	}
	for _, change := range request.Attributes {
		keys = append(keys, string(tableInode.makeKey(change.GetInode())))
	}
	if slices.Sort(keys); len(slices.Compact(keys)) != len(keys) {
		return core.Errorf(core.KindInvalid, "create_entries has a name, an inode or a chunk twice")
	}
	return nil
}

// OrphanedTree is a staged tree that its client can no longer publish.
type OrphanedTree struct {
	*pb.StagedTree
	// IsAbandoned means that the parent's owner agrees, so the content may be removed.
	IsAbandoned bool
}

// ListOrphanedTrees returns the staged trees in the directories of owner that are abandoned, or whose lease has ended.
func (v *View) ListOrphanedTrees(owner core.SiteID) ([]OrphanedTree, error) {
	var trees []OrphanedTree
	for _, id := range collectPage(v.scanPrefix(tableStagedTree.makeKey()), math.MaxInt, func(key, _ []byte) uint64 { return getTrailingNumber(key) }) {
		node := v.loadInode(id)
		if lease := node.GetStagingLease(); v.findLease(lease) == nil && v.getObject(v.loadDirectory(node.Parent)).Owner == owner {
			trees = append(trees, OrphanedTree{&pb.StagedTree{Link: node.getLink(), Inode: id}, lease == 0})
		}
	}
	return finishRead(v, trees, nil)
}

// ListLeafRemovals returns the removals of up to limit entries below directory that have nothing below them.
func (v *View) ListLeafRemovals(directory core.InodeID, limit int) (removals []*pb.RemoveEntry, err error) {
	for pending := []uint64{uint64(directory)}; len(pending) > 0 && len(removals) < limit && v.err == nil; {
		parent := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		for key, value := range v.scanPrefix(tableEntry.makeKey(parent)) {
			id, fileType := decodeEntry(value)
			if isDirectory := fileType == pb.FileType_FILE_TYPE_DIRECTORY; isDirectory && v.hasPrefix(tableEntry.makeKey(id)) {
				pending = append(pending, id)
			} else {
				removals = append(removals, &pb.RemoveEntry{Link: &pb.Link{Parent: parent, Name: getKeySuffix(key, 1)}, Directory: isDirectory, ExpectedInode: id})
			}
			if len(removals) == limit {
				break
			}
		}
	}
	return finishRead(v, removals, nil)
}

func (v *View) checkStagedTree(node *inode) error {
	if !node.isStaged() {
		return checkInvariant(false, "an indexed tree is staged")
	}
	return cmp.Or(
		checkInvariant(v.hasKey(makeStagedTreeKey(node)), "a staged tree is indexed"),
		checkInvariant(node.isDirectory() && v.reachesRoot(node), "a staged tree is a directory with a linked parent"),
	)
}
