package proc

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// HasSucceeded reports whether the thread is provably exiting with status 0. It may block.
func (s Status) HasSucceeded() bool {
	getField := readStat(s.Thread)
	return getField(statFieldFlags)&flagExiting != 0 && getField(statFieldExitCode) == 0 && !errors.Is(checkPtraceAccess(s.Thread), unix.EACCES)
}

// IsTerminated reports whether the thread is exiting, or is about to exit, because of SIGTERM. It may block.
func (s Status) IsTerminated() bool {
	if s.IsExiting {
		return unix.WaitStatus(readStat(s.Thread)(statFieldExitCode)).Signal() == unix.SIGTERM
	}
	return s.hasFatalTermination
}

// IsHelper reports whether the process is one that its parent can be expected to terminate: a
// shell's background command, or a worker that runs the same program as its parent. It may block.
func (s Status) IsHelper() bool {
	path, _ := os.Readlink(GetPath(s.Parent, "exe"))
	parentProgram := filepath.Base(path)
	if isParentShell := strings.HasSuffix(parentProgram, "sh"); isParentShell {
		return s.IsInBackground
	}
	command := strings.TrimSpace(readFile(s.Process, "comm")) // python3 is a link to python3.N.
	return readStat(s.Process)(statFieldFlags)&flagForkWithoutExec != 0 || command != "" && strings.HasPrefix(parentProgram, command) ||
		path == "" && s.IsInBackground // The parent is exiting.
}
