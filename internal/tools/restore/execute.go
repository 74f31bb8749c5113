package restore

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// execute removes last, and never deletes a file that it still needs: under `keep_versions: 0` that would lose it.
func (p *timePlan) execute(ctx context.Context) (uint64, error) {
	if err := p.restoreDirectories(ctx, p.root); err != nil {
		return 0, err
	}
	if err := visitConcurrently(ctx, p.workers, slices.Collect(maps.Values(p.fileByID)), p.restoreFile); err != nil {
		return 0, err
	}
	return p.target.restoredID, p.removeSurplus(ctx, p.root)
}

func (n *pathNode) getRestoredLink() *pb.Link {
	return &pb.Link{Parent: n.parent.restoredID, Name: []byte(path.Base(n.path))}
}

// newPastAttributes returns the attributes of a new inode that stands for past.
func newPastAttributes(past *pb.Inode) *pb.AttributeChange {
	attributes := core.NewPermissionChange(past)
	attributes.SetXattrs, attributes.RemoveXattrs = past.GetXattrs(), nil
	return attributes
}

// needsTemporaryName reports whether the live inode of node needs a temporary name: the restored one cannot replace it, or another path needs it.
func (p *timePlan) needsTemporaryName(node *pathNode) bool {
	return node.action == ActionReplace && !node.keepsInode() && (!node.isReplacedInPlace() || len(p.fileByID[node.live.GetId()].restoredNodes) > 0)
}

// isReplacedInPlace reports whether the live inode of n keeps the path until the restored one replaces it.
func (n *pathNode) isReplacedInPlace() bool {
	return !core.IsDirectory(n.live) && !core.IsDirectory(n.past)
}

// restoreDirectories restores the directories at and below node, and frees the names that files need.
func (p *timePlan) restoreDirectories(ctx context.Context, node *pathNode) error {
	if p.needsTemporaryName(node) {
		source := node.liveLink
		node.liveLink, node.hasTemporaryName = newTemporaryLink(source.GetParent()), true
		mutation := newRename(source, node.liveLink)
		if node.isReplacedInPlace() {
			mutation.Operation = &pb.Mutation_LinkEntry{LinkEntry: &pb.LinkEntry{Inode: node.live.GetId(), Link: node.liveLink}}
		}
		if err := p.submitMutation(ctx, node.path, mutation); isRefusedByRule(err) && core.IsDirectory(node.live) {
			node.liveLink, node.hasTemporaryName, node.stagingLink = source, false, node.liveLink
		} else if err != nil {
			return err
		}
	}
	node.restoredID = node.live.GetId()
	if core.IsDirectory(node.past) && node.action != "" {
		if err := p.restoreDirectory(ctx, node); err != nil {
			return err
		}
	}
	return visitConcurrently(ctx, p.workers, node.children, p.restoreDirectories)
}

func (p *timePlan) restoreDirectory(ctx context.Context, node *pathNode) error {
	mutation, permissions := &pb.Mutation{}, core.NewPermissionChange(node.past)
	switch {
	case node.keepsInode():
		mutation.Operation = &pb.Mutation_SetAttributes{SetAttributes: &pb.SetAttributes{Inode: node.restoredID, Attributes: permissions}}
	case node.interval.GetInode().GetLinkCount() == 0:
		node.restoredID = node.past.GetId()
		mutation.Operation = &pb.Mutation_RevertEntry{RevertEntry: &pb.RevertEntry{Link: node.getRestoredLink(), Inode: node.restoredID, Attributes: permissions}}
		if err := p.submitChange(ctx, node.path, mutation); !isRefusedByRule(err) {
			return err
		}
		fallthrough
	default:
		id, err := p.lease.AllocateInode()
		if err != nil {
			return err
		}
		node.restoredID = uint64(id)
		mutation.Operation = &pb.Mutation_CreateInode{CreateInode: &pb.CreateInode{
			Link: node.getRestoredLink(), Inode: node.restoredID, Type: node.past.GetType(), Attributes: newPastAttributes(node.past),
		}}
	}
	return p.submitChange(ctx, node.path, mutation)
}

