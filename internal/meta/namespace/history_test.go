package namespace

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// countFileKeys counts the keys of inodes, entries, versions, history and their indexes.
func (s *testSite) countFileKeys() (count int) {
	for range s.newView().scanRange(tableInode.makeKey(), getPrefixEnd(tableHistory.makeKey())) {
		count++
	}
	return count
}

func (s *testSite) listNameHistory(path string, cursor []byte) *pb.NameHistory {
	return mustGet(s.newView().ListNameHistory(&pb.NameHistoryQuery{Directory: s.statPath(path).Id, Cursor: cursor}))
}

func TestHistoryLevelsOffAndExpiresCompletely(t *testing.T) {
	c := newTestCluster(t)
	emptyCount := c.van.countFileKeys()
	var countByHour []int
	for hour := range 96 {
		s := c.sites[hour%len(c.sites)]
		s.makeDirectories("/shot")
		for range 2 {
			s.saveFrame("/shot/temporary")
			s.requireSuccess(&pb.SetAttributes{Inode: s.statPath("/shot/temporary").Id, Attributes: &pb.AttributeChange{Mode: new(uint32(0o444))}})
			s.requireSuccess(s.newRename("/shot/temporary", "/shot/frame"))
		}
		s.requireSuccess(s.newRemove("/shot/frame"))
		s.requireSuccess(s.newRemove("/shot"))
		c.expireAfter(time.Hour)
		countByHour = append(countByHour, c.van.countFileKeys())
	}
	require.Greater(t, countByHour[30], countByHour[10])
	require.Equal(t, countByHour[30], countByHour[95])
	c.expireAfter(policy.DefaultKeepVersions)
	require.Equal(t, emptyCount, c.van.countFileKeys())
}

func (c *testCluster) expireAfter(duration time.Duration) {
	c.advanceTime(duration)
	c.replicateAll()
	for _, site := range c.sites {
		site.requireSuccess(site.newExpiry())
	}
	c.requireConvergence()
}

func TestLongHistoryIsListedAndExpiredInSteps(t *testing.T) {
	const renameCount = core.MaxListCount + 10
	c := newTestCluster(t)
	s := c.lon
	s.makeDirectories("/shot")
	s.saveFrame("/shot/0")
	for index := range renameCount {
		s.requireSuccess(s.newRename(fmt.Sprint("/shot/", index), fmt.Sprint("/shot/", index+1)))
	}
	first := s.listNameHistory("/shot", nil)
	second := s.listNameHistory("/shot", first.Cursor)
	require.Equal(t, []int{core.MaxListCount, 11, 0}, []int{len(first.Intervals), len(second.Intervals), len(second.Cursor)})

	deletion := &pb.ExpireVersions{Versions: []*pb.Pin{{Inode: s.statPath("/shot").Id}}}
	s.requireSuccess(s.newRename(fmt.Sprint("/shot/", renameCount), "/frame"))
	s.requireSuccess(s.newRemove("/shot"))
	s.advanceTime(policy.DefaultKeepVersions)
	for range 1 + renameCount/maxExpiryKeyCount {
		require.NotNil(t, s.newView().findInode(deletion.Versions[0].Inode))
		s.requireSuccess(deletion)
		c.requireConvergence()
	}
	require.Nil(t, s.newView().findInode(deletion.Versions[0].Inode))
}

func TestHistoryStartsAfterTheLastRecordOfVersion2(t *testing.T) {
	c := newTestClusterAt(t, core.ClusterVersion2)
	c.van.makeDirectories("/shot")
	c.van.saveFrame("/shot/a")
	c.van.saveFrame("/shot/a")
	c.replicateAll()
	require.EqualValues(t, math.MaxInt64, c.lon.listNameHistory("/shot", nil).StartTime)
	c.lon.requireSuccess(&pb.RaiseClusterVersion{Version: core.ClusterVersion3})

	c.advanceTime(time.Hour)
	c.van.requireSuccess(c.van.newRename("/shot/a", "/shot/b")) // van has not applied the raise.
	renameTime := c.now
	c.requireConvergence()
	for _, site := range c.sites {
		require.GreaterOrEqual(t, site.listNameHistory("/shot", nil).StartTime, renameTime)
		require.Equal(t, []string{"/shot/b"}, mustGet(site.newView().GetVersionPaths(site.getInodeID("/shot/b"), 1)))
	}
}

func TestHistoryIncludesAnUnsettledDeparture(t *testing.T) {
	c := newTestCluster(t)
	c.van.makeDirectories("/work")
	c.van.saveFrame("/work/frame")
	c.van.saveFrame("/work/frame")
	c.replicateAll()
	c.lon.requireSuccess(c.lon.newRename("/work/frame", "/frame"))
	require.NotZero(t, c.lon.newView().findInode(c.lon.statPath("/work").Id).DepartureCount)
	require.Len(t, c.lon.listNameHistory("/work", nil).Intervals, 1)
	require.Equal(t, []string{"/work/frame"}, mustGet(c.lon.newView().GetVersionPaths(c.lon.getInodeID("/frame"), 1)))
}

func TestRevertEntryRefusesAConcurrentChange(t *testing.T) {
	s := newTestCluster(t).lon
	s.saveFrame("/frame")
	deleted := s.requireSuccess(s.newRemove("/frame")).Inode
	s.saveFrame("/frame")
	s.requireRefusal(core.KindConflict, &pb.RevertEntry{Link: s.makeLink("/frame"), Inode: deleted.Id})
	s.requireRefusal(core.KindConflict, &pb.RevertEntry{Link: s.makeLink("/other"), Inode: deleted.Id, Source: s.makeLink("/frame")})
}

func TestDirectoryIsRetainedAsLongAsAnythingBelowIt(t *testing.T) {
	s := newTestCluster(t).lon
	s.makeDirectories("/shows", "/shows/scratch", "/other")
	s.applyPolicy("{name: frames, match: /shows/**/*.exr, keep_versions: 7d}, {name: scratch, match: /shows/scratch/**, keep_versions: 1h}")
	const week = 7 * 24 * time.Hour
	for path, expected := range map[string]time.Duration{"/": week, "/shows": week, "/shows/scratch": time.Hour, "/other": policy.DefaultKeepVersions} {
		require.Equal(t, expected, mustGet(s.newView().GetRetention(s.getInodeID(path), historyVersion, s.now)), path)
	}
}
