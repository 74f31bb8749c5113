package filesystem_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/tools/verify"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestExecReportsFailuresThatBlenderIgnores(t *testing.T) {
	options := newClusterOptions()
	options.Configure = func(cluster *config.Cluster) { cluster.SaveTimeout = config.Duration(5 * time.Second) }
	w := createWorkspace(t, harness.StartCluster(t, options))
	w.remote.runScript(t, "mkdir shot")
	shot, otherShot := directory(w.remote.getPath("shot")), directory(w.a.getPath("shot"))
	shot.createScene(t)
	// Under this rule the texture has no copy outside lon.
	w.a.writeFile(t, "policy.yaml", "rules: [{name: scratch, match: /*/scratch/**, durability: site}]")
	w.cluster.Run(t, "policy", "apply", w.a.getPath("policy.yaml"))
	w.a.runScript(t, "shotfs sync ..; mkdir scratch; ln -sf ../scratch/texture.png shot/texture.png")
	directory(w.a.getPath("scratch")).writeTexture(t)
	w.remote.syncSite(t)
	// A lock keeps the mount from retrying by itself.
	require.NoError(t, unix.Flock(int(shot.openFile(t, "lock", os.O_CREATE|os.O_RDWR).Fd()), unix.LOCK_EX))
	require.NoError(t, w.cluster.Partition(t.Context(), "van", devcluster.Others))

	const render = blenderCommand + " scene.blend --render-output %s --render-frame 1001 && echo Blender succeeded"
	result := shot.runTask(t, fmt.Sprintf(render, t.TempDir()+"/"), 1)
	require.Contains(t, result.Stdout, "Blender succeeded")
	require.Contains(t, result.Stderr, "read of /"+w.name+"/scratch/texture.png failed")
	result = shot.runTask(t, fmt.Sprintf(render, "//frames/beauty."), 1)
	require.Contains(t, result.Stderr, "save of /"+w.name+"/shot/frames/beauty.1001.png failed")
	shot.runTask(t, "cat scene.py", 0) // The failures of one task are not those of the next.

	require.ErrorIs(t, os.WriteFile(shot.getPath("manifest.tmp"), []byte("first"), 0o644), unix.EIO)
	require.Error(t, os.Rename(shot.getPath("manifest.tmp"), shot.getPath("manifest")))
	listing := requireExitCode(t, shot.newScript(t, "shotfs errors frames"), 1).Stdout
	require.Contains(t, listing, "beauty.1001.png")
	require.NotContains(t, listing, "manifest.tmp")

	require.NoError(t, w.cluster.Heal(t.Context()))
	require.NoError(t, w.cluster.WaitUntilReady(t.Context()))
	otherShot.writeFile(t, "manifest.tmp", "second")
	// Both sites are reachable and the name exists, so only the failed save can fail this rename.
	require.ErrorIs(t, os.Rename(shot.getPath("manifest.tmp"), shot.getPath("manifest")), unix.EIO)
	requireExitCode(t, shot.newScript(t, "shotfs errors --retry ."), 1)
	otherShot.runScript(t, "shotfs verify frames --frames 1001")
	shot.requireContent(t, "manifest.tmp", "second")
	var report struct {
		FailedSaves []struct{ ID string } `json:"failed_saves"`
	}
	require.NoError(t, json.Unmarshal([]byte(requireExitCode(t, shot.newScript(t, "shotfs errors --json ."), 1).Stdout), &report))
	require.Len(t, report.FailedSaves, 1)
	shot.runScript(t, "shotfs errors . --discard "+report.FailedSaves[0].ID)
}

func TestCommands(t *testing.T) {
	runInParallel(t, testVerifyReportsBadFrames, testSyncFindsNewPath, testExecPassesExitCodeAndStreams, testExecReapsOrphans, testPathOutsideMount, testFarmTaskExample)
}

