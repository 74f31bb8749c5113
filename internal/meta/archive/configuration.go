package archive

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const configurationInterval = time.Second

// WatchConfiguration asks the volumes, until ctx ends, whether they use a bucket that this
// node's configuration lacks. Call it on every replica, so that a new leader has the answer.
func (a *Archive) WatchConfiguration(ctx context.Context) {
	for pause := time.Duration(0); core.SleepUntilTick(ctx, pause) == nil; {
		pause = configurationInterval
		if !a.hasNoOtherLocation() {
			continue
		}
		a.compareConfiguration(ctx)
		if a.configurationResult.Load() == nil {
			pause = retryInterval
		}
	}
}

func (a *Archive) hasNoOtherLocation() bool {
	if a.options.Endpoint.Config().Bucket != nil {
		return false
	}
	status, err := namespace.ReadView(a.options.View, a.readStatus)
	return err != nil || status.IsOnlySite
}

func (a *Archive) compareConfiguration(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, configurationInterval)
	defer cancel()
	var result *error
	for _, volume := range a.store.volumes.GetStatus(ctx) {
		if slices.ContainsFunc(volume.Status.GetLinks(), func(link *pb.VolumeLinkStatus) bool { return core.Location(link.GetLocation()) == core.LocationBucket }) {
			result = new(core.Errorf(core.KindUnreachable, "volume %s uses a bucket, but the configuration of %s has none: give both the same file",
				volume.Node, a.options.Endpoint.Identity().Name))
		} else if volume.Err == nil && result == nil {
			result = new(error)
		}
	}
	if result != nil {
		a.configurationResult.Store(result)
		a.changed.Broadcast()
	}
}

// getConfigurationError returns an error if the site is known to need an archive that this node cannot maintain.
func (a *Archive) getConfigurationError() error {
	if result := a.configurationResult.Load(); result != nil && *result != nil && a.hasNoOtherLocation() {
		return *result
	}
	return nil
}

// confirmConfiguration precedes each change that a local commit alone would make durable.
func (a *Archive) confirmConfiguration(ctx context.Context, deadline time.Time) error {
	hasResult := func() bool { return a.configurationResult.Load() != nil }
	if !hasResult() && a.hasNoOtherLocation() {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		if err := a.changed.WaitUntil(ctx, hasResult); err != nil {
			return core.Errorf(core.KindUnreachable, "no volume has confirmed that the cluster has no bucket: %v", err)
		}
	}
	return a.getConfigurationError()
}
