package restore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// timePlan returns a path to a commit time. This file decides the changes, and execute.go makes them.
//
// Directories are restored by path: one that exists stays, whichever inode it is, so processes keep their
// working directories. Other files are restored by inode, because chunks belong to one inode. No name
// outside the restored path changes, so a file that has moved out of it is copied.
type timePlan struct {
	*restorer
	pastTime     int64
	root, target *pathNode

	fileByID map[uint64]*fileGroup
	// keptIDs are the files with a name that needs no change.
	keptIDs map[uint64]bool
}

// fileGroup has the changing names of one inode that is not a directory.
type fileGroup struct {
	// restoredNodes get the inode or its earlier state. surplusNodes have it and lose it.
	restoredNodes, surplusNodes []*pathNode
	// existed reports that the inode was in the tree at the time to restore.
	existed, isCopied bool
}

func newTimePlan(r *restorer) *timePlan {
	return &timePlan{
		restorer: r, pastTime: r.request.Time.UnixNano(),
		fileByID: map[uint64]*fileGroup{}, keptIDs: map[uint64]bool{},
	}
}

// keepsInode reports whether the live inode is the one to have the path.
func (n *pathNode) keepsInode() bool {
	return n.live.GetId() == n.past.GetId() || (core.IsDirectory(n.live) && core.IsDirectory(n.past))
}

// hasChangedInode reports whether the inode past has other content or permissions now.
func (n *pathNode) hasChangedInode() bool {
	return n.status.GetContentChanged() || !core.HaveEqualPermissions(n.past, n.interval.GetInode())
}

// getDirectory returns the state whose permissions govern changes to the entries of the path.
func (n *pathNode) getDirectory() *pb.Inode {
	if core.IsDirectory(n.live) {
		return n.live
	}
	return n.past
}

func (p *timePlan) prepare(ctx context.Context) (err error) {
	if err := p.syncPath(ctx); err != nil {
		return err
	}
	p.target, err = p.resolveTarget(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(p.planAncestors(), p.planTree(ctx, p.target)); err != nil {
		return err
	}
	if err := visitConcurrently(ctx, p.workers, slices.Collect(maps.Values(p.fileByID)), p.planFile); err != nil {
		return err
	}
	// A retained version of a single file is restored even so, with the permissions that it had later.
	if p.target.status.GetPermissionsExpired() && p.target.keepsInode() && !p.target.status.GetContentChanged() {
		return p.newExpiredError(p.target.path, "its permissions of that time have")
	}
	return p.probeOwners(ctx, p.root, map[uint32]bool{})
}

// syncPath catches up with the other sites, whose latest changes may precede the time to restore.
func (p *timePlan) syncPath(ctx context.Context) error {
	walk, err := p.Meta.WalkPath(ctx, p.request.Path, false)
	if err == nil && walk.Last.Inode == nil {
		// An unreachable site may own only other entries of the ancestor. probeOwners checks the owners that matter.
		if err := p.Meta.Sync(ctx, walk.Last.Parent); err != nil && core.GetKind(err) != core.KindUnreachable {
			return err
		}
		walk, err = p.Meta.WalkPath(ctx, p.request.Path, false)
	}
	if err != nil || walk.Last.Inode == nil {
		return err
	}
	return p.Meta.Sync(ctx, walk.Last.GetDeepestInode())
}

// probeOwners fails if an unreachable site owns a deleted inode that returns at or below node, or its directory. syncPath covers neither.
func (p *timePlan) probeOwners(ctx context.Context, node *pathNode, isProbed map[uint32]bool) error {
	for _, child := range node.children {
		for _, inode := range []*pb.Inode{node.live, child.interval.GetInode()} {
			isNeeded := inode != nil && child.action != "" && child.past != nil && !child.keepsInode() && (inode == node.live || inode.GetLinkCount() == 0)
			if !isNeeded || isProbed[inode.GetOwnerSite()] {
				continue
			}
			isProbed[inode.GetOwnerSite()] = true
			_, err := p.Meta.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_Flush{Flush: &pb.Flush{Inode: inode.GetId(), Probe: true}}})
			if core.GetKind(err) == core.KindUnreachable {
				return fmt.Errorf("cannot restore %s: %w", child.path, err)
			}
		}
		if err := p.probeOwners(ctx, child, isProbed); err != nil {
			return err
		}
	}
	return nil
}

func (p *timePlan) planAncestors() error {
	for node := p.target.parent; node != nil; node = node.parent {
		if node.live == nil {
			if err := p.planChange(node); err != nil {
				return err
			}
		} else if !core.IsDirectory(node.live) {
			return core.Errorf(core.KindNotDirectory, "%s is no longer a directory: restore that path instead", node.path)
		}
	}
	return nil
}