// corruptStoredCopies changes a byte of every copy of content that a volume or the bucket has.
func corruptStoredCopies(t *testing.T, cluster *harness.Cluster, content string) {
	copyCount := 0
	for _, process := range cluster.ListProcesses() {
		if process.Role != config.RoleVolume && process.Role != config.RoleBucket {
			continue
		}
		require.NoError(t, filepath.WalkDir(process.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			stored, _ := os.ReadFile(path) // Directories and deleted files contain no copy.
			offset := bytes.Index(stored, []byte(content[:64]))
			if offset < 0 {
				return nil
			}
			copyCount++
			_, err := directory("").openFile(t, path, os.O_WRONLY).WriteAt([]byte{^content[0]}, int64(offset))
			return err
		}))
	}
	require.GreaterOrEqual(t, copyCount, 3)
}

func testVerifyReportsBadFrames(t *testing.T, w workspace) {
	var lastContent string
	for frame := 1001; frame <= 1005; frame++ {
		lastContent = generateContent(200_000)
		w.a.writeFile(t, fmt.Sprintf("beauty.%d.exr", frame), lastContent)
	}
	w.a.runScript(t, "shotfs verify . --frames 1001-1005; rm beauty.1002.exr; : > beauty.1003.exr")
	w.a.requireContent(t, "beauty.1005.exr", lastContent) // The mount's own caches must not hide the damage.
	corruptStoredCopies(t, w.cluster, lastContent)
	for _, reader := range []directory{w.a, w.remote} {
		var report verify.Report
		result := requireExitCode(t, reader.newScript(t, "shotfs verify . --frames 1001-1006 --json"), 1)
		require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report))
		kinds := map[string]verify.ProblemKind{}
		for _, problem := range report.Problems {
			kinds[problem.Path] = problem.Kind
		}
		require.Equal(t, map[string]verify.ProblemKind{
			"beauty.1002.exr": verify.KindMissing, "beauty.1003.exr": verify.KindEmpty,
			"beauty.1005.exr": verify.KindCorrupt, "beauty.1006.exr": verify.KindMissing,
		}, kinds, result.Stdout)
	}
}

func testSyncFindsNewPath(t *testing.T, w workspace) {
	w.a.runScript(t, "mkdir -p new/nested")
	w.remote.runScript(t, "shotfs sync new/nested; test -d new/nested")
	require.Contains(t, requireExitCode(t, w.remote.newScript(t, "shotfs sync new/missing"), 1).Stderr, "no such file")
}

func testExecPassesExitCodeAndStreams(t *testing.T, w workspace) {
	result := requireExitCode(t, w.a.newScript(t, "echo input | shotfs exec --mount . -- sh -c 'cat; echo error >&2; exit 7'"), 7)
	require.Equal(t, harness.Result{Stdout: "input\n", Stderr: "error\n", ExitCode: 7}, result)
	w.a.runTask(t, "! cat missing && ! mkdir .", 0) // ENOENT and EEXIST are answers, not failures.
}

func testExecReapsOrphans(t *testing.T, w workspace) {
	w.a.runTask(t, `orphan=$( (sleep 0.1; exit 3) >/dev/null & echo $!)
		for _ in $(seq 600); do test -e /proc/$orphan || exit 7; sleep 0.1; done`, 7)
}

func testPathOutsideMount(t *testing.T, _ workspace) {
	for _, script := range []string{"shotfs verify .", "shotfs sync .", "shotfs errors .", "shotfs exec --mount . true"} {
		require.Contains(t, requireExitCode(t, directory(t.TempDir()).newScript(t, script), 2).Stderr, "not inside a shotfs mount")
	}
}

func testFarmTaskExample(t *testing.T, w workspace) {
	example, err := filepath.Abs("../../examples/farm-task.sh")
	require.NoError(t, err)
	w.a.runScript(t, "mkdir assets frames; head -c 1M /dev/urandom > assets/texture")
	requireExitCode(t, w.remote.newScript(t, example+" assets frames 1-2 cp assets/texture frames/beauty.1.exr"), 1)
	w.remote.runScript(t, example+" assets frames 1-2 cp assets/texture frames/beauty.2.exr")
}
