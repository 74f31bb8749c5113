package stripewriter

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
)

const normalDelay = 10 * time.Millisecond

// fakeSite stores fragments after a delay for each volume, on the fake clock.
type fakeSite struct {
	directory *peers.Directory
	group     peers.Group

	delayByPeer map[*peers.Peer]time.Duration
	errByPeer   map[*peers.Peer]error

	mutex       sync.Mutex
	indexByPeer map[*peers.Peer][]int
}

// runOnSite runs test with volumeCount volumes that answer every probe.
func runOnSite(t *testing.T, volumeCount int, test func(*testing.T, *fakeSite)) {
	cluster := transporttest.NewCluster(t, transporttest.Options{VolumeCount: volumeCount})
	directory, id := peers.NewDirectory(cluster.NewEndpoint("lon-mount"), 1), core.NewChunkID()
	for _, peer := range directory.List(1) {
		peer.Monitor = peers.NewMonitor(peer.Node.Name, 0, func(context.Context) error { return nil })
	}
	site := &fakeSite{
		directory: directory, group: directory.NewPlacer(directory.IsInactive).SelectGroup(id[:], directory.GetLayout()),
		delayByPeer: map[*peers.Peer]time.Duration{}, errByPeer: map[*peers.Peer]error{}, indexByPeer: map[*peers.Peer][]int{},
	}
	synctest.Test(t, func(t *testing.T) { test(t, site) })
	for peer, indexes := range site.indexByPeer {
		require.Len(t, indexes, 1, "fragments sent to %s", peer.Node.Name)
	}
}

func (s *fakeSite) sendFragment(ctx context.Context, peer *peers.Peer, index int, report func(error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.indexByPeer[peer] = append(s.indexByPeer[peer], index)
	go func() { report(errors.Join(core.Sleep(ctx, normalDelay+s.delayByPeer[peer]), s.errByPeer[peer])) }()
}

// storeStripe returns how long requiredCount fragments took.
func (s *fakeSite) storeStripe(t *testing.T, requiredCount int) (*Writer, time.Duration, error) {
	writer, startTime := New(t.Context(), s.group, &peers.Tolerance{}, s.sendFragment), time.Now()
	require.NoError(t, writer.StartSending(t.Context(), 0))
	err := writer.WaitForFragments(t.Context(), requiredCount)
	return writer, time.Since(startTime), err
}

func TestLateAndFailedFragmentsGoToSpares(t *testing.T) {
	runOnSite(t, 20, func(t *testing.T, site *fakeSite) {
		holders := site.group.Holders
		site.delayByPeer[holders[1]], site.delayByPeer[holders[7]], site.errByPeer[holders[4]] = time.Hour, time.Hour, errors.New("disk full")
		writer, duration, err := site.storeStripe(t, len(holders))
		require.NoError(t, err)
		require.Less(t, duration, 100*time.Millisecond)
		require.Empty(t, writer.ListMissing())
		require.Len(t, site.indexByPeer, len(holders)+3)
		require.Equal(t, []int{4}, site.indexByPeer[site.group.ListSpares(4)[0]])
	})
}

func TestLaggingHolderIsNotUsed(t *testing.T) {
	runOnSite(t, 20, func(t *testing.T, site *fakeSite) {
		holder, spares := site.group.Holders[2], site.group.ListSpares(2)
		site.directory.AdoptLagReport(1, []string{holder.Node.Name, spares[0].Node.Name})
		_, duration, err := site.storeStripe(t, len(site.group.Holders))
		require.NoError(t, err)
		require.Equal(t, normalDelay, duration)
		require.NotContains(t, site.indexByPeer, holder)
		require.Equal(t, []int{2}, site.indexByPeer[spares[1]])
	})
}

func TestLoadThatSlowsAllVolumesRepeatsNothing(t *testing.T) {
	runOnSite(t, 20, func(t *testing.T, site *fakeSite) {
		for index, holder := range site.group.Holders {
			site.delayByPeer[holder] = time.Duration(10+index) * time.Second
		}
		_, _, err := site.storeStripe(t, len(site.group.Holders))
		require.NoError(t, err)
		require.Len(t, site.indexByPeer, len(site.group.Holders))
	})
}

func TestStripeFailsOnlyOnceTooFewMachinesRemain(t *testing.T) {
	runOnSite(t, 6, func(t *testing.T, site *fakeSite) {
		diskErr := core.Errorf(core.KindNoSpace, "disk full")
		for _, holder := range site.group.Holders[:2] {
			site.errByPeer[holder] = diskErr
		}
		writer, _, err := site.storeStripe(t, 4)
		require.NoError(t, err)
		require.ErrorIs(t, writer.WaitForFragments(t.Context(), 5), diskErr)
		require.Len(t, writer.ListMissing(), 1)
		for index, peer := range writer.ListMissing() {
			require.Equal(t, index, slices.Index(site.group.Holders, peer))
		}
	})
}
