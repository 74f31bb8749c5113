package replication

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/proto/pb"
)

// tailSuspensionTimeout covers a commit and a round trip to the other site.
const tailSuspensionTimeout = time.Second

// SuspendTail has the leader call protocol.Engine.SuspendTail. Call it before this node stops. A failure costs only what that call gains.
func (r *Replicator) SuspendTail(ctx context.Context) {
	cluster := r.options.Endpoint.Config()
	status, err := namespace.ReadView(r.viewNamespace, (*namespace.View).GetStatus)
	if err != nil || cluster.Bucket == nil || status.ActiveSites.Len() != 2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, tailSuspensionTimeout)
	defer cancel()
	if connection, err := r.getLeaderConnection(); err == nil {
		_, _ = pb.NewPeerClient(connection).SuspendTail(ctx, &pb.SuspendTailRequest{})
	}
}

func (s peerService) SuspendTail(ctx context.Context, _ *pb.SuspendTailRequest) (*pb.SuspendTailResponse, error) {
	if err := s.checkOwnSite(ctx); err != nil {
		return nil, err
	}
	return &pb.SuspendTailResponse{}, s.replicator.runOnEngine(ctx, (*protocol.Engine).SuspendTail)
}

// tailStore implements protocol.TailStore.
type tailStore struct{ *runner }

func (s tailStore) IsFounder(id core.SiteID) bool {
	return slices.ContainsFunc(s.endpoint.Config().Sites, func(site config.Site) bool { return site.ID == id && !site.Joined })
}

func (s tailStore) IsStateConfirmed() bool {
	return s.replicator.options.IsStateConfirmed != nil && s.replicator.options.IsStateConfirmed()
}

func (s tailStore) PutObject(site core.SiteID, key string, data []byte, done func(error)) {
	s.startTask(func(ctx context.Context) {
		err := s.replicator.archive.GetTail(site).PutObject(ctx, key, data)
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
