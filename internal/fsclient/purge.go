package fsclient

import (
	"context"
	"errors"
	"log/slog"
	"path"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// getPurgedRevision returns the last policy revision that the caches, the open files, the failed saves and the
// uncommitted uploads comply with, and starts a purge if that is not policyRevision.
func (c *Client) getPurgedRevision(policyRevision uint64) uint64 {
	if c.purgedRevision.Load() != policyRevision && c.purgeMutex.TryLock() {
		go func() {
			defer c.purgeMutex.Unlock()
			if c.purgeCaches(c.lifetime) && !c.mayHaveForbiddenUploads(c.lifetime) {
				c.waitForDiscards()
				c.purgedRevision.Store(policyRevision)
			}
		}()
	}
	return c.purgedRevision.Load()
}

// purgeCaches reports whether the caches have no excluded byte, and no open file can refill them.
// If a file or a failed save prevents that, it returns false once they have gone.
func (c *Client) purgeCaches(ctx context.Context) bool {
	isComplete := !c.mayHoldExcludedFiles(ctx)
	if err := c.purgeForbiddenChunks(ctx); err != nil {
		slog.Warn("cannot check the disk cache against the residency rules", "error", err)
		return false
	}
	for c.mayHoldExcludedFiles(ctx) {
		isComplete = false
		if core.Sleep(ctx, core.LeaseRenewInterval) != nil {
			break
		}
	}
	return isComplete
}

// mayHoldExcludedFiles reports whether a residency rule excludes an open file or a failed save from this site.
func (c *Client) mayHoldExcludedFiles(ctx context.Context) bool {
	_, index, barrierErr := c.meta.Query(ctx)
	rules, err := c.getPolicy()
	location := c.options.Site.Location()
	if err := errors.Join(barrierErr, err); err != nil || !rules.Excludes(location) && !c.mayHaveHiddenResidency() {
		return err != nil
	}
	c.purgeIndex.Store(index)
	isExcluded := func(path string) bool {
		return !rules.Evaluate(path, policy.Attributes{}, 0).Allowed.Contains(location)
	}
	var links []Link // A link without a name stands for the inode Parent.
	for _, id := range c.pins.ListInodes() {
		links = append(links, Link{Parent: id})
	}
	for _, file := range c.drafts.listAll() {
		if state := file.state.Load(); !state.isNamed {
			links = append(links, state.entry.Link)
		}
	}
	for _, failed := range c.failedSaves.ListSaves(func(state *pb.PendingSave) bool { return state.GetCommit() != nil }) {
		state := failed.GetState()
		if isExcluded(string(state.GetPath())) {
			return true
		}
		links = append(links, Link{Parent: core.InodeID(state.GetCommit().GetInode())},
			Link{Parent: core.InodeID(state.GetLink().GetParent()), Name: string(state.GetLink().GetName())})
	}
	return slices.ContainsFunc(links, func(link Link) bool {
		allowed, err := c.readAllowedLocations(ctx, link)
		return err != nil || !allowed.Contains(location)
	})
}

// readAllowedLocations returns the present residency of link or, if it has no name, of the inode link.Parent. One that has expired has none.
func (c *Client) readAllowedLocations(ctx context.Context, link Link) (core.LocationSet, error) {
	query := metaclient.NewPathsQuery(link.Parent)
	if link.Name == "" {
		query = setChunkListing(metaclient.NewInodeQuery(link.Parent), false)
	}
	answer, err := c.meta.QueryOne(ctx, query)
	if core.IsNotFound(err) {
		return core.AllLocations, nil
	} else if err != nil || link.Name == "" {
		return core.LocationSet(answer.GetAllowedLocations()), err
	}
	paths := metaclient.DecodePaths(answer)
	for index, parent := range paths {
		paths[index] = path.Join(parent, link.Name)
	}
	objective, err := c.evaluatePolicy(paths, 0)
	return objective.Allowed, err
}

// recheckResidency is checkResidency for an entry that a purge may have missed: one that has just been pinned, or is not pinned.
func (c *Client) recheckResidency(ctx context.Context, entry *Entry) (err error) {
	if entry.index < c.purgeIndex.Load() {
		entry, err = c.queryEntry(ctx, entry.Link, setChunkListing(metaclient.NewInodeQuery(entry.ID()), false))
	}
	if err != nil {
		return err
	}
	return c.checkResidency(entry.allowed, entry.Link.Name)
}

// mayHaveForbiddenUploads reports whether a draft has uploaded chunks under a laxer
// residency than it has now. Its commit replaces them.
func (c *Client) mayHaveForbiddenUploads(ctx context.Context) bool {
	drafts := c.drafts.listAll()
	if len(drafts) > 0 && c.Barrier(ctx) != nil {
		return true
	}
	return slices.ContainsFunc(drafts, func(file *File) bool {
		observed := file.store.firstEarlyObservation.Load()
		if observed == nil {
			return false
		}
		state := file.state.Load()
		link := state.entry.Link
		if state.isNamed {
			link = Link{Parent: state.entry.ID()}
		}
		allowed, readErr := c.readAllowedLocations(ctx, link)
		atUpload, err := c.evaluatePolicy([]string{observed.path}, 0)
		return err != nil || readErr != nil || observed.objective.Allowed&^(allowed&atUpload.Allowed) != 0
	})
}

// purgeForbiddenChunks evicts the cached chunks that a residency rule excludes from this site.
func (c *Client) purgeForbiddenChunks(ctx context.Context) error {
	if err := c.Barrier(ctx); err != nil {
		return err
	}
	rules, err := c.getPolicy()
	if err != nil || !slices.ContainsFunc(rules.Rules(), (*policy.Rule).HasResidency) && !c.mayHaveHiddenResidency() {
		return err
	}
	if rules.Excludes(c.options.Site.Location()) || c.mayHaveHiddenResidency() {
		c.cache.ClearMemory()
	}
	for batch := range slices.Chunk(c.cache.ListChunks(), core.MaxListCount) {
		stamps := make([]*pb.ChunkStamp, len(batch))
		for index := range batch {
			stamps[index] = &pb.ChunkStamp{Id: batch[index][:], Cached: true}
		}
		statuses, err := c.meta.CheckChunks(ctx, c.options.Site.Location(), stamps)
		if err != nil {
			return err
		}
		for index, chunkStatus := range statuses {
			// A released chunk has no path any more, so it may have been confined too.
			if chunkStatus == pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN || chunkStatus == pb.ChunkStatus_CHUNK_STATUS_GARBAGE {
				err = errors.Join(err, c.cache.Evict(batch[index]))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
