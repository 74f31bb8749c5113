package faults_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

var retryTestOptions = devcluster.Options{Configure: func(cluster *config.Cluster) { cluster.SaveTimeout = config.Duration(10 * time.Second) }}

type failedSave struct{ ID, Path, Error, Outcome, Retry string }

// runErrors runs `shotfs errors` on the mount of mum, as the current user if credential is nil.
func (c cluster) runErrors(credential *syscall.Credential, flags ...string) (saves []failedSave, stderr string) {
	command := c.NewCommand(c.t, append([]string{"errors", c.GetPath("mum"), "--json"}, flags...)...)
	// Another user may not be able to reach the binary by its path.
	binary, err := os.Open(command.Path)
	require.NoError(c.t, err)
	defer binary.Close()
	command.Path, command.ExtraFiles, command.Dir = "/proc/self/fd/3", []*os.File{binary}, "/"
	command.SysProcAttr = &syscall.SysProcAttr{Credential: credential}
	result := harness.RunCommand(c.t, command)
	var report struct {
		FailedSaves []failedSave `json:"failed_saves"`
	}
	if result.Stdout != "" {
		require.NoError(c.t, json.Unmarshal([]byte(result.Stdout), &report))
	}
	return report.FailedSaves, result.Stderr
}

func (c cluster) listFailedSaves(flags ...string) []failedSave {
	saves, stderr := c.runErrors(nil, flags...)
	require.Empty(c.t, stderr)
	return saves
}

func listNames(saves []failedSave) (names []string) {
	for _, save := range saves {
		names = append(names, path.Base(save.Path))
	}
	return names
}

func (c cluster) writeFile(site, name string, data []byte) error {
	return os.WriteFile(c.GetPath(site, name), data, 0o644)
}

func (c cluster) healLinks() {
	require.NoError(c.t, c.Heal(c.t.Context()))
	require.NoError(c.t, c.WaitUntilReady(c.t.Context()))
	c.syncSites()
}

// waitForRetriesToStop returns the failed saves once the oldest needs a person, or none is left.
func (c cluster) waitForRetriesToStop() (saves []failedSave) {
	harness.WaitUntil(c.t, func() error {
		saves = c.listFailedSaves()
		if len(saves) > 0 && saves[0].Retry == "automatic" {
			return fmt.Errorf("the mount has yet to retry %+v", saves)
		}
		return nil
	})
	c.syncSites()
	return saves
}

func TestFailedSavesAreRetriedInOrderAndReplaceNothingLater(t *testing.T) {
	c := startCluster(t, retryTestOptions)
	original, frame := coretest.GenerateData(frameSize), coretest.GenerateData(frameSize+1)
	for _, name := range []string{"shared", "open", "deleted", "renamed", "rerendered"} {
		require.NoError(t, c.writeFile("lon", name, original))
	}
	require.NoError(t, os.Mkdir(c.GetPath("lon", "v1"), 0o755))
	c.syncSites()
	c.cutLink("mum", devcluster.Others)

	open := c.appendWithoutClosing(c.GetPath("mum", "open"), []byte("A"))
	require.ErrorIs(t, open.Sync(), syscall.EIO)
	for _, name := range []string{"first", "rerendered", "second", "deleted", "renamed", "recreated", "v1/moved", "manifest", "unlinked"} {
		if name == "first" || name == "second" {
			require.ErrorIs(t, c.writeFile("mum", name, nil), syscall.EIO, "the placeholder of %s", name)
		}
		require.ErrorIs(t, c.writeFile("mum", name, frame), syscall.EIO, name)
	}
	require.ErrorIs(t, c.appendWithoutClosing(c.GetPath("mum", "shared"), []byte("mum")).Close(), syscall.EIO)
	harness.WaitUntil(t, func() error { // The name lasts until the kernel has released the file.
		if _, err := os.Lstat(c.GetPath("mum", "unlinked")); !os.IsNotExist(err) {
			return errors.Join(err, errors.New("the unsaved file still has a name"))
		}
		return nil
	})
	require.ErrorIs(t, syscall.Rename(c.GetPath("mum", "unlinked"), c.GetPath("mum", "v1/unlinked")), syscall.EIO)
	require.ErrorIs(t, syscall.Unlink(c.GetPath("mum", "unlinked")), syscall.ENOENT)

	require.NoError(t, c.appendWithoutClosing(c.GetPath("lon", "shared"), []byte("lon")).Close())
	require.NoError(t, c.writeFile("lon", "rerendered", []byte("later")))
	require.NoError(t, c.writeFile("lon", "recreated", []byte("later")))
	require.NoError(t, os.Remove(c.GetPath("lon", "deleted")))
	for _, name := range []string{"renamed", "recreated", "v1"} {
		require.NoError(t, os.Rename(c.GetPath("lon", name), c.GetPath("lon", name+".bak")))
	}
	c.healLinks()

	require.Equal(t, []string{"rerendered", "second", "second", "deleted", "renamed", "recreated", "moved", "manifest", "unlinked", "shared"}, listNames(c.waitForRetriesToStop()))
	require.NoFileExists(t, c.GetPath("lon", "manifest"))
	_, err := open.WriteString("B")
	require.NoError(t, err)
	require.NoError(t, open.Close())

	c.applyAction(c.Kill, "mum-mount-1")
	c.applyAction(c.Start, "mum-mount-1")
	conflicts := c.listFailedSaves("--retry")
	require.Equal(t, []string{"rerendered", "deleted", "renamed", "recreated", "moved", "unlinked"}, listNames(conflicts))
	for _, save := range conflicts {
		require.Contains(t, save.Error, "conflict", save.Path)
		require.Equal(t, "rejected", save.Outcome, save.Path)
	}
	c.syncSites()
	c.requireContents("lon", harness.Contents{
		"first": frame, "second": frame, "manifest": frame, "rerendered": []byte("later"), "renamed.bak": original,
		"open": slices.Concat(original, []byte("AB")), "shared": slices.Concat(original, []byte("lonmum")),
	})
	for _, name := range []string{"deleted", "renamed", "recreated", "v1.bak/moved", "unlinked"} {
		require.NoFileExists(t, c.GetPath("lon", name))
	}
}

