package fsclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// observation is the state of a file that is about to be saved, as of one barrier.
type observation struct {
	current    *Entry // Nil if the name does not exist or the inode was deleted. It lists chunks only if the save reuses some.
	path       string
	otherPaths []string // Of a hard-linked file.
	objective  policy.Objective
	size       int64 // For which objective was evaluated.
}

func (o *observation) getVersion() *pb.Version {
	if o.current == nil {
		return nil
	}
	return o.current.Inode.GetVersion()
}

func (o *observation) getTarget(lease core.LeaseID) content.Target {
	return content.Target{
		Lease: lease, Allowed: o.objective.Allowed, Preferred: o.objective.PlaceOn,
		SiteOnly: o.objective.SiteDurability, MayDeferOffSiteCopy: o.objective.MayDeferOffSiteCopy,
	}
}

func setChunkListing(query *pb.Query, withChunks bool) *pb.Query {
	query.OmitChunks = !withChunks
	return query
}

// readTargetByName reads the state of the file that has the given name, if any does.
// It fails with core.KindNotFound if the directory was removed.
func (c *Client) readTargetByName(ctx context.Context, link Link, size int64, withChunks bool) (*observation, error) {
	answers, index, err := c.meta.Query(ctx, setChunkListing(link.newLookupQuery(), withChunks), metaclient.NewPathsQuery(link.Parent), metaclient.NewInodeQuery(link.Parent))
	if err != nil {
		return nil, err
	}
	if parent := answers[2].GetInode(); parent != nil && parent.GetLinkCount() == 0 {
		return nil, core.Errorf(core.KindNotFound, "the directory of %q was removed", link.Name)
	}
	observed := &observation{size: size}
	observed.current, err = decodeEntry(link, answers[0], index)
	if err != nil && !core.IsNotFound(err) {
		return nil, err
	}
	observed.path, err = link.joinPath(answers[1])
	if err != nil {
		return nil, err
	}
	observed.objective, err = c.evaluatePolicy([]string{observed.path}, size)
	return observed, err
}

// readTargetByInode reads the state of a committed file. It fails with core.KindNotFound if the file was deleted.
func (c *Client) readTargetByInode(ctx context.Context, id core.InodeID, link Link, size int64, withChunks bool) (*observation, error) {
	answers, index, err := c.meta.Query(ctx, setChunkListing(metaclient.NewInodeQuery(id), withChunks), metaclient.NewPathsQuery(id))
	if err != nil {
		return nil, err
	}
	current, err := decodeEntry(link, answers[0], index)
	if err != nil {
		return nil, err
	}
	if err := core.DecodeError(answers[1].GetError()); err != nil {
		return nil, err
	}
	paths := metaclient.DecodePaths(answers[1])
	if current.Inode.GetLinkCount() == 0 || len(paths) == 0 {
		return nil, core.Errorf(core.KindNotFound, "%q was deleted", link.Name)
	}
	objective, err := c.evaluatePolicy(paths, size)
	if answers[1].GetHasHiddenPaths() {
		objective.Allowed &= core.LocationSet(answers[1].GetAllowedLocations())
		objective.Confined, objective.PlaceOn = objective.Allowed != core.AllLocations, objective.PlaceOn&objective.Allowed
		objective.SiteDurability = objective.SiteDurability && answers[1].GetHasSiteDurability()
		objective.MayDeferOffSiteCopy = c.mayDeferOffSiteCopy(objective)
	}
	return &observation{current: current, path: paths[0], otherPaths: paths[1:], objective: objective, size: size}, err
}
