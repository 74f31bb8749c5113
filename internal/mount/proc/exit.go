package proc

import (
	"time"

	"golang.org/x/sys/unix"
)

// ExitWatch tells how a process ended, also after it has been reaped. That needs Linux 6.15.
type ExitWatch struct {
	process    uint32
	descriptor int
}

// WatchIndirectOpener returns nil if thread, of process, is known to be in open or openat. Any
// other opener, such as io_uring, may keep its file outside the descriptor table, and then sends no FLUSH.
func WatchIndirectOpener(process, thread uint32) *ExitWatch {
	if _, isInOpenCall := decodeOpenFlags(probePathWalk(callTimeout, func() []string { return pollSyscall(thread) })); isInOpenCall {
		return nil
	}
	return WatchExit(process)
}

// WatchExit returns nil if process has gone.
func WatchExit(process uint32) *ExitWatch {
	descriptor, err := unix.PidfdOpen(int(process), 0)
	if err != nil {
		return nil
	}
	return &ExitWatch{process: process, descriptor: descriptor}
}

// WasKilled reports whether a signal is known to have ended the process. w may be nil.
func (w *ExitWatch) WasKilled() bool {
	if w == nil {
		return false
	}
	for range maxSyscallPollCount {
		isKilled, info := ReadStatus(w.process).IsKilled(), unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
		switch err := unix.IoctlPidfdInfo(w.descriptor, &info); {
		case err == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0:
			return unix.WaitStatus(info.Exit_code).Signaled()
		case isKilled || err != nil || ReadStatus(w.process).Process != 0:
			return isKilled
		}
		time.Sleep(syscallPollInterval) // The process is being reaped.
	}
	return false
}

// Close frees w, which may be nil.
func (w *ExitWatch) Close() {
	if w != nil {
		_ = unix.Close(w.descriptor)
	}
}
