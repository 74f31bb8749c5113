package volume

import (
	"errors"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/store"
)

var storedCopyCount = flag.Int("copies", 500_000, "the copies on each volume of BenchmarkRestart")

// newIDAt returns an ID that was drawn at drawTime, in one of groupCount groups.
func newIDAt(drawTime time.Time, groupCount int) core.ChunkID {
	group := rand.N(groupCount)
	id := core.NewChunkIDInGroup(core.PlacementGroup{byte(group >> 8), byte(group)})
	copy(id[:], core.GetChunkIDPrefix(drawTime))
	return id
}

// cloneStore replaces the stopped volume destination with source. It links the large files, which neither will change.
func (c *testCluster) cloneStore(source, destination string) {
	from, to := filepath.Join(c.GetNode(source).DataDirectory, "chunks"), filepath.Join(c.GetNode(destination).DataDirectory, "chunks")
	require.NoError(c.t, os.RemoveAll(to))
	require.NoError(c.t, filepath.Walk(from, func(path string, info fs.FileInfo, err error) error {
		target := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
			return err
		case info.IsDir():
			return os.Mkdir(target, 0o700)
		case strings.HasSuffix(path, ".sst") || info.Size() >= 1<<30:
			return os.Link(path, target)
		}
		content, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(target, content, 0o600))
	}))
}

// BenchmarkRestart measures one of two volumes with the groups and the write rate of the studio's, and copies of one byte from 200 days:
// the migration of its index, a pass in a balanced site, and the time from its start, after an outage of a minute, to its complete refill.
func BenchmarkRestart(b *testing.B) {
	const groupCount, missedCount, history = 5957, 26_000, 200 * 24 * time.Hour
	const survivor, restarted = "lon-volume-1", "lon-volume-2"
	c := startCluster(b, clusterOptions{siteCount: 1, volumeCount: 2, clusterVersion: core.ClusterVersion5})
	blocks := core.Blocks{Data: []byte{1}, Table: core.ComputeChecksumTable([]byte{1})}
	c.stopVolume(survivor)
	c.stopVolume(restarted)
	require.NoError(b, os.RemoveAll(c.GetNode(survivor).DataDirectory))
	firstTime := time.Now().Add(-history)
	require.NoError(b, LoadStoppedVolume(c.GetNode(survivor), func(yield func(core.ChunkID, core.Blocks) bool) {
		for index := 0; index < *storedCopyCount && yield(newIDAt(firstTime.Add(time.Duration(index)*(history/time.Duration(*storedCopyCount))), groupCount), blocks); {
			index++
		}
	}))
	startTime := time.Now()
	c.startVolume(survivor)
	for !c.servers[survivor].disk.store.HasGroupIndex() {
		time.Sleep(10 * time.Millisecond)
	}
	migrationDuration := time.Since(startTime)
	c.stopVolume(survivor)
	c.cloneStore(survivor, restarted)
	c.startVolume(survivor)
	c.startVolume(restarted)
	c.waitForHeartbeats()
	startTime = time.Now()
	require.NoError(b, c.servers[survivor].rebalancer.RebalanceDisk(b.Context()))
	passDuration := time.Since(startTime)
	for b.Loop() {
		b.StopTimer()
		c.stopVolume(restarted)
		missed := make([]store.Copy, missedCount)
		for index := range missed {
			missed[index] = store.Copy{Info: store.Info{ID: newIDAt(time.Now().Add(-rand.N(time.Minute)), groupCount), Length: 1, Checksum: blocks.Table.Digest()}, Blocks: blocks}
		}
		require.NoError(b, c.servers[survivor].disk.store.Put(missed...))
		b.StartTimer()
		c.startVolume(restarted)
		c.waitForHeartbeats()
		c.runPasses(b.Context())
		require.Equal(b, c.servers[survivor].disk.store.GetUsage().ChunkCount, c.servers[restarted].disk.store.GetUsage().ChunkCount)
	}
	b.ReportMetric(migrationDuration.Seconds(), "migration-s")
	b.ReportMetric(passDuration.Seconds(), "balanced-pass-s")
}
