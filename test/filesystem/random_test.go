package filesystem_test

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
)

var seedCount = flag.Uint64("seeds", 4, "number of seeds of the random-operation test")

// randomOperator makes system calls in one tree. Two with the same seed make the
// same calls for as long as they get the same results.
type randomOperator struct {
	*rand.Rand
	source     *rand.ChaCha8
	root       directory
	transcript []string
}

func newRandomOperator(seed uint64, root directory) *randomOperator {
	source := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed)))
	return &randomOperator{Rand: rand.New(source), source: source, root: root}
}

// testRandomOperations uses a local directory as the model of the mount.
func testRandomOperations(t *testing.T, w workspace) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := createWorkspace(t, w.cluster)
			model, subject := newRandomOperator(seed, directory(t.TempDir())), newRandomOperator(seed, []directory{w.a, w.remote}[seed%2])
			for step := 1; step <= 600; step++ {
				model.runOperation()
				subject.runOperation()
				require.Equal(t, model.transcript, subject.transcript, "step %d", step)
				model.transcript, subject.transcript = nil, nil
				if step%100 == 0 {
					w.b.syncSite(t)
					require.Equal(t, describeTree(t, model.root), describeTree(t, w.b), "step %d", step)
				}
			}
		})
	}
}

func (o *randomOperator) recordResult(err error, description ...any) {
	errno, _ := errors.AsType[syscall.Errno](err)
	if errno == unix.ENOTEMPTY { // POSIX allows either, and local file systems differ.
		errno = unix.EEXIST
	}
	o.transcript = append(o.transcript, strings.ReplaceAll(fmt.Sprintln(description, errno), string(o.root), ""))
}

func (o *randomOperator) choosePath() string {
	return o.root.getPath([]string{"", "", "", "a/", "b/", "a/a/"}[o.IntN(6)] + string(rune('a'+o.IntN(5))))
}

// chooseSize favors the neighborhoods of page, inline and chunk boundaries.
func (o *randomOperator) chooseSize() int64 {
	return max(1, []int64{0, 0, 4096, 4096, core.MaxInlineSize, 200_000, core.MaxChunkSize}[o.IntN(7)]+o.Int64N(200)-50)
}

func (o *randomOperator) runOperation() {
	path, otherPath := o.choosePath(), o.choosePath()
	switch o.IntN(16) {
	case 0, 1:
		o.recordResult(unix.Mkdir(path, 0o755), "mkdir", path)
	case 2:
		o.recordResult(unix.Rmdir(path), "rmdir", path)
	case 3, 4:
		o.recordResult(unix.Unlink(path), "unlink", path)
	case 5, 6:
		flags := []uint{0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE}[o.IntN(4)]
		o.recordResult(unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, otherPath, flags), "rename", path, otherPath, flags)
	case 7:
		o.recordResult(unix.Link(path, otherPath), "link", path, otherPath)
	case 8:
		o.recordResult(unix.Symlink(filepath.Base(otherPath), path), "symlink", path)
	case 9:
		o.recordResult(unix.Chmod(path, 0o700|o.Uint32N(0o100)), "chmod", path)
	case 10:
		size := o.chooseSize()
		o.recordResult(unix.Truncate(path, size), "truncate", path, size)
	case 11:
		description, err := describeFile(path)
		o.recordResult(err, "describe", path, description)
	default:
		o.editFile(path)
	}
}

func (o *randomOperator) editFile(path string) {
	flags := unix.O_RDWR | []int{0, unix.O_CREAT, unix.O_CREAT | unix.O_TRUNC, unix.O_CREAT | unix.O_EXCL, unix.O_CREAT | unix.O_APPEND}[o.IntN(5)]
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	o.recordResult(err, "open", path, flags)
	if err != nil {
		return
	}
	for range o.IntN(6) {
		offset, data := o.chooseSize()-1, make([]byte, o.chooseSize())
		switch o.IntN(8) {
		case 0:
			o.recordResult(unix.Ftruncate(descriptor, offset), "ftruncate", offset)
		case 1:
			o.recordResult(unix.Fsync(descriptor), "fsync")
		case 2:
			mode := []uint32{0, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE}[o.IntN(2)]
			o.recordResult(unix.Fallocate(descriptor, mode, offset, int64(len(data))), "fallocate", mode, offset, len(data))
		case 3, 4:
			length, err := unix.Pread(descriptor, data, offset)
			o.recordResult(err, "pread", offset, length, sha256.Sum256(data))
		default:
			_, _ = o.source.Read(data)
			length, err := unix.Pwrite(descriptor, data, offset)
			o.recordResult(err, "pwrite", offset, length)
		}
	}
	o.recordResult(unix.Close(descriptor), "close")
}

func describeFile(path string) (string, error) {
	info, err := os.Lstat(path)
	switch {
	case err != nil:
		return "", err
	case info.IsDir():
		return info.Mode().String(), nil
	case info.Mode().IsRegular():
		content, err := os.ReadFile(path)
		return fmt.Sprintf("%v %d %d %x", info.Mode(), info.Sys().(*syscall.Stat_t).Nlink, info.Size(), sha256.Sum256(content)), err
	default:
		return os.Readlink(path)
	}
}

// describeTree returns the mode, link count, size and content of everything below root.
func describeTree(t *testing.T, root directory) map[string]string {
	t.Helper()
	descriptions := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(string(root)), ".", func(name string, _ fs.DirEntry, walkError error) (err error) {
		if name != "." {
			descriptions[name], err = describeFile(root.getPath(name))
		}
		return cmp.Or(walkError, err)
	}))
	return descriptions
}
