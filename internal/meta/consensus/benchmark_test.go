package consensus

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func runWithConcurrencies(b *testing.B, name string, operation func() error) {
	for _, concurrency := range []int{1, 256} {
		b.Run(fmt.Sprintf("%s/concurrency=%d", name, concurrency), func(b *testing.B) {
			var callers errgroup.Group
			callers.SetLimit(concurrency)
			for b.Loop() {
				callers.Go(operation)
			}
			require.NoError(b, callers.Wait())
		})
	}
}

// BenchmarkGroup uses three voters with real disks on an in-memory network.
func BenchmarkGroup(b *testing.B) {
	directory := b.TempDir()
	c := newTestCluster(b, 3, func(options *Options) {
		options.FileSystem, options.Directory = vfs.Default, vfs.Default.PathJoin(directory, options.Name)
	})
	leader := c.getProcess(c.waitForLeader())
	follower := c.getProcess(c.listOtherNodes(leader.options.Name)[0])
	command := make([]byte, 300)
	runWithConcurrencies(b, "propose", func() error {
		_, err := leader.Propose(b.Context(), command)
		return err
	})
	runWithConcurrencies(b, "follower-barrier", func() error {
		_, err := follower.WaitForBarrier(b.Context())
		return err
	})
}

// BenchmarkFailover measures the time from the leader's failure until another node serves a read.
func BenchmarkFailover(b *testing.B) {
	for _, isSilent := range []bool{false, true} {
		b.Run(fmt.Sprint("silent=", isSilent), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c := newTestCluster(b, 3)
				leader := c.waitForLeader()
				c.setIsolated(leader, isSilent)
				b.StartTimer()
				if !isSilent {
					c.killNodes(leader)
				}
				c.requireState(chainState{}, c.listOtherNodes(leader)...)
			}
		})
	}
}
