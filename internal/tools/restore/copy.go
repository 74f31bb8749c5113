package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/treecopy"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// hasCopy reports whether the paths of group are already the only names of an equal file, as after an earlier restore.
func (p *timePlan) hasCopy(ctx context.Context, group *fileGroup) (bool, error) {
	live, past := group.restoredNodes[0].live, group.restoredNodes[0].past
	isEqual := live.GetType() == past.GetType() && live.GetVersion().GetSize() == past.GetVersion().GetSize() &&
		bytes.Equal(live.GetSymlinkTarget(), past.GetSymlinkTarget()) && core.HaveEqualPermissions(live, past) &&
		int(live.GetLinkCount()) == len(group.restoredNodes) && !p.fileByID[live.GetId()].existed &&
		!slices.ContainsFunc(group.restoredNodes, func(node *pathNode) bool { return node.live.GetId() != live.GetId() })
	if !isEqual || past.GetVersion() == nil {
		return isEqual, nil
	}
	answers, _, err := p.Meta.Query(ctx, metaclient.NewInodeQuery(core.InodeID(live.GetId())), metaclient.NewPastInodeQuery(core.InodeID(past.GetId()), p.pastTime))
	if err != nil {
		return false, err
	}
	isEqual = slices.EqualFunc(answers[0].GetInode().GetVersion().GetChunks(), answers[1].GetInode().GetVersion().GetChunks(), func(a, b *pb.Chunk) bool {
		return a.GetOffset() == b.GetOffset() && a.GetLength() == b.GetLength() && a.GetChecksum() == b.GetChecksum()
	})
	return isEqual, core.DecodeError(cmp.Or(answers[0].GetError(), answers[1].GetError()))
}

// copyFile creates a copy of node.past with the name destination, and returns its inode.
func (p *timePlan) copyFile(ctx context.Context, node *pathNode, destination *pb.Link) (id uint64, err error) {
	var created *fsclient.Entry
	link, past := fsclient.Link{Parent: core.InodeID(destination.GetParent()), Name: string(destination.GetName())}, node.past
	if past.GetVersion() != nil {
		created, err = p.copyRegularFile(ctx, past, link)
	} else {
		created, err = p.client.CreateInode(ctx, link, past.GetType(), newPastAttributes(past), string(past.GetSymlinkTarget()))
	}
	if err != nil {
		return 0, fmt.Errorf("copy %s: %w", node.path, err)
	}
	return uint64(created.ID()), nil
}

func (p *timePlan) copyRegularFile(ctx context.Context, past *pb.Inode, link fsclient.Link) (_ *fsclient.Entry, err error) {
	if err := p.copiers.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.copiers.Release(1)
	input, err := p.client.OpenPastVersion(ctx, core.InodeID(past.GetId()), p.pastTime)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, input.Close(ctx)) }()
	output, err := p.client.Create(ctx, link, newPastAttributes(past), fsclient.OpenOptions{Truncate: true, Hidden: true})
	if err != nil {
		return nil, err
	}
	err = treecopy.CopyContent(ctx, input, output)
	if err != nil {
		output.Abandon()
	}
	err = errors.Join(err, output.Close(ctx))
	return output.GetEntry(), err
}
