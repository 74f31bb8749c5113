package proc

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Field numbers of /proc/PID/stat, from proc_pid_stat(5).
const (
	statFieldState    = 3
	statFieldFlags    = 9
	statFieldExitCode = 52
)

// PF_EXITING, PF_FORKNOEXEC and PF_SIGNALED of <linux/sched.h>.
const (
	flagExiting         = 0x4
	flagForkWithoutExec = 0x40
	flagSignaled        = 0x400
)

// KillPollInterval is how often a request reads HasPendingKill of its caller. One at a healthy site finishes sooner.
const KillPollInterval = time.Second

// Status describes a thread. Process is zero if the thread is not visible.
type Status struct {
	Thread, Process, Parent uint32
	ThreadCount             uint32

	IsExiting               bool // It has given up its descriptor table.
	IsInExecve              bool // It has given up its program, and has not yet mapped the next.
	IsInUninterruptibleWait bool
	HasPendingKill          bool
	// IsInBackground means that it ignores SIGINT and SIGQUIT, as a shell script's `command &` does.
	IsInBackground      bool
	hasFatalTermination bool // SIGTERM is pending, and neither blocked nor caught.
}

// findField returns the first word of the value in the line "name: value" of content, which is not its first line.
func findField(content, name string) string {
	_, rest, _ := strings.Cut(content, "\n"+name+":")
	for word := range strings.FieldsSeq(rest) {
		return word
	}
	return ""
}

func parseNumber(text string) uint32 {
	value, _ := strconv.ParseUint(text, 10, 32)
	return uint32(value)
}

// ReadStatus reads /proc/thread/status.
func ReadStatus(thread uint32) Status { return parseStatus(thread, readFile(thread, "status")) }

// ReadProcessStatus is ReadStatus for a thread of process that has not exited, if there is one. The first may have called pthread_exit.
func ReadProcessStatus(process uint32) Status {
	status := ReadStatus(process)
	if status.IsExiting && status.ThreadCount > 1 {
		withEntry(process, "task", func(directory int) {
			for _, name := range listDirectory(directory) {
				if other := ReadStatus(parseNumber(name)); other.Process == process {
					status = other
				}
				if !status.IsExiting {
					return
				}
			}
		})
	}
	return status
}

func parseStatus(thread uint32, content string) Status {
	hasSignal := func(field string, signal unix.Signal) bool {
		signals, _ := strconv.ParseUint(findField(content, field), 16, 64)
		return signals&(1<<(signal-1)) != 0
	}
	return Status{
		Thread:                  thread,
		Process:                 parseNumber(findField(content, "Tgid")),
		Parent:                  parseNumber(findField(content, "PPid")),
		ThreadCount:             parseNumber(findField(content, "Threads")),
		IsExiting:               findField(content, "FDSize") == "0",
		IsInExecve:              findField(content, "VmExe") == "0",
		IsInUninterruptibleWait: findField(content, "State") == "D",
		HasPendingKill:          hasSignal("SigPnd", unix.SIGKILL),
		IsInBackground:          hasSignal("SigIgn", unix.SIGINT) && hasSignal("SigIgn", unix.SIGQUIT),
		hasFatalTermination:     hasSignal("ShdPnd", unix.SIGTERM) && !hasSignal("SigBlk", unix.SIGTERM) && !hasSignal("SigCgt", unix.SIGTERM),
	}
}

// ReadGroups returns the supplementary groups of thread.
func ReadGroups(thread uint32) []uint32 { return parseNumberList(readFile(thread, "status"), "Groups") }

// parseNumberList returns the numbers in the line "name: numbers" of content, which is not its first line.
func parseNumberList(content, name string) (numbers []uint32) {
	_, rest, _ := strings.Cut(content, "\n"+name+":")
	line, _, _ := strings.Cut(rest, "\n")
	for word := range strings.FieldsSeq(line) {
		numbers = append(numbers, parseNumber(word))
	}
	return numbers
}

// IsKilled reports whether the thread is exiting because of a signal.
func (s Status) IsKilled() bool {
	return s.IsExiting && RunProbe(func() bool {
		getField := readStat(s.Thread)
		switch flags := getField(statFieldFlags); {
		case flags&flagExiting == 0:
			return false
		case errors.Is(checkPtraceAccess(s.Thread), unix.EACCES):
			// The exit code reads as zero. A normal exit sets PF_SIGNALED on all threads but
			// its caller, so this takes one by a thread other than the first for a kill.
			return flags&readStat(s.Process)(statFieldFlags)&flagSignaled != 0
		default:
			return unix.WaitStatus(getField(statFieldExitCode)).Signaled()
		}
	})
}

// HasBrokenPipe reports whether the thread is exiting because of SIGPIPE, the usual end of a producer in a pipeline. It may block.
func (s Status) HasBrokenPipe() bool {
	return unix.WaitStatus(readStat(s.Thread)(statFieldExitCode)).Signal() == unix.SIGPIPE
}

// IsExitingFork reports whether the thread is exiting, and its process has started no program since its fork.
func (s Status) IsExitingFork() bool {
	return s.IsExiting && RunProbe(func() bool { return readStat(s.Process)(statFieldFlags)&flagForkWithoutExec != 0 })
}

// readStat returns a function that gives the numeric fields of /proc/thread/stat. It may block.
func readStat(thread uint32) func(fieldNumber int) uint32 {
	content := readFile(thread, "stat")
	// The second field is the command in parentheses, and may contain any byte.
	fields := strings.Fields(content[strings.LastIndexByte(content, ')')+1:])
	return func(fieldNumber int) uint32 {
		if fieldNumber-statFieldState >= len(fields) {
			return 0
		}
		return parseNumber(fields[fieldNumber-statFieldState])
	}
}

// IsThreadOf may report false for a process of another user. Signal 0 sends nothing.
func IsThreadOf(process, thread uint32) bool { return unix.Tgkill(int(process), int(thread), 0) == nil }

// lastProcessID is the latest result of GetProcessID.
var lastProcessID atomic.Uint32

// GetProcessID returns the process of thread. It runs under the kernel's directory lock
// in CREATE, so it first tries its latest result.
func GetProcessID(thread uint32) uint32 {
	process := lastProcessID.Load()
	if !IsThreadOf(process, thread) {
		process = ReadStatus(thread).Process
		lastProcessID.Store(process)
	}
	return process
}

// GetProcessIDWithGuess is GetProcessID that first tries expectedProcess, which may be zero. Processes
// that write at the same time would otherwise replace each other's latest result at every call.
func GetProcessIDWithGuess(thread, expectedProcess uint32) uint32 {
	if IsThreadOf(expectedProcess, thread) {
		return expectedProcess
	}
	return GetProcessID(thread)
}

// ListDescendants returns up to maxCount descendants of process, children first.
func ListDescendants(process uint32, maxCount int) []uint32 {
	processes := []uint32{process}
	for index := 0; index < len(processes) && len(processes) <= maxCount; index++ {
		withEntry(processes[index], "task", func(directory int) {
			for _, thread := range listDirectory(directory) {
				for child := range strings.FieldsSeq(readFile(processes[index], "task/"+thread+"/children")) {
					processes = append(processes, parseNumber(child))
				}
			}
		})
	}
	return processes[1:min(len(processes), 1+maxCount)]
}

// HasAncestor reports whether process descends from one of ancestors.
func HasAncestor(process uint32, ancestors ...uint32) bool {
	for parent := ReadStatus(process).Parent; parent != 0; parent = ReadStatus(parent).Parent {
		if slices.Contains(ancestors, parent) {
			return true
		}
	}
	return false
}
