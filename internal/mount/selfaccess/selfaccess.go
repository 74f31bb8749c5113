// Package selfaccess lets a mount make system calls on its own file system. No notification reads or reduces
// the size that the kernel has cached for a node, writes its dirty pages without dropping them, or raises an inotify event.
//
// Invariants:
//   - An access never keeps the FUSE connection of a killed mount open.
//   - A hidden name cannot be guessed, and exists only during its access.
//
// Locks: the package holds none during an access. The kernel's lookup of a hidden name takes its
// lock of the parent, which a request may hold. So a handler must wait for an access only with a timeout.
package selfaccess

import (
	"crypto/rand"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// accessTimeout bounds an access, which needs the kernel's lock of the root and may need that of its node.
const accessTimeout = 500 * time.Millisecond

// Notifier removes an entry from the kernel.
type Notifier interface {
	EntryNotify(parentID uint64, name string) fuse.Status
}

// Accessor makes the system calls of one mount. It is safe for concurrent use.
type Accessor struct {
	MountPoint        string
	DeviceDescriptors []proc.Descriptor // The result of FindDeviceDescriptors.
	Notifier          Notifier

	nodeIDsByHiddenName sync.Map
	markedThreads       sync.Map
}

// FindDeviceDescriptors returns this process's descriptors of /dev/fuse. go-fuse does not
// expose which one is the mount's, and the process may have inherited others.
func FindDeviceDescriptors() []proc.Descriptor {
	device, _ := proc.GetFileID(unix.AT_FDCWD, "/dev/fuse")
	return new(proc.Scanner).FindWriteDescriptors(proc.ReadStatus(proc.Self), proc.Target{FileID: device}, time.Now())
}

// StartAccess calls access on a thread whose descriptor table lacks /dev/fuse. If the process
// is killed meanwhile, the connection then ends. Otherwise the thread would wait for its reply
// forever, and keep the connection open. The descriptors that access opens close with the thread.
func (a *Accessor) StartAccess(access func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if isMainThread := unix.Gettid() == int(proc.Self); isMainThread { // It cannot end.
			defer runtime.UnlockOSThread()
			result <- <-a.StartAccess(access)
			return
		}
		if unix.Unshare(unix.CLONE_FILES) == nil {
			for _, descriptor := range a.DeviceDescriptors {
				_ = unix.Close(descriptor.Number)
			}
		}
		result <- access()
	}()
	return result
}

// StartNodeAccess is StartAccess with a path of the node nodeID: an unguessable name in the root.
func (a *Accessor) StartNodeAccess(nodeID uint64, access func(path string) error) <-chan error {
	return a.StartAccess(func() error { return a.WithHiddenName(fuse.FUSE_ROOT_ID, a.MountPoint, nodeID, access) })
}

// WithHiddenName calls access with a path of the node nodeID in the directory that has parentID and parentPath.
func (a *Accessor) WithHiddenName(parentID uint64, parentPath string, nodeID uint64, access func(path string) error) error {
	name := rand.Text()
	a.nodeIDsByHiddenName.Store(name, nodeID)
	err := access(filepath.Join(parentPath, name))
	a.nodeIDsByHiddenName.Delete(name)
	go a.Notifier.EntryNotify(parentID, name)
	return err
}

// RunNodeAccess returns the result of StartNodeAccess, or fails after accessTimeout.
func (a *Accessor) RunNodeAccess(nodeID uint64, access func(path string) error) error {
	return WaitForAccess(a.StartNodeAccess(nodeID, access))
}

// WaitForAccess returns the value of result, or fails after accessTimeout.
func WaitForAccess(result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-time.After(accessTimeout):
		return unix.ETIMEDOUT
	}
}

// FindHiddenNode returns the node that a LOOKUP of name must find, or zero.
func (a *Accessor) FindHiddenNode(name string) uint64 {
	stored, _ := a.nodeIDsByHiddenName.Load(name)
	nodeID, _ := stored.(uint64)
	return nodeID
}

// MarkThread runs in an access. Until unmark is called, the mount answers its opens and changes of attributes without effect.
func (a *Accessor) MarkThread() (unmark func()) {
	thread := uint32(unix.Gettid())
	a.markedThreads.Store(thread, nil)
	return func() { a.markedThreads.Delete(thread) }
}

// IsMarked reports whether thread has called MarkThread.
func (a *Accessor) IsMarked(thread uint32) bool {
	_, isMarked := a.markedThreads.Load(thread)
	return isMarked
}

// OpenAndClose has the effects of close(2) in the kernel. It fails rather than wait for a lease.
func OpenAndClose(path string, flags int) error {
	descriptor, err := unix.Open(path, flags|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}
