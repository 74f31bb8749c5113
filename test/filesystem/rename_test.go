package filesystem_test

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestConcurrentRenamesShareTheirRoundTrips(t *testing.T) {
	const longRoundTrip, renameCount = 500 * time.Millisecond, 100
	options := newClusterOptions()
	options.Topology = devcluster.NewUniformTopology(longRoundTrip, "lon", "van")
	w := createWorkspace(t, harness.StartCluster(t, options))
	runForEach(t, renameCount, func(index int) error {
		return os.WriteFile(w.a.getPath(fmt.Sprint(index, ".tmp")), fmt.Append(nil, index), 0o644)
	})
	require.NoError(t, os.Mkdir(w.a.getPath("final"), 0o755))
	descriptor, startTime := int(w.a.openFile(t, ".", unix.O_PATH).Fd()), time.Now()
	runForEach(t, renameCount, func(index int) error {
		name := strconv.Itoa(index)
		prefix, newName := []string{"", string(w.a) + "/", "../" + w.name + "/./"}[index%3], []string{name, "final/" + name}[index%2]
		// With two sites, a durable rename has reached the other.
		return errors.Join(unix.Renameat(descriptor, prefix+name+".tmp", descriptor, prefix+newName), w.remote.checkContent(newName, name))
	})
	require.Less(t, time.Since(startTime), renameCount*longRoundTrip/2, "the renames ran one after another")
	require.Equal(t, fmt.Sprintln(renameCount), w.a.runScript(t, "find -type f | wc -l"))
}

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
