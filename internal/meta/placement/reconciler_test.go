package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// saveFrames saves count files at lon and van, and returns their paths.
func (c *testCluster) saveFrames(directory string, count int) (paths []string) {
	for index := range count {
		paths = append(paths, fmt.Sprintf("%s/%04d.exr", directory, index))
		c.saveFile(paths[index], lon, van)
	}
	return paths
}

func TestPresyncStartsWhenTheRecordIsApplied(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.applyPolicy("{match: /**, place_on: [van, mum]}")
		advanceTime(time.Second)
		c.saveFile("/frame", lon, van)
		advanceTime(transferDuration + 2*feedInterval)
		c.requireInstances("/frame", lon, van, mum)
	})
}

func TestPresyncWaitsUntilTheSiteHasCaughtUp(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.applyPolicy("{match: /**, place_on: [van, mum]}")
		c.sites[mum].backlog.Store(maxBacklogRecords + 1)
		advanceTime(time.Second)
		c.saveFile("/frame", lon, van)
		advanceTime(time.Minute)
		require.Empty(t, c.listTransfers())
		c.sites[mum].backlog.Store(0)
		advanceTime(10 * time.Second)
		c.requireInstances("/frame", lon, van, mum)
	})
}

func TestPresyncSkipsSupersededVersions(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.applyPolicy("{match: /**, place_on: mum}")
		c.saveFrames("/earlier", 2) // They fill the transfer window.
		var latest core.ChunkID
		for range 5 {
			advanceTime(transferDuration / 10)
			latest = c.saveFile("/hot", lon, van)
		}
		advanceTime(10 * time.Second)
		require.Equal(t, []copyKey{{latest, mum}}, c.listTransfers()[2:])
	})
}

func TestHighPriorityOvertakesALowPriorityBacklog(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		backlog := c.saveFrames("/a", 60)
		c.saveFile("/z/texture.tx", lon, van)
		c.applyPolicy("{match: /**, place_on: mum, priority: low}, {match: /**/*.tx, priority: high}")
		advanceTime(2 * transferDuration)
		c.requireInstances("/z/texture.tx", lon, mum)
		require.EqualValues(t, c.sites[mum].service.queueCapacity, c.getSiteStatus(mum).GetQueuedFileCount())
		advanceTime(time.Minute)
		for _, path := range backlog {
			c.requireInstances(path, lon, mum)
		}
	})
}

func TestWorkResumesAfterCrashes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		paths := slices.Concat(c.saveFrames("/a", 20), c.saveFrames("/b/c", 3))
		c.applyPolicy("{match: /**, place_on: mum}")
		for round := range 12 {
			paths = append(paths, c.saveFrames(fmt.Sprint("/new/", round), 2)...)
			advanceTime(time.Duration(round) * 310 * time.Millisecond)
			for _, site := range c.sites {
				site.stop()
				site.startPlacement()
			}
		}
		advanceTime(time.Minute)
		for _, path := range paths {
			c.requireInstances(path, lon, mum)
		}
		require.Less(t, len(c.listTransfers()), len(paths)*3/2, "finished transfers were repeated")
	})
}

func TestTrimmedFeedFallsBackToAScan(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.sites[mum].stop()
		c.applyPolicy("{match: /**, place_on: mum}")
		c.saveFile("/a/frame", lon, van)
		c.stabilizeRecords()
		c.sites[mum].startPlacement()
		advanceTime(5 * time.Second)
		c.requireInstances("/a/frame", lon, mum)
	})
}

func TestChangesScanOnlyTheirSubtree(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.saveFrames("/unrelated", 2*walkPageSize)
		c.saveFile("/shows/a/frame", lon, van)
		c.saveFile("/incoming/b/nested/frame", lon, van)
		startCount := testutil.ToFloat64(walkedFiles)
		c.applyPolicy("{match: /shows/**, place_on: mum}")
		advanceTime(5 * time.Second)
		c.renameEntry("/incoming/b", "/shows/b")
		c.renameEntry("/unrelated/0000.exr", "/shows/moved")
		c.submitRequest(&pb.Mutation{Operation: &pb.Mutation_LinkEntry{LinkEntry: &pb.LinkEntry{Inode: c.findFile("/unrelated/0001.exr").GetId(), Link: c.makeLink("/shows/linked")}}})
		advanceTime(5 * time.Second)
		for _, path := range []string{"/shows/a/frame", "/shows/b/nested/frame", "/shows/moved", "/unrelated/0001.exr"} {
			c.requireInstances(path, lon, mum)
		}
		require.Less(t, testutil.ToFloat64(walkedFiles)-startCount, 30.0)
	})
}

