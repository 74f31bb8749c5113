package proc

import (
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// CallKind says what a system call does with the attributes of the directories on its path.
type CallKind int

// Values of CallKind.
const (
	CallUnknown CallKind = iota
	CallStat             // It may return them.
	CallWalk             // It only checks permissions, and sends another request if they allow it.
)

const (
	// callKindTimeout is short, because CallUnknown costs only a barrier.
	callKindTimeout = 5 * time.Millisecond
	// callKindReadCount lets a thread that has just sent its request reach its sleep.
	callKindReadCount = 3
)

var statCalls, walkCalls = listCalls()

func listCalls() (statCalls, walkCalls []int) {
	statCalls = []int{unix.SYS_NEWFSTATAT, unix.SYS_STATX}
	walkCalls = []int{unix.SYS_OPENAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, unix.SYS_LINKAT, unix.SYS_SYMLINKAT}
	if runtime.GOARCH == "amd64" { // Newer architectures lack these calls.
		const open, stat, lstat, rename, mkdir, creat, unlink, symlink = 2, 4, 6, 82, 83, 85, 87, 88
		return append(statCalls, stat, lstat), append(walkCalls, open, rename, mkdir, creat, legacyLink, unlink, symlink)
	}
	return statCalls, walkCalls
}

// ReadCallKind classifies the system call in which thread waits.
func ReadCallKind(thread uint32) CallKind {
	return runWithTimeout(callKindTimeout, func() CallKind {
		content := readFile(thread, "syscall")
		for count := 0; count < callKindReadCount && strings.HasPrefix(content, "running"); count++ {
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // Its request may have made this thread preempt it.
			content = readFile(thread, "syscall")
		}
		switch number := getSyscallNumber(strings.Fields(content)); {
		case slices.Contains(statCalls, number):
			return CallStat
		case slices.Contains(walkCalls, number):
			return CallWalk
		}
		return CallUnknown
	})
}
