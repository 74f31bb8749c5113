package restore_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/harness"
)

var snapshotRules = []string{
	"match: /**, keep_versions: 0",
	"name: often, match: /Schedule/shots/*, snapshot: {every: 2s, keep: 6s}",
}

// TestSnapshots retains no version, so that only snapshots keep what its cases read.
func TestSnapshots(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(10*time.Millisecond, "lon", "van", "mum")})
	cluster.Run(t, "policy", "apply", harness.WritePolicy(t, snapshotRules...))
	t.Run("Connected", func(t *testing.T) {
		for name, run := range map[string]func(workspace){
			"Content":     checkSnapshotContent,
			"Listing":     checkSnapshotListing,
			"ReadOnly":    checkSnapshotIsReadOnly,
			"Commands":    checkSnapshotCommands,
			"Sources":     checkSnapshotAsSource,
			"MergedLinks": checkSnapshotRestoreOfMergedLinks,
			"Permissions": checkSnapshotPermissions,
			"Certificate": checkSnapshotWithSubtreeCertificate,
			"Space":       checkSnapshotSpace,
			"Schedule":    checkScheduledSnapshots,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				run(newWorkspace(t, cluster, name))
			})
		}
	})
	t.Run("Residency", func(t *testing.T) { checkSnapshotResidency(newWorkspace(t, cluster, "Residency")) })
	t.Run("Outage", func(t *testing.T) { checkSnapshotDuringOutage(newWorkspace(t, cluster, "Outage")) })
}

