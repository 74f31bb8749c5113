// Package restore_test checks `versions` and `restore` on a dev cluster with kernel mounts.
package restore_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/restore"
	"github.com/tallowmere/shotfs/test/harness"
)

// TestHistory runs its cases in parallel on one cluster, each in the directory that has its name.
func TestHistory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(2*time.Millisecond, "lon", "van")})
	cluster.Run(t, "policy", "apply", harness.WritePolicy(t,
		"match: /Expiry/**, keep_versions: 0", "match: /Expiry/frames/**/*.exr, keep_versions: 1h"))
	for name, run := range map[string]func(workspace){
		"Rerenders":          checkRerendersByRename,
		"RecreatedDirectory": checkRecreatedDirectory,
		"MovedDirectory":     checkMovedDirectory,
		"Links":              checkLinks,
		"UndoWithLinks":      checkUndoWithLinks,
		"GrowingFile":        checkGrowingFile,
		"Interruption":       checkInterruptedRestore,
		"InvalidInput":       checkInvalidInput,
		"Expiry":             checkExpiry,
		"Permissions":        checkPermissions,
		"Subtree":            checkSubtreeCertificate,
		"Model":              checkRandomHistories,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newWorkspace(t, cluster, name))
		})
	}
}

// workspace is one directory of a cluster, as one site's mount shows it.
type workspace struct {
	*harness.Cluster
	t               testing.TB
	site, directory string
	// user, unless nil, runs the shotfs commands.
	user *syscall.Credential
}

func newWorkspace(t testing.TB, cluster *harness.Cluster, directory string) workspace {
	w := workspace{Cluster: cluster, t: t, site: "lon", directory: directory}
	require.NoError(t, os.Mkdir(w.getPath("."), 0o755))
	return w
}

func (w workspace) getPath(name string) string { return w.GetPath(w.site, w.directory, name) }

// switchSite returns the workspace at site, once that shows every earlier change.
func (w workspace) switchSite(site string) workspace {
	w.site = site
	require.NoError(w.t, mountcontrol.Sync(w.t.Context(), w.getPath(".")))
	return w
}

func formatTime(value time.Time) string { return value.Format(time.RFC3339Nano) }

// runScript runs a shell script in the workspace, and returns a time after its changes.
func (w workspace) runScript(script string) string {
	w.t.Helper()
	harness.RunProgram(w.t, "sh", "-ec", `umask 022; cd "$0"; `+script, w.getPath("."))
	return formatTime(time.Now())
}

func (w workspace) runCommand(subcommand, name string, flags ...string) harness.Result {
	command := w.NewCommand(w.t, append([]string{subcommand, w.getPath(name)}, flags...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Credential: w.user}
	return harness.RunCommand(w.t, command)
}

func (w workspace) requireRefusal(expectedMessage, name string, flags ...string) {
	w.t.Helper()
	before, result := w.readTree(), w.runCommand("restore", name, flags...)
	require.NotZero(w.t, result.ExitCode, result.Stdout)
	require.Contains(w.t, result.Stderr, expectedMessage)
	require.Equal(w.t, before, w.readTree())
}

func (w workspace) readReport(report any, subcommand, name string, flags ...string) {
	w.t.Helper()
	result := w.runCommand(subcommand, name, append(flags, "--json")...)
	require.Zero(w.t, result.ExitCode, "%s %s %v: %s", subcommand, name, flags, result.Stderr)
	require.NoError(w.t, json.Unmarshal([]byte(result.Stdout), report))
}

// restorePath returns each change as "ACTION NAME".
func (w workspace) restorePath(name string, flags ...string) (changes []string) {
	w.t.Helper()
	var report restore.Report
	w.readReport(&report, "restore", name, flags...)
	for _, change := range report.Changes {
		changes = append(changes, fmt.Sprint(change.Action, " ", strings.TrimPrefix(change.Path, "/"+w.directory+"/")))
	}
	return changes
}

type versionsReport struct {
	Versions []struct {
		Size    int
		Time    time.Time
		Current bool
	}
	Deleted []struct{ Path string }
}

func (w workspace) listVersions(name string) (report versionsReport) {
	w.t.Helper()
	w.readReport(&report, "versions", name)
	return report
}

// fileState is what a restore must reproduce of one path. Content is the target of a symbolic link.
type fileState struct {
	Mode    fs.FileMode
	UID     uint32
	Content string
	Inode   uint64
}

type tree map[string]fileState

func (w workspace) readTree() tree {
	w.t.Helper()
	files := tree{}
	require.NoError(w.t, fs.WalkDir(os.DirFS(w.getPath(".")), ".", func(name string, _ fs.DirEntry, walkErr error) error {
		info, err := os.Lstat(w.getPath(name))
		if err := cmp.Or(walkErr, err); err != nil {
			return err
		}
		status := info.Sys().(*syscall.Stat_t)
		state := fileState{Mode: info.Mode(), UID: status.Uid, Inode: status.Ino}
		if info.Mode().IsRegular() {
			state.Content = w.readFile(name)
		} else if info.Mode().Type() == fs.ModeSymlink {
			state.Content, err = os.Readlink(w.getPath(name))
		}
		files[name] = state
		return err
	}))
	return files
}

func (w workspace) readFile(name string) string {
	w.t.Helper()
	content, err := os.ReadFile(w.getPath(name))
	require.NoError(w.t, err)
	return string(content)
}

func isWithin(name, root string) bool {
	return core.IsWithin(filepath.Join("/", name), filepath.Join("/", root))
}

// selectSubtree returns the paths at and below root, with inodes renumbered so that only hard links matter.
func (files tree) selectSubtree(root string) tree {
	selected, numberByInode := tree{}, map[uint64]uint64{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if state := files[name]; isWithin(name, root) {
			numberByInode[state.Inode] = cmp.Or(numberByInode[state.Inode], uint64(len(selected)+1))
			state.Inode = numberByInode[state.Inode]
			selected[name] = state
		}
	}
	return selected
}

func (w workspace) requireSubtree(expected tree, root string) {
	w.t.Helper()
	require.Equal(w.t, expected.selectSubtree(root), w.readTree().selectSubtree(root), "subtree %s", root)
}
