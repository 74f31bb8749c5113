package proc

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A path walk reads /proc/THREAD/syscall for most of its requests. Opening the file costs
// several times as much as reading it, and a goroutine for the timeout as much again.

// maxRegistersLength exceeds the length of nine 64-bit numbers.
const maxRegistersLength = 256

// registerFile is the open syscall entry of a thread. It fails once that thread has gone, even if its ID is reused.
type registerFile struct {
	mutex      sync.Mutex
	thread     uint32 // Zero if no file is open.
	descriptor int
}

// registerFiles is indexed by thread.
var registerFiles [128]registerFile

// readRegisters returns the content of /proc/thread/syscall. It may block.
func readRegisters(thread uint32) string {
	file := &registerFiles[int(thread)%len(registerFiles)]
	if thread == 0 || !file.mutex.TryLock() {
		return readFile(thread, "syscall")
	}
	defer file.mutex.Unlock()
	if content := file.readContent(thread); content != "" {
		return content
	}
	descriptor, err := unix.Open(GetPath(thread, "syscall"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	if file.thread != 0 {
		_ = unix.Close(file.descriptor)
	}
	file.thread, file.descriptor = thread, descriptor
	return file.readContent(thread)
}

func (f *registerFile) readContent(thread uint32) string {
	if f.thread != thread {
		return ""
	}
	var buffer [maxRegistersLength]byte
	length, _ := unix.Pread(f.descriptor, buffer[:], 0)
	return string(buffer[:max(length, 0)])
}

// walksPathsUnderExecveLock is true before Linux 5.7. Since then execve takes the lock only after it has opened the program.
var walksPathsUnderExecveLock = sync.OnceValue(func() bool { return IsKernelOlderThan(5, 7) })

// probePathWalk is runWithTimeout for a probe of a thread that waits for a request of a path walk.
func probePathWalk[Result any](timeout time.Duration, probe func() Result) Result {
	if walksPathsUnderExecveLock() {
		return runWithTimeout(timeout, probe)
	}
	return probe()
}
