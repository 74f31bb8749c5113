package core

import (
	"fmt"
	"os"
	"syscall"
)

// LockPath waits for an exclusive advisory lock on an existing file or directory.
// The lock excludes other goroutines as well as other processes.
func LockPath(path string) (unlock func(), err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return func() { _ = file.Close() }, nil
}