func (w workspace) runSnapshotCommand(verb, directory string, arguments ...string) harness.Result {
	command := w.NewCommand(w.t, append([]string{"snapshot", verb, w.getPath(directory)}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Credential: w.user}
	return harness.RunCommand(w.t, command)
}

func (w workspace) changeSnapshot(verb, directory string, arguments ...string) {
	w.t.Helper()
	result := w.runSnapshotCommand(verb, directory, arguments...)
	require.Zero(w.t, result.ExitCode, result.Stderr)
}

func (w workspace) requireSnapshotRefusal(exitCode int, message, verb, directory string, arguments ...string) {
	w.t.Helper()
	result := w.runSnapshotCommand(verb, directory, arguments...)
	require.Contains(w.t, result.Stderr, message)
	require.Equal(w.t, exitCode, result.ExitCode)
}

// readSubtree returns the tree at name, with paths relative to it.
func (w workspace) readSubtree(name string) tree {
	w.t.Helper()
	w.directory = path.Join(w.directory, name)
	return w.readTree().selectSubtree(".")
}

// runAsUser runs a shell script in the workspace, and returns its output.
func (w workspace) runAsUser(script string) harness.Result {
	command := exec.CommandContext(w.t.Context(), "sh", "-ec", script)
	command.Dir, command.SysProcAttr = w.getPath("."), &syscall.SysProcAttr{Credential: w.user}
	return harness.RunCommand(w.t, command)
}

const (
	createShotScript = `mkdir -p shot/frames/deep shot/empty outside; cd shot
		head -c 5000000 /dev/urandom > frames/1.exr; head -c 100000 /dev/urandom > frames/deep/2.exr; truncate -s 1M sparse
		for name in manifest moved removed private linked; do echo $name > $name; done; echo first > render.log
		ln linked frames/linked; ln -s frames/1.exr latest; chmod 600 private; echo arrived > ../outside/arrived`
	changeShotScript = `cd shot; head -c 200000 /dev/urandom > frames/1.exr; echo new > manifest.tmp; mv manifest.tmp manifest; echo second >> render.log
		mv moved frames/deep ../outside; echo changed > ../outside/moved; echo changed > ../outside/deep/2.exr; mv ../outside/arrived .
		rm removed linked latest sparse; mkdir sparse; touch sparse/child; chmod 644 private; rmdir empty; touch empty; chmod 700 frames`
)

func checkSnapshotContent(w workspace) {
	w.runScript(createShotScript)
	w.Run(w.t, "owner", w.getPath("shot/frames"), "van")
	require.NoError(w.t, syscall.Setxattr(w.getPath("shot/private"), "user.status", []byte("approved"), 0))
	van, mum := w.switchSite("van"), w.switchSite("mum")
	van.runScript("echo van > shot/frames/3.exr")
	expected := van.readSubtree("shot")
	mum.changeSnapshot("create", "shot", "v1")

	w.switchSite("lon").runScript(changeShotScript)
	require.NoError(w.t, syscall.Setxattr(w.getPath("shot/private"), "user.status", []byte("rejected"), 0))
	w.changeSnapshot("create", "shot", "v2")
	w.runScript("mv shot renamed")
	for _, site := range []string{"lon", "van", "mum"} {
		reader, value := w.switchSite(site), make([]byte, len("approved"))
		require.Equal(w.t, expected, reader.readSubtree("renamed/.snapshots/v1"), site)
		require.Equal(w.t, reader.readSubtree("renamed"), reader.readSubtree("renamed/.snapshots/v2"), site)
		_, err := syscall.Getxattr(reader.getPath("renamed/.snapshots/v1/private"), "user.status", value)
		require.NoError(w.t, err)
		require.Equal(w.t, "approved", string(value))
	}
	require.Equal(w.t, "v1\nv2\n", w.runAsUser("ls -A renamed | grep snapshots || ls renamed/.snapshots").Stdout)
	w.runScript("cp renamed/.snapshots/v1/frames/1.exr renamed/frames/1.exr; cmp renamed/.snapshots/v1/latest renamed/frames/1.exr")
}

// checkSnapshotListing lists more than one page, of present and removed entries.
func checkSnapshotListing(w workspace) {
	w.runScript("touch 0; seq 1100 | xargs -P 8 -n 100 mkdir")
	expected := w.runAsUser("ls").Stdout
	w.changeSnapshot("create", ".", "s")
	w.runScript("rmdir *99; touch 1a 5a")
	require.Equal(w.t, expected, w.runAsUser("ls .snapshots/s").Stdout)
}

func checkSnapshotIsReadOnly(w workspace) {
	w.runScript("mkdir d; echo old > f")
	w.changeSnapshot("create", ".", "s")
	for _, script := range []string{
		"echo new > f", "echo new >> f", "touch new", "touch f", "mkdir new", "rmdir d", "rm f", "mv f g", "chmod 600 f", "ln -s f g", "ln f g", "mkfifo g",
		"mkdir ../new", "rmdir ../s", "mv ../../f g", "flock -x f true",
	} {
		require.Contains(w.t, w.runAsUser("cd .snapshots/s; "+script).Stderr, "Read-only file system", script)
	}
	require.Contains(w.t, w.runAsUser("ln .snapshots/s/f g").Stderr, "cross-device")
	require.Contains(w.t, w.runCommand("rm", ".snapshots/s/d").Stderr, "read-only")
	require.Equal(w.t, "old\n", w.runAsUser("flock -s .snapshots/s/f cat .snapshots/s/f").Stdout)
	require.Equal(w.t, w.readSubtree("."), w.readSubtree(".snapshots/s"))
}

func checkSnapshotCommands(w workspace) {
	w.runScript("mkdir -p empty own/.snapshots; echo mine > own/.snapshots/file; touch file")
	require.NoDirExists(w.t, w.getPath("empty/.snapshots"))
	w.changeSnapshot("create", "empty", "s")
	w.requireSnapshotRefusal(1, "exists", "create", "empty", "s")
	w.requireSnapshotRefusal(2, "not a directory", "create", "file", "s")
	w.requireSnapshotRefusal(2, "is in a snapshot", "create", "empty/.snapshots/s", "s")
	w.requireSnapshotRefusal(2, "a/b", "create", "empty", "a/b")
	w.requireSnapshotRefusal(2, "RFC 3339", "create", "empty", "t", "--keep-until", "2001-01-01T00:00:00Z")
	w.requireSnapshotRefusal(1, `no snapshot "t"`, "delete", "empty", "t")
	require.ErrorIs(w.t, syscall.Rmdir(w.getPath("empty")), syscall.ENOTEMPTY)
	require.DirExists(w.t, w.getPath("empty/.snapshots/s"))
	w.changeSnapshot("delete", "empty", "s")
	require.NoDirExists(w.t, w.getPath("empty/.snapshots/s"))
	require.NoError(w.t, syscall.Rmdir(w.getPath("empty")))

	w.changeSnapshot("create", "own", "kept", "--keep-until", "30d")
	w.requireSnapshotRefusal(1, "cannot be deleted before", "delete", "own", "kept")
	require.Contains(w.t, w.runSnapshotCommand("list", "own", "--json").Stdout, "/Commands/own/.shotfs-snapshots/kept")
	require.Equal(w.t, "mine\n", w.readFile("own/.snapshots/file"))
	require.Equal(w.t, "mine\n", w.readFile("own/.shotfs-snapshots/kept/.snapshots/file"))
}

func checkSnapshotAsSource(w workspace) {
	w.runScript(createShotScript)
	expected := w.readSubtree("shot")
	w.changeSnapshot("create", "shot", "v1")
	w.runScript(changeShotScript)
	w = w.switchSite("mum")
	outside, exported := w.readSubtree("outside"), filepath.Join(w.t.TempDir(), "exported")

	require.Contains(w.t, w.Run(w.t, "verify", w.getPath("shot/.snapshots/v1")), "problems: 0")
	w.Run(w.t, "export", w.getPath("shot/.snapshots/v1"), exported)
	w.Run(w.t, "cp", w.getPath("shot/.snapshots/v1"), w.getPath("shot/copy"))
	for _, copyPath := range []string{exported, w.getPath("shot/copy")} {
		harness.RunProgram(w.t, "diff", "-r", "--no-dereference", w.getPath("shot/.snapshots/v1"), copyPath)
	}
	w.Run(w.t, "cp", w.getPath("shot/.snapshots/v1/render.log"), w.getPath("shot/render.log"))
	require.Equal(w.t, "first\n", w.readFile("shot/render.log"))

	require.Equal(w.t, []string{"create shot/frames/deep", "create shot/frames/deep/2.exr"}, w.restorePath("shot/.snapshots/v1/frames/deep/2.exr"))
	require.Equal(w.t, w.restorePath("shot/.snapshots/v1", "--dry-run"), w.restorePath("shot/.snapshots/v1"))
	require.Equal(w.t, expected, w.readSubtree("shot"))
	require.Equal(w.t, outside, w.readSubtree("outside"))
	require.Empty(w.t, w.restorePath("shot/.snapshots/v1"))
	w.requireRefusal("is not in snapshot", "shot/.snapshots/v1/arrived")

	w.changeSnapshot("delete", "shot", "v1")
	require.Equal(w.t, expected, w.switchSite("van").readSubtree("shot"))
}

// checkSnapshotRestoreOfMergedLinks restores pairs of hard-linked files whose names have all been linked to one inode: a file of the snapshot, or a new one.
func checkSnapshotRestoreOfMergedLinks(w workspace) {
	w.runScript("echo first > a1; for name in b c d; do echo second > ${name}1; done; for name in a b c d; do ln ${name}1 ${name}2; done")
	expected := w.readSubtree(".")
	w.changeSnapshot("create", ".", "s")
	w.runScript("cat b1 > a1; ln -f a1 b1; ln -f a1 b2; echo second > new; for name in c1 c2 d1 d2; do ln -f new $name; done; rm new")
	w.restorePath(".snapshots/s")
	require.Equal(w.t, expected, w.readSubtree("."))
	require.Empty(w.t, w.restorePath(".snapshots/s"))
}

// checkSnapshotPermissions runs commands as a user who has no key.
func checkSnapshotPermissions(w workspace) {
	if os.Geteuid() != 0 {
		w.t.Skip("running a command as another user requires root")
	}
	harness.RequirePrograms(w.t, "setfacl")
	artist := w
	artist.user = &syscall.Credential{Uid: 1001, Gid: 1001}
	w.runScript(`mkdir -m 700 closed; mkdir own; for name in closed/a private public acl own/a; do echo old > $name; done
		chmod 600 private acl; setfacl -m u:1001:r acl; chown -R 1001 own`)
	artist.requireSnapshotRefusal(1, "uid 1001 cannot change the snapshots", "create", ".", "s")
	w.changeSnapshot("create", ".", "s")
	artist.requireSnapshotRefusal(1, "uid 1001 cannot change the snapshots", "delete", ".", "s")
	w.runScript("chmod 777 closed private; chmod 600 public; setfacl -b acl; echo new > private")
	require.Equal(w.t, "old\nold\n", artist.runAsUser("cat .snapshots/s/public .snapshots/s/acl").Stdout)
	for _, name := range []string{"closed/a", "private"} {
		require.Contains(w.t, artist.runAsUser("cat .snapshots/s/"+name).Stderr, "Permission denied")
	}
	artist.requireRefusal("permission denied", ".snapshots/s/private")
	require.Contains(w.t, artist.runCommand("cp", ".snapshots/s/private", w.getPath("own/stolen")).Stderr, "permission denied")

	artist.requireSnapshotRefusal(1, "may not set a snapshot's keep-until time", "create", "own", "mine", "--keep-until", "1d")
	artist.changeSnapshot("create", "own", "mine")
	require.Zero(w.t, artist.runAsUser("echo new > own/a").ExitCode)
	require.Contains(w.t, artist.runSnapshotCommand("list", "own").Stdout, "mine")
	require.Equal(w.t, []string{"replace own/a"}, artist.restorePath("own/.snapshots/mine"))
	require.Equal(w.t, "old\n", w.readFile("own/a"))
	artist.changeSnapshot("delete", "own", "mine")
}

func checkSnapshotWithSubtreeCertificate(w workspace) {
	w.runScript("mkdir show other; echo old > show/file; echo secret > other/file")
	w.changeSnapshot("create", ".", "outer")
	w.changeSnapshot("create", "show", "inner")
	w.Run(w.t, "cert", "issue", "snapshot-vendor", "--site", "lon", "--subtree", "/Certificate/show")
	ctx, confined, unconfined := w.t.Context(), w.connectClient("snapshot-vendor").Meta(), w.connectClient("lon-mount-1").Meta()

	innerContext, _, err := confined.ResolveSource(ctx, "/Certificate/show/.snapshots/inner/file")
	require.NoError(w.t, err)
	outerContext, secret, err := unconfined.ResolveSource(ctx, "/Certificate/.snapshots/outer/other/file")
	require.NoError(w.t, err)
	_, err = confined.GetInode(outerContext, core.InodeID(secret.GetId()))
	coretest.RequireKind(w.t, core.KindPermission, err)
	_, err = confined.GetInode(innerContext, core.InodeID(secret.GetId()))
	coretest.RequireKind(w.t, core.KindNotFound, err)
	_, err = confined.QueryOne(innerContext, metaclient.NewLookupQuery(core.InodeID(secret.GetParent()), "file"))
	coretest.RequireKind(w.t, core.KindNotFound, err)
	request := &pb.CreateSnapshot{Directory: secret.GetParent(), Name: []byte("s"), Nonce: 1}
	_, err = confined.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_CreateSnapshot{CreateSnapshot: request}})
	coretest.RequireKind(w.t, core.KindPermission, err)
}

