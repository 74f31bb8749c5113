package mount

import (
	"crypto/rand"
	"path/filepath"
	"runtime"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// No notification reads or reduces the size that the kernel has cached for a node, or writes its dirty
// pages without dropping them. For those, the mount makes system calls on its own file system.

const (
	// nodeAccessTimeout bounds an access, which needs the kernel's lock of the root and may need that of its node.
	nodeAccessTimeout = 500 * time.Millisecond
	// selfAccessHandleID is the handle of every file that openAndClose opens. No fileHandle has it.
	selfAccessHandleID = 0
)

// findDeviceDescriptors returns this process's descriptors of /dev/fuse. go-fuse does not
// expose which one is the mount's, and the process may have inherited others.
func findDeviceDescriptors() []proc.Descriptor {
	device, _ := proc.GetFileID(unix.AT_FDCWD, "/dev/fuse")
	return new(proc.Scanner).FindWriteDescriptors(proc.ReadStatus(proc.Self), proc.Target{FileID: device}, time.Now())
}

// startSelfAccess calls access on a thread whose descriptor table lacks /dev/fuse. If the process
// is killed meanwhile, the connection then ends. Otherwise the thread would wait for its reply
// forever, and keep the connection open. The descriptors that access opens close with the thread.
func (fs *fileSystem) startSelfAccess(access func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if isMainThread := unix.Gettid() == int(proc.Self); isMainThread { // It cannot end.
			defer runtime.UnlockOSThread()
			result <- <-fs.startSelfAccess(access)
			return
		}
		if unix.Unshare(unix.CLONE_FILES) == nil {
			for _, descriptor := range fs.deviceDescriptors {
				_ = unix.Close(descriptor.Number)
			}
		}
		result <- access()
	}()
	return result
}

// startNodeAccess is startSelfAccess with a path of n: an unguessable name in the root.
func (fs *fileSystem) startNodeAccess(n *node, access func(path string) error) <-chan error {
	return fs.startSelfAccess(func() error { return fs.withHiddenName(fuse.FUSE_ROOT_ID, fs.mountPoint, n, access) })
}

// withHiddenName calls access with a path of n in the directory that has parentID and parentPath.
func (fs *fileSystem) withHiddenName(parentID uint64, parentPath string, n *node, access func(path string) error) error {
	name := rand.Text()
	fs.runLocked(func() { fs.nodesByHiddenName[name] = n })
	err := access(filepath.Join(parentPath, name))
	fs.runLocked(func() { delete(fs.nodesByHiddenName, name) })
	go fs.server.EntryNotify(parentID, name)
	return err
}

// runNodeAccess returns the result of startNodeAccess, or fails after nodeAccessTimeout.
func (fs *fileSystem) runNodeAccess(n *node, access func(path string) error) error {
	return waitForAccess(fs.startNodeAccess(n, access))
}

func waitForAccess(result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-time.After(nodeAccessTimeout):
		return unix.ETIMEDOUT
	}
}

// openAndClose is an access that has the effects of close(2) in the kernel, and none in the mount. It fails rather than break a lease.
func (fs *fileSystem) openAndClose(path string) error {
	var n *node
	if fs.runLocked(func() { n = fs.nodesByHiddenName[filepath.Base(path)] }); fs.mayHaveWriteLease(n) {
		return unix.EWOULDBLOCK
	}
	thread := uint32(unix.Gettid())
	fs.selfOpeningThreads.Store(thread, nil)
	defer fs.selfOpeningThreads.Delete(thread)
	return openAndClosePath(path, unix.O_RDONLY)
}

func openAndClosePath(path string, flags int) error {
	descriptor, err := unix.Open(path, flags|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

func (fs *fileSystem) lookUpHiddenName(name string, out *fuse.EntryOut) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	n := fs.nodesByHiddenName[name]
	if n == nil || fs.nodes[n.id] == nil {
		return false
	}
	n.lookupCount++
	out.NodeId = n.id
	fs.fillAttributesLocked(n, &out.Attr)
	return true
}

// readKernelSize returns the size that the kernel has cached for the file at path.
func readKernelSize(path string) (uint64, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status)
	return status.Size, err
}
