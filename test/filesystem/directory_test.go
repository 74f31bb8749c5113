package filesystem_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestDirectories(t *testing.T) {
	runInParallel(t, testListingDuringDeletion, testRenameCycle, testPublishByDirectorySwap, testPublishBySymlinkFlip,
		testCachedDirectoryIsReplaced, testDescriptorOfMovedDirectory, testWorkingDirectoryIsMoved, testRenameFlags,
		testDirectoryTimesFollowLocalChanges, testConcurrentRenamesOfOneFile, testRenameSucceedsAlthoughItsDirectoryIsRemoved,
		testAppendersOpenALogThatIsBeingRotated)
}

func testDirectoryTimesFollowLocalChanges(t *testing.T, w workspace) {
	require.NoError(t, os.Mkdir(w.a.getPath("d"), 0o755))
	for name, change := range map[string]func(*os.File) error{
		"d/open":  func(*os.File) error { return os.Mkdir(w.a.getPath("d/child"), 0o755) },
		"d/saved": (*os.File).Sync,
	} {
		before, err := os.Stat(w.a.getPath("d"))
		require.NoError(t, err)
		require.NoError(t, change(w.a.openFile(t, name, os.O_WRONLY|os.O_CREATE)))
		after, err := os.Stat(w.a.getPath("d"))
		require.NoError(t, err)
		require.NotEqual(t, before.ModTime(), after.ModTime())
	}
}

// runForEach calls action for each index below count, on many goroutines.
func runForEach(t testing.TB, count int, action func(index int) error) {
	t.Helper()
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(128)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { return action(index) })
	}
	require.NoError(t, group.Wait())
}

func testListingDuringDeletion(t *testing.T, w workspace) {
	const nameCount = 20_000
	require.NoError(t, os.Mkdir(w.a.getPath("d"), 0o755))
	writer := connectDirectoryClient(t, w.cluster, "/"+w.name+"/d")
	writer.createSymlinks(t, nameCount)
	listed, buffer := w.b.openFile(t, "d", os.O_RDONLY), make([]byte, 1000)
	seenNames := map[string]bool{}
	for {
		length, err := unix.Getdents(int(listed.Fd()), buffer)
		require.NoError(t, err)
		if length == 0 {
			break
		}
		_, _, names := unix.ParseDirent(buffer[:length], -1, nil)
		for _, name := range names {
			require.False(t, seenNames[name], "%s was listed twice", name)
			seenNames[name] = true
		}
		writer.removeNames(t, names)
	}
	require.Equal(t, nameCount, len(seenNames))
	require.NoError(t, unix.Rmdir(w.b.getPath("d")))
}

func testRenameCycle(t *testing.T, w workspace) {
	for iteration := range 10 {
		root, other := strconv.Itoa(iteration), []directory{w.b, w.remote}[iteration%2]
		w.a.runScript(t, "mkdir -p "+root+"/{a/c,b/d/e}")
		other.syncSite(t)
		var results [2]error
		var renames sync.WaitGroup
		renames.Go(func() { results[0] = unix.Rename(w.a.getPath(root+"/a"), w.a.getPath(root+"/b/d/e/a")) })
		renames.Go(func() { results[1] = unix.Rename(other.getPath(root+"/b/d"), other.getPath(root+"/a/c/d")) })
		renames.Wait()
		require.True(t, (results[0] == nil) != (results[1] == nil), "results of the renames: %v", results)
		w.b.syncSite(t)
		require.Equal(t, "a\nb\nc\nd\ne\n", w.b.runScript(t, "find "+root+` -mindepth 1 -printf '%f\n' | sort`))
	}
}

func testPublishByDirectorySwap(t *testing.T, w workspace) {
	checkPublishes(t, w, func(version string) error {
		err := unix.Renameat2(unix.AT_FDCWD, w.a.getPath(version), unix.AT_FDCWD, w.a.getPath("latest"), unix.RENAME_EXCHANGE)
		if errors.Is(err, unix.ENOENT) {
			return os.Rename(w.a.getPath(version), w.a.getPath("latest"))
		}
		return err
	})
}