// waitUntilErased waits until no disk of sites has files.
func (w workspace) waitUntilErased(files harness.Contents, sites ...string) {
	w.t.Helper()
	harness.WaitUntil(w.t, func() error {
		var volumes []string
		for _, process := range w.ListProcesses() {
			if strings.Contains(process.Name, "volume") && strings.Contains(strings.Join(sites, " "), process.Site) {
				volumes = append(volumes, process.Name)
			}
		}
		if matches := w.SearchDisks(w.t, files, volumes...); len(matches) > 0 {
			return fmt.Errorf("disks still have %v", matches)
		}
		return nil
	})
}

func checkSnapshotSpace(w workspace) {
	const firstSize, secondSize = 300_000, 200_000
	first := w.WriteFiles(w.t, "lon", "Space", firstSize)
	w.changeSnapshot("create", ".", "a")
	w.changeSnapshot("create", ".", "b")
	between := w.WriteFiles(w.t, "lon", "Space", 100_000)
	second := w.WriteFiles(w.t, "lon", "Space", secondSize)
	w.changeSnapshot("create", ".", "c")
	w.runScript("rm 0.exr")
	w.waitUntilErased(between, "lon", "van", "mum")

	type cost struct {
		Name           string
		Bytes          int
		ExclusiveBytes int `json:"exclusive_bytes"`
	}
	var report struct{ Snapshots []cost }
	w.readReport(&report, "du", ".")
	require.Equal(w.t, []cost{{"a", 0, 0}, {"b", firstSize, 0}, {"c", secondSize, secondSize}}, report.Snapshots)

	w.changeSnapshot("delete", ".", "b")
	w.changeSnapshot("delete", ".", "c")
	w.waitUntilErased(second, "lon", "van", "mum")
	require.Equal(w.t, string(first["Space/0.exr"]), w.switchSite("mum").readFile(".snapshots/a/0.exr"))
	w.changeSnapshot("delete", ".", "a")
	w.waitUntilErased(first, "lon", "van", "mum")
}

