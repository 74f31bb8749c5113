package filesystem_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/test/harness"
)

// holderName is the process of workspace.b.
const holderName = "lon-mount-2"

// waitUntilKernelCaches returns once a walk to the directory at path sends no request.
func waitUntilKernelCaches(t *testing.T, path string) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	harness.WaitUntil(t, func() error {
		var before, after unix.Rusage
		err := errors.Join(unix.Access(path, unix.X_OK),
			unix.Getrusage(unix.RUSAGE_THREAD, &before), unix.Access(path, unix.X_OK), unix.Getrusage(unix.RUSAGE_THREAD, &after))
		if err == nil && after.Nvcsw != before.Nvcsw {
			return fmt.Errorf("the walk to %s blocked %d times", path, after.Nvcsw-before.Nvcsw)
		}
		return err
	})
}

func readDelegatedLookupCount(t *testing.T, w workspace) float64 {
	return readHolderMetric(t, w, "shotfs_client_delegated_lookups_total")
}

func readHolderMetric(t testing.TB, w workspace, name string) float64 {
	processes, err := w.cluster.FindProcesses(holderName)
	require.NoError(t, err)
	count, err := processes[0].ReadMetric(t.Context(), name)
	require.NoError(t, err)
	return count
}

// waitUntilDelegated returns once w.b, which must be otherwise idle, looks up name without a barrier.
func waitUntilDelegated(t *testing.T, w workspace, name string) {
	initialCount := readDelegatedLookupCount(t, w)
	harness.WaitUntil(t, func() error {
		w.b.describeFile(name)
		if readDelegatedLookupCount(t, w) == initialCount {
			return fmt.Errorf("%s is not delegated", name)
		}
		return nil
	})
}

func (d directory) describeFile(name string) string {
	var status unix.Stat_t
	err := unix.Lstat(d.getPath(name), &status)
	return fmt.Sprint(err, status.Ino, status.Size, status.Mode, status.Nlink)
}

// delegatedChanges change the name f in a directory that has the files f and g, or only g.
var delegatedChanges = map[string]struct{ setup, change string }{
	"overwrite":   {change: "echo longer > f"},
	"append":      {change: "echo more >> f"},
	"chmod":       {change: "chmod 600 f"},
	"unlink":      {change: "rm f"},
	"renameFrom":  {change: "mv f h"},
	"renameOver":  {change: "mv g f"},
	"linkFrom":    {change: "ln f h"},
	"create":      {setup: "rm f", change: "echo new > f"},
	"mkdir":       {setup: "rm f", change: "mkdir f"},
	"linkTo":      {setup: "rm f", change: "ln g f"},
	"flipSymlink": {setup: "ln -sf g f", change: "ln -s other h; mv -T h f"},
}

func TestDelegations(t *testing.T) {
	w := createWorkspace(t, harness.StartCluster(t, newClusterOptions()))
	runWhilePaused := func(t *testing.T, action func()) {
		require.NoError(t, w.cluster.Pause(t.Context(), holderName))
		defer func() { require.NoError(t, w.cluster.Resume(t.Context(), holderName)) }()
		action()
	}
	// Each writer returns once a client of lon has seen the change.
	writers := map[string]func(t *testing.T, change func(directory)){
		"SameMount": func(_ *testing.T, change func(directory)) { change(w.b) },
		"SameSite":  func(_ *testing.T, change func(directory)) { change(w.a) },
		"OtherSite": func(t *testing.T, change func(directory)) {
			change(w.remote)
			w.a.syncSite(t)
		},
		"PausedHolder": func(t *testing.T, change func(directory)) { runWhilePaused(t, func() { change(w.a) }) },
	}
	require.NoError(t, os.Mkdir(w.a.getPath("shot"), 0o755))
	runForEach(t, scannedFrameCount, func(index int) error { return os.WriteFile(w.a.getPath(formatFrameName(index)), []byte("old"), 0o644) })
	for writerName, write := range writers {
		write(t, func(d directory) { // This makes the writer's site the owner.
			d.runScript(t, fmt.Sprintf("mkdir -p %[1]s/swap/{current,next}; printf old > %[1]s/swap/current/f; printf new > %[1]s/swap/next/f", writerName))
			for name, scripts := range delegatedChanges {
				d.runScript(t, fmt.Sprintf("mkdir %[1]s/%[2]s; cd %[1]s/%[2]s; echo f > f; echo g > g; %[3]s", writerName, name, scripts.setup))
			}
		})
	}
	for writerName, write := range writers {
		t.Run(writerName, func(t *testing.T) {
			for name, scripts := range delegatedChanges {
				path := writerName + "/" + name
				previous := w.a.describeFile(path + "/f")
				waitUntilDelegated(t, w, path+"/f")
				write(t, func(d directory) { d.runScript(t, "cd "+path+"; "+scripts.change) })
				actual := w.b.describeFile(path + "/f")
				require.NotEqual(t, previous, actual, name)
				require.Equal(t, w.a.describeFile(path+"/f"), actual, name)
			}
			checkDescriptorOpenedAfterSwap(t, w, writerName+"/swap", write)
		})
	}
	t.Run("PreloadedFrames", func(t *testing.T) { checkPreloadedFrames(t, w) })
}

const scannedFrameCount = 1000

func formatFrameName(index int) string { return fmt.Sprintf("shot/beauty.%04d.exr", index) }

// checkPreloadedFrames reads each frame once, and re-renders some just ahead of the reader.
func checkPreloadedFrames(t *testing.T, w workspace) {
	initialCount := readDelegatedLookupCount(t, w)
	for index := range scannedFrameCount {
		expected := "old"
		if index%20 == 19 {
			expected = "new"
			w.a.writeFile(t, formatFrameName(index), expected)
		}
		w.b.requireContent(t, formatFrameName(index), expected)
	}
	require.NotEqual(t, initialCount, readDelegatedLookupCount(t, w))
}

// Neither O_PATH nor chdir sends a request for a directory that the kernel has cached.
func checkDescriptorOpenedAfterSwap(t *testing.T, w workspace, parent string, write func(*testing.T, func(directory))) {
	waitUntilKernelCaches(t, w.b.getPath(parent+"/current"))
	write(t, func(d directory) {
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, d.getPath(parent+"/next"), unix.AT_FDCWD, d.getPath(parent+"/current"), unix.RENAME_EXCHANGE))
	})
	descriptor := w.b.openFile(t, parent+"/current", unix.O_PATH).Fd()
	directory(fmt.Sprint("/proc/self/fd/", descriptor)).requireContent(t, "f", "new")
}
