package proc

import (
	"bytes"
	"errors"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A thread shows its system call only once it sleeps, which can be just after its request arrives.
const (
	syscallPollInterval = time.Millisecond
	maxSyscallPollCount = 1000
	syscallReadCount    = 4 // Of each poll.
)

// syscallFieldCount counts the number of a system call and its arguments.
const syscallFieldCount = 7

// CanReadSyscalls reports whether Yama lets the mount read /proc/PID/syscall of its callers.
var CanReadSyscalls = sync.OnceValue(func() bool {
	const unrestricted, disabled = 0, 3
	content, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	scope, _ := strconv.Atoi(string(bytes.TrimSpace(content)))
	return scope == unrestricted || scope < disabled && os.Geteuid() == 0
})

// findOpenFlagsArgument returns the index of the flags argument of open or openat, or else false.
func findOpenFlagsArgument(syscallNumber int) (index int, found bool) {
	const open = 2 // Newer architectures lack this call.
	if runtime.GOARCH == "amd64" && syscallNumber == open {
		return 1, true
	}
	return 2, syscallNumber == unix.SYS_OPENAT
}

// MayBeCreatingFile reports whether thread may be in an open with O_CREAT. It
// reports true if the mount may not inspect the thread.
func MayBeCreatingFile(thread uint32) bool {
	if flags, isInOpenCall := ReadOpenFlags(thread); isInOpenCall {
		return flags&unix.O_CREAT != 0
	}
	return getSyscallNumber(readSyscall(thread)) != unix.SYS_TRUNCATE
}

// getSyscallNumber takes the result of readSyscall. It returns -1 if the thread is in
// no system call, or the mount may not inspect it.
func getSyscallNumber(fields []string) int {
	if len(fields) < syscallFieldCount {
		return -1
	}
	syscallNumber, _ := strconv.Atoi(fields[0])
	return syscallNumber
}

// ReadOpenFlags returns false unless thread is known to be in open or openat.
func ReadOpenFlags(thread uint32) (flags uint64, isInOpenCall bool) {
	return decodeOpenFlags(readSyscall(thread))
}

func decodeOpenFlags(fields []string) (flags uint64, isInOpenCall bool) {
	index, found := findOpenFlagsArgument(getSyscallNumber(fields))
	if found {
		flags, _ = strconv.ParseUint(fields[1+index], 0, 64)
	}
	return flags, found
}

// Syscall is the system call in which a thread sleeps.
type Syscall struct {
	Number    int // -1 if the thread is in none, or the mount may not inspect it.
	Arguments [syscallFieldCount - 1]uint64
}

// WaitForSyscall waits until thread sleeps. One that is exiting shows the call that its signal interrupted.
func WaitForSyscall(thread uint32) Syscall { return decodeSyscall(readSyscall(thread)) }

// ReadSyscall is WaitForSyscall that gives no call for a running thread.
func ReadSyscall(thread uint32) Syscall {
	return decodeSyscall(RunProbe(func() []string { return pollSyscall(thread) }))
}

func decodeSyscall(fields []string) Syscall {
	call := Syscall{Number: getSyscallNumber(fields)}
	if call.Number >= 0 {
		for index := range call.Arguments {
			call.Arguments[index], _ = strconv.ParseUint(fields[1+index], 0, 64)
		}
	}
	return call
}

// readSyscall returns the fields of /proc/thread/syscall: the call's number, then its arguments.
func readSyscall(thread uint32) []string {
	return RunProbe(func() []string {
		for range maxSyscallPollCount {
			if fields := pollSyscall(thread); fields != nil {
				return fields
			}
			time.Sleep(syscallPollInterval)
		}
		return nil
	})
}

// pollSyscall returns nil if thread is running, and no fields if it has gone or is hidden. It may block.
func pollSyscall(thread uint32) []string {
	for range syscallReadCount {
		if content := readRegisters(thread); !strings.HasPrefix(content, "running") {
			return append([]string{}, strings.Fields(content)...)
		}
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // Its request may have made this thread preempt it.
	}
	return nil
}

// IsCreatingName reports whether thread is in a call of mkdir, mknod, symlink or
// link that creates name. It reports false if the mount may not inspect the thread,
// or if the call may be looking up another component with that name.
func IsCreatingName(thread uint32, name string) bool {
	call := WaitForCall(thread)
	if call.Operation != NameCreate && call.Operation != NameLink {
		return false
	}
	otherComponents, newName := path.Split(strings.TrimRight(call.GetLastPath(), "/"))
	if call.Operation == NameLink {
		otherComponents += call.Paths[0] // The path of the existing file.
	}
	return newName == name && !slices.Contains(strings.Split(otherComponents, "/"), name)
}

// readPathArgument takes the result of readSyscall. It returns "" if the mount may not read the thread's memory. It may block.
func readPathArgument(thread uint32, fields []string, index int) string {
	address, _ := strconv.ParseInt(fields[1+index], 0, 64)
	const commonLength = 256 // One system call reads such a path, where the file takes three.
	buffer := make([]byte, commonLength)
	length, _ := unix.ProcessVMReadv(int(thread), []unix.Iovec{{Base: &buffer[0], Len: commonLength}},
		[]unix.RemoteIovec{{Base: uintptr(address), Len: commonLength}}, 0)
	if !slices.Contains(buffer[:max(length, 0)], 0) {
		buffer = make([]byte, unix.PathMax)
		// The read is short if the path ends just before an unmapped page.
		withEntry(thread, "mem", func(descriptor int) { _, _ = unix.Pread(descriptor, buffer, address) })
	}
	return unix.ByteSliceToString(buffer)
}

// IsSettingOFDLock reports whether thread is known to wait in an fcntl that takes or releases an OFD lock.
func IsSettingOFDLock(thread uint32) bool {
	fields := readSyscall(thread)
	if getSyscallNumber(fields) != unix.SYS_FCNTL {
		return false
	}
	command, _ := strconv.ParseUint(fields[2], 0, 64)
	return uint32(command) == unix.F_OFD_SETLK || uint32(command) == unix.F_OFD_SETLKW
}

// MayBeWriting reports false if thread has gone, or is known to wait in one of the calls that save a file.
func MayBeWriting(thread uint32) bool {
	return !runWithTimeout(callTimeout, func() bool {
		number := getSyscallNumber(pollSyscall(thread))
		_, takesPath := signaturesByNumber[number]
		return takesPath || errors.Is(unix.Kill(int(thread), 0), unix.ESRCH) ||
			slices.Contains([]int{unix.SYS_CLOSE, unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_FLOCK, unix.SYS_FCNTL, unix.SYS_EXIT_GROUP}, number)
	})
}