func TestDropNeedsFreshConfirmationFromTwoOtherLocations(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.applyPolicy("{match: /**, place_on: [van, mum]}")
		id := c.saveFile("/frame", lon, van, mum)
		c.destroyCopy(id, van)
		c.applyPolicy("{match: /**, place_on: [van, mum], evict_origin: true}")
		advanceTime(30 * time.Second)
		c.requireInstances("/frame", lon, van, mum)
		require.Equal(t, errUnconfirmed.Error(), c.getSiteStatus(lon).GetProblems()[0].GetReason())

		// Restarted volumes cause an audit, which replaces the lost copy.
		c.runLocked(func() { c.incarnation++ })
		advanceTime(2 * time.Minute)
		c.requireInstances("/frame", van, mum)
		require.True(t, c.hasCopy(id, van))
		require.Empty(t, c.getSiteStatus(lon).GetProblems())
	})
}

func TestLateDeletionSparesANewerCopy(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		id := c.saveFile("/frame", lon, van)
		for _, site := range []string{"mum", "van"} {
			c.applyPolicy("{match: /**, place_on: " + site + "}")
			advanceTime(5 * time.Second)
		}
		c.stabilizeRecords()
		advanceTime(5 * time.Second)
		c.requireInstances("/frame", lon, van)
		require.True(t, c.hasCopy(id, van))
		require.False(t, c.hasCopy(id, mum))
	})
}

func TestRetryLoop(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.applyPolicy("{match: /**, place_on: mum}")
		damaged := c.saveFile("/shot/0", lon, van)
		c.destroyCopy(damaged, lon)
		c.destroyCopy(damaged, van)
		paths := c.saveFrames("/shot", 100)
		advanceTime(time.Minute)
		for _, path := range paths {
			c.requireInstances(path, lon, mum)
		}
		problems := c.getSiteStatus(mum).GetProblems()
		require.Len(t, problems, 1)
		require.Equal(t, "/shot/0", string(problems[0].GetPath()))
	})
}

func TestLongUnreachableLocationIsReplacedAndRegained(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.applyPolicy("{match: /**, place_on: van}")
		ids := []core.ChunkID{c.saveFile("/frame", lon, van), c.saveFile("/new", lon, van), c.saveFile("/new", lon, van)}
		c.renameEntry("/new", "/frame") // The chunks are now of a deleted file, a superseded version and a current one.
		c.runLocked(func() { c.unreachable = core.NewLocationSet(van) })
		advanceTime(locationTimeout - time.Second)
		require.Empty(t, c.listTransfers())
		advanceTime(10 * time.Second)
		for _, id := range ids {
			require.True(t, c.hasCopy(id, mum))
		}
		c.requireInstances("/frame", lon, van, mum)

		c.runLocked(func() { c.unreachable = 0 })
		advanceTime(5 * time.Second)
		c.requireInstances("/frame", lon, van)
	})
}

func TestBlockedFileIsRetriedAsSoonAsItsSourceReturns(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.applyPolicy("{match: /**, place_on: mum}")
		c.runLocked(func() { c.unreachable = core.NewLocationSet(mum) })
		c.saveFile("/frame", lon, van)
		advanceTime(3 * time.Minute)
		require.Equal(t, errNoSource.Error(), c.getSiteStatus(mum).GetProblems()[0].GetReason())
		c.runLocked(func() { c.unreachable = 0 })
		advanceTime(4 * time.Second)
		c.requireInstances("/frame", lon, mum)
	})
}

func TestFullSiteReportsUnmetObjectiveAndNothingNeededIsDropped(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.runLocked(func() { c.full = core.NewLocationSet(mum) })
		advanceTime(time.Second)
		c.saveFile("/frame", lon, van)
		c.applyPolicy("{match: /**, place_on: [van, mum], evict_origin: true}")
		advanceTime(30 * time.Second)
		c.requireInstances("/frame", lon, van)
		require.Equal(t, errSiteFull.Error(), c.getSiteStatus(mum).GetProblems()[0].GetReason())
		c.runLocked(func() { c.full = 0 })
		advanceTime(3 * time.Second)
		c.requireInstances("/frame", van, mum)
	})
}

