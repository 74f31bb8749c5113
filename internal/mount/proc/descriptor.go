package proc

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Resource types of kcmp(2).
const (
	compareFile   = 0
	compareMemory = 1
)

// FileID is the st_dev and st_ino of a file.
type FileID struct{ Device, Inode uint64 }

// GetFileID identifies the file at path without a request to its file system.
func GetFileID(directory int, path string) (FileID, error) {
	var status unix.Statx_t
	err := unix.Statx(directory, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
	return FileID{Device: unix.Mkdev(status.Dev_major, status.Dev_minor), Inode: status.Ino}, err
}

// Target selects the descriptors of a file.
type Target struct {
	FileID
	NodeID uint64 // One of the FUSE nodes that share FileID, or zero for any.
}

// Descriptor is a descriptor that had a Target open for writing.
type Descriptor struct {
	Number        int
	IsReadable    bool
	IsCloseOnExec bool
	table         *table
	target        Target
}

// table reads the descriptors of one thread.
type table struct {
	thread uint32
	// devicesByMountID is set if the thread is in execve, where only fdinfo is certain not to block.
	devicesByMountID map[string]uint64
	hasBlocked       bool
}

func newTable(owner Status) *table {
	t := &table{thread: owner.Thread}
	if owner.IsInExecve {
		t.devicesByMountID = map[string]uint64{}
		for line := range strings.Lines(readFile(owner.Thread, "mountinfo")) {
			var mountID string
			var major, minor uint32
			_, _ = fmt.Sscanf(line, "%s %d %d:%d", &mountID, new(int), &major, &minor)
			t.devicesByMountID[mountID] = unix.Mkdev(major, minor)
		}
	}
	return t
}

func (t *table) isInExecve() bool { return t.devicesByMountID != nil }

func (t *table) getPath(number int) string { return GetPath(t.thread, "fd/"+strconv.Itoa(number)) }

// listFiles returns the open descriptors, in ascending order, and the file of each.
func (t *table) listFiles() (numbers []int, files []FileID) {
	withEntry(t.thread, "fd", func(directory int) {
		for _, name := range listDirectory(directory) {
			number := int(parseNumber(name))
			numbers, files = append(numbers, number), append(files, t.identifyFileAt(number, directory, name))
		}
	})
	return numbers, files
}

func (t *table) readInfo(number int) string {
	return readFile(t.thread, "fdinfo/"+strconv.Itoa(number))
}

// identifyFile returns the zero value if descriptor number is closed.
func (t *table) identifyFile(number int) FileID {
	return t.identifyFileAt(number, unix.AT_FDCWD, t.getPath(number))
}

func (t *table) identifyFileAt(number, directory int, path string) FileID {
	if t.isInExecve() {
		info := t.readInfo(number)
		inode, err := strconv.ParseUint(findField(info, "ino"), 10, 64)
		if err == nil || info == "" { // The field exists since Linux 5.14.
			return FileID{Device: t.devicesByMountID[findField(info, "mnt_id")], Inode: inode}
		}
	}
	file, _ := GetFileID(directory, path)
	return file
}

// runCheck returns the result of a check of t that needs the lock of execve, or the zero value if the kernel makes it wait.
func runCheck[Result any](t *table, check func() Result) (zero Result) {
	if !t.isInExecve() {
		return check()
	}
	if t.hasBlocked {
		return zero
	}
	if result := runWithTimeout(execveTimeout, func() *Result { return new(check()) }); result != nil {
		return *result
	}
	t.hasBlocked = true
	return zero
}

// hasNodeID reads the file handle of descriptor number, which on FUSE starts with the node ID.
func (t *table) hasNodeID(number int, nodeID uint64) bool {
	return runCheck(t, func() bool {
		handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, t.getPath(number), unix.AT_SYMLINK_FOLLOW)
		var halves [2]uint32
		if err == nil {
			_, _ = binary.Decode(handle.Bytes(), binary.NativeEndian, &halves)
		}
		return uint64(halves[0])<<32|uint64(halves[1]) == nodeID
	})
}

