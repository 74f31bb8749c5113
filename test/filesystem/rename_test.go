package filesystem_test

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func testConcurrentRenamesOfOneFile(t *testing.T, w workspace) {
	for iteration := range 50 {
		w.a.writeFile(t, "job", "content")
		var winnerCount atomic.Int32
		runForEach(t, 8, func(index int) error {
			name := fmt.Sprint("claimed-", iteration, "-", index)
			err := unix.Rename(w.a.getPath("job"), w.a.getPath(name))
			if errors.Is(err, unix.ENOENT) {
				return nil
			}
			winnerCount.Add(1)
			return errors.Join(err, w.a.checkContent(name, "content"))
		})
		require.EqualValues(t, 1, winnerCount.Load())
		w.a.requireMissing(t, "job")
	}
}

func testRenameSucceedsAlthoughItsDirectoryIsRemoved(t *testing.T, w workspace) {
	for range 20 {
		w.a.runScript(t, "mkdir staging; echo content > staging/f")
		result := make(chan error, 1)
		go func() { result <- unix.Rename(w.a.getPath("staging/f"), w.a.getPath("f")) }()
		for len(result) == 0 {
			_ = unix.Rmdir(w.a.getPath("staging")) // It fails until the rename has taken effect.
		}
		require.NoError(t, errors.Join(<-result, os.RemoveAll(w.a.getPath("staging"))))
	}
}

// Each change happens after the rename is visible, and before it is durable.
func TestCommittedRenameSucceedsAfterItsDestinationChanges(t *testing.T) {
	options := newClusterOptions()
	options.Topology = devcluster.NewUniformTopology(300*time.Millisecond, "lon", "van")
	options.Topology.MetaCount = *metaCount
	w := createWorkspace(t, harness.StartCluster(t, options))
	prefix := ""
	if os.Geteuid() == 0 {
		harness.RequirePrograms(t, "setpriv")
		prefix = asNobody
	}
	for _, change := range []string{"rm out/f; rmdir out", "rm out/f; mv -T empty out", "chmod 555 out"} {
		w.a.runScript(t, fmt.Sprintf(`chmod 777 .; mkdir -m 777 out empty; touch f first; mv first second
			%s mv f out/f &
			until test -e out/f; do :; done; %s; wait $!; chmod -R 777 .; rm -rf out empty`, prefix, change))
	}
	checkRepeatedRename(t, w)
	w.a.runScript(t, `mkdir in; touch in/f first; mv first second; mv in/f f & until test -e f; do :; done; kill -KILL $! || :; wait; rmdir in`)
}

// checkRepeatedRename makes two identical calls on one thread. The directory is removed during the first.
func checkRepeatedRename(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "python3")
	w.a.runScript(t, `mkdir out; touch f first; mv first second; python3 -c '
import os, subprocess
source, destination = b"f", b"out/f"
consumer = subprocess.Popen("until test -e out/f; do :; done; rm -r out; mkdir out; printf old > out/f; printf new > f", shell=True)
for _ in range(2):
    os.rename(source, destination)
    consumer.wait()'`)
	w.b.requireContent(t, "out/f", "new")
}

func testAppendersOpenALogThatIsBeingRotated(t *testing.T, w workspace) {
	appendLine := func(d directory) error {
		file, err := os.OpenFile(d.getPath("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		_, err = file.WriteString("line\n")
		return errors.Join(err, file.Close())
	}
	w.a.runScript(t, "touch x y")
	readWhileWriting(t, 8, func() error {
		// A reader keeps later writers from joining a closed draft, and another rename holds the directory lock.
		if reader, err := os.Open(w.a.getPath("log")); err == nil {
			defer reader.Close()
		}
		exchangeError := unix.Renameat2(unix.AT_FDCWD, w.a.getPath("x"), unix.AT_FDCWD, w.a.getPath("y"), unix.RENAME_EXCHANGE)
		return errors.Join(exchangeError, appendLine(w.a))
	}, func() (err error) {
		for index := 0; index < 200 && err == nil; index++ {
			err = errors.Join(appendLine(w.b), os.Rename(w.b.getPath("log"), w.b.getPath(fmt.Sprint("log.", index))))
		}
		return err
	})
}

func formatNameChangeMetric(mode string) string {
	return fmt.Sprintf("shotfs_mount_name_changes_total{mode=%q}", mode)
}

// The directory's owner is paused, so each change stays in progress until it resumes or its outage is known.
func TestChangesWaitForTheOwnerWithoutTheDirectoryLock(t *testing.T) {
	w := createWorkspace(t, harness.StartCluster(t, newClusterOptions()))
	w.remote.runScript(t, "mkdir d; cd d; touch renamed linked unlinked")
	d := directory(w.a.getPath("d"))
	d.syncSite(t)
	changes := []func() error{
		func() error { return unix.Rename(d.getPath("renamed"), d.getPath("a")) },
		func() error { return unix.Link(d.getPath("linked"), d.getPath("b")) },
		func() error { return unix.Mkdir(d.getPath("c"), 0o755) },
		func() error { return unix.Symlink("a", d.getPath("d")) },
		func() error { return d.newScript(t, "set -o noclobber; : > e").Run() },
		func() error { return unix.Unlink(d.getPath("unlinked")) },
	}
	require.NoError(t, w.cluster.Pause(t.Context(), "van"))
	var calls errgroup.Group
	for _, change := range changes {
		calls.Go(change)
	}
	w.waitForMountMetric(t, "lon-mount-1", formatNameChangeMetric("unlocked"), func(count float64) bool { return int(count) == len(changes) })
	d.requireMissing(t, "a")
	created := d.openFile(t, "f", os.O_WRONLY|os.O_CREATE)
	entries, err := os.ReadDir(string(d))
	require.NoError(t, err)
	require.Len(t, entries, 4)

	require.NoError(t, w.cluster.Resume(t.Context(), "van"))
	require.NoError(t, errors.Join(calls.Wait(), created.Close()))
	require.Equal(t, "a b c d e f linked\n", w.b.runScript(t, "cd d; echo *"))
}
