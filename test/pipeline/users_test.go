package pipeline

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/test/harness"
)

const artistID = 4321

// userShell runs scripts in a mount as a user who can read no key.
type userShell struct {
	directory, binaryDirectory string
	uid                        uint32
}

func newUserShell(t *testing.T, cluster *harness.Cluster, site string, uid uint32) userShell {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	harness.RunProgram(t, "cp", "--update", harness.BuildBinary(t), cluster.Directory())
	return userShell{cluster.GetPath(site), cluster.Directory(), uid}
}

func (s userShell) newCommand(script string) *exec.Cmd {
	command := exec.Command("sh", "-ec", script)
	command.Dir, command.Env = s.directory, []string{"PATH=" + s.binaryDirectory + ":/usr/bin:/bin"}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: s.uid, Gid: s.uid}}
	return command
}

func (s userShell) runScript(t *testing.T, script string) string {
	t.Helper()
	result := harness.RunCommand(t, s.newCommand(script))
	require.Zero(t, result.ExitCode, "%s: %s", script, result.Stderr)
	return result.Stdout
}

func (s userShell) requireRefusal(t *testing.T, scripts ...string) {
	t.Helper()
	for _, script := range scripts {
		result := harness.RunCommand(t, s.newCommand(script))
		require.NotZero(t, result.ExitCode, script)
		require.Regexp(t, `(?i)permi|may not|read a key`, result.Stderr, script)
	}
}

func TestUserWithoutAKeyRunsTheDailyCommands(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	root, artist := newUserShell(t, cluster, "lon", 0), newUserShell(t, cluster, "lon", artistID)
	root.runScript(t, "mkdir -m 700 private; mkdir private/open shared; for v in 1 2; do echo $v > private/open/secret; echo $v > shared/f; done")
	artist.runScript(t, "mkdir own; echo good > own/f; echo bad > own/f; ln -s /private/open own/link")

	require.Contains(t, artist.runScript(t, "shotfs where own/f --json"), `"version":2`)
	require.Contains(t, artist.runScript(t, "shotfs versions own/f"), "version 1")
	require.Contains(t, artist.runScript(t, "shotfs restore own/f --at $(shotfs versions own/f | awk '$2 == 1 {print $3}'); cat own/f"), "good")
	require.Contains(t, artist.runScript(t, "shotfs prefetch own --site van --pin 1h; shotfs wait own --timeout 1m; shotfs du own"), "total: 1 file")
	artist.requireRefusal(t,
		"shotfs where private/open/secret", "shotfs du private", "shotfs du own/link", "shotfs where own/link/secret", "shotfs restore shared/f",
		"shotfs prefetch shared --pin 1h", "shotfs owner own van", "shotfs import own shared/copy")

	source := filepath.Join(cluster.Directory(), "source")
	root.runScript(t, "mkdir -p "+source+"/d; cd "+source+"; echo frame > d/a; ln d/a b; ln -s d/a c")
	require.Contains(t, artist.runScript(t, "shotfs import "+source+" own/in; diff -r "+source+" own/in; stat -c %u:%h own/in/b"), "4321:2")
	require.Contains(t, artist.runScript(t, "shotfs import "+source+" own/in"), "0 files copied")

	readLine := startCommand(t, artist.newCommand("exec shotfs watch . --json --match '**/*.json'"))
	require.Contains(t, string(readLine()), "checkpoint")
	root.runScript(t, "echo 1 > private/open/hidden.json; echo 1 > shared/visible.json")
	for line := ""; !strings.Contains(line, "visible.json"); line = string(readLine()) {
		require.NotContains(t, line, "hidden")
	}

	located, err := mountcontrol.Locate(t.Context(), cluster.GetPath("lon"))
	require.NoError(t, err)
	for _, arguments := range [][]string{nil, {"fsck"}, {"du", "--config"}} {
		var output strings.Builder
		exitCode, err := located.RunCommand(t.Context(), arguments, &output, &output)
		require.NoError(t, err)
		require.Equal(t, 1, exitCode)
		require.Regexp(t, "expected a command|does not run", output.String())
	}

	// The mount itself refuses a symbolic link that the command has not resolved.
	var output strings.Builder
	located.Remainder = "own/link"
	_, err = located.RunCommand(t.Context(), []string{"du"}, &output, &output)
	require.NoError(t, err)
	require.Contains(t, output.String(), "permission denied")

	checkTaskPermissions(t, artist)
	checkUnsavedFrame(t, artist)
}

