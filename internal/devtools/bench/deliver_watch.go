package bench

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/tools/changefeed"
)

// WatchFunc passes the changes under localPath to handle until ctx ends.
type WatchFunc func(ctx context.Context, localPath string, request changefeed.Request, handle func(changefeed.Event) error) error

// manifestWatcher matches the events of each site's change feed with the publishes that await them.
type manifestWatcher struct {
	latency latencyRecorder
	// arrivals maps a manifestAtSite to a channel that receives a value when its event arrives.
	arrivals sync.Map
}

type manifestAtSite struct {
	siteIndex int
	name      string
}

func (w *manifestWatcher) getArrival(siteIndex int, path string) chan struct{} {
	arrival, _ := w.arrivals.LoadOrStore(manifestAtSite{siteIndex, filepath.Base(path)}, make(chan struct{}, 1))
	return arrival.(chan struct{})
}

// measureEvent records a miss unless the event arrives before ctx ends.
func (w *manifestWatcher) measureEvent(ctx context.Context, siteIndex int, path string, scheduledTime time.Time) {
	select {
	case <-w.getArrival(siteIndex, path):
		w.latency.recordSample(time.Since(scheduledTime), nil)
	case <-ctx.Done():
		w.latency.recordSample(time.Since(scheduledTime), ctx.Err())
	}
}

// startWatching returns once every local site follows the run's manifests.
func (r *deliverRun) startWatching(ctx context.Context) (stop func(), err error) {
	ctx, stop = context.WithCancel(ctx)
	r.watcher.latency.timeout = r.options.Timeout
	for _, site := range r.sites {
		if r.options.Watch == nil || !site.isLocal() {
			continue
		}
		started := make(chan error, 1)
		go func() {
			trySend(started, r.options.Watch(ctx, site.GetPath(0, r.directory), changefeed.Request{Match: "**/*.json"}, func(event changefeed.Event) error {
				trySend(started, nil)
				trySend(r.watcher.getArrival(site.index, event.Path), struct{}{})
				return nil
			}))
		}()
		if err := <-started; err != nil {
			stop()
			return nil, err
		}
	}
	return stop, nil
}

// trySend drops value if channel is full.
func trySend[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}
