package proc

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// IsInReadOnlyIoctl reports whether the ioctl of thread on file uses a descriptor of a read-only mount, or one that
// has since been replaced. It reports false if the mount may not inspect the thread.
func IsInReadOnlyIoctl(thread uint32, file FileID) bool {
	fields := readSyscall(thread)
	if getSyscallNumber(fields) < 0 {
		return false
	}
	number, _ := strconv.ParseUint(fields[1], 0, 64)
	isWritable := RunProbe(func() bool {
		descriptor, err := unix.Open(GetPath(thread, "fd/"+strconv.FormatUint(number, 10)), unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return false
		}
		defer unix.Close(descriptor)
		name := strconv.Itoa(descriptor)
		opened, _ := GetFileID(unix.AT_FDCWD, GetPath(Self, "fd/"+name))
		return opened == file && isWritableMount(thread, findField(readFile(Self, "fdinfo/"+name), "mnt_id"))
	})
	return !isWritable
}

func isWritableMount(thread uint32, mountID string) bool {
	const optionsIndex = 5
	for _, process := range []uint32{thread, Self} { // After chroot, thread does not list the mount that contains its root.
		for line := range strings.Lines(readFile(process, "mountinfo")) {
			if fields := strings.Split(line, " "); len(fields) > optionsIndex && fields[0] == mountID {
				return strings.HasPrefix(fields[optionsIndex], "rw")
			}
		}
	}
	return false
}