func TestSaveUnderALockIsLeftToItsOwnUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("acting as other users needs root")
	}
	c := startCluster(t, retryTestOptions)
	writer, other := &syscall.Credential{Uid: 1001, Gid: 1001}, &syscall.Credential{Uid: 1002, Gid: 1002}
	require.NoError(t, c.writeFile("mum", "database", nil))
	database, err := os.Open(c.GetPath("mum", "database"))
	require.NoError(t, err)
	require.NoError(t, syscall.Flock(int(database.Fd()), syscall.LOCK_EX))
	c.cutLink("mum", devcluster.Others)
	command := exec.CommandContext(t.Context(), "dd", "if=/dev/zero", "bs=1M", "count=1", "of="+c.GetPath("mum", "journal"))
	command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Credential: writer}
	require.Contains(t, harness.RunCommand(t, command).Stderr, "Input/output error")
	c.healLinks()
	require.NoError(t, database.Close())

	saves := c.waitForRetriesToStop()
	require.Equal(t, []string{"journal"}, listNames(saves))
	visible, stderr := c.runErrors(other, "--retry")
	require.Empty(t, stderr)
	require.Empty(t, visible)
	_, stderr = c.runErrors(other, "--discard", saves[0].ID)
	require.Contains(t, stderr, "no failed save")
	require.NoFileExists(t, c.GetPath("mum", "journal"))
	visible, _ = c.runErrors(writer)
	require.Equal(t, saves, visible)
	c.runErrors(writer, "--retry")
	require.FileExists(t, c.GetPath("mum", "journal"))
}

func TestDistantSaveSucceedsWhileAnotherSiteKeepsReplacingTheFile(t *testing.T) {
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van", "mum")
	topology.RoundTripMilliseconds["lon"]["mum"], topology.RoundTripMilliseconds["mum"]["van"] = 250, 250
	c := startCluster(t, devcluster.Options{Topology: topology})
	for _, writtenName := range []string{"manifest", "manifest.tmp"} {
		var rewriter sync.WaitGroup
		var isDone atomic.Bool
		rewriter.Go(func() {
			for !isDone.Load() {
				assert.NoError(t, c.writeFile("lon", writtenName, []byte(writtenName)))
				if writtenName != "manifest" {
					assert.NoError(t, os.Rename(c.GetPath("lon", writtenName), c.GetPath("lon", "manifest")))
				}
			}
		})
		harness.WaitUntil(t, func() error { return c.CheckContents("mum", harness.Contents{"manifest": []byte(writtenName)}) })
		startTime := time.Now()
		assert.NoError(t, c.writeFile("mum", "manifest", []byte("distant")))
		t.Logf("beside rewrites of %s, the distant save took %v", writtenName, time.Since(startTime))
		isDone.Store(true)
		rewriter.Wait()
	}
}
