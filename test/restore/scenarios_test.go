package restore_test

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/tools/restore"
	"github.com/tallowmere/shotfs/test/harness"
)

func checkRerendersByRename(w workspace) {
	const frame = "beauty.1001.exr"
	var renders []string
	for index := range 3 {
		w.runScript(fmt.Sprintf("head -c %d /dev/urandom > .tmp; mv .tmp %s", 200_000+index, frame))
		renders = append(renders, w.readFile(frame))
	}
	lastTime, van := formatTime(time.Now()), w.switchSite("van")
	versions := van.listVersions(frame).Versions
	require.Len(w.t, versions, 3)
	for index, version := range versions {
		require.Equal(w.t, []any{200_002 - index, index == 0}, []any{version.Size, version.Current})
	}

	goodTime := formatTime(versions[2].Time)
	require.Contains(w.t, van.runCommand("versions", frame).Stdout, goodTime)
	require.Equal(w.t, []string{"replace " + frame}, van.restorePath(frame, "--at", goodTime, "--dry-run"))
	require.Equal(w.t, renders[2], van.readFile(frame))
	require.Equal(w.t, []string{"replace " + frame}, van.restorePath(frame, "--at", goodTime))
	require.Equal(w.t, renders[0], w.switchSite("lon").readFile(frame))
	require.Empty(w.t, w.restorePath(frame, "--at", goodTime))

	require.Len(w.t, w.listVersions(frame).Versions, 4)
	w.restorePath(frame, "--at", lastTime)
	require.Equal(w.t, renders[2], w.readFile(frame))
}

func checkRecreatedDirectory(w workspace) {
	goodTime := w.runScript("mkdir -p v1/aov; echo 1 > v1/a; echo 2 > v1/aov/b; mkfifo v1/pipe; chmod 640 v1/a; chmod 750 v1")
	good := w.readTree()
	badTime := w.switchSite("van").runScript("rm -rf v1; mkdir v1; echo bad > v1/a; rm -rf v1; mkdir -p v1; echo new > v1/c")
	bad := w.switchSite("lon").readTree()
	require.Len(w.t, w.listVersions("v1/a").Versions, 2)
	require.Len(w.t, w.listVersions("v1").Deleted, 4)

	require.Equal(w.t, []string{"permissions v1", "create v1/a", "create v1/aov", "create v1/aov/b", "remove v1/c", "create v1/pipe"},
		w.restorePath("v1", "--at", goodTime))
	w.requireSubtree(good, ".")
	w.restorePath("v1", "--at", badTime)
	w.requireSubtree(bad, ".")

	require.Equal(w.t, []string{"create v1/aov", "create v1/aov/b"}, w.restorePath("v1/aov/b", "--at", goodTime))
	w.runScript("rm -rf v1; mkdir v1")
	w.restorePath("v1")
	require.Equal(w.t, "2\n", w.readFile("v1/aov/b"))
}

func checkMovedDirectory(w workspace) {
	goodTime := w.runScript("mkdir -p v1/aov; head -c 9000000 /dev/urandom > v1/aov/a; ln v1/aov/a v1/b; ln -s aov v1/c; truncate -s 1M v1/sparse")
	good := w.readTree()
	w.runScript("mv v1 old; echo edited > old/aov/a; mkdir v1; echo new > v1/b")
	moved := w.readTree()
	w.restorePath("v1", "--at", goodTime)
	w.switchSite("van").requireSubtree(good, "v1")
	w.requireSubtree(moved, "old")
	require.Empty(w.t, w.restorePath("v1", "--at", goodTime))

	w.restorePath(".", "--at", goodTime)
	w.requireSubtree(good, ".")
	require.Equal(w.t, good["v1/b"].Inode, w.readTree()["v1/b"].Inode, "a file that moved within the restored tree moves back")
}

func checkLinks(w workspace) {
	goodTime := w.runScript("mkdir v1 v2; echo 1 > v1/a; ln v1/a v2/a; ln -s v1 latest")
	good := w.readTree()
	w.runScript("ln -sfn v2 latest; rm v2/a")
	require.Len(w.t, w.listVersions("latest").Versions, 2)
	require.Equal(w.t, []string{"replace latest"}, w.restorePath("latest", "--at", goodTime))
	require.Equal(w.t, []string{"create v2/a"}, w.restorePath("v2", "--at", goodTime))
	require.Equal(w.t, good, w.readTree())
}

func checkGrowingFile(w workspace) {
	const appendLines = "for i in $(seq 20); do echo line >> journal.txt; done"
	middleTime := w.runScript(appendLines)
	w.runScript(appendLines)
	var report restore.Report
	w.readReport(&report, "restore", ".", "--at", middleTime)
	require.Equal(w.t, []string{"/GrowingFile/journal.txt"}, report.ApproximatePaths)
	require.Regexp(w.t, `^(line\n){1,20}$`, w.readFile("journal.txt"))
}

