package filesystem_test

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestStage(t *testing.T) {
	harness.RequirePrograms(t, "setpriv", "setfacl", "getfattr", "flock")
	runInParallel(t, testStagedOperations, testStagedOperationsWithoutPassthrough, testStagedAttributes, testStagedTreeIsPrivate,
		testStageFailures, testStageKillsDescendants, testStagedNameIsTaken, testStagedLinks, testStagedLocks, testStageAsUser, testStageAsSquashedRoot,
		testStagedFileUploadsWhileOpen, testStageWithKilledMount, testStageAfterLeaseEnd, testStagedResidency)
}

// stagedTree is a directory that the test fills itself.
type stagedTree struct {
	directory
	*mountcontrol.Stage
}

func (d directory) startStage(t *testing.T, name string) stagedTree {
	stage, err := mountcontrol.StartStage(t.Context(), d.getPath(name), 0o022)
	require.NoError(t, err)
	t.Cleanup(func() { _ = stage.Close() })
	return stagedTree{directory(d.getPath(name)), stage}
}

func (s stagedTree) commitTree(t *testing.T) error {
	return s.Commit(t.Context(), func(*pb.JobProgress) {})
}

// requireCommit compares the tree before its commit with what another site then reads.
func (s stagedTree) requireCommit(t *testing.T, w workspace) {
	t.Helper()
	expected := describeTree(t, s.directory)
	require.NoError(t, s.commitTree(t))
	w.remote.syncSite(t)
	require.Equal(t, expected, describeTree(t, directory(w.remote.getPath(filepath.Base(string(s.directory))))))
}

func testStagedOperations(t *testing.T, w workspace) {
	tree := w.a.startStage(t, "random")
	model, subject := newRandomOperator(1, directory(t.TempDir())), newRandomOperator(1, tree.directory)
	for step := range 600 {
		model.runOperation()
		subject.runOperation()
		require.Equal(t, model.transcript, subject.transcript, "step %d", step)
		model.transcript, subject.transcript = nil, nil
	}
	require.Equal(t, describeTree(t, model.root), describeTree(t, tree.directory))

	// With passthrough, the mount sees neither this store nor that a mapping outlives the descriptor.
	tree.writeFile(t, "mapped", "before")
	file := tree.openFile(t, "mapped", os.O_RDWR)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 6, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	tree.requireContent(t, "mapped", "before")
	copy(mapping, "stored")
	require.NoError(t, unix.Munmap(mapping))
	tree.requireCommit(t, w)
	w.b.requireContent(t, "random/mapped", "stored")

	scratch := w.a.startStage(t, "posixtest")
	for name, test := range posixtest.All {
		if name != "FcntlFlockLocksFile" && name != "FdLeak" && name != "Tmpfile" { // See TestPosixtest.
			require.NoError(t, os.Mkdir(scratch.getPath(name), 0o755))
			t.Run(name, func(t *testing.T) { test(t, scratch.getPath(name)) })
		}
	}
}

func testStagedOperationsWithoutPassthrough(t *testing.T, w workspace) {
	w.a = startRestrictedMount(t, w, "env "+mount.DisabledFeaturesVariable+`=passthrough "$@"`).directory
	testStagedOperations(t, w)
}

func testStagedAttributes(t *testing.T, w workspace) {
	harness.RequireRoot(t)
	const describe = `find tree -printf '%p %y %i %m %U %G %n %T@ %l\n' | sort; getfattr -hd -m - $(find tree | sort); stat -c %s tree/sparse`
	before := w.remote.runScript(t, `chgrp 5 .; chmod g+s .; setfacl -d -m u:7:rx .
		shotfs stage tree -- bash -euc 'cd tree; mkdir -p d/e; echo content > d/f; ln d/f g; ln -s d/f l; mkfifo p; : > empty
			truncate -s 1G sparse; echo end >> sparse; chown 3:4 g; chmod 4750 g; setfattr -n user.shot -v 10 g d .; setfacl -k .; chmod 550 . d
			touch -h -d @1234567890.123456789 . d g l; cd ..; eval "$0"' "`+strings.ReplaceAll(describe, "$", `\$`)+`"`)
	require.Contains(t, before, " 4750 3 4 2 1234567890.123456789")
	w.a.syncSite(t)
	require.Equal(t, before, w.a.runScript(t, describe))
	require.Equal(t, before, w.remote.runScript(t, describe))
	require.Equal(t, "1\nend\n", w.a.runScript(t, "stat -c %b tree/sparse; tail -c 4 tree/sparse"))
}