func testPublishBySymlinkFlip(t *testing.T, w workspace) {
	checkPublishes(t, w, func(version string) error {
		return errors.Join(os.Symlink(version, w.a.getPath("next")), unix.Rename(w.a.getPath("next"), w.a.getPath("latest")))
	})
}

// checkPublishes makes numbered directories appear as "latest", one after another,
// while readers at both sites check that none is incomplete or older than one seen before.
func checkPublishes(t *testing.T, w workspace, publish func(version string) error) {
	names := []string{"manifest", "frames/first", "frames/last"}
	var newestLocal, newestRemote atomic.Int64
	publishVersion := func(number int64) error {
		version := strconv.FormatInt(number, 10)
		err := os.MkdirAll(w.a.getPath(version+"/frames"), 0o755)
		for _, name := range names {
			err = errors.Join(err, os.WriteFile(w.a.getPath(version+"/"+name), []byte(version), 0o644))
		}
		err = errors.Join(err, publish(version))
		raiseCounter(&newestLocal, number)
		return err
	}
	require.NoError(t, publishVersion(1))
	w.remote.syncSite(t)
	readWhileWriting(t, 4, func() (err error) {
		for _, name := range names {
			err = errors.Join(err, checkMonotonic(w.b.getPath("latest/"+name), &newestLocal), checkMonotonic(w.remote.getPath("latest/"+name), &newestRemote))
		}
		return err
	}, func() (err error) {
		for number := int64(2); number <= 100 && err == nil; number++ {
			err = publishVersion(number)
		}
		return err
	})
}

// checkMonotonic checks that the file at path has a number that is at least newest, and raises newest to it.
func checkMonotonic(path string, newest *atomic.Int64) error {
	minimum := newest.Load()
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	number, err := strconv.ParseInt(string(content), 10, 64)
	if err != nil || number < minimum {
		return fmt.Errorf("%s has version %q after version %d was seen", path, content, minimum)
	}
	raiseCounter(newest, number)
	return nil
}

func raiseCounter(counter *atomic.Int64, value int64) {
	for current := counter.Load(); current < value; current = counter.Load() {
		counter.CompareAndSwap(current, value)
	}
}

// pathOperation acts on the directory at path, relative to a descriptor.
type pathOperation func(descriptor int, path string) error

func newOpenOperation(name string, flags int) pathOperation {
	return func(directoryDescriptor int, path string) error {
		descriptor, err := unix.Openat(directoryDescriptor, filepath.Clean(path+"/"+name), flags|unix.O_CLOEXEC, 0o644)
		if err != nil {
			return err
		}
		return errors.Join(unix.Fchmod(descriptor, 0o700), unix.Close(descriptor))
	}
}

// Each operation changes the directory that it reaches. The kernel has an expired
// entry for "cached", and ignores ESTALE from the LOOKUP that revalidates it.
var pathOperations = map[string]pathOperation{
	"openDirectory":     newOpenOperation("", unix.O_DIRECTORY),
	"readCached":        newOpenOperation("cached", unix.O_RDONLY),
	"readUncached":      newOpenOperation("uncached", unix.O_RDONLY),
	"writeCached":       newOpenOperation("cached", unix.O_WRONLY),
	"writeUncached":     newOpenOperation("uncached", unix.O_WRONLY),
	"overwriteCached":   newOpenOperation("cached", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC),
	"overwriteUncached": newOpenOperation("uncached", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC),
	"create":            newOpenOperation("new", unix.O_WRONLY|unix.O_CREAT),
	"createRemoved":     newOpenOperation("removed", unix.O_WRONLY|unix.O_CREAT),
	"unlink":            func(descriptor int, path string) error { return unix.Unlinkat(descriptor, path+"/cached", 0) },
	"mkdir":             func(descriptor int, path string) error { return unix.Mkdirat(descriptor, path+"/new", 0o755) },
	"symlink":           func(descriptor int, path string) error { return unix.Symlinkat("target", descriptor, path+"/removed") },
	"link": func(descriptor int, path string) error {
		return unix.Linkat(descriptor, path+"/cached", descriptor, path+"/new", 0)
	},
	"rename": func(descriptor int, path string) error {
		return unix.Renameat(descriptor, path+"/cached", descriptor, path+"/new")
	},
	"chmod": func(descriptor int, path string) error { return unix.Fchmodat(descriptor, path, 0o700, 0) },
}

