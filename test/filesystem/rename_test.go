package filesystem_test

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
