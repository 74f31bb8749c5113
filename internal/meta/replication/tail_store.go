package replication

import (
	"context"
	"slices"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
)

// ImportTails is protocol.Engine.ImportTails.
func (r *Replicator) ImportTails(ctx context.Context) error {
	_, err := callEngine(ctx, r, func(engine *protocol.Engine, done func(struct{}, error)) func() {
		engine.ImportTails(func(err error) { done(struct{}{}, err) })
		return nil
	})
	return err
}

// tailStore implements protocol.TailStore.
type tailStore struct{ *runner }

func (s tailStore) PredatesVersion5() bool {
	return s.endpoint.GetInitialClusterVersion() < core.ClusterVersion5
}

func (s tailStore) IsFounder(id core.SiteID) bool {
	return slices.ContainsFunc(s.endpoint.Config().Sites, func(site config.Site) bool { return site.ID == id && !site.Joined })
}

func (s tailStore) IsStateConfirmed() bool {
	return s.replicator.options.IsStateConfirmed != nil && s.replicator.options.IsStateConfirmed()
}

func (s tailStore) PutEmptyObject(site core.SiteID, key string, done func(error)) {
	s.startTask(func(ctx context.Context) {
		err := s.replicator.archive.GetTail(site).PutEmptyObject(ctx, key)
		s.enqueueEvent(func() { done(err) })
	})
}

func (s tailStore) GetObjects(site core.SiteID, keys []string, done func([][]byte, error)) {
	s.startTask(func(ctx context.Context) {
		objects, err := s.replicator.archive.GetTail(site).GetObjects(ctx, keys)
		s.enqueueEvent(func() { done(objects, err) })
	})
}

func (s tailStore) ListObjects(site core.SiteID, prefix, afterKey string, limit int, done func([]string, error)) {
	s.startTask(func(ctx context.Context) {
		keys, err := s.replicator.archive.GetTail(site).ListObjects(ctx, prefix, afterKey, limit)
		s.enqueueEvent(func() { done(keys, err) })
	})
}

func (s tailStore) DeleteObjects(site core.SiteID, keys []string, done func(error)) {
	s.startTask(func(ctx context.Context) {
		err := s.replicator.archive.GetTail(site).DeleteObjects(ctx, keys)
		s.enqueueEvent(func() { done(err) })
	})
}
