package restore_test

import (
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestSeals(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(10*time.Millisecond, "lon", "van", "mum")})
	t.Run("Connected", func(t *testing.T) {
		for name, run := range map[string]func(workspace){
			"Immutable":   checkSealedTreeIsImmutable,
			"HardLinks":   checkSealedHardLinks,
			"OpenWriter":  checkSealWithOpenWriter,
			"Replacement": checkSealedTreeReplacement,
			"Unseal":      checkUnseal,
			"Nested":      checkNestedSeals,
			"Permissions": checkSealPermissions,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				run(newWorkspace(t, cluster, name))
			})
		}
	})
	t.Run("PausedMount", func(t *testing.T) { checkSealWithPausedMount(newWorkspace(t, cluster, "PausedMount")) })
	t.Run("Residency", func(t *testing.T) { checkSealedResidency(newWorkspace(t, cluster, "Residency")) })
	t.Run("Outage", func(t *testing.T) { checkSealDuringOutage(newWorkspace(t, cluster, "Outage")) })
}

func (w workspace) requireSuccess(subcommand, name string, flags ...string) {
	w.t.Helper()
	result := w.runCommand(subcommand, name, flags...)
	require.Zero(w.t, result.ExitCode, result.Stderr)
}

func (w workspace) requireFailure(message, subcommand, name string, flags ...string) {
	w.t.Helper()
	result := w.runCommand(subcommand, name, flags...)
	require.NotZero(w.t, result.ExitCode, result.Stdout)
	require.Contains(w.t, result.Stderr, message)
}

func (w workspace) sealTree(name string) {
	w.t.Helper()
	w.requireSuccess("seal", name, "--cache-timeout", "1s")
}

func (w workspace) requireReadOnly(scripts ...string) {
	w.t.Helper()
	for _, script := range scripts {
		require.Contains(w.t, w.runAsUser(script).Stderr, "Read-only file system", "%s at %s", script, w.site)
	}
}

func checkSealedTreeIsImmutable(w workspace) {
	w.runScript("mkdir -p tree/remote/empty other; echo a > tree/a; echo old > tree/remote/b; ln -s a tree/link; echo c > c")
	beforeOverwrite := formatTime(time.Now())
	w.runScript("echo new > tree/remote/b")
	w.Run(w.t, "owner", w.getPath("tree/remote"), "mum")
	expected := w.readSubtree("tree")
	w.switchSite("van").sealTree("tree")
	for _, site := range []string{"mum", "lon"} {
		w.site = site // The seal holds at every site once the command has returned.
		w.requireReadOnly("echo x > tree/a", "echo x >> tree/remote/b", "echo x > tree/new", "truncate -s 0 tree/a", "mkdir tree/remote/new", "rm tree/remote/b",
			"rmdir tree/remote/empty", "mv tree/a tree/renamed", "mv tree/remote other", "mv c tree", "mv other tree/remote", "ln c tree/c", "ln -s a tree/new",
			"chmod 600 tree/a", "chmod 700 tree", "touch tree/remote")
		require.ErrorIs(w.t, unix.Setxattr(w.getPath("tree/a"), "user.name", nil, 0), syscall.EROFS)
		require.Equal(w.t, expected, w.readSubtree("tree"))
	}
	w.requireFailure("sealed", "restore", "tree", "--at", beforeOverwrite)
	w.requireFailure("sealed", "rm", "tree")
	w.requireFailure("sealed", "stage", "tree/new", "--", "true")
	w.requireFailure("is not a directory", "seal", "c")
	w.requireFailure("expected 1s to 1h", "seal", "other", "--cache-timeout", "2h")
	w.changeSnapshot("create", "tree", "s")
	require.Equal(w.t, "a\n", w.readFile("tree/.snapshots/s/a"))
	w.sealTree("other")
	w.requireReadOnly("rmdir other")
}

func checkSealedHardLinks(w workspace) {
	w.runScript("mkdir work; echo old > work/a; cp -al work v1; ln work/a second")
	w.sealTree("v1")
	remote := w.switchSite("van")
	remote.requireReadOnly("echo new > work/a", "chmod 600 second")
	remote.runScript("rm second; cp -al v1 v2; echo new > work/temporary; mv work/temporary work/a; echo newer > work/a")
	require.Equal(w.t, "old\n", w.switchSite("lon").readFile("v1/a"))
	require.Equal(w.t, "old\n", w.readFile("v2/a"))
}

