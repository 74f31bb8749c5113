package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/treecopy"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (p *snapshotPlan) execute(ctx context.Context) (uint64, error) {
	return p.root.live.GetId(), p.restoreTree(ctx, p.root)
}

func (n *snapshotNode) getLink() *pb.Link {
	return &pb.Link{Parent: n.parent.restoredID, Name: []byte(path.Base(n.path))}
}

func (p *snapshotPlan) restoreTree(ctx context.Context, node *snapshotNode) (err error) {
	node.restoredID = node.live.GetId()
	if core.IsDirectory(node.past) {
		if err := p.restoreDirectory(ctx, node); err != nil {
			return err
		}
	}
	if err := visitConcurrently(ctx, p.workers, node.children, p.restoreTree); err != nil {
		return err
	}
	switch {
	case node.action == "":
		return nil
	case node.past == nil:
		err = p.removeLive(ctx, node)
	case !core.IsDirectory(node.past):
		err = p.restoreFile(ctx, node)
	}
	if err == nil {
		p.countCompletedChange()
	} else if core.GetKind(err) == core.KindNotEmpty { // It has snapshots of its own, or a new entry.
		p.addFailure(err)
		return nil
	}
	return err
}

func (p *snapshotPlan) removeLive(ctx context.Context, node *snapshotNode) error {
	request := &pb.RemoveEntry{Link: node.getLink(), Directory: core.IsDirectory(node.live), ExpectedInode: node.live.GetId()}
	return p.submitMutation(ctx, node.path, &pb.Mutation{Operation: &pb.Mutation_RemoveEntry{RemoveEntry: request}})
}

func (p *snapshotPlan) restoreAttributes(ctx context.Context, node *snapshotNode) error {
	request := &pb.SetAttributes{Inode: node.live.GetId(), Attributes: newRestoringChange(node.live, node.past)}
	if request.Attributes == nil {
		return nil
	}
	return p.submitMutation(ctx, node.path, &pb.Mutation{Operation: &pb.Mutation_SetAttributes{SetAttributes: request}})
}

func (p *snapshotPlan) restoreDirectory(ctx context.Context, node *snapshotNode) error {
	switch node.action {
	case "":
		return nil
	case ActionPermissions:
		return p.restoreAttributes(ctx, node)
	case ActionReplace:
		if err := p.removeLive(ctx, node); err != nil {
			return err
		}
	default:
	}
	id, err := p.lease.AllocateInode()
	if err != nil {
		return err
	}
	node.restoredID = uint64(id)
	request := &pb.CreateInode{Link: node.getLink(), Inode: node.restoredID, Type: node.past.GetType(), Attributes: newPastAttributes(node.past)}
	return p.submitMutation(ctx, node.path, &pb.Mutation{Operation: &pb.Mutation_CreateInode{CreateInode: request}})
}

// restoreFile restores anything but a directory. The first name of a hard-linked file restores its inode, and the others link that.
func (p *snapshotPlan) restoreFile(ctx context.Context, node *snapshotNode) error {
	if core.IsDirectory(node.live) {
		if err := p.removeLive(ctx, node); err != nil {
			return err
		}
		node.live = nil
	}
	if node.past.GetLinkCount() == 1 {
		_, err := p.restoreInode(ctx, node)
		return err
	}
	first := cmp.Or(p.keptByPastID[node.past.GetId()], node)
	restoreOnce, wasStarted := p.restoreByPastID.LoadOrStore(node.past.GetId(), sync.OnceValues(func() (uint64, error) { return p.restoreInode(ctx, first) }))
	id, err := restoreOnce.(func() (uint64, error))()
	if err != nil || node.keepsInode || first == node && !wasStarted {
		return err
	}
	err = p.giveName(ctx, node, id, nil)
	if isRefusedByRule(err) {
		_, err = p.restoreInode(ctx, node)
	}
	return err
}

// giveName atomically replaces the live inode of node with inode id. That loses the name source, unless source is nil.
func (p *snapshotPlan) giveName(ctx context.Context, node *snapshotNode, id uint64, source *pb.Link) error {
	request := &pb.RevertEntry{Link: node.getLink(), Inode: id, ExpectedInode: node.live.GetId(), Source: source}
	return p.submitMutation(ctx, node.path, &pb.Mutation{Operation: &pb.Mutation_RevertEntry{RevertEntry: request}})
}

// restoreInode returns the inode that has the path of node afterward.
func (p *snapshotPlan) restoreInode(ctx context.Context, node *snapshotNode) (uint64, error) {
	if node.keepsInode && !node.hasOtherContent {
		return node.live.GetId(), p.restoreAttributes(ctx, node)
	}
	link := node.getLink()
	if node.live != nil && !node.keepsInode {
		link = newTemporaryLink(link.Parent)
	}
	saved, err := p.saveCopy(ctx, node, convertLink(link))
	switch {
	case err != nil:
		return 0, fmt.Errorf("restore %s: %w", node.path, err)
	case node.live != nil && !node.keepsInode:
		err = p.giveName(ctx, node, uint64(saved.ID()), link)
	case node.keepsInode && p.request.OnOverwrite != nil:
		p.request.OnOverwrite(saved.ID())
	}
	return uint64(saved.ID()), err
}

// saveCopy saves the past state of node to its live inode if that stays, and otherwise as a new inode with the name link.
func (p *snapshotPlan) saveCopy(ctx context.Context, node *snapshotNode, link fsclient.Link) (_ *fsclient.Entry, err error) {
	past := node.past
	if past.GetVersion() == nil {
		return p.client.CreateInode(ctx, link, past.GetType(), newPastAttributes(past), string(past.GetSymlinkTarget()))
	}
	input, err := p.client.Open(p.withSnapshot(ctx), &fsclient.Entry{Link: fsclient.Link{Name: link.Name}, Inode: past}, fsclient.OpenOptions{})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, input.Close(ctx)) }()
	var output *fsclient.File
	options := fsclient.OpenOptions{Write: true, Truncate: true, Hidden: true, UID: p.Caller.UID}
	if node.keepsInode {
		output, err = p.client.Open(ctx, &fsclient.Entry{Link: link, Inode: node.live}, options)
	} else {
		output, err = p.client.Create(ctx, link, newPastAttributes(past), options)
	}
	if err != nil {
		return nil, err
	}
	if err = p.copiers.Acquire(ctx, 1); err == nil {
		err = treecopy.CopyContent(ctx, input, output)
		p.copiers.Release(1)
	}
	if change := newRestoringChange(output.GetEntry().Inode, past); err == nil && change != nil {
		err = output.SetAttributes(ctx, change)
	}
	if err != nil {
		output.Abandon()
	}
	err = errors.Join(err, output.Close(ctx))
	return output.GetEntry(), err
}
