package proc

import (
	"maps"
	"runtime"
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
	// callTimeout is short, because an unknown call costs only barriers.
	callTimeout = 5 * time.Millisecond
	// callReadCount lets a thread that has just sent its request reach its sleep.
	callReadCount = 3
)

// Call is a system call that takes paths. Two are equal if their registers and paths are. It is zero if unknown.
type Call struct {
	Kind      CallKind
	IsRename  bool
	Paths     [2]string // In the order in which the kernel walks them. Only rename and link have a second.
	registers string
}

// callSignature describes the calls with one number.
type callSignature struct {
	kind        CallKind
	pathIndexes []int
	isRename    bool
}

var signaturesByNumber = listSignatures()

func listSignatures() map[int]callSignature {
	stat, walk, other := callSignature{CallStat, []int{0}, false}, callSignature{CallWalk, []int{0}, false}, callSignature{CallUnknown, []int{0}, false}
	statAt, walkAt, otherAt := callSignature{CallStat, []int{1}, false}, callSignature{CallWalk, []int{1}, false}, callSignature{CallUnknown, []int{1}, false}
	signatures := map[int]callSignature{
		unix.SYS_NEWFSTATAT: statAt, unix.SYS_STATX: statAt,
		unix.SYS_OPENAT: walkAt, unix.SYS_MKDIRAT: walkAt, unix.SYS_UNLINKAT: walkAt, unix.SYS_SYMLINKAT: {CallWalk, []int{2}, false},
		unix.SYS_RENAMEAT: {CallWalk, []int{1, 3}, true}, unix.SYS_RENAMEAT2: {CallWalk, []int{1, 3}, true}, unix.SYS_LINKAT: {CallWalk, []int{1, 3}, false},
		unix.SYS_FACCESSAT: otherAt, unix.SYS_FACCESSAT2: otherAt, unix.SYS_READLINKAT: otherAt,
		unix.SYS_FCHMODAT: otherAt, unix.SYS_FCHOWNAT: otherAt, unix.SYS_UTIMENSAT: otherAt,
		unix.SYS_GETXATTR: other, unix.SYS_LGETXATTR: other, unix.SYS_LISTXATTR: other, unix.SYS_LLISTXATTR: other,
		unix.SYS_SETXATTR: other, unix.SYS_CHDIR: other,
	}
	if runtime.GOARCH == "amd64" { // Newer architectures lack these calls.
		const open, legacyStat, lstat, access, rename, mkdir, rmdir, creat, unlink, symlink, readlink, chmod = 2, 4, 6, 21, 82, 83, 84, 85, 87, 88, 89, 90
		maps.Copy(signatures, map[int]callSignature{
			legacyStat: stat, lstat: stat, open: walk, mkdir: walk, creat: walk, unlink: walk, symlink: walkAt,
			rename: {CallWalk, []int{0, 1}, true}, legacyLink: {CallWalk, []int{0, 1}, false}, access: other, rmdir: other, readlink: other, chmod: other,
		})
	}
	return signatures
}

// ReadCallKind is ReadCall(thread).Kind, at a lower cost.
func ReadCallKind(thread uint32) CallKind { return readCall(thread, false).Kind }

// ReadCall returns the system call in which thread waits for a request of a path walk.
func ReadCall(thread uint32) Call { return readCall(thread, true) }

func readCall(thread uint32, withPaths bool) Call {
	return runWithTimeout(callTimeout, func() Call {
		registers := readFile(thread, "syscall")
		for count := 0; count < callReadCount && strings.HasPrefix(registers, "running"); count++ {
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // Its request may have made this thread preempt it.
			registers = readFile(thread, "syscall")
		}
		fields := strings.Fields(registers)
		signature, isKnown := signaturesByNumber[getSyscallNumber(fields)]
		if !isKnown {
			return Call{}
		}
		call := Call{Kind: signature.kind, IsRename: signature.isRename, registers: registers}
		for position, index := range signature.pathIndexes {
			if withPaths {
				call.Paths[position] = readPathUnguarded(thread, fields, index)
			}
		}
		return call
	})
}