func testStagedTreeIsPrivate(t *testing.T, w workspace) {
	watch := w.cluster.NewCommand(t, "watch", string(w.remote), "--match", "**", "--json")
	output, err := watch.StdoutPipe()
	require.NoError(t, errors.Join(err, watch.Start()))
	t.Cleanup(func() { _ = watch.Wait() }) // The end of the test has killed it.
	events := bufio.NewScanner(output)
	require.True(t, events.Scan(), "the first checkpoint")

	m := startFailpointMount(t, w)
	tree := m.startStage(t, "tree")
	tree.runScript(t, "mkdir d; echo content > d/f")
	require.Equal(t, "tree\n", m.runScript(t, "ls -A"))
	release, result := m.holdPublication(t, tree)
	w.remote.syncSite(t)
	require.Empty(t, w.b.runScript(t, "ls -A")+w.remote.runScript(t, "ls -A"))
	require.ErrorIs(t, os.WriteFile(tree.getPath("late"), nil, 0o644), unix.EROFS)
	w.a.writeFile(t, "before", "")
	release()
	require.NoError(t, <-result)
	w.b.requireContent(t, "tree/d/f", "content\n")
	tree.writeFile(t, "after", "")

	var paths []string
	for len(paths) < 5 && events.Scan() {
		if _, rest, isChange := strings.Cut(events.Text(), `"path":"/`+w.name+"/"); isChange {
			require.Contains(t, events.Text(), `"saved"`)
			paths = append(paths, rest[:strings.IndexByte(rest, '"')])
		}
	}
	require.Equal(t, []string{"before", "tree/d/f", "tree/d", "tree", "tree/after"}, paths)
}

// failpointMount can hold a commit whose entries exist but are not published.
type failpointMount struct {
	*extraMount
	failpoints directory
}

func startFailpointMount(t *testing.T, w workspace) failpointMount {
	failpoints := t.TempDir()
	return failpointMount{startRestrictedMount(t, w, "env SHOTFS_FAILPOINT_DIRECTORY="+failpoints+` "$@"`), directory(failpoints)}
}

func (m failpointMount) holdPublication(t *testing.T, tree stagedTree) (release func(), result <-chan error) {
	step, errs := fmt.Sprint(m.command.Process.Pid, ".before-publish-tree"), make(chan error, 1)
	m.failpoints.writeFile(t, step, "")
	go func() { errs <- tree.commitTree(t) }()
	harness.WaitUntil(t, func() error { return m.failpoints.checkContent(step+".held", "") })
	return func() { require.NoError(t, os.Remove(m.failpoints.getPath(step+".held"))) }, errs
}

func waitUntilRemovable(t *testing.T, d directory) {
	harness.WaitUntil(t, func() error { return unix.Rmdir(string(d)) })
}

func testStageFailures(t *testing.T, w workspace) {
	w.a.runScript(t, "mkdir existing; ln -s missing dangling")
	for script, exitCode := range map[string]int{
		`shotfs stage tree -- sh -c 'echo x > tree/f; exit 7'`:        7,
		`shotfs stage tree -- sh -c 'echo x > tree/f; kill -KILL $$'`: 137,
		`shotfs stage tree -- ./no-such-command`:                      1,
		`shotfs stage existing -- touch ran`:                          1,
		`shotfs stage dangling -- touch ran`:                          1,
		`shotfs stage missing/tree -- touch ran`:                      1,
		`shotfs stage tree -- shotfs stage tree -- touch ran`:         1,
		`shotfs stage "$HOME/tree" -- touch ran`:                      2,
		`shotfs stage tree touch ran`:                                 2,
	} {
		requireExitCode(t, w.a.newScript(t, script), exitCode)
		require.Equal(t, "dangling\nexisting\n", w.a.runScript(t, "ls -A; test ! -e tree"), script)
	}
	require.Equal(t, "inherited\n", w.a.runScript(t, "shotfs stage tree -- sh -c 'echo inherited >&3' 3>&1"))
}

