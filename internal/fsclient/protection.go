package fsclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	protectionPollInterval = 500 * time.Millisecond
	// maxProtectionProbeCount covers the chunks that placement copies first and concurrently.
	maxProtectionProbeCount = 256
)

// WaitForProtection is Sync for a reader, which may not save a version. It returns once placement has given the
// file the second location that its path requires, and fails after save_timeout without a new copy of a chunk.
func (f *File) WaitForProtection(ctx context.Context) error {
	inode := f.GetEntry().Inode
	if !slices.ContainsFunc(inode.GetVersion().GetChunks(), hasSingleLocation) {
		return nil
	}
	var progress core.Progress
	ctx, cancel := progress.WithIdleTimeout(ctx, f.client.getSaveTimeout(commitTimeoutMargin), errSaveTimeout)
	defer cancel()
	for previousCount := core.MaxChunkCount; ; {
		startTime := time.Now()
		isProtected, uncopiedCount, err := f.client.checkProtection(ctx, inode)
		if isProtected || err != nil && ctx.Err() == nil {
			return err
		}
		if uncopiedCount < previousCount {
			previousCount = uncopiedCount
			progress.Record()
		}
		if err := core.Sleep(ctx, max(protectionPollInterval, time.Since(startTime))); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

// checkProtection reports whether the current version of inode lists the locations that its path requires. Placement lists its
// copies in large batches, so uncopiedCount leaves out the chunks that have an unlisted one.
func (c *Client) checkProtection(ctx context.Context, inode *pb.Inode) (isProtected bool, uncopiedCount int, err error) {
	observed, err := c.readTargetByInode(ctx, core.InodeID(inode.GetId()), Link{}, int64(inode.GetVersion().GetSize()), true)
	if core.IsNotFound(err) {
		return true, 0, nil
	} else if err != nil {
		return false, 0, err
	}
	unprotected := slices.DeleteFunc(slices.Clone(observed.getVersion().GetChunks()), func(chunk *pb.Chunk) bool { return !hasSingleLocation(chunk) })
	if len(unprotected) == 0 || observed.objective.SiteDurability || observed.objective.MayDeferOffSiteCopy {
		return true, 0, nil
	}
	candidates := observed.objective.Allowed & c.volumes.GetReachableLocations(ctx)
	probes := unprotected[:min(len(unprotected), maxProtectionProbeCount)]
	for index, chunk := range probes {
		probes[index] = volumeclient.DescribeUnlistedCopies(chunk, candidates&^core.GetLocations(chunk))
	}
	confirmed, err := c.volumes.Confirm(ctx, probes)
	copiedCount := len(slices.DeleteFunc(confirmed, func(locations core.LocationSet) bool { return locations == 0 }))
	return false, len(unprotected) - copiedCount, err
}
