// Package proc inspects the callers of a FUSE file system through /proc.
//
// A thread that has gone, that the kernel hides, or that is outside this PID namespace and so has
// ID 0, gives zero values. The package avoids os.Open, which spends six more system calls on a file.
//
// execve holds a lock while it waits for requests, such as the FLUSH of a close-on-exec descriptor.
// Depending on the kernel, kcmp and the entries stat, syscall, mem, root and fd/N of that process
// wait for the same lock, so a handler that reads them can deadlock. The entries status, fdinfo,
// mountinfo and children never wait. The others are read only under RunProbe: by the exported function
// itself or, where its comment says "may block", by the caller.
package proc

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	probeTimeout     = 2 * time.Second
	slowProbeTimeout = 20 * time.Second
	// execveTimeout bounds one call that is expected to block, so that the rest of its probe still counts.
	execveTimeout  = 250 * time.Millisecond
	readBufferSize = 2048
)

// Self is the ID of this process.
var Self = uint32(os.Getpid())

// RunProbe returns the result of probe, or the zero value after probeTimeout. A probe
// that has timed out continues until the request that it waits for is answered.
func RunProbe[Result any](probe func() Result) Result { return runWithTimeout(probeTimeout, probe) }

// RunProbeFor is RunProbe for a request of caller whose outcome depends on the result. Only a caller
// in execve can be part of a deadlock, so for any other it waits until slowProbeTimeout.
func RunProbeFor[Result any](caller Status, probe func() Result) Result {
	if caller.IsInExecve {
		return RunProbe(probe)
	}
	return runWithTimeout(slowProbeTimeout, probe)
}

func runWithTimeout[Result any](timeout time.Duration, probe func() Result) (result Result) {
	results := make(chan Result, 1)
	go func() { results <- probe() }()
	select {
	case result = <-results:
	case <-time.After(timeout):
	}
	return result
}

// GetPath returns /proc/thread/name.
func GetPath(thread uint32, name string) string {
	return "/proc/" + strconv.FormatUint(uint64(thread), 10) + "/" + name
}

// withEntry calls use with a descriptor of /proc/thread/name, if that can be opened.
func withEntry(thread uint32, name string, use func(descriptor int)) {
	if descriptor, err := unix.Open(GetPath(thread, name), unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		use(descriptor)
		_ = unix.Close(descriptor)
	}
}

// readFile returns the content of /proc/thread/name.
func readFile(thread uint32, name string) string {
	var content []byte
	withEntry(thread, name, func(descriptor int) {
		for length := 1; length > 0; {
			content = slices.Grow(content, readBufferSize)
			length, _ = unix.Read(descriptor, content[len(content):cap(content)])
			content = content[:len(content)+max(length, 0)]
		}
	})
	return string(content)
}

// listDirectory returns the names in the open directory.
func listDirectory(directory int) []string {
	var buffer [readBufferSize]byte
	var names []string
	for length, _ := unix.Getdents(directory, buffer[:]); length > 0; length, _ = unix.Getdents(directory, buffer[:]) {
		_, _, names = unix.ParseDirent(buffer[:length], -1, names)
	}
	return names
}

// CheckNamespace fails unless /proc numbers the processes as FUSE requests do.
func CheckNamespace() error {
	if target, _ := os.Readlink("/proc/self"); target != fmt.Sprint(Self) {
		return fmt.Errorf("/proc/self is %q, expected %d: mount the /proc of this PID namespace", target, Self)
	}
	return nil
}

// CheckInspectable fails if the kernel hides the descriptors or the exit code of thread, which is in a
// write open. That cannot block: execve takes its lock only once the other threads have ended.
func CheckInspectable(thread uint32) error {
	err := unix.Faccessat2(unix.AT_FDCWD, GetPath(thread, "fd"), unix.R_OK, unix.AT_EACCESS)
	if !errors.Is(err, unix.EACCES) {
		err = checkPtraceAccess(thread)
	}
	if err != nil {
		return fmt.Errorf("cannot inspect %s (%w)", GetPath(thread, "fd"), err)
	}
	return nil
}

// checkPtraceAccess returns EACCES if this process may not trace thread. It may block.
func checkPtraceAccess(thread uint32) error {
	var target [1]byte
	_, err := unix.Readlink(GetPath(thread, "root"), target[:])
	return err
}
