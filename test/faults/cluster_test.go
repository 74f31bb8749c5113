// Package faults_test injects one fault at a time into a dev cluster, and checks
// through kernel mounts what applications see and what the disks hold.
package faults_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const (
	smallSize = 2 << 10 // Inline.
	frameSize = 200 << 10
	largeSize = 9 << 20 // Three chunks.

	// The promised bounds.
	visibilityBound = 5 * time.Second
	failureBound    = 10 * time.Second
	// knownOutageBound stands for "at once": it is below every timeout that detects an outage.
	knownOutageBound = 2 * time.Second
)

var shotSizes = slices.Repeat([]int{frameSize}, 20)

type cluster struct {
	*harness.Cluster
	t *testing.T
}

// startCluster makes the test parallel. Every site has the rules when it returns.
func startCluster(t *testing.T, options devcluster.Options, rules ...string) cluster {
	t.Parallel()
	c := cluster{harness.StartCluster(t, options), t}
	if len(rules) > 0 {
		c.Run(t, "policy", "apply", harness.WritePolicy(t, rules...))
		c.syncSites()
	}
	return c
}

func (c cluster) syncSites() {
	for _, site := range c.Config().Sites {
		c.Run(c.t, "sync", c.GetPath(site.Name))
	}
}

func (c cluster) waitForAlignment(site string) {
	c.t.Helper()
	c.Run(c.t, "wait", c.GetPath(site), "--timeout", harness.WaitTimeout.String())
}

// applyAction calls a method such as Kill or Start for each target.
func (c cluster) applyAction(action func(context.Context, string) error, targets ...string) {
	c.t.Helper()
	for _, target := range targets {
		require.NoError(c.t, action(c.t.Context(), target))
	}
}

func (c cluster) destroyDisks(targets ...string) {
	c.applyAction(c.Kill, targets...)
	for _, target := range targets {
		require.NoError(c.t, c.WipeDisk(target))
	}
}

// clearMountCache also drops the kernel's cached pages.
func (c cluster) clearMountCache(site string) {
	mount := devcluster.FormatName(site, config.RoleMount, 1)
	c.destroyDisks(mount)
	c.applyAction(c.Start, mount)
}

func (c cluster) cutLink(side, otherSide string) {
	require.NoError(c.t, c.Partition(c.t.Context(), side, otherSide))
}

func (c cluster) requireContents(site string, files harness.Contents) {
	c.t.Helper()
	require.NoError(c.t, c.CheckContents(site, files))
}

// requireDelivery requires that new names appear at sites within visibilityBound, and that
// the first read of each is right.
func (c cluster) requireDelivery(files harness.Contents, sites ...string) {
	c.t.Helper()
	startTime := time.Now()
	for _, site := range sites {
		for path := range files {
			harness.WaitUntil(c.t, func() error {
				_, err := os.Stat(c.GetPath(site, path))
				return err
			})
		}
	}
	require.Less(c.t, time.Since(startTime), visibilityBound)
	for _, site := range sites {
		c.requireContents(site, files)
	}
}

// waitForCopies waits until each file is on at least copyCount of the volumes. It reads their disks only.
func (c cluster) waitForCopies(files harness.Contents, copyCount int, volumes ...string) {
	c.t.Helper()
	harness.WaitUntil(c.t, func() error {
		countByPath := map[string]int{}
		for _, volume := range volumes {
			for path := range c.SearchDisks(c.t, files, volume) {
				countByPath[path]++
			}
		}
		for path := range files {
			if countByPath[path] < copyCount {
				return fmt.Errorf("%s is on %d of %v, expected %d", path, countByPath[path], volumes, copyCount)
			}
		}
		return nil
	})
}

func (c cluster) waitForDeletion(files harness.Contents, targets ...string) {
	c.t.Helper()
	const searchInterval = time.Second // A search reads every disk.
	require.EventuallyWithT(c.t, func(collector *assert.CollectT) {
		assert.Empty(collector, c.SearchDisks(c.t, files, targets...))
	}, 2*harness.WaitTimeout, searchInterval)
}

// listVolumes returns the names of the volumes of sites.
func (c cluster) listVolumes(sites ...string) []string { return c.listNodes(config.RoleVolume, sites) }

func (c cluster) listNodes(role config.Role, sites []string) (names []string) {
	for _, process := range c.ListProcesses() {
		if process.Role == role && slices.Contains(sites, process.Site) {
			names = append(names, process.Name)
		}
	}
	return names
}

func (c cluster) newRead(site, path string) func() error {
	return func() error {
		_, err := os.ReadFile(c.GetPath(site, path))
		return err
	}
}

// assertFailure asserts that operation returns EIO within bound. It may be called from any goroutine.
func (c cluster) assertFailure(name string, bound time.Duration, operation func() error) {
	c.t.Helper()
	startTime := time.Now()
	err := operation()
	duration := time.Since(startTime)
	c.t.Logf("%s returned after %v", name, duration)
	assert.Less(c.t, duration, bound, name)
	assert.ErrorIs(c.t, err, syscall.EIO, name)
}
