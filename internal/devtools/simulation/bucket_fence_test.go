package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

// newTwoSiteScenario leaves lon, van and a bucket.
func newTwoSiteScenario(t *testing.T) *scenario {
	s := newScenario(t)
	s.createBucket()
	for _, retired := range []actor{s.mum, s.syd} {
		retired.destroy()
		s.lon.requireAdministration(newRetireSite(retired.site, s.lon.site))
	}
	s.runFor(5 * time.Second)
	return s
}

func (a actor) syncOwnDirectory() error {
	_, err := a.awaitCompletion(func(done completion) { a.syncDirectory(a.directory, done) })
	return err
}

func TestCutOffSiteLearnsOfItsRetirementFromTheBucket(t *testing.T) {
	s := newScenario(t)
	s.createBucket()
	s.isolateSite(s.lon.site)
	s.runFor(outageDuration)
	require.NoError(t, s.lon.syncOwnDirectory())
	s.lon.retiring = true
	s.van.requireAdministration(newRetireSite(s.lon.site, s.van.site))
	require.ErrorContains(t, s.lon.syncOwnDirectory(), "retired")
}

func TestSyncAndRetirementAtOneOfSeveralSitesNeedNoBucket(t *testing.T) {
	s := newScenario(t)
	s.createBucket()
	s.bucket.cutSites = core.AllLocations
	s.lon.destroy()
	s.runFor(outageDuration)
	require.NoError(t, s.van.syncOwnDirectory())
	s.van.requireAdministration(newRetireSite(s.lon.site, s.van.site))
}