func checkSealWithOpenWriter(w workspace) {
	w.runScript("mkdir tree; echo old > tree/a")
	remote := w.switchSite("van")
	var writers []*os.File
	for _, name := range []string{"tree/a", "tree/b"} {
		writer, err := os.Create(remote.getPath(name))
		require.NoError(w.t, err)
		_, err = writer.WriteString("new\n")
		require.NoError(w.t, err)
		writers = append(writers, writer)
	}
	w.sealTree("tree")
	for _, writer := range writers {
		require.ErrorIs(w.t, writer.Close(), syscall.EROFS)
	}
	for _, site := range []string{"van", "lon"} {
		require.Equal(w.t, "a\nold\n", w.switchSite(site).runAsUser("ls tree; cat tree/a").Stdout)
	}
}

func checkSealedTreeReplacement(w workspace) {
	w.runScript("mkdir -p current/lib next/lib; echo 1 > current/lib/a; echo 2 > next/lib/a; echo 2 > next/lib/b")
	w.requireSuccess("seal", "current", "--cache-timeout", "1h")
	w.requireSuccess("seal", "next", "--cache-timeout", "1h")
	reader := w.switchSite("van")
	for _, expected := range []string{"a\nb\n2\n2\n", "a\n1\n", "a\nb\n2\n2\n"} {
		reader.runScript("ls -lR . >/dev/null; cat */lib/* >/dev/null; test -e current/lib/b || true")
		require.NoError(w.t, unix.Renameat2(unix.AT_FDCWD, w.getPath("current"), unix.AT_FDCWD, w.getPath("next"), unix.RENAME_EXCHANGE))
		require.Equal(w.t, expected, w.switchSite("van").runAsUser("ls current/lib; cat current/lib/a; test -e current/lib/b && cat current/lib/b").Stdout)
	}
}

const (
	sealedTreeCreation = "mkdir -p tree/lib; echo old > tree/lib/changed; echo old > tree/lib/removed"
	sealedTreeChange   = "echo longer > tree/lib/changed; rm tree/lib/removed; echo new > tree/lib/added"
)

// requireChangedTree checks through directory, which was opened before sealedTreeChange.
func requireChangedTree(t testing.TB, directory *os.File) {
	t.Helper()
	var status unix.Stat_t
	require.NoError(t, unix.Fstatat(int(directory.Fd()), "changed", &status, 0))
	require.EqualValues(t, len("longer\n"), status.Size)
	require.NoError(t, unix.Fstatat(int(directory.Fd()), "added", &status, 0))
	require.ErrorIs(t, unix.Fstatat(int(directory.Fd()), "removed", &status, 0), unix.ENOENT)
	require.ElementsMatch(t, []string{"added", "changed"}, listAgain(t, directory))
}

func listAgain(t testing.TB, directory *os.File) []string {
	t.Helper()
	_, err := directory.Seek(0, io.SeekStart)
	require.NoError(t, err)
	names, err := directory.Readdirnames(0)
	require.NoError(t, err)
	return names
}

// cacheSealedTree returns the open directory of sealedTreeCreation, once the kernel has cached all of it.
func (w workspace) cacheSealedTree() *os.File {
	w.runScript("ls -l tree/lib; cat tree/lib/*; ! test -e tree/lib/added")
	directory, err := os.Open(w.getPath("tree/lib"))
	require.NoError(w.t, err)
	w.t.Cleanup(func() { require.NoError(w.t, directory.Close()) })
	require.ElementsMatch(w.t, []string{"changed", "removed"}, listAgain(w.t, directory))
	return directory
}

func checkUnseal(w workspace) {
	w.runScript(sealedTreeCreation)
	w.sealTree("tree")
	directory := w.switchSite("van").cacheSealedTree()
	w.switchSite("mum").requireSuccess("unseal", "tree")
	w.runScript(sealedTreeChange)
	reader := w.switchSite("van")
	requireChangedTree(w.t, directory)

	reader.runScript("touch tree/lib/later")
	require.Contains(w.t, listAgain(w.t, directory), "later")
	reader.sealTree("tree")
	require.Equal(w.t, "added\nchanged\nlater\nlonger\n", reader.runAsUser("ls tree/lib; cat tree/lib/changed").Stdout)
}

