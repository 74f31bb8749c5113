package filesystem_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

// Command prefixes that restrict a mount or its caller.
const (
	inNewPIDNamespace = "unshare --pid --fork --kill-child"
	withoutPtrace     = "setpriv --bounding-set=-sys_ptrace,-sys_nice"
	asNobody          = "setpriv --reuid=65534 --regid=65534 --clear-groups"
)

const becomeNonDumpable = "import ctypes; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)"

func TestProcessInspection(t *testing.T) {
	harness.RequirePrograms(t, "unshare", "setpriv", "python3")
	if err := exec.Command("sh", "-c", inNewPIDNamespace+" "+withoutPtrace+" "+asNobody+" true").Run(); err != nil {
		t.Skip("this user cannot create namespaces or change capabilities:", err)
	}
	runInParallel(t, testRestrictedCallers, testMountWithoutPtrace, testWriterBecomesUninspectable, testCallerOutsidePIDNamespace,
		testForeignProcIsRefused, testUninspectedWritersAreAllowed)
}

// checkPartialFilesStayHidden runs a shell redirect and a killed writer under prefix.
func checkPartialFilesStayHidden(t *testing.T, w workspace, writer directory, prefix string) {
	t.Helper()
	w.a.runScript(t, "echo old > f; chmod 666 f")
	redirect := fmt.Sprintf("%s sh -c '{ /bin/echo one; cat %q >&3; echo two; } 3>&1 > f'", prefix, w.b.getPath("f"))
	require.Equal(t, "old\n", writer.runScript(t, redirect), prefix)
	w.b.requireContent(t, "f", "one\ntwo\n")
	writer.runScript(t, prefix+` sh -c 'sh -c "exec > f; echo half; kill -KILL \$\$"; true'`)
	w.b.requireContent(t, "f", "one\ntwo\n")
}

func checkWritesAreRefused(t *testing.T, w workspace, writer directory, prefix string) {
	t.Helper()
	w.a.runScript(t, "echo old > f; chmod 777 . f")
	require.Equal(t, "old\n", writer.runScript(t, prefix+" cat f"))
	for _, name := range []string{"f", "new"} {
		require.Contains(t, requireExitCode(t, writer.newScript(t, prefix+" tee "+name), 1).Stderr, "Permission denied")
	}
	w.b.requireContent(t, "f", "old\n")
	w.b.requireMissing(t, "new")
}

func testRestrictedCallers(t *testing.T, w workspace) {
	for _, prefix := range []string{inNewPIDNamespace, asNobody, inNewPIDNamespace + " --mount-proc " + asNobody} {
		checkPartialFilesStayHidden(t, w, w.a, prefix)
	}
}

func testMountWithoutPtrace(t *testing.T, w workspace) {
	m := startRestrictedMount(t, w, withoutPtrace+` "$@"`)
	checkPartialFilesStayHidden(t, w, m.directory, withoutPtrace)
	checkWritesAreRefused(t, w, m.directory, asNobody)
}

func testWriterBecomesUninspectable(t *testing.T, w workspace) {
	m := startRestrictedMount(t, w, withoutPtrace+` "$@"`)
	const script = withoutPtrace + ` python3 -c 'import os; f = os.open("f", os.O_WRONLY); ` + becomeNonDumpable + `; os.write(f, b"new"); %s' || true`
	for ending, expected := range map[string]string{"os.kill(os.getpid(), 9)": "old", "os._exit(0)": "new", "os.close(f)": "new"} {
		w.a.writeFile(t, "f", "old")
		m.runScript(t, fmt.Sprintf(script, ending))
		w.b.requireContent(t, "f", expected)
	}
}

// The mount runs in a container of its own, and propagates to the test's mount namespace.
const containerizedMount = inNewPIDNamespace + ` --mount-proc --propagation unchanged "$@"`

func testCallerOutsidePIDNamespace(t *testing.T, w workspace) {
	checkWritesAreRefused(t, w, startRestrictedMount(t, w, containerizedMount).directory, "")
}

func testForeignProcIsRefused(t *testing.T, w workspace) {
	m := prepareExtraMount(t, w, false)
	command := wrapCommand(m.newCommand(), inNewPIDNamespace+` "$@"`)
	require.Contains(t, harness.RunCommand(t, command).Stderr, "mount the /proc of this PID namespace")
}

func testUninspectedWritersAreAllowed(t *testing.T, w workspace) {
	w.a = startRestrictedMount(t, w, withoutPtrace+` "$@" --allow-uninspected-writers`).directory
	w.a.writeFile(t, "f", "first")
	w.a.writeFile(t, "f", "2nd")
	w.b.requireContent(t, "f", "2nd")
	testReadDuringTruncationReturnsNoZeros(t, w)
	testConcurrentRenamesOfOneFile(t, w)
}

// wrapCommand makes command run as the arguments of script.
func wrapCommand(command *exec.Cmd, script string) *exec.Cmd {
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", "exec " + script, "sh"}, command.Args...)
	return command
}

func startRestrictedMount(t *testing.T, w workspace, script string) *extraMount {
	m := prepareExtraMount(t, w, false)
	if strings.HasPrefix(script, containerizedMount) {
		shared := m.directory
		shared.runScript(t, `mkdir mount; mount --bind --make-shared "$0" "$0"`)
		t.Cleanup(func() { require.NoError(t, exec.Command("umount", "--lazy", string(shared)).Run()) })
		m.directory = directory(shared.getPath("mount"))
	}
	newCommand := m.newCommand
	m.newCommand = func() *exec.Cmd { return wrapCommand(newCommand(), script) }
	m.startUntilCleanup(t)
	return m
}
