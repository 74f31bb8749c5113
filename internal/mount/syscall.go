package mount

import (
	"bytes"
	"os"
	"path"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A thread shows its system call only once it sleeps, which can be just after its request arrives.
const (
	syscallPollInterval = time.Millisecond
	maxSyscallPollCount = 1000
)

// syscallFieldCount counts the number of a system call and its arguments.
const syscallFieldCount = 7

// findNewPathArgument returns the index of the argument that has the path which a
// system call creates. It returns false unless the call is mkdir, mknod, symlink or link.
func findNewPathArgument(syscallNumber int) (index int, found bool) {
	index, found = map[int]int{unix.SYS_MKDIRAT: 1, unix.SYS_MKNODAT: 1, unix.SYS_SYMLINKAT: 2, unix.SYS_LINKAT: 3}[syscallNumber]
	if !found && runtime.GOARCH == "amd64" {
		const mkdir, link, symlink, mknod = 83, 86, 88, 133 // Newer architectures lack these calls.
		index, found = map[int]int{mkdir: 0, mknod: 0, symlink: 1, link: 1}[syscallNumber]
	}
	return index, found
}

// findOpenFlagsArgument returns the index of the flags argument of open or openat, or else false.
func findOpenFlagsArgument(syscallNumber int) (index int, found bool) {
	const open = 2 // Newer architectures lack this call.
	if runtime.GOARCH == "amd64" && syscallNumber == open {
		return 1, true
	}
	return 2, syscallNumber == unix.SYS_OPENAT
}

// mayBeCreatingFile reports whether thread may be in an open with O_CREAT. It
// reports true if the mount may not inspect the thread.
func mayBeCreatingFile(thread uint32) bool {
	fields := readSyscall(thread)
	if len(fields) < syscallFieldCount {
		return true
	}
	syscallNumber, _ := strconv.Atoi(fields[0])
	index, found := findOpenFlagsArgument(syscallNumber)
	if !found {
		return syscallNumber != unix.SYS_TRUNCATE
	}
	flags, _ := strconv.ParseUint(fields[1+index], 0, 64)
	return flags&unix.O_CREAT != 0
}

// readSyscallNumber returns -1 if thread is in no system call, or the mount may not inspect it.
func readSyscallNumber(thread uint32) int {
	fields := readSyscall(thread)
	if len(fields) < syscallFieldCount {
		return -1
	}
	syscallNumber, _ := strconv.Atoi(fields[0])
	return syscallNumber
}

func isInOpenCall(thread uint32) bool {
	_, found := findOpenFlagsArgument(readSyscallNumber(thread))
	return found
}

func isInStatCall(thread uint32) bool {
	const stat, lstat = 4, 6 // Newer architectures lack these calls.
	number := readSyscallNumber(thread)
	return number == unix.SYS_STATX || number == unix.SYS_NEWFSTATAT || runtime.GOARCH == "amd64" && (number == stat || number == lstat)
}

// readSyscall returns the fields of /proc/thread/syscall: the call's number, then its arguments.
func readSyscall(thread uint32) []string {
	for range maxSyscallPollCount {
		if content, _ := os.ReadFile(getProcPath(thread, "syscall")); !bytes.HasPrefix(content, []byte("running")) {
			return strings.Fields(string(content))
		}
		time.Sleep(syscallPollInterval)
	}
	return nil
}

// isCreatingName reports whether thread is in a call of mkdir, mknod, symlink or
// link that creates name. It reports false if the mount may not inspect the thread.
func isCreatingName(thread uint32, name string) bool {
	fields := readSyscall(thread)
	if len(fields) < syscallFieldCount {
		return false
	}
	syscallNumber, _ := strconv.Atoi(fields[0])
	index, found := findNewPathArgument(syscallNumber)
	if !found {
		return false
	}
	address, _ := strconv.ParseInt(fields[1+index], 0, 64)
	memory, err := os.Open(getProcPath(thread, "mem"))
	if err != nil {
		return false
	}
	defer memory.Close()
	buffer := make([]byte, unix.PathMax)
	length, _ := memory.ReadAt(buffer, address) // The path may end just before an unmapped page.
	return path.Base(unix.ByteSliceToString(buffer[:length])) == name
}