// matchDescriptor returns true if descriptor number has target open for writing.
func (t *table) matchDescriptor(number int, target Target) (Descriptor, bool) {
	if t.identifyFile(number) != target.FileID {
		return Descriptor{}, false
	}
	flags, _ := strconv.ParseUint(findField(t.readInfo(number), "flags"), 8, 64)
	descriptor := Descriptor{
		Number: number, IsReadable: flags&unix.O_ACCMODE == unix.O_RDWR, IsCloseOnExec: flags&unix.O_CLOEXEC != 0, table: t, target: target,
	}
	return descriptor, flags&unix.O_ACCMODE != unix.O_RDONLY && (target.NodeID == 0 || t.hasNodeID(number, target.NodeID))
}

// IsOutput reports whether d is a standard output or a standard error.
func (d Descriptor) IsOutput() bool { return d.Number == unix.Stdout || d.Number == unix.Stderr }

func (d Descriptor) hasChanged() bool {
	current, matches := d.table.matchDescriptor(d.Number, d.target)
	return !matches || current != d
}

// compareDescription orders the open file descriptions of two descriptors. It returns zero unless kcmp shows different ones.
func (d Descriptor) compareDescription(other Descriptor) int {
	blockingTable := d.table
	if other.table.isInExecve() {
		blockingTable = other.table
	}
	return runCheck(blockingTable, func() int {
		const less = 1
		order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(d.table.thread), uintptr(other.table.thread),
			compareFile, uintptr(d.Number), uintptr(other.Number), 0)
		switch {
		case errno != 0 || order == 0:
			return 0
		case order == less:
			return -1
		default:
			return 1
		}
	})
}

// HaveDescriptions reports whether descriptors provably refer to at least count open file descriptions. It may block.
func HaveDescriptions(descriptors []Descriptor, count int) bool {
	if len(descriptors) < count {
		return false
	}
	var distinct, first, last []Descriptor
	for _, descriptor := range descriptors {
		if descriptor.table.isInExecve() { // If it cannot be compared, no later one counts.
			last = append(last, descriptor)
		} else {
			first = append(first, descriptor)
		}
	}
	for _, descriptor := range append(first, last...) {
		if index, mayBeShared := slices.BinarySearchFunc(distinct, descriptor, Descriptor.compareDescription); !mayBeShared {
			distinct = slices.Insert(distinct, index, descriptor)
		}
		if len(distinct) == count {
			// A number that was reused for another file before kcmp ran has also compared as different.
			distinct = slices.DeleteFunc(distinct, Descriptor.hasChanged)
		}
		if len(distinct) == count {
			return isStrictlyAscending(distinct)
		}
	}
	return false
}

// isStrictlyAscending repeats the comparison of neighbors, because one that failed may have misled a binary search.
func isStrictlyAscending(descriptors []Descriptor) bool {
	for index := 1; index < len(descriptors); index++ {
		if descriptors[index-1].compareDescription(descriptors[index]) >= 0 {
			return false
		}
	}
	return true
}

// IsStartingProgram reports whether the thread is in execve, or is a child of vfork and so
// is about to call it. Such a thread never uses its close-on-exec descriptors. It may block.
func (s Status) IsStartingProgram() bool {
	if s.IsInExecve || ReadStatus(s.Parent).IsInExecve {
		return s.IsInExecve
	}
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(s.Thread), uintptr(s.Parent), compareMemory, 0, 0, 0)
	return errno == 0 && order == 0 || ReadStatus(s.Thread).IsInExecve || isExecveCall(pollSyscall(s.Thread))
}

// IsClosingToStartProgram is IsStartingProgram for a thread that waits for a FLUSH. On recent kernels
// execve sends those before it gives up the old program, so that only the system call shows it.
func (s Status) IsClosingToStartProgram() bool {
	if s.IsInExecve || s.IsExiting {
		return s.IsInExecve
	}
	return isExecveCall(readSyscall(s.Thread)) || RunProbe(s.IsStartingProgram)
}

// isExecveCall takes the result of readSyscall.
func isExecveCall(fields []string) bool {
	return slices.Contains([]int{unix.SYS_EXECVE, unix.SYS_EXECVEAT}, getSyscallNumber(fields))
}
