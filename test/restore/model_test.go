package restore_test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var seedCount = flag.Uint64("seed-count", 4, "number of seeds of TestHistory/Model")

// model is the tree as a mount showed it after each step.
type model struct {
	workspace
	random    *rand.Rand
	snapshots []snapshot
}

type snapshot struct {
	time  string
	files tree
}

func chooseRandom[T any](random *rand.Rand, choices ...T) T {
	return choices[random.IntN(len(choices))]
}

// checkRandomHistories mixes random changes at two sites with restores of random paths to the times of earlier steps.
func checkRandomHistories(w workspace) {
	const stepCount = 150
	for seed := range *seedCount {
		w.t.(*testing.T).Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &model{workspace: newWorkspace(t, w.Cluster, fmt.Sprint(w.directory, "/", seed)), random: rand.New(rand.NewPCG(seed, 0))}
			for step := range stepCount {
				if site := chooseRandom(m.random, m.site, m.site, "lon", "van"); site != m.site {
					m.workspace = m.switchSite(site)
				}
				m.snapshots = append(m.snapshots, snapshot{formatTime(time.Now()), m.readTree()})
				if step > stepCount/3 && step%5 == 0 {
					m.checkRandomRestore()
				} else {
					m.applyRandomChange()
				}
			}
		})
	}
}

func (m *model) getCurrentTree() tree { return m.snapshots[len(m.snapshots)-1].files }

// chooseName returns a name, which may exist, in a directory that exists.
func (m *model) chooseName() (name string) {
	for {
		name = path.Join(name, chooseRandom(m.random, "a", "b", "c"))
		if !m.getCurrentTree()[name].Mode.IsDir() || m.random.IntN(5) == 0 {
			return name
		}
	}
}

func (m *model) applyRandomChange() {
	name, content := m.chooseName(), fmt.Append(nil, "step ", len(m.snapshots))
	target, other := m.getPath(name), m.getPath(m.chooseName())
	makeDirectory := func() error { return os.MkdirAll(target+"/a", 0o755) }
	writeFile := func() error { return os.WriteFile(target, content, 0o644) }
	err := chooseRandom(m.random, makeDirectory, makeDirectory, writeFile, writeFile,
		func() error {
			require.NoError(m.t, os.WriteFile(target+".tmp", content, 0o640))
			return unix.Rename(target+".tmp", target)
		},
		func() error { return os.RemoveAll(target) },
		func() error { return errors.Join(os.RemoveAll(target), os.Mkdir(target, 0o775)) },
		func() error { return unix.Rename(other, target) },
		func() error { return unix.Renameat2(unix.AT_FDCWD, other, unix.AT_FDCWD, target, unix.RENAME_EXCHANGE) },
		func() error { return os.Link(other, target) },
		func() error {
			return os.Link(m.getPath(chooseRandom(m.random, slices.Sorted(maps.Keys(m.getCurrentTree()))...)), target)
		},
		func() error { return os.Symlink(fmt.Sprint("missing/", len(m.snapshots)), target) },
		func() error { return os.Chmod(target, fs.FileMode(0o700+m.random.IntN(0o100))) },
	)()
	if errno, _ := errors.AsType[syscall.Errno](err); err != nil {
		inapplicable := []syscall.Errno{unix.ENOENT, unix.EEXIST, unix.EISDIR, unix.ENOTDIR, unix.ENOTEMPTY, unix.EINVAL, unix.EPERM}
		require.Contains(m.t, inapplicable, errno, "error: %v", err)
	}
}

func (m *model) checkRandomRestore() {
	past, before := chooseRandom(m.random, m.snapshots[len(m.snapshots)/4:]...), m.getCurrentTree()
	root := chooseRandom(m.random, slices.Sorted(maps.Keys(past.files))...)
	for range m.random.IntN(3) {
		root = path.Dir(root)
	}
	for ancestor := root; ancestor != "."; ancestor = path.Dir(ancestor) {
		if state, exists := before[ancestor]; exists && !state.Mode.IsDir() {
			root = ancestor
		}
	}
	predicted := m.restorePath(root, "--at", past.time, "--dry-run")
	require.Equal(m.t, before, m.readTree(), "a dry run changed the tree")
	require.Equal(m.t, predicted, m.restorePath(root, "--at", past.time))
	m.requireSubtree(past.files, root)
	require.Empty(m.t, m.restorePath(root, "--at", past.time), "a repeated restore of %s found changes", root)

	// Outside root, only the other hard links of the files inside may change, and only ancestors may appear.
	after, isInside := m.readTree(), map[uint64]bool{}
	for name, state := range before {
		isInside[state.Inode] = isInside[state.Inode] || isWithin(name, root)
	}
	for name, state := range before {
		if !isInside[state.Inode] {
			require.Equal(m.t, state, after[name], "%s is outside %s", name, root)
		} else if !isWithin(name, root) {
			require.Equal(m.t, state.Inode, after[name].Inode, "%s is outside %s", name, root)
		}
	}
	for name := range after {
		require.True(m.t, before[name].Inode != 0 || isWithin(name, root) || isWithin(root, name), "%s appeared outside %s", name, root)
	}
}