// planTree plans the directories and removals at and below node, groups its files, and drops the nodes that need no change.
func (p *timePlan) planTree(ctx context.Context, node *pathNode) error {
	if node.status.GetPermissionsExpired() && (node != p.target || core.IsDirectory(node.past)) {
		return p.newExpiredError(node.path, "its permissions of that time have")
	}
	p.groupFiles(node)
	if node.past == nil || (core.IsDirectory(node.past) && (!node.keepsInode() || !core.HaveEqualPermissions(node.live, node.past))) {
		if err := p.planChange(node); err != nil {
			return err
		}
	}
	if !core.IsDirectory(node.live) && !core.IsDirectory(node.past) {
		return nil
	}
	if err := p.loadChildren(ctx, node, ""); err != nil {
		return err
	}
	err := visitConcurrently(ctx, p.workers, node.children, p.planTree)
	node.children = slices.Clone(slices.DeleteFunc(node.children, func(child *pathNode) bool {
		return child.keepsInode() && !child.hasChangedInode() && child.action == "" && len(child.children) == 0
	}))
	return err
}

func (p *timePlan) groupFiles(node *pathNode) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	getGroup := func(file *pb.Inode) *fileGroup {
		p.fileByID[file.GetId()] = cmp.Or(p.fileByID[file.GetId()], &fileGroup{})
		return p.fileByID[file.GetId()]
	}
	if node.status.GetApproximateVersion() {
		p.report.ApproximatePaths = append(p.report.ApproximatePaths, node.path)
	}
	if node.live != nil && !core.IsDirectory(node.live) && !node.keepsInode() {
		group := getGroup(node.live)
		group.surplusNodes = append(group.surplusNodes, node)
	}
	switch {
	case node.past == nil || core.IsDirectory(node.past):
	case node.keepsInode() && !node.hasChangedInode():
		p.keptIDs[node.past.GetId()] = true
	default:
		group := getGroup(node.past)
		group.restoredNodes, group.existed = append(group.restoredNodes, node), true
	}
}

func (p *timePlan) planFile(ctx context.Context, group *fileGroup) error {
	if len(group.restoredNodes) == 0 {
		return nil
	}
	first := group.restoredNodes[0]
	present := first.interval.GetInode()
	if err := p.checkRestorable(first.path, first.past, present); err != nil {
		return err
	}
	isInTree := p.keptIDs[present.GetId()] || len(group.surplusNodes) > 0 || slices.ContainsFunc(group.restoredNodes, (*pathNode).keepsInode)
	// A removed hard link of an unchanged file is linked again, if the caller could link one of its other names.
	isRelinked := first.status.GetKeptAName() && !first.hasChangedInode() &&
		!slices.ContainsFunc(group.restoredNodes, func(node *pathNode) bool { return node.interval.GetEndTime() == presentTime })
	group.isCopied = present.GetLinkCount() > 0 && !isInTree
	if group.isCopied && isRelinked {
		mayLink, err := p.mayLink(ctx, present)
		if err != nil {
			return err
		}
		group.isCopied = !mayLink
	}
	if group.isCopied {
		if hasCopy, err := p.hasCopy(ctx, group); hasCopy || err != nil {
			group.restoredNodes = nil
			return err
		}
	} else if err := p.checkInodeChange(first, present); err != nil {
		return err
	}
	if group.isCopied || present.GetLinkCount() == 0 || first.status.GetContentChanged() {
		p.checkContentExists(ctx, first.path, first.past, p.pastTime)
	}
	for _, node := range group.restoredNodes {
		if err := p.planChange(node); err != nil {
			return err
		}
	}
	return nil
}

// checkInodeChange requires that the caller may give the inode present the content and permissions of node.past.
func (p *timePlan) checkInodeChange(node *pathNode, present *pb.Inode) error {
	switch {
	case !core.HaveEqualPermissions(node.past, present):
		return p.requirePermission(p.Caller.IsOwner(present), node.path, "change its permissions")
	case node.status.GetContentChanged() && present.GetLinkCount() > 0:
		return p.checkContentWritable(node.path, present)
	}
	return nil
}

// planChange sets and reports the action of node, and checks the permissions that directories require for it.
func (p *timePlan) planChange(node *pathNode) error {
	switch {
	case node.past == nil:
		node.action = ActionRemove
	case node.live == nil:
		node.action = ActionCreate
	case node.keepsInode() && !node.status.GetContentChanged():
		node.action = ActionPermissions
	default:
		node.action = ActionReplace
	}
	p.addChange(node.path, node.action)
	switch {
	case !node.keepsInode():
		return p.checkNameWritable(node.path, node.parent.getDirectory(), node.live)
	case core.IsDirectory(node.live):
		return p.checkInodeChange(node, node.live)
	}
	return nil
}
