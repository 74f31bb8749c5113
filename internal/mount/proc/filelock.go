package proc

import (
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

var lockingCalls = listLockingCalls()

// listLockingCalls returns the numbers of the system calls in which the kernel locks the file at a path.
func listLockingCalls() []int {
	numbers := []int{
		unix.SYS_TRUNCATE, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT,
		unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR,
		unix.SYS_UNLINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_LINKAT,
	}
	if runtime.GOARCH == "amd64" { // Newer architectures lack these calls.
		const rename, link, unlink, chmod, chown, lchown, utime, utimes = 82, 86, 87, 90, 92, 94, 132, 235
		numbers = append(numbers, rename, link, unlink, chmod, chown, lchown, utime, utimes)
	}
	return numbers
}

// WillLockFile reports whether thread is known to be in one of lockingCalls or, with includesOpen, in an open with O_TRUNC.
func WillLockFile(thread uint32, includesOpen bool) bool {
	fields := readSyscall(thread)
	flags, _ := decodeOpenFlags(fields)
	return includesOpen && flags&(unix.O_TRUNC|unix.O_EXCL) == unix.O_TRUNC || slices.Contains(lockingCalls, getSyscallNumber(fields))
}
