package proc

import (
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ReadStartDirectory identifies the directory at which a relative path of the call starts, or returns
// the zero value. The call must have one path and not be a CallWalk, and thread must wait in its walk.
func (c Call) ReadStartDirectory(thread uint32) FileID {
	return probePathWalk(callTimeout, func() FileID {
		directory, _ := GetFileID(unix.AT_FDCWD, GetPath(thread, c.getStartEntry()))
		return directory
	})
}

// getStartEntry returns the entry of /proc/PID that links to the directory at which the first path of the call starts.
func (c Call) getStartEntry() string {
	fields := strings.Fields(c.registers)
	descriptor, _ := strconv.ParseUint(fields[1], 0, 64)
	if takesDescriptor := signaturesByNumber[getSyscallNumber(fields)].pathIndexes[0] == 1; takesDescriptor && int32(descriptor) != unix.AT_FDCWD {
		return "fd/" + strconv.Itoa(int(int32(descriptor)))
	}
	return "cwd"
}

// MayFollowLastSymlink reports false for the calls that ls -l and du make.
func (c Call) MayFollowLastSymlink() bool {
	const lstat = 6 // Newer architectures lack this call.
	fields := strings.Fields(c.registers)
	number := getSyscallNumber(fields)
	if strings.HasSuffix(c.Paths[0], "/") || strings.HasSuffix(c.Paths[0], "/.") {
		return true
	}
	if index, hasFlags := map[int]int{unix.SYS_NEWFSTATAT: 3, unix.SYS_STATX: 2}[number]; hasFlags {
		flags, _ := strconv.ParseUint(fields[1+index], 0, 64)
		return flags&unix.AT_SYMLINK_NOFOLLOW == 0
	}
	return number != unix.SYS_LGETXATTR && number != unix.SYS_LLISTXATTR && (runtime.GOARCH != "amd64" || number != lstat)
}