// withStrayWriter stages a command whose orphan keeps creating the directory. The orphan has the standard output,
// so RunCommand returns only after its end. The command then runs $1, in which $STAGE is the process of `stage`.
const withStrayWriter = `stage() { STAGE=$BASHPID exec shotfs stage tree -- sh -c '
	(while :; do mkdir -p tree/d 2> /dev/null; sleep 0.01; done &); while test ! -e tree/d; do sleep 0.01; done; eval "$0"' "$1"; }; stage `

func testStageKillsDescendants(t *testing.T, w workspace) {
	for _, ending := range []string{"'exit 3'", "'kill -KILL $$'", "'kill -KILL $PPID; sleep 600'", "'kill -KILL $STAGE; sleep 600'", "'kill $STAGE; sleep 600 & wait'"} {
		require.NotZero(t, harness.RunCommand(t, w.a.newScript(t, withStrayWriter+ending)).ExitCode, ending)
		harness.WaitUntil(t, func() error {
			if _, err := os.Lstat(w.a.getPath("tree")); !errors.Is(err, os.ErrNotExist) {
				return fmt.Errorf("the directory remains after %s", ending)
			}
			return nil
		})
	}
	m := startExtraMount(t, w, false)
	result := requireExitCode(t, m.newScript(t, withStrayWriter+fmt.Sprintf("'kill -KILL %d; sleep 600'", m.command.Process.Pid)), 1)
	require.Contains(t, result.Stderr, "lost with its mount")
	require.Error(t, m.command.Wait())
	m.startProcess(t)
	waitUntilRemovable(t, w.b)
}

func testStagedNameIsTaken(t *testing.T, w workspace) {
	result := requireExitCode(t, w.remote.newScript(t, fmt.Sprintf(`shotfs stage tree -- sh -c 'echo x > tree/f; mkdir %s'`, w.b.getPath("tree"))), 1)
	require.Contains(t, result.Stderr, "tree was created by another client")
	w.remote.runScript(t, "shotfs sync .; rmdir tree")
	waitUntilRemovable(t, w.a)
}

func testStagedLinks(t *testing.T, w workspace) {
	w.a.runScript(t, "mkdir work; for i in 1 2 3; do head -c 100000 /dev/urandom > work/$i; done; ln -s 1 work/latest; echo moved > single")
	w.remote.syncSite(t)
	tree := w.remote.startStage(t, "tree")
	w.remote.runScript(t, "cp -al work tree/new; mv tree/new tree/v1; ln tree/v1/1 tree/again; cmp work/2 tree/v1/2; ln single tree/single; rm single")
	require.ErrorIs(t, os.WriteFile(tree.getPath("v1/1"), nil, 0o644), unix.EPERM)
	require.ErrorIs(t, os.Chmod(tree.getPath("v1/1"), 0o600), unix.EPERM)
	require.ErrorIs(t, os.Link(tree.getPath("again"), w.remote.getPath("outside")), unix.EXDEV)
	require.ErrorIs(t, os.Rename(w.remote.getPath("work/3"), tree.getPath("3")), unix.EXDEV)
	require.ErrorIs(t, os.Rename(string(tree.directory), w.remote.getPath("other")), unix.EBUSY)
	require.Equal(t, "1\n", w.a.runScript(t, "shotfs sync .; stat -c %h work/1"))
	require.NoError(t, tree.commitTree(t))
	require.Equal(t, "3\nmoved\n", w.a.runScript(t, "shotfs sync .; test work/2 -ef tree/v1/2; test tree/v1/latest -ef work/1; stat -c %h work/1; cat tree/single"))
}