func TestTimersSurviveACrash(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.applyPolicy("{match: /a/*, when: {older_than: 1m}, place_on: mum}, {match: /b/*, keep_inline: 1m, place_on: van}")
		c.saveFile("/a/frame", lon, van)
		c.saveFile("/b/manifest", core.LocationInline)
		advanceTime(59 * time.Second)
		for _, site := range c.sites {
			site.stop()
			site.startPlacement()
		}
		c.requireInstances("/a/frame", lon, van)
		c.requireInstances("/b/manifest", core.LocationInline)
		advanceTime(8 * time.Second)
		c.requireInstances("/a/frame", lon, mum)
		c.requireInstances("/b/manifest", lon, van)
	})
}

func TestWithdrawnSiteDurabilityAddsAFailureDomain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.applyPolicy("{match: /**, durability: site}")
		c.saveFile("/scratch", lon)
		advanceTime(5 * time.Second)
		c.requireInstances("/scratch", lon)
		require.EqualValues(t, 1, c.sites[lon].service.reconciler.Load().getLatestSurvey(t.Context()).GetSurvey().GetUnprotected().GetFileCount())
		c.applyPolicy("")
		advanceTime(5 * time.Second)
		require.Equal(t, 2, core.GetInstances(c.findFile("/scratch").GetVersion()).Len())
	})
}

func TestResidencyIsReportedOnlyOnceEveryVolumeHasDeleted(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		id := c.saveFile("/embargo/frame", lon, mum)
		c.applyPolicy("{match: /embargo/**, confine_to: [lon, van]}")
		advanceTime(10 * time.Second)
		c.requireInstances("/embargo/frame", lon, van)
		require.True(t, c.hasCopy(id, mum), "a copy was deleted before its drop was stable")
		require.Zero(t, c.getSiteStatus(mum).GetResidencyRevision())

		c.runLocked(func() { c.downVolume = "mum-volume-1" })
		c.stabilizeRecords()
		advanceTime(10 * time.Second)
		require.False(t, c.hasCopy(id, mum), "a volume that is down delayed deletion at the other")
		require.Contains(t, c.getSiteStatus(mum).GetResidencyBlocker(), "has not yet deleted")

		c.runLocked(func() { c.downVolume = "" })
		advanceTime(5 * time.Second)
		require.EqualValues(t, 1, c.getSiteStatus(mum).GetResidencyRevision())
	})
}

func TestOnlyANewResidencyRuleRequiresSweeps(t *testing.T) {
	const embargo = "{match: /embargo/**, confine_to: [lon, van]}"
	c := newTestCluster(t, openEndpoints(t)[:1])
	var revisions []uint64
	for _, rules := range []string{"{match: /a/**, place_on: van}", embargo, "{match: /a/**, place_on: mum}," + embargo, "", embargo} {
		c.applyPolicy(rules)
		state, err := c.sites[lon].service.readState()
		require.NoError(t, err)
		revisions = append(revisions, state.document.GetResidencyRevision())
	}
	require.Equal(t, []uint64{0, 2, 2, 2, 5}, revisions)
}

func TestEditedRetentionAppliesToRetainedVersions(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.applyPolicy("{match: /extended, keep_versions: 10s}")
		shortened, extended := c.saveFile("/shortened", lon, van), c.saveFile("/extended", lon, van)
		c.saveFile("/shortened", lon, van)
		c.saveFile("/extended", lon, van)
		advanceTime(time.Second)
		c.applyPolicy("{match: /shortened, keep_versions: 10s}")
		advanceTime(15 * time.Second)
		c.stabilizeRecords()
		advanceTime(2 * time.Second)
		require.False(t, c.hasCopy(shortened, van))
		require.True(t, c.hasCopy(extended, van))
	})
}

func TestNewerCheckpointFormatIsRefused(t *testing.T) {
	site := newTestCluster(t, openEndpoints(t)).sites[lon]
	encoded, err := proto.Marshal(&pb.PlacementCheckpoint{FormatVersion: checkpointFormatVersion + 1})
	require.NoError(t, err)
	_, err = site.submitMutation(t.Context(), &pb.Mutation{Operation: &pb.Mutation_SetLocalValue{SetLocalValue: &pb.SetLocalValue{Values: map[string][]byte{checkpointKey: encoded}}}})
	require.NoError(t, err)
	_, err = loadReconciler(site.service, simulatedVolumes{site})
	require.ErrorContains(t, err, "upgrade shotfs")
}