// checkInterruptedRestore interrupts every restore after its first change, among names that have to be exchanged.
func checkInterruptedRestore(w workspace) {
	w.runScript("for i in 1 2 3 4; do mkdir -p d$i/e; echo a$i > d$i/e/a; echo b$i > b$i; echo c$i > c$i; done")
	goodTime, good := time.Now(), w.readTree()
	w.runScript("for i in 1 2 3 4; do mv d$i x; mv b$i d$i; mv c$i b$i; mv x c$i; done")
	client := w.connectClient("lon-mount-1")
	interruptionCount := 0
	harness.WaitUntil(w.t, func() error {
		ctx, cancel := context.WithCancel(w.t.Context())
		defer cancel()
		_, err := restore.Run(ctx, client, restore.Request{Path: "/" + w.directory, Time: goodTime, OnProgress: func(int64, int64) { cancel() }})
		if err != nil {
			require.Equal(w.t, core.KindCanceled, core.GetKind(err), "error: %v", err)
			interruptionCount++
		}
		return err
	})
	require.NotZero(w.t, interruptionCount)
	w.requireSubtree(good, ".")
}

func checkInvalidInput(w workspace) {
	emptyTime := formatTime(time.Now())
	w.runScript("echo 1 > a")
	for _, text := range []string{"yesterday", "-5m", "", "2027-01-01T10:00:00", "9999-01-01T00:00:00Z", "0001-01-01T00:00:00Z", "200y"} {
		require.Equal(w.t, 2, w.runCommand("restore", "a", "--at="+text).ExitCode, "--at=%s", text)
	}
	w.requireRefusal("cannot be combined", "a", "--at", "1s", "--version", "1")
	w.requireRefusal("/InvalidInput/a did not exist at", "a", "--at", emptyTime)
	w.requireRefusal("/InvalidInput did not exist at", "a", "--at", "2h")
	require.Empty(w.t, w.restorePath("a", "--at", "0s"))
}

func checkExpiry(w workspace) {
	goodTime := w.runScript("mkdir -p scratch frames/v1; echo 1 > scratch/a; echo 1 > scratch/b; echo 1 > frames/v1/a.exr; echo 1 > frames/v1/notes")
	w.runScript("rm -r frames/v1; echo 2 > scratch/a; mv scratch/b scratch/c")
	for _, name := range []string{"frames", "scratch/a", "scratch/b", "scratch"} {
		harness.WaitUntil(w.t, func() error {
			if result := w.runCommand("restore", name, "--at", goodTime, "--dry-run"); !strings.Contains(result.Stderr, "expired") {
				return fmt.Errorf("dry run of %s: %+v, expected expired history", name, result)
			}
			return nil
		})
		w.requireRefusal("expired", name, "--at", goodTime)
	}
	// The deleted directory outlasts its own rule, because a frame in it is retained.
	w.restorePath("frames/v1/a.exr", "--at", goodTime)
	require.Equal(w.t, "1\n", w.readFile("frames/v1/a.exr"))
}

func checkUndoWithLinks(w workspace) {
	w.runScript("echo 1 > scene; echo 2 > new; mv new scene; echo 3 > new; mv scene backup; mv new scene")
	for _, expected := range []string{"2\n", "3\n"} {
		require.Equal(w.t, []string{"replace scene"}, w.restorePath("scene"))
		require.Equal(w.t, []string{expected, "2\n"}, []string{w.readFile("scene"), w.readFile("backup")})
	}
	w.runScript("mv scene renamed")
	w.requireRefusal("was renamed", "scene")

	w.runScript("echo old > frame; rm frame; for name in frame first; do echo half > new; echo whole > new; mv new $name; done")
	w.restorePath("frame")
	require.Equal(w.t, "old\n", w.readFile("frame"))
	w.requireRefusal("--version", "first")

	w.runScript(`mkdir work; echo a > work/a; echo b > work/b; cp -al work publish; echo c > publish/tmp; ln publish/tmp publish/d
		mv publish/tmp publish/c; rm -r publish; echo later > work/b`)
	require.Equal(w.t, []string{"create publish", "create publish/c"}, w.restorePath("publish/c"))
	require.Equal(w.t, []string{"create publish/a", "create publish/b", "create publish/d"}, w.restorePath("publish"))
	w.runScript("test publish/a -ef work/a; test publish/c -ef publish/d")
	require.Equal(w.t, []string{"b\n", "later\n"}, []string{w.readFile("publish/b"), w.readFile("work/b")})
}