func checkScheduledSnapshots(w workspace) {
	w.runScript("mkdir -p shots/empty")
	w.switchSite("van").runScript("mkdir shots/010; echo frame > shots/010/1.exr")
	var firstName string
	harness.WaitUntil(w.t, func() error {
		entries, err := os.ReadDir(w.getPath("shots/010/.snapshots"))
		if err != nil || len(entries) == 0 {
			return errors.Join(err, errors.New("there is no snapshot"))
		}
		if firstName == "" {
			firstName = entries[0].Name()
		}
		if entries[0].Name() == firstName {
			return fmt.Errorf("snapshot %s has not been replaced", firstName)
		}
		_, err = os.ReadFile(w.getPath("shots/010/.snapshots/" + entries[len(entries)-1].Name() + "/1.exr"))
		return err
	})
	require.Regexp(w.t, `^often-\d{4}-\d\d-\d\dT\d{6}Z$`, firstName)
	require.NoDirExists(w.t, w.getPath("shots/empty/.snapshots"))
	w.runScript("mv shots/010 unscheduled")
	harness.WaitUntil(w.t, func() error {
		if _, err := os.Stat(w.getPath("unscheduled/.snapshots")); !os.IsNotExist(err) {
			return errors.Join(err, errors.New("snapshots remain"))
		}
		return nil
	})
}

