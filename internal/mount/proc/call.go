package proc

import (
	"cmp"
	"errors"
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

// NameOperation says how a system call changes a name. The kernel repeats each such call once after ESTALE.
type NameOperation int

// Values of NameOperation.
const (
	NameOther  NameOperation = iota
	NameCreate               // mkdir, mknod or symlink.
	NameOpen                 // With O_CREAT.
	NameLink
	NameRemove
	NameRename
)

// callTimeout is short, because an unknown call costs only barriers.
const callTimeout = 5 * time.Millisecond

// Call is a system call that takes paths. Two are equal if their registers and strings are. It is zero if unknown.
type Call struct {
	Kind         CallKind
	Operation    NameOperation
	IsTruncating bool      // It is an open with O_TRUNC and without O_EXCL.
	Paths        [2]string // In the order in which the kernel walks them. Only rename and link have a second.

	registers, symlinkTarget string
}

// callSignature describes the calls with one number.
type callSignature struct {
	kind        CallKind
	operation   NameOperation
	pathIndexes []int
	isSymlink   bool
}

var signaturesByNumber = listSignatures()

func listSignatures() map[int]callSignature {
	read := func(kind CallKind, pathIndex int) callSignature {
		return callSignature{kind: kind, pathIndexes: []int{pathIndex}}
	}
	change := func(operation NameOperation, pathIndexes ...int) callSignature {
		return callSignature{kind: CallWalk, operation: operation, pathIndexes: pathIndexes}
	}
	stat, other, statAt, otherAt := read(CallStat, 0), read(CallUnknown, 0), read(CallStat, 1), read(CallUnknown, 1)
	signatures := map[int]callSignature{
		unix.SYS_NEWFSTATAT: statAt, unix.SYS_STATX: statAt,
		unix.SYS_OPENAT: change(NameOpen, 1), unix.SYS_MKDIRAT: change(NameCreate, 1), unix.SYS_MKNODAT: change(NameCreate, 1),
		unix.SYS_UNLINKAT: change(NameRemove, 1), unix.SYS_SYMLINKAT: {CallWalk, NameCreate, []int{2}, true},
		unix.SYS_RENAMEAT: change(NameRename, 1, 3), unix.SYS_RENAMEAT2: change(NameRename, 1, 3), unix.SYS_LINKAT: change(NameLink, 1, 3),
		unix.SYS_FACCESSAT: otherAt, unix.SYS_FACCESSAT2: otherAt, unix.SYS_READLINKAT: otherAt,
		unix.SYS_FCHMODAT: otherAt, unix.SYS_FCHOWNAT: otherAt, unix.SYS_UTIMENSAT: otherAt,
		unix.SYS_GETXATTR: other, unix.SYS_LGETXATTR: other, unix.SYS_LISTXATTR: other, unix.SYS_LLISTXATTR: other,
		unix.SYS_SETXATTR: other, unix.SYS_CHDIR: other,
	}
	if runtime.GOARCH == "amd64" { // Newer architectures lack these calls.
		const open, legacyStat, lstat, access, rename, mkdir, rmdir, creat, link, unlink, symlink, readlink, chmod, mknod = 2, 4, 6, 21, 82, 83, 84, 85, 86, 87, 88, 89, 90, 133
		maps.Copy(signatures, map[int]callSignature{
			legacyStat: stat, lstat: stat, access: other, readlink: other, chmod: other, open: change(NameOpen, 0), creat: read(CallWalk, 0),
			mkdir: change(NameCreate, 0), mknod: change(NameCreate, 0), symlink: {CallWalk, NameCreate, []int{1}, true},
			unlink: change(NameRemove, 0), rmdir: {CallUnknown, NameRemove, []int{0}, false}, rename: change(NameRename, 0, 1), link: change(NameLink, 0, 1),
		})
	}
	return signatures
}

// ReadCallKind is ReadCall(thread).Kind, at a lower cost.
func ReadCallKind(thread uint32) CallKind {
	return probePathWalk(callTimeout, func() CallKind { return signaturesByNumber[getSyscallNumber(pollSyscall(thread))].kind })
}

// MayBeOpening reports false if thread is known to wait in the path walk of a call that opens no file.
func MayBeOpening(thread uint32) bool {
	return !probePathWalk(callTimeout, func() bool {
		signature, isKnown := signaturesByNumber[getSyscallNumber(pollSyscall(thread))]
		isCreat := signature.kind == CallWalk && signature.operation == NameOther
		return isKnown && signature.operation != NameOpen && !isCreat
	})
}

// ReadCall returns the system call in which thread waits for a request of a path walk.
func ReadCall(thread uint32) Call {
	return probePathWalk(callTimeout, func() Call { return decodeCall(thread, pollSyscall(thread)) })
}

// WaitForCall is ReadCall for a caller that loses more than a barrier if the call is unknown.
func WaitForCall(thread uint32) Call {
	fields := readSyscall(thread)
	return RunProbe(func() Call { return decodeCall(thread, fields) })
}

// decodeCall takes the result of readSyscall. It may block.
func decodeCall(thread uint32, fields []string) Call {
	signature, isKnown := signaturesByNumber[getSyscallNumber(fields)]
	if !isKnown {
		return Call{}
	}
	call := Call{Kind: signature.kind, Operation: signature.operation, registers: strings.Join(fields, " ")}
	if flags, isOpen := decodeOpenFlags(fields); isOpen {
		call.IsTruncating = flags&(unix.O_TRUNC|unix.O_EXCL) == unix.O_TRUNC
		if flags&(unix.O_CREAT|unix.O_PATH) != unix.O_CREAT {
			call.Operation = NameOther
		}
	}
	for position, index := range signature.pathIndexes {
		call.Paths[position] = readPathArgument(thread, fields, index)
	}
	if signature.isSymlink {
		call.symlinkTarget = readPathArgument(thread, fields, 0)
	}
	return call
}

// GetLastPath returns the path of the name that the call creates, replaces or removes.
func (c Call) GetLastPath() string { return cmp.Or(c.Paths[1], c.Paths[0]) }

// HasEnded reports whether thread, which made the call, is known to have exited or to have other registers.
func (c Call) HasEnded(thread uint32) bool {
	fields := RunProbe(func() []string { return pollSyscall(thread) })
	if len(fields) == 0 { // The read may have failed for another reason, such as EMFILE.
		return errors.Is(unix.Kill(int(thread), 0), unix.ESRCH) || ReadStatus(thread).IsExiting
	}
	return strings.Join(fields, " ") != c.registers
}

// MayBeChangingName reports false if thread is known to be in a call of NameOther, or in none.
func MayBeChangingName(thread uint32) bool {
	return !RunProbe(func() bool {
		fields := pollSyscall(thread)
		return fields != nil && decodeCall(thread, fields).Operation == NameOther
	})
}
