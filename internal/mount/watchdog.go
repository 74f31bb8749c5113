package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// A notification waits uninterruptibly for pages and locks that requests hold. If the mount is killed meanwhile, nothing
// answers those requests, and the notifying thread keeps the connection open. Only another process can then abort it.

const (
	// WatchdogCommand is the shotfs command that calls RunWatchdog.
	WatchdogCommand      = "mount-watchdog"
	watchdogPollInterval = time.Second
)

// startWatchdog starts a process whose input ends once this one has closed its descriptor table.
func (fs *fileSystem) startWatchdog() error {
	for _, descriptor := range fs.accessor.DeviceDescriptors {
		unix.CloseOnExec(descriptor.Number)
	}
	command := exec.Command("/proc/self/exe", WatchdogCommand,
		fmt.Sprint("--pid=", proc.Self), fmt.Sprint("--device=", fs.device), "--mount-point="+fs.mountPoint)
	command.Args[0], command.Dir, command.SysProcAttr = os.Args[0], "/", &syscall.SysProcAttr{Setsid: true}
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	go func() { _ = command.Wait() }() // It keeps the pipe open.
	return nil
}

// RunWatchdog returns when input ends. If input outlasts the main thread of process
// by watchdogPollInterval, it aborts the connection of the mount of device at mountPoint.
func RunWatchdog(input io.Reader, process uint32, device uint64, mountPoint string) error {
	inputEnded := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, input)
		inputEnded <- err
	}()
	for hasExited := false; ; hasExited = proc.ReadStatus(process).IsExiting {
		select {
		case err := <-inputEnded:
			return err
		case <-time.After(watchdogPollInterval):
		}
		if hasExited && proc.ReadStatus(process).ThreadCount > 1 {
			return abortConnection(device, mountPoint)
		}
	}
}

// abortConnection fails the requests of the mount at mountPoint if it is that of device. The mount stays, so the local directory remains hidden.
func abortConnection(device uint64, mountPoint string) error {
	descriptor, err := unix.Open(mountPoint, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	path := proc.GetPath(proc.Self, fmt.Sprint("fd/", descriptor))
	if root, err := proc.GetFileID(unix.AT_FDCWD, path); err != nil || root.Device != device {
		return err
	}
	switch err := unix.Unmount(path, unix.MNT_FORCE); {
	case errors.Is(err, unix.EBUSY): // The kernel aborts first, and then finds descriptor.
		return nil
	case errors.Is(err, unix.EPERM): // The owner of a mount needs no privilege for this file.
		return os.WriteFile(fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", unix.Minor(device)), []byte("1"), 0)
	default:
		return err
	}
}
