package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/proto/pb"
)

// collectionDuration is long enough for garbage to expire, become stable and be deleted.
const collectionDuration = 15 * time.Second

func TestCutOffSiteHoldsBackDeletionUntilItIsRetired(t *testing.T) {
	s := newScenario(t)
	chunk := s.lon.saveFile("frame")
	s.isolateSite(s.van.site)
	s.lon.saveFile("frame")
	s.runFor(4 * collectionDuration)
	require.True(t, s.lon.hasCopy(chunk))
	s.van.destroy()
	s.lon.requireAdministration(newRetireSite(s.van.site, s.lon.site))
	s.runFor(collectionDuration)
	require.False(t, s.lon.hasCopy(chunk))
}

func TestPinAtAnotherSiteHoldsBackDeletion(t *testing.T) {
	s := newScenario(t)
	chunk := s.lon.saveFile("frame")
	s.van.pinned = s.van.findInode(newLink(s.lon.directory, "frame"))
	s.lon.saveFile("frame")
	s.runFor(collectionDuration)
	require.True(t, s.lon.hasCopy(chunk))
	s.van.pinned = nil
	s.runFor(collectionDuration)
	require.False(t, s.lon.hasCopy(chunk))
}

func TestLeaseEndIsNotStableBeforeAConcurrentCommitHasArrived(t *testing.T) {
	s := newScenario(t)
	s.withholdStream(s.van, s.lon)
	committed, abandoned := s.lon.uploadChunk(), s.lon.uploadChunk()
	s.lon.startRequest(s.lon.newCommit(newLink(s.van.directory, "frame"), pb.CommitMode_COMMIT_MODE_EXCLUSIVE, nil, committed))
	s.runFor(roundTrip)
	s.lon.abandonLease()
	s.runFor(collectionDuration)
	require.True(t, s.lon.hasCopy(committed))
	s.dropsMessage = nil
	s.runFor(collectionDuration)
	require.True(t, s.lon.hasCopy(committed))
	require.False(t, s.lon.hasCopy(abandoned))
}