// restoreFile moves the surplus names of a file to its restored paths, and links the remaining paths.
// The first mutation also restores the content and the permissions. Paths that a rule separates from the first get a copy.
func (p *timePlan) restoreFile(ctx context.Context, group *fileGroup) (err error) {
	var id uint64
	var refusedNodes []*pathNode
	for index, node := range group.restoredNodes {
		request := &pb.RevertEntry{Link: cmp.Or(node.stagingLink, node.getRestoredLink()), Inode: id}
		switch {
		case index > 0:
		case group.isCopied:
			request.Source = newTemporaryLink(node.parent.restoredID)
			request.Inode, err = p.copyFile(ctx, node.path, node.past, p.pastTime, request.Source)
			if err != nil {
				return err
			}
		default:
			request.Inode, request.Attributes = node.past.GetId(), core.NewPermissionChange(node.past)
			if node.action != ActionPermissions {
				request.VersionNumber, request.NewVersionId = node.past.GetVersion().GetNumber(), core.NewVersionID()
			}
		}
		id, node.restoredID = request.Inode, request.Inode
		if node.isReplacedInPlace() {
			request.ExpectedInode = node.live.GetId()
		}
		var source *pathNode
		if !node.keepsInode() && len(group.surplusNodes) > 0 {
			source = group.surplusNodes[0]
			request.Source, source.liveLink, group.surplusNodes = source.liveLink, nil, group.surplusNodes[1:]
		}
		err := p.revertEntry(ctx, node, request)
		if err != nil && source != nil {
			source.liveLink = request.Source
		}
		switch {
		case isRefusedByRule(err) && index > 0:
			refusedNodes = append(refusedNodes, node)
		case isRefusedByRule(err) && !group.isCopied && !node.keepsInode():
			group.surplusNodes, group.isCopied = nil, true // removeSurplus removes the present names.
			return p.restoreFile(ctx, group)
		case err != nil:
			return err
		}
	}
	if len(refusedNodes) == 0 {
		return nil
	}
	return p.restoreFile(ctx, &fileGroup{restoredNodes: refusedNodes, isCopied: true})
}

// revertEntry submits request, which completes the change of node.
func (p *timePlan) revertEntry(ctx context.Context, node *pathNode, request *pb.RevertEntry) error {
	err := p.submitMutation(ctx, node.path, &pb.Mutation{Operation: &pb.Mutation_RevertEntry{RevertEntry: request}})
	if core.GetKind(err) == core.KindUnprotected && request.GetVersionNumber() != 0 && node.keepsInode() {
		err = p.rewriteVersion(ctx, request, node.live, p.pastTime, err)
	}
	if err == nil {
		p.countCompletedChange()
	}
	return err
}

// removeSurplus removes what did not exist at and below node, and what still has a temporary name.
func (p *timePlan) removeSurplus(ctx context.Context, node *pathNode) error {
	err := visitConcurrently(ctx, p.workers, node.children, p.removeSurplus)
	if err == nil && node.liveLink != nil && (node.action == ActionRemove || node.hasTemporaryName || node.stagingLink != nil) {
		request := &pb.RemoveEntry{Link: node.liveLink, Directory: core.IsDirectory(node.live), ExpectedVersionId: node.live.GetVersion().GetId()}
		if group := p.fileByID[node.live.GetId()]; group != nil && len(group.restoredNodes) > 0 && !group.isCopied {
			request.ExpectedVersionId = 0 // Restoring its other names has added a version.
		}
		err = p.submitMutation(ctx, node.path, &pb.Mutation{Operation: &pb.Mutation_RemoveEntry{RemoveEntry: request}})
	}
	if err == nil && node.stagingLink != nil {
		err = p.submitMutation(ctx, node.path, newRename(node.stagingLink, node.getRestoredLink()))
	}
	if err == nil && node.action == ActionRemove {
		p.countCompletedChange()
	}
	return err
}
