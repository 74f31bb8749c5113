package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
)

// These functions read /proc. A thread that has gone, or that is outside the
// mount's PID namespace and so has ID 0, gives zero values. They avoid package os,
// which spends six more system calls on each file.

// Field numbers of /proc/PID/stat, from proc_pid_stat(5).
const (
	statFieldState    = 3
	statFieldFlags    = 9
	statFieldExitCode = 52
)

// PF_EXITING and PF_SIGNALED of <linux/sched.h>.
const (
	flagExiting  = 0x4
	flagSignaled = 0x400
)

const procBufferSize = 2048

var ownProcessID = uint32(os.Getpid())

func getProcPath(thread uint32, name string) string {
	return "/proc/" + strconv.FormatUint(uint64(thread), 10) + "/" + name
}

// readProcFile returns up to procBufferSize bytes of /proc/thread/name.
func readProcFile(thread uint32, name string) []byte {
	return readProcFileAt(thread, name, 0, procBufferSize)
}

// readProcFileAt returns what one read of up to maxLength bytes at offset of /proc/thread/name gives.
func readProcFileAt(thread uint32, name string, offset int64, maxLength int) []byte {
	descriptor, err := unix.Open(getProcPath(thread, name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Close(descriptor) }()
	buffer := make([]byte, maxLength)
	length, _ := unix.Pread(descriptor, buffer, offset)
	return buffer[:max(length, 0)]
}

// checkProcNamespace fails unless /proc numbers the processes as FUSE requests do.
func checkProcNamespace() error {
	if target, _ := os.Readlink("/proc/self"); target != fmt.Sprint(ownProcessID) {
		return core.Errorf(core.KindUnsupported, "/proc/self is %q, expected %d: mount the /proc of this PID namespace", target, ownProcessID)
	}
	return nil
}

// checkInspectable fails if the mount could not recognize the last close of thread, or that it was killed.
func checkInspectable(thread uint32) error {
	err := unix.Faccessat2(unix.AT_FDCWD, getProcPath(thread, "fd"), unix.R_OK, unix.AT_EACCESS)
	if !errors.Is(err, unix.EACCES) {
		err = checkPtraceAccess(thread)
	}
	if err != nil {
		return core.Errorf(core.KindPermission, "cannot inspect %s (%v), so the writer's partial files would be saved: "+
			"run the mount in the host's PID namespace with CAP_SYS_PTRACE, or with --allow-uninspected-writers", getProcPath(thread, "fd"), err.Error())
	}
	return nil
}

// checkPtraceAccess returns EACCES if the kernel hides the descriptors and the exit code of thread.
func checkPtraceAccess(thread uint32) error {
	var target [1]byte
	_, err := unix.Readlink(getProcPath(thread, "root"), target[:])
	return err
}

// readStat returns a function that gives the numeric fields of /proc/thread/stat.
func readStat(thread uint32) func(fieldNumber int) uint32 {
	content := readProcFile(thread, "stat")
	// The second field is the command in parentheses, and may contain any byte.
	fields := bytes.Fields(content[bytes.LastIndexByte(content, ')')+1:])
	return func(fieldNumber int) uint32 {
		if fieldNumber-statFieldState >= len(fields) {
			return 0
		}
		value, _ := strconv.ParseUint(string(fields[fieldNumber-statFieldState]), 10, 32)
		return uint32(value)
	}
}

// isKilled reports whether thread is exiting because of a signal.
func isKilled(thread uint32) bool {
	// Reading stat blocks while the thread is inside execve, where it waits for
	// the FLUSH of its close-on-exec descriptors. Reading status does not, and
	// shows that an exiting thread has given up its descriptor table.
	if readStatusNumber(thread, "FDSize") != 0 {
		return false
	}
	getField := readStat(thread)
	switch flags := getField(statFieldFlags); {
	case flags&flagExiting == 0:
		return false
	case errors.Is(checkPtraceAccess(thread), unix.EACCES):
		// The exit code reads as zero. A normal exit sets PF_SIGNALED on all threads but
		// its caller, so this takes one by a thread other than the first for a kill.
		return flags&readStat(getProcessID(thread))(statFieldFlags)&flagSignaled != 0
	default:
		return syscall.WaitStatus(getField(statFieldExitCode)).Signaled()
	}
}

// readStatusText returns one of the first fields of /proc/thread/status.
func readStatusText(thread uint32, fieldName string) string {
	_, rest, _ := bytes.Cut(readProcFile(thread, "status"), []byte("\n"+fieldName+":\t"))
	text, _, _ := bytes.Cut(rest, []byte("\n"))
	return string(text)
}

func readStatusNumber(thread uint32, fieldName string) uint32 {
	value, _ := strconv.ParseUint(readStatusText(thread, fieldName), 10, 32)
	return uint32(value)
}

// isThreadOf may report false for a process of another user. Signal 0 sends nothing.
func isThreadOf(process, thread uint32) bool { return unix.Tgkill(int(process), int(thread), 0) == nil }

// lastProcessID is the latest result of getProcessID.
var lastProcessID atomic.Uint32

// getProcessID runs under the kernel's directory lock in CREATE, so it avoids /proc if it can.
func getProcessID(thread uint32) uint32 {
	process := lastProcessID.Load()
	if !isThreadOf(process, thread) {
		process = readStatusNumber(thread, "Tgid")
		lastProcessID.Store(process)
	}
	return process
}

func getParentProcessID(process uint32) uint32 { return readStatusNumber(process, "PPid") }

// readWrittenByteCount returns how many bytes process and the children that it has
// waited for have passed to write calls, on any descriptor.
func readWrittenByteCount(process uint32) (count int64, isKnown bool) {
	_, err := fmt.Sscanf(string(readProcFile(process, "io")), "rchar: %d\nwchar: %d", new(int64), &count)
	return count, err == nil
}

func isInUninterruptibleWait(thread uint32) bool {
	return strings.HasPrefix(readStatusText(thread, "State"), "D")
}

// fileID is the st_dev and st_ino of a file.
type fileID struct{ device, inode uint64 }

func (fs *fileSystem) getNodeFileID(n *node) fileID {
	return fileID{device: fs.device, inode: uint64(n.inode)}
}

// getFileID identifies the file at path without a request to its file system.
func getFileID(directoryDescriptor int, path string) (fileID, error) {
	var status unix.Statx_t
	err := unix.Statx(directoryDescriptor, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
	return fileID{device: unix.Mkdev(status.Dev_major, status.Dev_minor), inode: status.Ino}, err
}

// listWriteDescriptors returns the names in /proc/thread/fd that have file open for writing.
// hasAny reports whether thread shows a descriptor of any file, which proves that it is not exiting.
func listWriteDescriptors(thread uint32, file fileID) (matches []string, hasAny bool) {
	directory, err := unix.Open(getProcPath(thread, "fd"), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, false
	}
	defer func() { _ = unix.Close(directory) }()
	var buffer [procBufferSize]byte
	var names []string
	for length, _ := unix.Getdents(directory, buffer[:]); length > 0; length, _ = unix.Getdents(directory, buffer[:]) {
		_, _, names = unix.ParseDirent(buffer[:length], -1, names)
	}
	for _, name := range names {
		if id, err := getFileID(directory, name); err != nil || id != file {
			continue
		}
		// The mode of the link itself shows the descriptor's access mode.
		var link unix.Stat_t
		if unix.Fstatat(directory, name, &link, unix.AT_SYMLINK_NOFOLLOW) == nil && link.Mode&unix.S_IWUSR != 0 {
			matches = append(matches, name)
		}
	}
	return matches, len(names) > 0
}