func checkTaskPermissions(t *testing.T, artist userShell) {
	for script, path := range map[string]string{
		"cat private/open/secret": "/private", "ls private": "/private", "echo 1 > shared/f": "/shared/f", "echo 1 > shared/new": "/shared/new",
	} {
		result := harness.RunCommand(t, artist.newCommand("shotfs exec --mount . -- sh -c '"+script+"; true'"))
		require.Equal(t, 1, result.ExitCode, script)
		require.Contains(t, result.Stderr, "open of "+path+" failed")
	}
	artist.runScript(t, "shotfs exec --mount . -- sh -c 'cat shared/f shared/missing; ls -l .; test -w shared/f; true' > own/output")
	artist.runScript(t, "mkdir -m 311 own/unlisted; shotfs exec --mount . -- mkdir -p own/unlisted/shot/frames")
}

func checkUnsavedFrame(t *testing.T, artist userShell) {
	artist.runScript(t, "mkdir own/work own/publish; echo old > own/work/a.1001.exr; ln -s ../work own/publish/beauty; ln -s .. own/publish/up")
	require.Contains(t, artist.runScript(t, "shotfs verify own/publish --frames 1001"), "Files: 1 ")
	for _, command := range []string{"export own/work own/exported", "verify own/publish --frames 1001"} {
		result := harness.RunCommand(t, artist.newCommand("exec 3> own/work/a.1001.exr; echo half >&3; shotfs "+command+" 2>&1"))
		require.Equal(t, 1, result.ExitCode, command)
		require.Contains(t, result.Stdout, "not saved")
	}
	artist.runScript(t, "shotfs rm own/work/a.1001.exr/ || true; test -f own/work/a.1001.exr")
}

func TestRootIsSquashed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.Run(t, "cert", "issue", "lon-mount-1", "--site", "lon", "--root-squash")
	require.NoError(t, cluster.Stop(t.Context(), "lon-mount-1"))
	require.NoError(t, cluster.Start(t.Context(), "lon-mount-1"))
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	root, artist := newUserShell(t, cluster, "lon", 0), newUserShell(t, cluster, "lon", artistID)
	artist.runScript(t, "mkdir -m 700 private; mkdir private/open shared; echo 1 | tee f shared/f private/open/secret")

	require.Equal(t, "1\n65534:65534\n", root.runScript(t, "cat f; mkdir d; echo 2 > d/a; echo 3 > d/a; chmod 600 d/a; mv d/a d/b; stat -c %u:%g d/b; rm -r d"))
	root.requireRefusal(t,
		"cat private/open/secret", "ls private", "echo 2 > f", "echo 2 >> f", "truncate -s 0 f", "chmod 777 f", "chown 0 f", "touch -d 2001-01-01 f", "rm -f f", "mv f g",
		"ln f g", "rm -f shared/f", "touch shared/g", "mkdir shared/g", "ln -s f shared/g", "echo 2 > own; mv -f own f", "chown 0 own", "shotfs rm shared")
	artist.runScript(t, "echo 1 > setuid; chmod 4777 setuid")
	root.requireRefusal(t, "ln setuid g")
	require.Equal(t, "1\n1\n", artist.runScript(t, "cat f shared/f"))

	artist.runScript(t, `mkdir sealed; cd sealed; mkdir -m 700 private; echo 1 | tee public private/secret; ln public private/link; shotfs seal . --cache-timeout 1h`)
	for range 2 {
		require.Equal(t, "1\n", root.runScript(t, "cat sealed/public"))
		artist.runScript(t, "cat sealed/private/*; ! test -e sealed/private/missing")
		root.requireRefusal(t, "stat sealed/private/secret", "stat sealed/private/missing", "cat sealed/private/link")
	}
}
