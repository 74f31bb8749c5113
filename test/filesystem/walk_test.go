package filesystem_test

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/test/harness"
)

const barrierMetric = "shotfs_client_barriers_total"

// newRepeatedStat returns a function that gives the size of path, by a call that has the same arguments each time.
func newRepeatedStat(t *testing.T, path string) func() (uint64, syscall.Errno) {
	pointer, err := unix.BytePtrFromString(path)
	require.NoError(t, err)
	status := &unix.Statx_t{}
	return func() (uint64, syscall.Errno) {
		_, _, errno := unix.Syscall6(unix.SYS_STATX, 0, uintptr(unsafe.Pointer(pointer)), 0, unix.STATX_SIZE, uintptr(unsafe.Pointer(status)), 0)
		return status.Size, errno
	}
}

func countBarriers(t *testing.T, w workspace, action func()) float64 {
	initialCount := readHolderMetric(t, w, barrierMetric)
	action()
	return readHolderMetric(t, w, barrierMetric) - initialCount
}

func TestSharedBarriers(t *testing.T) {
	w := createWorkspace(t, harness.StartCluster(t, newClusterOptions()))
	t.Run("ColdPathPassesOne", func(t *testing.T) {
		attempt := 0
		harness.WaitUntil(t, func() error { // On a loaded machine, a read of /proc can time out.
			attempt++
			parent := fmt.Sprint("cold", attempt, "/a/b/a/b/c/d/e")
			w.a.runScript(t, "mkdir -p "+parent+"; echo > "+parent+"/f; chmod 750 "+parent)
			// One more may renew the delegations, and one may verify the root.
			if count := countBarriers(t, w, func() { require.FileExists(t, w.b.getPath(parent+"/f")) }); count > 3 {
				return fmt.Errorf("a stat at depth 10 passed %v barriers", count)
			}
			return nil
		})
	})
	t.Run("RepeatedCallSeesEachChange", func(t *testing.T) {
		runtime.LockOSThread() // The thread ends with this test.
		getSize := newRepeatedStat(t, w.b.getPath("repeated/a/b/f"))
		for size := range 60 {
			if size%3 == 0 {
				w.a.runScript(t, fmt.Sprintf("mkdir -p repeated/a; mv repeated/a repeated/%d; mkdir -p repeated/a/b", size))
			}
			w.a.writeFile(t, "repeated/a/b/f", strings.Repeat("x", size))
			actualSize, errno := getSize()
			require.Zero(t, errno)
			require.EqualValues(t, size, actualSize)
		}
	})
	t.Run("RefusedWalkLeavesNoAnswer", func(t *testing.T) {
		const nobody = 65534
		if os.Geteuid() != 0 {
			t.Skip("only a root mount serves other users")
		}
		w.a.runScript(t, "mkdir -p refused/private/d; echo > refused/private/d/f; chmod 700 refused/private")
		descriptor := int(w.b.openFile(t, "refused/private/d", unix.O_PATH).Fd())
		runtime.LockOSThread() // The thread ends with this test.
		getSize := newRepeatedStat(t, w.b.getPath("refused/private/d/f"))
		for size := range 20 {
			require.NoError(t, unix.Setfsuid(nobody))
			_, errno := getSize()
			require.Equal(t, syscall.EACCES, errno)
			require.NoError(t, unix.Setfsuid(0))
			w.a.writeFile(t, "refused/private/d/f", strings.Repeat("x", size))
			if size%2 == 0 {
				var status unix.Stat_t
				require.NoError(t, unix.Fstatat(descriptor, "f", &status, 0))
				require.EqualValues(t, size, status.Size)
			}
			actualSize, errno := getSize()
			require.Zero(t, errno)
			require.EqualValues(t, size, actualSize)
		}
	})
}
