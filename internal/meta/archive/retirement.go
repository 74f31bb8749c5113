package archive

import (
	"context"
	"fmt"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// formatRetirementKey includes streamID, because a misconfigured bucket may have the fence of another namespace.
func formatRetirementKey(streamID []byte, writer core.SiteID) string {
	return fmt.Sprintf("%sstream-%x.by-%d", core.FencePrefix, streamID, writer)
}

// PutRetirementFence records the retirement of site. streamID is nil if this site has no record of it.
func (a *Archive) PutRetirementFence(ctx context.Context, site core.SiteID, streamID []byte) error {
	fence := &pb.ArchiveObject{Site: uint32(site), Key: formatRetirementKey(streamID, a.site)}
	if _, err := volumeclient.CallArchiveStore(ctx, a.store.volumes, "", pb.ArchiveStoreClient.PutArchiveObject, fence); core.GetKind(err) != core.KindConflict {
		return err
	}
	return nil
}

// ListFenceWriters returns the sites that have called PutRetirementFence for this one.
func (a *Archive) ListFenceWriters(ctx context.Context, streamID []byte) (core.LocationSet, error) {
	fences, err := a.store.listPage(ctx, &pb.ListArchiveObjectsRequest{Prefix: core.FencePrefix, Limit: listPageSize})
	var writers core.LocationSet
	for _, fence := range fences {
		for writer := core.SiteID(1); writer <= core.MaxSiteID; writer++ {
			if key := fence.GetKey(); key == formatRetirementKey(streamID, writer) || key == formatRetirementKey(nil, writer) {
				writers = writers.With(writer.Location())
			}
		}
	}
	return writers, err
}