// checkSealWithPausedMount also shows that the kernel answers without the mount.
func checkSealWithPausedMount(w workspace) {
	const mountName = "van-mount-1"
	w.runScript(sealedTreeCreation + "; mkdir -p cached/lib; echo a > cached/lib/a")
	w.sealTree("tree")
	w.requireSuccess("seal", "cached", "--cache-timeout", "1h")
	reader := w.switchSite("van")
	cached, err := os.Open(reader.getPath("cached/lib"))
	require.NoError(w.t, err)
	defer func() { require.NoError(w.t, cached.Close()) }()
	inspectCachedTree := func() {
		var status unix.Stat_t
		require.NoError(w.t, unix.Fstatat(int(cached.Fd()), "a", &status, 0))
		require.ErrorIs(w.t, unix.Fstatat(int(cached.Fd()), "missing", &status, 0), unix.ENOENT)
		require.Equal(w.t, []string{"a"}, listAgain(w.t, cached))
	}
	inspectCachedTree()
	inspectCachedTree() // The kernel drops a directory's access time when it reads the listing from the mount.
	directory := reader.cacheSealedTree()

	require.NoError(w.t, w.Pause(w.t.Context(), mountName))
	inspectCachedTree()
	w.Run(w.t, "unseal", w.getPath("tree"))
	require.NoError(w.t, os.WriteFile(w.getPath("tree/lib/changed"), []byte("longer\n"), 0o644))
	require.NoError(w.t, os.Rename(w.getPath("tree/lib/removed"), w.getPath("tree/lib/added")))
	require.NoError(w.t, w.Resume(w.t.Context(), mountName))
	w.switchSite("van")
	requireChangedTree(w.t, directory)
}

func checkNestedSeals(w workspace) {
	w.runScript("mkdir -p outer/inner outer/other")
	w.sealTree("outer/inner")
	w.sealTree("outer")
	w.requireReadOnly("mv outer/inner outer/renamed")
	w.requireFailure("/Nested/outer is sealed", "unseal", "outer/other")
	w.requireSuccess("unseal", "outer")
	w.runScript("touch outer/other/a; mv outer/inner outer/renamed")
	w.requireReadOnly("touch outer/renamed/a")
}

func checkSealPermissions(w workspace) {
	if os.Geteuid() != 0 {
		w.t.Skip("running a command as another user requires root")
	}
	artist := w
	artist.user = &syscall.Credential{Uid: 1001, Gid: 1001}
	w.runScript("mkdir -p tree own; mkdir -m 700 tree/closed; echo a > tree/closed/a; echo a > tree/private; echo a > tree/public; chmod 600 tree/private; chown 1001 own")
	artist.requireFailure("uid 1001 cannot change the seal", "seal", "tree")
	w.sealTree("tree")
	artist.requireFailure("uid 1001 cannot change the seal", "unseal", "tree")
	w.runScript("cat tree/closed/a tree/private tree/public")
	require.Equal(w.t, "a\n", artist.runAsUser("cat tree/public").Stdout)
	for _, script := range []string{"stat tree/closed/a", "cat tree/private"} {
		require.Contains(w.t, artist.runAsUser(script).Stderr, "Permission denied")
	}
	artist.sealTree("own")
	w.requireReadOnly("touch own/a")
}

func checkSealedResidency(w workspace) {
	files := w.WriteFiles(w.t, "lon", "Residency", 300_000, 1000)
	w.requireSuccess("seal", ".", "--cache-timeout", "1h")
	for range 3 {
		require.NoError(w.t, w.CheckContents("lon", files))
	}
	w.Run(w.t, "policy", "apply", harness.WritePolicy(w.t, "match: /Residency/**, confine_to: [van, mum]"))
	w.waitUntilErased(files, "lon")
	for name := range files {
		_, err := os.ReadFile(w.GetPath("lon", name))
		require.ErrorIs(w.t, err, syscall.EACCES)
	}
	require.NoError(w.t, w.CheckContents("mum", files))
}

func checkSealDuringOutage(w workspace) {
	w.runScript("mkdir -p shared/remote local sealed; echo a > sealed/a")
	w.Run(w.t, "owner", w.getPath("shared/remote"), "mum")
	w.sealTree("sealed")
	cutOff := w.switchSite("mum")
	require.NoError(w.t, w.Partition(w.t.Context(), "mum", devcluster.Others))
	w.sealTree("local")
	w.requireFailure("site mum owns a part of the tree", "seal", "shared")
	w.requireFailure("site mum is unreachable", "unseal", "sealed")
	w.runScript("touch shared/a")
	w.requireReadOnly("touch local/a", "touch sealed/b")
	require.Equal(w.t, "a\n", cutOff.readFile("sealed/a"))
	require.NoError(w.t, w.Heal(w.t.Context()))
}