func testStagedLocks(t *testing.T, w workspace) {
	tree := w.a.startStage(t, "tree")
	tree.runScript(t, "flock f flock -n -E 9 f true || test $? = 9; flock f true")
	holder, other := tree.openFile(t, "f", os.O_RDWR), tree.openFile(t, "f", os.O_RDWR)
	setLock := func(file *os.File, command int, start int64) error {
		return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: 10})
	}
	require.NoError(t, setLock(holder, unix.F_SETLK, 0))
	require.ErrorIs(t, setLock(other, unix.F_OFD_SETLK, 9), unix.EAGAIN)
	require.NoError(t, setLock(other, unix.F_OFD_SETLK, 10))
	require.NoError(t, holder.Close())
	require.NoError(t, setLock(other, unix.F_OFD_SETLK, 0))
}

// runAsNobody needs no access to the directory of the binary.
const runAsNobody = `exec 3< "$(command -v shotfs)"; ` + asNobody + " /proc/self/fd/3"

func testStageAsUser(t *testing.T, w workspace) {
	harness.RequireRoot(t)
	result := requireExitCode(t, w.a.newScript(t, runAsNobody+" stage tree -- true"), 1)
	require.Contains(t, result.Stderr, "permission")
	w.a.runScript(t, "chmod 777 .; umask 027; "+runAsNobody+` stage tree -- sh -ec 'echo x > tree/f; chmod 4755 tree/f; echo y >> tree/f; ! chown 0 tree/f'`)
	require.Equal(t, "65534 750\n65534 755\n", w.b.runScript(t, "stat -c '%u %a' tree tree/f"))
}

func testStageAsSquashedRoot(t *testing.T, w workspace) {
	harness.RequireRoot(t)
	m := prepareExtraMount(t, w, false)
	authority, err := pki.OpenAuthority(w.cluster.Config().CertificateDirectory)
	require.NoError(t, err)
	identity := pki.Identity{Name: "squashed", Role: config.RoleMount, Site: w.cluster.Config().Sites[0].ID, Subtree: "/" + w.name, RootSquash: true}
	require.NoError(t, authority.Issue(identity, pki.DefaultValidity))
	newCommand := m.newCommand
	m.newCommand = func() *exec.Cmd { return wrapCommand(newCommand(), `"$@" --name squashed`) }
	m.startUntilCleanup(t)
	requireExitCode(t, m.newScript(t, "shotfs stage tree -- true"), 1)
	w.a.runScript(t, "chmod 777 .; umask 077; echo secret > private")
	tree := m.startStage(t, "tree")
	tree.writeFile(t, "f", "content")
	require.ErrorIs(t, os.Chown(tree.getPath("f"), 0, -1), unix.EPERM)
	require.ErrorIs(t, unix.Setxattr(tree.getPath("f"), "trusted.x", nil, 0), unix.EPERM)
	require.ErrorIs(t, os.Link(m.getPath("private"), tree.getPath("g")), unix.EACCES)
	require.NoError(t, tree.commitTree(t))
	require.Equal(t, "65534\n65534\n", w.b.runScript(t, "stat -c %u tree tree/f"))
}

// waitForCopies returns once the off-site locations have, or no longer have, the bytes of files. A busy link sends a copy to the bucket.
func waitForCopies(t *testing.T, w workspace, files harness.Contents, isExpected bool) {
	harness.WaitUntil(t, func() error {
		if found := w.cluster.SearchDisks(t, files, "van-volume-1", "van-volume-2", "van-volume-3", config.BucketName); (len(found) > 0) != isExpected {
			return fmt.Errorf("van and the bucket have %v", found)
		}
		return nil
	})
}

func testStagedFileUploadsWhileOpen(t *testing.T, w workspace) {
	tree, content := w.a.startStage(t, "tree"), generateContent(core.MaxChunkSize+1)
	file := tree.openFile(t, "f", os.O_CREATE|os.O_WRONLY)
	writeString(t, file, content)
	waitForCopies(t, w, harness.Contents{"f": []byte(content[:core.MaxChunkSize])}, true)
	_, err := file.WriteAt([]byte("header"), 0)
	require.NoError(t, errors.Join(err, file.Close()))
	tree.requireCommit(t, w)

	tree, content = w.a.startStage(t, "aborted"), generateContent(100_000)
	tree.writeFile(t, "f", content)
	waitForCopies(t, w, harness.Contents{"f": []byte(content)}, true)
	require.NoError(t, tree.Abort(t.Context()))
	waitForCopies(t, w, harness.Contents{"f": []byte(content)}, false)
}

