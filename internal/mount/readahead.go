package mount

import (
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"
)

// raiseKernelReadAhead lets the kernel keep two requests of maxRequestSize ahead of a sequential
// reader. With its default of 128 KiB, the reader waits for the mount after every few reads.
func raiseKernelReadAhead(device uint64) {
	if err := writeDeviceSetting(device, "read_ahead_kb", maxRequestSize>>10); err != nil {
		slog.Info("the kernel's default read-ahead remains, which slows sequential reads", "error", err)
	}
}

// writeDeviceSetting needs root.
func writeDeviceSetting(device uint64, name string, value int) error {
	return os.WriteFile(fmt.Sprintf("/sys/class/bdi/%d:%d/%s", unix.Major(device), unix.Minor(device), name), fmt.Append(nil, value), 0)
}
