package proc

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// HasSucceeded reports whether the thread is provably exiting with status 0. It may block.
func (s Status) HasSucceeded() bool {
	getField := readStat(s.Thread)
	return getField(statFieldFlags)&flagExiting != 0 && getField(statFieldExitCode) == 0 && !errors.Is(checkPtraceAccess(s.Thread), unix.EACCES)
}

// IsTerminated reports whether the thread is exiting, or is about to exit, because of SIGTERM. It may block.
func (s Status) IsTerminated() bool {
	if s.IsExiting {
		return unix.WaitStatus(readStat(s.Thread)(statFieldExitCode)).Signal() == unix.SIGTERM
	}
	return s.hasFatalTermination
}

// ReadWriteCallCount returns the number of write calls that process has completed on any descriptor, or zero. It may block.
func ReadWriteCallCount(process uint32) uint64 {
	count, _ := strconv.ParseUint(findField(readFile(process, "io"), "syscw"), 10, 64)
	return count
}

// IsWritingStandardError reports whether thread is known to wait in a write to its standard error.
func IsWritingStandardError(thread uint32) bool {
	fields := readSyscall(thread)
	number := getSyscallNumber(fields)
	return (number == unix.SYS_WRITE || number == unix.SYS_WRITEV) && fields[1] == "0x2"
}

// ReadDirtiedSize returns the size of the clean pages of any file that process has changed since its fork, or zero. It may block.
func ReadDirtiedSize(process uint32) uint64 {
	size, _ := strconv.ParseUint(findField(readFile(process, "io"), "write_bytes"), 10, 64)
	return size
}

// ReadProgramPath returns the executable of process, or "". It may block.
func ReadProgramPath(process uint32) string {
	path, _ := os.Readlink(GetPath(process, "exe"))
	return path
}

// ReadCommandName returns the name that ps shows, and a newline.
func ReadCommandName(process uint32) string { return readFile(process, "comm") }