// checkSnapshotResidency confines bytes that only a snapshot holds, of an overwritten and of an expired file.
func checkSnapshotResidency(w workspace) {
	files := w.WriteFiles(w.t, "lon", "Residency", 300_000, 300_000, 1000)
	w.changeSnapshot("create", ".", "s")
	w.runScript("echo new > 0.exr; rm 1.exr 2.exr")
	harness.WaitUntil(w.t, func() error {
		if report := w.listVersions("."); len(report.Deleted) > 0 {
			return fmt.Errorf("%v have not expired", report.Deleted)
		}
		return nil
	})
	w.Run(w.t, "policy", "apply", harness.WritePolicy(w.t, append(snapshotRules, "match: /Residency/**, confine_to: [van, mum]")...))
	w.waitUntilErased(files, "lon")
	for name, content := range files {
		name = ".snapshots/s/" + path.Base(name)
		_, err := os.ReadFile(w.getPath(name))
		require.ErrorIs(w.t, err, syscall.EACCES)
		require.Equal(w.t, string(content), w.switchSite("mum").readFile(name))
	}
}

func checkSnapshotDuringOutage(w workspace) {
	w.runScript("mkdir -p shared/remote local; echo old > local/file")
	w.Run(w.t, "owner", w.getPath("shared/remote"), "mum")
	require.NoError(w.t, w.Partition(w.t.Context(), "mum", devcluster.Others))
	w.requireSnapshotRefusal(1, "site mum owns a part of the tree", "create", "shared", "s")
	require.NoDirExists(w.t, w.getPath("shared/.snapshots"))
	w.changeSnapshot("create", "local", "s")
	w.runScript("echo new > local/file")
	require.NoError(w.t, w.Heal(w.t.Context()))
	harness.WaitUntil(w.t, func() error {
		return w.CheckContents("mum", harness.Contents{"Outage/local/.snapshots/s/file": []byte("old\n"), "Outage/local/file": []byte("new\n")})
	})
}
