package filesystem_test

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/test/harness"
)

const importScript = `
import importlib, sys
writer, reader = sys.argv[1:]
sys.dont_write_bytecode = True
sys.path.insert(0, reader)
for index in range(20):
    with open(f"{writer}/module{index}.py", "w") as module:
        module.write(f"index = {index}")
    assert importlib.import_module(f"module{index}").index == index
`

func TestDirectoryAttributesAreCurrent(t *testing.T) {
	w := createWorkspace(t, harness.StartCluster(t, newClusterOptions()))
	changes := map[string]string{
		"create": "echo > d/new", "mkdir": "mkdir d/new", "unlink": "rm d/f", "renameInside": "mv d/f d/g", "moveOut": "mv d/f g",
		"chmod": "chmod 750 d", "touch": "touch -d @1 d",
	}
	for name := range changes {
		w.a.runScript(t, fmt.Sprintf("for site in lon van; do mkdir -p $site-%[1]s/d; echo > $site-%[1]s/d/f; done", name))
	}
	w.a.runScript(t, "mkdir -p private/d; echo > private/d/f")
	w.remote.syncSite(t)
	t.Run("RunningPythonImportsNewModules", func(t *testing.T) {
		harness.RequirePrograms(t, "python3")
		modules := w.createChild(t, "modules")
		harness.RunProgram(t, "python3", "-c", importScript, string(modules.a), string(modules.b))
	})
	for site, writer := range map[string]directory{"lon": w.a, "van": w.remote} {
		for name, script := range changes {
			t.Run(site+"-"+name, func(t *testing.T) {
				path := site + "-" + name + "/d"
				descriptor := int(w.b.openFile(t, path, unix.O_PATH).Fd())
				var previous, expected, byDescriptor, byPath unix.Stat_t
				require.NoError(t, unix.Fstat(descriptor, &previous))
				waitUntilKernelCaches(t, w.b.getPath(path))
				writer.runScript(t, "cd "+site+"-"+name+"; "+script) // Either returns once lon, the owner, has the change.
				require.NoError(t, unix.Fstat(descriptor, &byDescriptor))
				require.NoError(t, unix.Stat(w.b.getPath(path), &byPath))
				require.NoError(t, unix.Stat(w.a.getPath(path), &expected))
				expected.Dev = previous.Dev
				require.NotEqual(t, previous, expected)
				require.Equal(t, expected, byDescriptor)
				require.Equal(t, expected, byPath)
			})
		}
	}
	t.Run("NewPermissionsApplyToDelegatedFiles", func(t *testing.T) {
		const nobody = 65534
		if os.Geteuid() != 0 {
			t.Skip("only a root mount serves other users")
		}
		waitUntilDelegated(t, w, "private/d/f")
		waitUntilKernelCaches(t, w.b.getPath("private/d"))
		require.NoError(t, os.Chmod(w.a.getPath("private"), 0o700))
		runtime.LockOSThread() // The thread ends with this test.
		require.NoError(t, unix.Setfsuid(nobody))
		require.ErrorIs(t, unix.Stat(w.b.getPath("private/d/f"), &unix.Stat_t{}), syscall.EACCES)
	})
}

// BenchmarkDeepPath reports the median time of a call on a file below eight directories.
func BenchmarkDeepPath(b *testing.B) {
	const parent = "2/3/4/5/6/7/8"
	w := createWorkspace(b, harness.StartCluster(b, newClusterOptions()))
	w.a.runScript(b, "mkdir -p "+parent+"; echo > "+parent+"/f")
	path := w.b.getPath(parent + "/f")
	time.Sleep(fsclient.MinIdleDuration)
	measureCalls := func(name string, prepare func()) {
		for callName, call := range map[string]func() error{
			"stat": func() error { return unix.Stat(path, &unix.Stat_t{}) },
			"open": func() error { return w.b.openFile(b, parent+"/f", os.O_RDONLY).Close() },
		} {
			b.Run(name+"/"+callName, func(b *testing.B) {
				var durations []time.Duration
				barrierCount := readHolderMetric(b, w, barrierMetric)
				for b.Loop() {
					prepare()
					startTime := time.Now()
					require.NoError(b, call())
					durations = append(durations, time.Since(startTime))
				}
				slices.Sort(durations)
				b.ReportMetric(float64(durations[len(durations)/2]), "ns/op")
				b.ReportMetric((readHolderMetric(b, w, barrierMetric)-barrierCount)/float64(b.N), "barriers/op")
			})
		}
	}
	for startTime := time.Now(); time.Since(startTime) < time.Second; { // The mount obtains its delegations.
		require.FileExists(b, path)
	}
	measureCalls("BusyMount", func() {})
	measureCalls("IdleMount", func() { time.Sleep(2 * delegation.MaxRecallDuration) })
	measureCalls("ChangingDirectory", func() {
		require.NoError(b, os.Mkdir(w.a.getPath(fmt.Sprint(parent, "/", time.Now().UnixNano())), 0o755))
	})
}
