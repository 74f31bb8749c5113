package proc

import (
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// NameOperation is a kind of system call that changes a name, and that the kernel repeats once after ESTALE.
type NameOperation int

// Values of NameOperation.
const (
	NameOther NameOperation = iota
	NameCreate
	NameOpen
	NameLink
	NameRemove
	NameRename
)

type nameSyscall struct {
	operation   NameOperation
	pathIndexes []int
}

var nameSyscalls = listNameSyscalls()

func listNameSyscalls() map[int]nameSyscall {
	calls := map[int]nameSyscall{
		unix.SYS_MKDIRAT: {NameCreate, []int{1}}, unix.SYS_MKNODAT: {NameCreate, []int{1}}, unix.SYS_SYMLINKAT: {NameCreate, []int{0, 2}},
		unix.SYS_OPENAT: {NameOpen, []int{1}}, unix.SYS_LINKAT: {NameLink, []int{1, 3}}, unix.SYS_UNLINKAT: {NameRemove, []int{1}},
		unix.SYS_RENAMEAT: {NameRename, []int{1, 3}}, unix.SYS_RENAMEAT2: {NameRename, []int{1, 3}},
	}
	if runtime.GOARCH == "amd64" { // Newer architectures lack these calls.
		const open, rename, mkdir, rmdir, unlink, symlink, mknod = 2, 82, 83, 84, 87, 88, 133
		for number, operation := range map[int]NameOperation{open: NameOpen, mkdir: NameCreate, mknod: NameCreate, rmdir: NameRemove, unlink: NameRemove} {
			calls[number] = nameSyscall{operation, []int{0}}
		}
		for number, operation := range map[int]NameOperation{rename: NameRename, legacyLink: NameLink, symlink: NameCreate} {
			calls[number] = nameSyscall{operation, []int{0, 1}}
		}
	}
	return calls
}

// NameCall is a system call in progress.
type NameCall struct {
	Operation NameOperation
	Paths     []string // Its string arguments. The last is the name that it creates, replaces or removes.

	thread uint32
	fields []string
}

// ReadNameCall returns the call in which thread waits. Its Operation is NameOther if the mount may not inspect the thread.
func ReadNameCall(thread uint32) NameCall {
	fields := readSyscall(thread)
	syscall := nameSyscalls[getSyscallNumber(fields)]
	call := NameCall{Operation: syscall.operation, thread: thread, fields: fields}
	for _, index := range syscall.pathIndexes {
		call.Paths = append(call.Paths, readPathArgument(thread, fields, index))
	}
	return call
}

// IsCurrent reports whether the thread is known to be in a call with the same registers and strings.
func (c NameCall) IsCurrent() bool {
	current := ReadNameCall(c.thread)
	return slices.Equal(current.fields, c.fields) && slices.Equal(current.Paths, c.Paths)
}

// HasEnded reports whether the thread is known to have gone, or to have other registers. It does not wait for a running thread.
func (c NameCall) HasEnded() bool {
	fields, _ := sampleSyscall(c.thread, probeTimeout)
	if len(fields) == 0 { // The read may have failed for another reason, such as EMFILE.
		return errors.Is(unix.Kill(int(c.thread), 0), unix.ESRCH) || ReadStatus(c.thread).IsExiting
	}
	return !slices.Equal(fields, c.fields)
}

// MayBeInNameCall reports false if thread is known to be in no call that has a NameOperation.
func MayBeInNameCall(thread uint32) bool {
	fields, isKnown := sampleSyscall(thread, probeTimeout)
	return !isKnown || nameSyscalls[getSyscallNumber(fields)].operation != NameOther
}
