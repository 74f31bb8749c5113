package fsclient

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// getPurgedRevision returns the last policy revision that the disk cache and the uncommitted
// uploads comply with, and starts a purge if that is not policyRevision.
func (c *Client) getPurgedRevision(policyRevision uint64) uint64 {
	if c.purgedRevision.Load() != policyRevision && c.purgeMutex.TryLock() {
		go func() {
			defer c.purgeMutex.Unlock()
			if err := c.purgeForbiddenChunks(c.lifetime); err != nil {
				slog.Warn("cannot check the disk cache against the residency rules", "error", err)
				return
			}
			if !c.mayHaveForbiddenUploads(c.lifetime) {
				c.waitForDiscards()
				c.purgedRevision.Store(policyRevision)
			}
		}()
	}
	return c.purgedRevision.Load()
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
		current, err := c.evaluatePolicy([]string{observed.path}, 0)
		return err != nil || observed.objective.Allowed&^current.Allowed != 0
	})
}

// purgeForbiddenChunks evicts the cached chunks that a residency rule excludes from this site.
func (c *Client) purgeForbiddenChunks(ctx context.Context) error {
	ids := c.cache.ListChunks()
	if len(ids) == 0 {
		return nil
	}
	if err := c.Barrier(ctx); err != nil {
		return err
	}
	rules, err := c.getPolicy()
	if err != nil || !slices.ContainsFunc(rules.Rules(), (*policy.Rule).HasResidency) {
		return err
	}
	for batch := range slices.Chunk(ids, core.MaxListCount) {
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
