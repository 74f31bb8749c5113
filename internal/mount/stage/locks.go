package stage

import (
	"errors"
	"maps"
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel leaves all locks of the mount to its server. Here each owner gets a descriptor of the
// backing file, so that the kernel's locks on that file decide. These methods require Tree.mutex.

const lockPollInterval = 10 * time.Millisecond

type lockOwner struct {
	id      uint64
	isFlock bool
}

// lockFile has the locks of one owner. They end with handle at the latest.
type lockFile struct {
	descriptor int
	handle     *handle
}

func (n *node) getLockDescriptor(input *fuse.LkIn) (int, error) {
	owner := lockOwner{input.Owner, input.LkFlags&fuse.FUSE_LK_FLOCK != 0}
	if file, exists := n.locks[owner]; exists {
		return file.descriptor, nil
	}
	descriptor, err := n.openBackingFile()
	if err != nil {
		return 0, err
	}
	if n.locks == nil {
		n.locks = map[lockOwner]lockFile{}
	}
	n.locks[owner] = lockFile{descriptor, n.tree.table.getHandle(input.Fh)}
	return descriptor, nil
}

func convertLock(lock fuse.FileLock) *unix.Flock_t {
	converted := &unix.Flock_t{Type: int16(lock.Typ), Start: int64(lock.Start)}
	if lock.End < math.MaxInt64 {
		converted.Len = int64(lock.End - lock.Start + 1)
	}
	return converted
}

var flockOperationByType = map[uint32]int{unix.F_RDLCK: unix.LOCK_SH, unix.F_WRLCK: unix.LOCK_EX, unix.F_UNLCK: unix.LOCK_UN}

// setLock fails with EAGAIN instead of waiting.
func (n *node) setLock(input *fuse.LkIn) error {
	descriptor, err := n.getLockDescriptor(input)
	if err != nil {
		return err
	}
	if input.LkFlags&fuse.FUSE_LK_FLOCK != 0 {
		return unix.Flock(descriptor, flockOperationByType[input.Lk.Typ]|unix.LOCK_NB)
	}
	return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, convertLock(input.Lk))
}

func (n *node) testLock(input *fuse.LkIn, out *fuse.LkOut) error {
	descriptor, err := n.getLockDescriptor(input)
	if err != nil {
		return err
	}
	lock := convertLock(input.Lk)
	err = unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_GETLK, lock)
	out.Lk = fuse.FileLock{Typ: uint32(lock.Type), Start: uint64(lock.Start), End: math.MaxInt64}
	if lock.Len != 0 {
		out.Lk.End = uint64(lock.Start + lock.Len - 1)
	}
	return err
}

func (n *node) releaseLocks(isSelected func(lockOwner, lockFile) bool) {
	maps.DeleteFunc(n.locks, func(owner lockOwner, file lockFile) bool {
		if !isSelected(owner, file) {
			return false
		}
		_ = unix.Close(file.descriptor) // It has no writes.
		return true
	})
}

// waitForLock repeats setLock, without Tree.mutex.
func (n *node) waitForLock(interrupted <-chan struct{}, input *fuse.LkIn) error {
	for {
		if err := n.runLocked(accessRead, func() error { return n.setLock(input) }); !errors.Is(err, syscall.EAGAIN) {
			return err
		}
		select {
		case <-interrupted:
			return syscall.EINTR
		case <-time.After(lockPollInterval):
		}
	}
}