func testCachedDirectoryIsReplaced(t *testing.T, w workspace) {
	checkOperationsAfterSwap(t, w, "current", func(operate pathOperation, _ int, path string) error { return operate(unix.AT_FDCWD, path) })
}

func testDescriptorOfMovedDirectory(t *testing.T, w workspace) {
	checkOperationsAfterSwap(t, w, "other", func(operate pathOperation, descriptor int, _ string) error { return operate(descriptor, ".") })
}

// checkOperationsAfterSwap lets a mount cache current/d, swaps "current" and "other"
// at another mount, and checks that each operation changes only expectedName. The
// mount is otherwise idle, so the operation itself must discover the swap.
func checkOperationsAfterSwap(t *testing.T, w workspace, expectedName string, run func(operate pathOperation, descriptor int, path string) error) {
	idleMount := startExtraMount(t, w, false)
	for name, operate := range pathOperations {
		w.a.runScript(t, "mkdir -p "+name+"/{current,other}/d; touch "+name+"/{current,other}/d/{cached,uncached} "+name+"/current/d/removed")
		parent, cached := directory(w.a.getPath(name)), directory(idleMount.getPath(name+"/current/d"))
		original := describeTree(t, directory(parent.getPath("other")))
		descriptor := cached.openFile(t, ".", unix.O_PATH).Fd()
		cached.requireContent(t, "cached", "")
		cached.requireContent(t, "removed", "")
		waitUntilKernelCaches(t, string(cached))
		require.NoError(t, unix.Unlink(parent.getPath("current/d/removed")))
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, parent.getPath("current"), unix.AT_FDCWD, parent.getPath("other"), unix.RENAME_EXCHANGE))
		require.NoError(t, run(operate, int(descriptor), string(cached)), name)
		for _, tree := range []string{"current", "other"} {
			isChanged := !maps.Equal(original, describeTree(t, directory(parent.getPath(tree))))
			require.Equal(t, tree == expectedName, isChanged, "whether %s changed %s", name, tree)
		}
	}
}

func testWorkingDirectoryIsMoved(t *testing.T, w workspace) {
	w.a.runScript(t, "mkdir -p old/d; printf content > old/d/f")
	script := fmt.Sprintf("cd old/d; cat f; mv %q %q; cat f; printf changed > f", w.a.getPath("old"), w.a.getPath("new"))
	require.Equal(t, "contentcontent", w.b.runScript(t, script))
	w.b.requireMissing(t, "old/d/f")
	w.a.requireContent(t, "new/d/f", "changed")
}

func testRenameFlags(t *testing.T, w workspace) {
	w.a.writeFile(t, "x", "x")
	w.b.writeFile(t, "y", "y")
	rename := func(flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, w.a.getPath("x"), unix.AT_FDCWD, w.a.getPath("y"), flags)
	}
	require.ErrorIs(t, rename(unix.RENAME_NOREPLACE), unix.EEXIST)
	require.ErrorIs(t, rename(unix.RENAME_WHITEOUT), unix.EINVAL)
	require.NoError(t, rename(unix.RENAME_EXCHANGE))
	require.Equal(t, "yx", w.b.runScript(t, "cat x y"))
}
