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
	if len(fields) < 7 {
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
