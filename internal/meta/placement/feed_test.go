package placement

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/proto/pb"
)

// readWholeFeed runs only the change feed of a new reconciler, until it has caught up.
func (s *testSite) readWholeFeed() *reconciler {
	r, err := loadReconciler(s.service, simulatedVolumes{s})
	require.NoError(s.t, err)
	r.topology.Store(newTopology(s.location, core.NewLocationSet(lon, van, mum), nil))
	ctx, cancel := context.WithCancel(s.t.Context())
	stopped := make(chan error)
	go func() { stopped <- r.followChanges(ctx) }()
	applied := s.getVector()
	for isCaughtUp := false; !isCaughtUp; time.Sleep(time.Millisecond) {
		r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) {
			isCaughtUp = core.Vector(checkpoint.GetFeedVector()).Covers(applied)
		})
	}
	cancel()
	require.ErrorIs(s.t, <-stopped, context.Canceled)
	return r
}

func TestFeedOffersEveryFileOfABacklog(t *testing.T) {
	const fileCount = 2000 // More than a page.
	c := newTestCluster(t, openEndpoints(t)[:1])
	c.sites[lon].service.queueCapacity = queueCapacity
	c.applyPolicy("{match: /shot/**, place_on: [lon, van]}")
	for index := range fileCount {
		c.saveFile(fmt.Sprintf("/shot/%04d.exr", index), van, mum)
	}
	require.Equal(t, fileCount, c.sites[lon].readWholeFeed().queues[classNormal].getLength())
}

// BenchmarkFeed reads a backlog of saves in 500 directories, half of which replace a file.
func BenchmarkFeed(b *testing.B) {
	const saveCount, directoryCount = 50_000, 500
	c := newTestClusterOn(b, openEndpoints(b)[:1], func() (*pebble.DB, error) {
		return pebble.Open(b.TempDir(), consensus.NewStateOptions(vfs.Default, slog.New(slog.DiscardHandler)))
	})
	c.applyPolicy("{match: /shows/**, place_on: [lon, van]}")
	for index := range saveCount {
		frame := index % (saveCount / 2)
		c.saveFile(fmt.Sprintf("/shows/kestrel/sh%03d/lighting/v001/beauty.%04d.exr", frame%directoryCount, frame/directoryCount), lon, van)
	}
	for b.Loop() {
		c.sites[lon].readWholeFeed()
	}
	b.ReportMetric(float64(b.N)*saveCount/b.Elapsed().Seconds(), "saves/s")
}
