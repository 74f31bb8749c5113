package sites

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/harness"
)

const (
	benchmarkRoundTrip = 250 * time.Millisecond
	// backlogCount is ten minutes of frames at the peak rate.
	backlogCount = 400_000
)

// committer commits the metadata of frames, without their bytes, to the root directory, which lon owns.
type committer struct {
	*metaclient.Client

	b     *testing.B
	lease *metaclient.Lease
}

func startBenchmarkCluster(b *testing.B) *harness.Cluster {
	topology := devcluster.NewUniformTopology(benchmarkRoundTrip, "lon", "van", "mum")
	topology.Bandwidth = 500e6 / 8
	return harness.StartCluster(b, devcluster.Options{Topology: topology})
}

func newCommitter(b *testing.B, cluster *harness.Cluster, site string) committer {
	endpoint, err := cluster.OpenClientEndpoint(site)
	require.NoError(b, err)
	client := metaclient.New(endpoint, endpoint.Identity().Site, metaclient.Options{})
	b.Cleanup(func() {
		client.Close()
		require.NoError(b, endpoint.Close())
	})
	lease, err := client.AcquireLease(b.Context(), nil)
	require.NoError(b, err)
	return committer{client, b, lease}
}

func (c committer) commitFrame() error {
	inode, err := c.lease.AllocateInode()
	if err != nil {
		return err
	}
	chunk := core.NewChunk(0, []byte{1})
	chunk.Locations = uint64(core.NewLocationSet(1, 2))
	commit := &pb.CommitFile{
		Inode:   uint64(inode),
		Link:    &pb.Link{Parent: uint64(core.RootInode), Name: fmt.Appendf(nil, "beauty.%d.exr", inode)},
		Version: &pb.Version{Id: core.NewVersionID(), Size: 1, Chunks: []*pb.Chunk{chunk}},
	}
	_, err = c.lease.Mutate(c.b.Context(), &pb.Mutation{Durable: true, Operation: &pb.Mutation_CommitFile{CommitFile: commit}})
	return err
}

func (c committer) commitBacklog() {
	var commits errgroup.Group
	commits.SetLimit(2000)
	duration := measureDuration(c.b, func() error {
		for range backlogCount {
			commits.Go(c.commitFrame)
		}
		return commits.Wait()
	})
	c.b.ReportMetric(backlogCount/duration.Seconds(), "commits/s")
}

func (c committer) getAppliedVector() core.Vector {
	status, err := c.GetLeaderStatus(c.b.Context())
	require.NoError(c.b, err)
	return status.GetAppliedVector()
}

func measureDuration(b *testing.B, action func() error) time.Duration {
	start := time.Now()
	require.NoError(b, action())
	return time.Since(start)
}

func reportDurations(b *testing.B, name string, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, name+"-median-ms")
	b.ReportMetric(durations[len(durations)-1].Seconds()*1000, name+"-max-ms")
}

func BenchmarkDurableCommit(b *testing.B) {
	cluster := startBenchmarkCluster(b)
	lon, van := newCommitter(b, cluster, "lon"), newCommitter(b, cluster, "van")
	var local, forwarded []time.Duration
	for b.Loop() {
		local, forwarded = append(local, measureDuration(b, lon.commitFrame)), append(forwarded, measureDuration(b, van.commitFrame))
	}
	reportDurations(b, "local", local)
	reportDurations(b, "forwarded", forwarded)
}

func BenchmarkCommitAfterOwnerLosesItsLeader(b *testing.B) {
	cluster, ctx := startBenchmarkCluster(b), b.Context()
	van := newCommitter(b, cluster, "van")
	var durations []time.Duration
	for b.Loop() {
		leader, err := cluster.FindLeader(ctx, "lon")
		require.NoError(b, err)
		require.NoError(b, cluster.Kill(ctx, leader))
		durations = append(durations, measureDuration(b, van.commitFrame))
		require.NoError(b, cluster.Start(ctx, leader))
		require.NoError(b, cluster.WaitUntilReady(ctx))
	}
	reportDurations(b, "commit", durations)
}

// BenchmarkCatchUp times a site that was cut off during a backlog, and then a new site that copies the result.
func BenchmarkCatchUp(b *testing.B) {
	cluster, ctx := startBenchmarkCluster(b), b.Context()
	lon, mum := newCommitter(b, cluster, "lon"), newCommitter(b, cluster, "mum")
	for b.Loop() {
		require.NoError(b, cluster.Partition(ctx, "mum", devcluster.Others))
		lon.commitBacklog()
		expected, start := lon.getAppliedVector(), time.Now()
		require.NoError(b, cluster.Heal(ctx))
		harness.WaitUntil(b, func() error {
			if applied := mum.getAppliedVector(); !applied.Covers(expected) {
				return fmt.Errorf("mum has applied %v, expected %v", applied, expected)
			}
			return nil
		})
		b.ReportMetric(time.Since(start).Seconds(), "catch-up-s")
	}
	require.NoError(b, cluster.AddSite(ctx, "syd", benchmarkRoundTrip))
	start := time.Now()
	cluster.Run(b, "site", "add", "syd")
	b.ReportMetric(time.Since(start).Seconds(), "site-add-s")
}
