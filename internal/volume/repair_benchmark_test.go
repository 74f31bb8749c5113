package volume

import (
	"context"
	"encoding/binary"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

var (
	repairStripeCount = flag.Int("stripes", 200, "the stripes of 4 MiB in BenchmarkRepair")
	repairSaveRate    = flag.Int("save-rate", 10, "the chunks of 4 MiB that BenchmarkRepair saves a second, or zero")

	// usesHardDisks shows where saves queue behind a repair's reads. It is off because the emulated seeks hide the repair's CPU cost.
	// Turn it on after a change to the scheduling of a volume's disk. See journal/repair-and-saves.md.
	usesHardDisks = flag.Bool("hard-disks", false, "give each volume of BenchmarkRepair the timing of a hard disk")
)

// measureSaves saves copies of content at repairSaveRate during run. It returns the 99th percentile of their latencies, in milliseconds.
func (c *testCluster) measureSaves(content testChunk, run func()) float64 {
	var mutex sync.Mutex
	var saves sync.WaitGroup
	latencies := []time.Duration{0}
	ctx, cancel := context.WithCancel(c.t.Context())
	saves.Go(func() {
		for dueTime := time.Now(); *repairSaveRate > 0 && core.Sleep(ctx, time.Until(dueTime)) == nil; dueTime = dueTime.Add(time.Second / time.Duration(*repairSaveRate)) {
			startTime := dueTime
			saves.Go(func() {
				assert.NoError(c.t, c.trySave(c.t.Context(), testChunk{core.NewChunk(0, content.data), content.data}))
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(startTime))
			})
		}
	})
	run()
	cancel()
	saves.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100].Seconds() * 1e3
}

// BenchmarkRepair removes one of 12 machines with stripes of 8+2. Its floor is the time in which the first
// holders read the same stripes intact, as many at a time, and an eighth more for the write. Run it with -benchtime 1x.
func BenchmarkRepair(b *testing.B) {
	const lost = "lon-volume-1"
	disks := &hardDiskFileSystem{FS: vfs.Default}
	vfs.Default = disks
	b.Cleanup(func() { vfs.Default = disks.FS })
	c, layout := startCluster(b, clusterOptions{siteCount: 1, volumeCount: 12, clusterVersion: core.ClusterVersion5}), stripe.ChooseLayout(12)
	c.clients[lon].SetClusterVersion(core.ClusterVersion5)
	for _, s := range c.servers {
		c.waitUntil("the cluster version", s.acceptsFragmentStreams)
	}
	for _, s := range c.servers {
		c.Start(func(ctx context.Context) error {
			s.sampleSaveLoad(ctx)
			return nil
		})
	}
	content := newTestChunk(core.MaxChunkSize)
	var loads errgroup.Group
	loads.SetLimit(32)
	affectedByReader := map[*server][]*pb.Chunk{}
	var affected []testChunk
	for range *repairStripeCount {
		chunk := testChunk{core.NewChunk(0, content.data), content.data}
		binary.BigEndian.PutUint32(chunk.Id, binary.BigEndian.Uint32(chunk.Id)-1<<20) // It is 19 hours old.
		holders := c.listExpectedHolders(chunk, layout)
		if others := slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return name == lost }); len(others) < len(holders) {
			affected, affectedByReader[c.servers[others[0]]] = append(affected, chunk), append(affectedByReader[c.servers[others[0]]], chunk.Chunk)
		}
		loads.Go(func() error {
			fragments, err := recreateFragments(chunk.Chunk, store.Stamp{}, chunk.data, layout)
			for index := 0; index < len(fragments) && err == nil; index++ {
				err = c.servers[holders[index]].disk.putCopies(fragments[index])
			}
			return err
		})
	}
	require.NoError(b, loads.Wait())
	disks.isEnabled.Store(*usesHardDisks)

	readAffected := func() time.Duration {
		startTime := time.Now()
		var readers errgroup.Group
		for s, chunks := range affectedByReader {
			readers.Go(func() error {
				var reads errgroup.Group
				reads.SetLimit(maintenance.MaxConcurrentMoves)
				for _, chunk := range chunks {
					reads.Go(func() error {
						_, err := s.readWholeInSite(b.Context(), newChunkRange(chunk, 0, classRepair))
						return err
					})
				}
				return reads.Wait()
			})
		}
		require.NoError(b, readers.Wait())
		return time.Since(startTime)
	}
	floor := min(readAffected(), readAffected()) * 9 / 8

	c.stopVolume(lost)
	c.setNodeStates(map[string]pb.NodeState{lost: pb.NodeState_NODE_STATE_REMOVED})
	c.clients[lon].SetNodeStates(c.meta.state.GetNodeStates())
	var repairDuration time.Duration
	idleLatency := c.measureSaves(content, func() { time.Sleep(max(time.Duration(min(*repairSaveRate, 3))*time.Second, floor*3/2)) })
	repairLatency := c.measureSaves(content, func() {
		startTime := time.Now()
		c.runPasses(b.Context())
		repairDuration = time.Since(startTime)
	})
	for _, chunk := range affected {
		require.GreaterOrEqual(b, len(c.listHolders(lon, chunk)), layout.GetWidth())
	}
	b.ReportMetric(repairDuration.Seconds(), "repair-s")
	b.ReportMetric(repairDuration.Seconds()/floor.Seconds(), "x-floor")
	b.ReportMetric(idleLatency, "save-p99-ms-before")
	b.ReportMetric(repairLatency, "save-p99-ms-during")
}
