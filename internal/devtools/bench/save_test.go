package bench

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaveReportsItsShareOfTheLinksAndVerifiesEveryFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := SaveOptions{Duration: 2 * time.Second, FrameSize: 1000, Load: 0.5, WriterCount: 4}
		_, err := RunSave(t.Context(), newSharedDirectoryTarget(t), options)
		require.ErrorContains(t, err, "bandwidth")

		options.Bandwidth = 100_000
		report, err := RunSave(t.Context(), newSharedDirectoryTarget(t), options)
		require.NoError(t, err)
		require.NoError(t, report.CheckResults())
		require.InDelta(t, 0.5, report.LinkShare, 0.001)
		require.Equal(t, 100, report.Audit.Count)
		require.Equal(t, 40, report.Publish.Count)
	})
}

func TestColdReadFailsOnATruncatedFrame(t *testing.T) {
	target, shot := newSharedDirectoryTarget(t), NewColdShot()
	shot.FrameCount, shot.FrameSize = 5, 1000
	require.NoError(t, shot.SaveFrames(t.Context(), target))
	report, err := shot.ReadFrames(t.Context(), target)
	require.NoError(t, err)
	require.Equal(t, shot.FrameCount, report.FrameRead.Count)

	require.NoError(t, os.Truncate(target.Sites[0].GetPath(0, shot.getFramePath(3)), 999))
	_, err = shot.ReadFrames(t.Context(), target)
	require.ErrorIs(t, err, errTorn)
}

func TestSaveRunsOnASingleSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newSharedDirectoryTarget(t)
		target.Sites = target.Sites[:1]
		report, err := RunSave(t.Context(), target, SaveOptions{Duration: time.Second, FrameSize: 1000, Bandwidth: 10_000, Load: 1, WriterCount: 1})
		require.NoError(t, err)
		require.NoError(t, report.CheckResults())
		require.Equal(t, 10, report.Audit.Count)
	})
}
