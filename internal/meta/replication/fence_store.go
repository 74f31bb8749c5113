package replication

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
)

// HasBucket implements protocol.FenceStore.
func (r *runner) HasBucket() bool { return r.endpoint.Config().Bucket != nil }

// PutFence implements protocol.FenceStore.
func (r *runner) PutFence(site core.SiteID, streamID []byte, done func(error)) {
	r.startVerification(done, func(ctx context.Context) error { return r.replicator.archive.PutRetirementFence(ctx, site, streamID) })
}

// FindOwnFence implements protocol.FenceStore.
func (r *runner) FindOwnFence(streamID []byte, done func(writers core.LocationSet, err error)) {
	var writers core.LocationSet
	r.startVerification(func(err error) { done(writers, err) }, func(ctx context.Context) (err error) {
		writers, err = r.replicator.archive.ListFenceWriters(ctx, streamID)
		return err
	})
}
