package metaclient

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// FindSealedTree returns the ID and the seal of the top directory of a sealed tree that has any name of an inode, or nil.
func (c *Client) FindSealedTree(ctx context.Context, id core.InodeID) (*pb.Inode, error) {
	answer, err := c.QueryOne(ctx, &pb.Query{Query: &pb.Query_GetSealedTree{GetSealedTree: uint64(id)}})
	if core.GetKind(err) == core.KindUnsupported { // A node of the previous release runs only below cluster version 5.
		return nil, nil
	}
	return answer.GetInode(), err
}

// SealTree makes directory immutable at every site. A tree that is sealed keeps its cache timeout. caller is pb.Mutation.Caller.
func (c *Client) SealTree(ctx context.Context, directory core.InodeID, cacheTimeout time.Duration, caller *pb.Credentials) (*pb.Seal, error) {
	request := &pb.ChangeSeal{Directory: uint64(directory), State: pb.SealState_SEAL_STATE_PENDING, CacheTimeoutNanoseconds: int64(cacheTimeout)}
	return c.beginSealChange(ctx, request, caller)
}

// UnsealTree withdraws the seal of directory at every site, calls onWait, waits until no kernel caches the tree, and removes the seal.
// It succeeds if there is none.
func (c *Client) UnsealTree(ctx context.Context, directory core.InodeID, caller *pb.Credentials, onWait func(delay time.Duration)) error {
	seal, err := c.beginSealChange(ctx, &pb.ChangeSeal{Directory: uint64(directory), State: pb.SealState_SEAL_STATE_WITHDRAWING}, caller)
	if err != nil || seal.GetState() == pb.SealState_SEAL_STATE_NONE {
		return err
	}
	onWait(core.GetUnsealDelay(seal))
	if err := core.Sleep(ctx, core.GetUnsealDelay(seal)); err != nil {
		return err
	}
	_, err = c.changeSeal(ctx, &pb.ChangeSeal{Directory: uint64(directory), ExpectedGeneration: seal.GetGeneration()}, caller)
	return err
}

// beginSealChange sends request for the generation that this site has. That may be outdated, but no longer after the owner's refusal.
func (c *Client) beginSealChange(ctx context.Context, request *pb.ChangeSeal, caller *pb.Credentials) (seal *pb.Seal, err error) {
	for range 2 {
		var inode *pb.Inode
		if inode, err = c.GetInode(ctx, core.InodeID(request.GetDirectory())); err != nil {
			break
		}
		request.ExpectedGeneration = inode.GetSeal().GetGeneration()
		if seal, err = c.changeSeal(ctx, request, caller); core.GetKind(err) != core.KindConflict {
			break
		}
	}
	return seal, err
}

func (c *Client) changeSeal(ctx context.Context, request *pb.ChangeSeal, caller *pb.Credentials) (*pb.Seal, error) {
	result, err := c.Mutate(ctx, &pb.Mutation{Durable: true, Caller: caller, Operation: &pb.Mutation_ChangeSeal{ChangeSeal: request}})
	return result.GetInode().GetSeal(), err
}

// GetSiteStateRevision returns pb.SiteState.Revision as of the latest barrier. It makes no call.
func (c *Client) GetSiteStateRevision() uint64 { return c.siteState.Load().GetRevision() }
