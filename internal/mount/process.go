package mount

import (
	"bytes"
	"fmt"
	"iter"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// These functions read /proc. A thread that has gone, or that is outside the
// mount's PID namespace and so has ID 0, gives zero values.

// Field numbers of /proc/PID/stat, from proc_pid_stat(5).
const (
	statFieldState    = 3
	statFieldFlags    = 9
	statFieldExitCode = 52
)

// flagExiting is PF_EXITING of <linux/sched.h>.
const flagExiting = 0x4

func getProcPath(thread uint32, name string) string {
	return "/proc/" + strconv.FormatUint(uint64(thread), 10) + "/" + name
}

// readStat returns a function that gives the numeric fields of /proc/thread/stat.
func readStat(thread uint32) func(fieldNumber int) uint32 {
	content, _ := os.ReadFile(getProcPath(thread, "stat"))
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

// isKilled reports whether thread is exiting because of a signal. PF_SIGNALED
// would not do: a normal exit sets it on all other threads of the process.
func isKilled(thread uint32) bool {
	// Reading stat blocks while the thread is inside execve, where it waits for
	// the FLUSH of its close-on-exec descriptors. Reading status does not, and
	// shows that an exiting thread has given up its descriptor table.
	if readStatusNumber(thread, "FDSize") != 0 {
		return false
	}
	getField := readStat(thread)
	return getField(statFieldFlags)&flagExiting != 0 && syscall.WaitStatus(getField(statFieldExitCode)).Signaled()
}

// readStatusText returns a field of /proc/thread/status.
func readStatusText(thread uint32, fieldName string) string {
	content, _ := os.ReadFile(getProcPath(thread, "status"))
	_, rest, _ := bytes.Cut(content, []byte("\n"+fieldName+":\t"))
	text, _, _ := bytes.Cut(rest, []byte("\n"))
	return string(text)
}

func readStatusNumber(thread uint32, fieldName string) uint32 {
	value, _ := strconv.ParseUint(readStatusText(thread, fieldName), 10, 32)
	return uint32(value)
}

// lastProcessID is the latest result of getProcessID.
var lastProcessID atomic.Uint32

// getProcessID runs under the kernel's directory lock in CREATE, so it avoids /proc if it can:
// tgkill with signal 0 sends nothing, and succeeds only if thread belongs to the process.
func getProcessID(thread uint32) uint32 {
	process := lastProcessID.Load()
	if unix.Tgkill(int(process), int(thread), 0) != nil {
		process = readStatusNumber(thread, "Tgid")
		lastProcessID.Store(process)
	}
	return process
}

func getParentProcessID(process uint32) uint32 { return readStatusNumber(process, "PPid") }

// readWrittenByteCount returns how many bytes process and the children that it has
// waited for have passed to write calls, on any descriptor.
func readWrittenByteCount(process uint32) (count int64, isKnown bool) {
	content, _ := os.ReadFile(getProcPath(process, "io"))
	_, err := fmt.Sscanf(string(content), "rchar: %d\nwchar: %d", new(int64), &count)
	return count, err == nil
}

func isInUninterruptibleWait(thread uint32) bool {
	return strings.HasPrefix(readStatusText(thread, "State"), "D")
}

// fileID is the st_dev and st_ino of a file.
type fileID struct{ device, inode uint64 }

// getFileID identifies the file at path without a request to its file system.
func getFileID(directoryDescriptor int, path string) (fileID, error) {
	var status unix.Statx_t
	err := unix.Statx(directoryDescriptor, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
	return newFileID(&status), err
}

func newFileID(status *unix.Statx_t) fileID {
	return fileID{device: unix.Mkdev(status.Dev_major, status.Dev_minor), inode: status.Ino}
}

// listKernelSizes yields the size that the kernel has cached for each of thread's descriptors of file.
func listKernelSizes(thread uint32, file fileID) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		descriptors, _ := os.ReadDir(getProcPath(thread, "fd"))
		for _, descriptor := range descriptors {
			var status unix.Statx_t
			err := unix.Statx(unix.AT_FDCWD, getProcPath(thread, "fd/"+descriptor.Name()), unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_SIZE, &status)
			if err == nil && newFileID(&status) == file && !yield(status.Size) {
				return
			}
		}
	}
}

// hasWriteDescriptor reports whether thread has file open for writing.
func hasWriteDescriptor(thread uint32, file fileID) bool {
	directory, err := os.Open(getProcPath(thread, "fd"))
	if err != nil {
		return false
	}
	defer directory.Close()
	directoryDescriptor := int(directory.Fd())
	names, _ := directory.Readdirnames(-1)
	for _, name := range names {
		if id, err := getFileID(directoryDescriptor, name); err != nil || id != file {
			continue
		}
		// The mode of the link itself shows the descriptor's access mode.
		var link unix.Stat_t
		if unix.Fstatat(directoryDescriptor, name, &link, unix.AT_SYMLINK_NOFOLLOW) == nil && link.Mode&unix.S_IWUSR != 0 {
			return true
		}
	}
	return false
}
