package selfaccess

import (
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// fakeNotifier receives the names that are removed.
type fakeNotifier chan string

func (n fakeNotifier) EntryNotify(_ uint64, name string) fuse.Status {
	n <- name
	return fuse.OK
}

func TestHiddenNameExistsOnlyDuringItsAccess(t *testing.T) {
	removedNames := make(fakeNotifier)
	accessor := &Accessor{MountPoint: "/mnt", Notifier: removedNames}
	var name string
	var thread uint32
	require.ErrorIs(t, <-accessor.StartNodeAccess(7, func(path string) error {
		defer accessor.MarkThread()()
		name, thread = strings.TrimPrefix(path, "/mnt/"), uint32(unix.Gettid())
		assert.EqualValues(t, 7, accessor.FindHiddenNode(name))
		assert.True(t, accessor.IsMarked(thread))
		return unix.EIO
	}), unix.EIO)
	require.Equal(t, name, <-removedNames)
	require.Zero(t, accessor.FindHiddenNode(name))
	require.False(t, accessor.IsMarked(thread))
}
