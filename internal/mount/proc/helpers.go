package proc

import (
	"errors"
	"os"
	"strconv"
	"strings"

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

// IsWorker reports whether process runs the same program as its parent, which is not a shell. It may block.
func IsWorker(process uint32) bool {
	path, _ := os.Readlink(GetPath(ReadStatus(process).Parent, "exe"))
	ownPath, _ := os.Readlink(GetPath(process, "exe"))
	return path != "" && path == ownPath && !strings.HasSuffix(path, "sh")
}

// ReadWriteCallCount returns the number of write calls that process has completed on any descriptor, or zero. It may block.
func ReadWriteCallCount(process uint32) uint64 {
	count, _ := strconv.ParseUint(findField(readFile(process, "io"), "syscw"), 10, 64)
	return count
}

// HasDirtiedPages reports whether process has changed a clean page of any file since its fork. It may block.
func HasDirtiedPages(process uint32) bool {
	byteCount, _ := strconv.ParseUint(findField(readFile(process, "io"), "write_bytes"), 10, 64)
	return byteCount > 0
}
