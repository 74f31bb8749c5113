package task

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

const testSaveTimeout = time.Minute

// fakeFiles implements Files. Each path is unsaved until its time.
type fakeFiles struct {
	saveTimes         map[string]time.Time
	idleLogPath       string
	interruptedInodes []uint64
	onRelease         func(*Task)
}

func (f *fakeFiles) MarkInterrupted(_ uint32, inodes []uint64) { f.interruptedInodes = inodes }
func (f *fakeFiles) GetSaveTimeout() time.Duration             { return testSaveTimeout }

func (f *fakeFiles) ListUnsavedPaths(_ *Task, includesIdleLogs bool) (paths []string) {
	for path, saveTime := range f.saveTimes {
		if time.Now().Before(saveTime) && (includesIdleLogs || path != f.idleLogPath) {
			paths = append(paths, path)
		}
	}
	return paths
}

func (f *fakeFiles) WaitForReleases(_ context.Context, t *Task) {
	if f.onRelease != nil {
		f.onRelease(t)
	}
}

// listFailures finishes the task.
func listFailures(t *testing.T, finished *Task) (failures []string) {
	var response pb.MountResponse
	require.NoError(t, finished.Finish(t.Context(), []uint64{7}, &response))
	for _, failure := range response.GetFailures() {
		failures = append(failures, fmt.Sprintf("%s %s", failure.GetOperation(), failure.GetPath()))
	}
	return failures
}

func TestFindTasksFollowsAncestors(t *testing.T) {
	table, parent := NewTable(nil), uint32(os.Getppid())
	require.Empty(t, table.FindTasks(proc.Self))
	replaced := table.StartTask(proc.Self)
	inner, outer := table.StartTask(proc.Self), table.StartTask(parent)
	replaced.Stop()
	require.True(t, slices.Equal([]*Task{inner, outer}, table.FindTasks(proc.Self)))
	require.NotContains(t, table.FindTasks(parent), inner)
	outer.Stop()
	require.True(t, slices.Equal([]*Task{inner}, table.FindTasks(proc.Self)))
}

func TestFailuresAreDistinctAndLimited(t *testing.T) {
	running := NewTable(&fakeFiles{}).StartTask(1)
	for index := range 2 * (maxFailureCount + 1) {
		RecordFailure([]*Task{running}, "save", strconv.Itoa(index/2), unix.EIO)
	}
	var response pb.MountResponse
	require.NoError(t, running.Finish(t.Context(), nil, &response))
	require.Len(t, response.GetFailures(), maxFailureCount)
	require.EqualValues(t, 2, response.GetOmittedFailureCount())
}

func TestFinishWaitsForSaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		files := &fakeFiles{saveTimes: map[string]time.Time{"/frame": startTime.Add(time.Second)}}
		files.onRelease = func(released *Task) { RecordFailure([]*Task{released}, "save", "/mapped", unix.EIO) }
		require.Equal(t, []string{"save /mapped"}, listFailures(t, NewTable(files).StartTask(1)))
		require.Equal(t, time.Second, time.Since(startTime))
		require.Equal(t, []uint64{7}, files.interruptedInodes)
	})
}

func TestFinishReportsFilesThatStayOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		files := &fakeFiles{saveTimes: map[string]time.Time{"/frame": startTime.Add(time.Hour), "/log": startTime.Add(time.Hour)}, idleLogPath: "/log"}
		require.Equal(t, []string{"save /frame"}, listFailures(t, NewTable(files).StartTask(1)))
		require.Equal(t, testSaveTimeout, time.Since(startTime))
	})
}
