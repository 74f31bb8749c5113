package restore

import (
	"bytes"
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
	return p.haveEqualContent(ctx, metaclient.NewInodeQuery(core.InodeID(live.GetId())), metaclient.NewPastInodeQuery(core.InodeID(past.GetId()), p.pastTime))
}

// isRefusedByRule reports whether err can mean that a durability or residency rule keeps an inode from a path. Like mv, restore then copies.
func isRefusedByRule(err error) bool {
	return core.GetKind(err) == core.KindUnprotected || core.GetKind(err) == core.KindCrossResidency
}

// copyFile creates, for path, a copy of past as of pastTime with the name destination, and returns its inode.
func (r *restorer) copyFile(ctx context.Context, path string, past *pb.Inode, pastTime int64, destination *pb.Link) (id uint64, err error) {
	var created *fsclient.Entry
	link := convertLink(destination)
	if past.GetVersion() != nil {
		created, err = r.copyRegularFile(ctx, past, pastTime, link)
	} else {
		created, err = r.client.CreateInode(ctx, link, past.GetType(), newPastAttributes(past), string(past.GetSymlinkTarget()))
	}
	if err != nil {
		return 0, fmt.Errorf("copy %s: %w", path, err)
	}
	return uint64(created.ID()), nil
}

func (r *restorer) copyRegularFile(ctx context.Context, past *pb.Inode, pastTime int64, link fsclient.Link) (*fsclient.Entry, error) {
	return r.copyPastContent(ctx, core.InodeID(past.GetId()), pastTime, nil, func(*pb.Version) (*fsclient.File, error) {
		return r.client.Create(ctx, link, newPastAttributes(past), fsclient.OpenOptions{Truncate: true, Hidden: true})
	})
}

// rewriteVersion has the effect of request on live, whose owner has answered with refusal that the version has too few locations.
// It saves the bytes of that version, which was current at pastTime, as new chunks. A version from under `durability: site` has
// one location until placement has added another, which can take as long as an outage.
func (r *restorer) rewriteVersion(ctx context.Context, request *pb.RevertEntry, live *pb.Inode, pastTime int64, refusal error) error {
	if !r.hasHistory() {
		return refusal
	}
	id := core.InodeID(live.GetId())
	_, err := r.copyPastContent(ctx, id, pastTime, request.GetAttributes(), func(past *pb.Version) (*fsclient.File, error) {
		if past.GetNumber() != request.GetVersionNumber() {
			return nil, core.Errorf(core.KindNotFound, "version %d cannot be opened", request.GetVersionNumber())
		}
		if err := checkChunksHaveLocations(past); err != nil {
			return nil, err
		}
		entry := &fsclient.Entry{Link: convertLink(request.GetLink()), Inode: live}
		return r.client.Open(ctx, entry, fsclient.OpenOptions{Write: true, Truncate: true, Hidden: true, UID: r.Caller.UID})
	})
	if err != nil {
		return fmt.Errorf("%w; %s", refusal, err.Error())
	}
	if r.request.OnOverwrite != nil {
		r.request.OnOverwrite(id)
	}
	return nil
}

func convertLink(link *pb.Link) fsclient.Link {
	return fsclient.Link{Parent: core.InodeID(link.GetParent()), Name: string(link.GetName())}
}

// copyPastContent saves the version that inode id had at pastTime to the empty draft that openOutput returns for that version.
// The same commit applies attributes, unless they are nil.
func (r *restorer) copyPastContent(
	ctx context.Context, id core.InodeID, pastTime int64, attributes *pb.AttributeChange, openOutput func(*pb.Version) (*fsclient.File, error),
) (_ *fsclient.Entry, err error) {
	if err := r.copiers.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.copiers.Release(1)
	input, err := r.client.OpenPastVersion(ctx, id, pastTime)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, input.Close(ctx)) }()
	output, err := openOutput(input.GetEntry().Inode.GetVersion())
	if err != nil {
		return nil, err
	}
	err = treecopy.CopyContent(ctx, input, output)
	if err == nil && attributes != nil {
		err = output.SetAttributes(ctx, attributes)
	}
	if err != nil {
		output.Abandon()
	}
	err = errors.Join(err, output.Close(ctx))
	return output.GetEntry(), err
}