func testStageWithKilledMount(t *testing.T, w workspace) {
	m := startFailpointMount(t, w)
	tree := m.startStage(t, "tree")
	tree.runScript(t, "mkdir -p d/e; echo content > d/e/f; ln d/e/f g")
	_, result := m.holdPublication(t, tree)
	m.killProcess(t)
	require.Error(t, <-result)
	require.ErrorIs(t, unix.Rmdir(string(w.b)), unix.ENOTEMPTY)
	m.startProcess(t)
	require.Empty(t, m.runScript(t, "ls -A"))
	require.NoDirExists(t, filepath.Join(m.cacheDirectory, "staged-trees"))
	waitUntilRemovable(t, w.b)
}

// endLease ends the lease of m, as an outage of 30 s would.
func (m failpointMount) endLease(t *testing.T, w workspace) {
	content, err := os.ReadFile(filepath.Join(m.cacheDirectory, "lease-v1"))
	require.NoError(t, err)
	var lease core.LeaseID
	_, err = fmt.Sscan(string(content), &lease)
	require.NoError(t, err)
	endpoint, err := transport.OpenEndpoint(w.cluster.ConfigPath(), strings.ToLower(w.name))
	require.NoError(t, err)
	defer endpoint.Close()
	client := metaclient.New(endpoint, lease.Site(), metaclient.Options{})
	defer client.Close()
	require.NoError(t, client.EndLease(t.Context(), lease))
}

func testStageAfterLeaseEnd(t *testing.T, w workspace) {
	m := startFailpointMount(t, w)
	m.endLease(t, w)
	tree := m.startStage(t, "tree")
	tree.runScript(t, "mkdir d; echo first > d/f; ln d/f g")
	m.endLease(t, w)
	tree.writeFile(t, "h", "second")
	release, result := m.holdPublication(t, tree)
	m.endLease(t, w)
	release()
	require.NoError(t, <-result)
	require.Equal(t, "first\nfirst\nsecond", w.remote.runScript(t, "shotfs verify tree > /dev/null; cat tree/d/f tree/g tree/h"))
}

func testStagedResidency(t *testing.T, w workspace) {
	w.cluster.Run(t, "policy", "apply", harness.WritePolicy(t, fmt.Sprintf("match: /%s/tree/confined/**, exclude_from: [van]", w.name)))
	w.remote.syncSite(t)
	excluded := w.remote.startStage(t, "tree")
	require.NoError(t, os.Mkdir(excluded.getPath("confined"), 0o755))
	require.ErrorIs(t, os.WriteFile(excluded.getPath("confined/f"), nil, 0o644), unix.EACCES)

	tree, content := w.a.startStage(t, "tree"), generateContent(100_000)
	tree.runScript(t, "mkdir confined; echo x > free")
	tree.writeFile(t, "confined/f", content)
	require.ErrorIs(t, os.Rename(tree.getPath("free"), tree.getPath("confined/g")), unix.EXDEV)
	require.NoError(t, tree.commitTree(t))
	w.b.requireContent(t, "tree/confined/f", content)
	require.Empty(t, w.cluster.SearchDisks(t, harness.Contents{"f": []byte(content)}, "van"))
}

// TestStageWithOwnerRules has its own cluster, because testStagedResidency replaces the policy of TestStage.
func TestStageWithOwnerRules(t *testing.T) {
	w := createWorkspace(t, harness.StartCluster(t, newClusterOptions()))
	w.cluster.Run(t, "policy", "apply", harness.WritePolicy(t,
		fmt.Sprintf("match: /%s/tree/**, owner: lon", w.name), fmt.Sprintf("match: /%s/tree/*/lighting/**, owner: van", w.name)))
	w.a.syncSite(t)
	tree := w.a.startStage(t, "tree")
	tree.runScript(t, "for shot in $(seq 20); do mkdir -p $shot/comp/v1 $shot/lighting/v1; echo $shot | tee $shot/comp/v1/f > $shot/lighting/v1/f; done")
	tree.requireCommit(t, w)
}
