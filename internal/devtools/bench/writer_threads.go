package bench

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// writerPool is a set of threads that each have a descriptor table of their own, as the
// renderers of a farm do. A mount inspects that table at close, so with one table for all
// writers, each close would take time in proportion to the saves in progress.
// Closing the channel ends the threads.
type writerPool chan func()

// startWriterPool must precede the load: each thread keeps copies of the descriptors that are open now.
func startWriterPool(threadCount int) writerPool {
	pool := make(writerPool)
	var starting sync.WaitGroup
	starting.Add(threadCount)
	for range threadCount {
		go func() {
			runtime.LockOSThread() // The thread ends with the goroutine, so no other uses its table.
			if isMainThread := unix.Gettid() == os.Getpid(); !isMainThread {
				_ = unix.Unshare(unix.CLONE_FILES) // A shared table is only slower.
			}
			starting.Done()
			for task := range pool {
				task()
			}
		}()
	}
	starting.Wait()
	return pool
}

// runWriter calls write on an idle thread of the pool or, if there is none, directly.
func (p writerPool) runWriter(write func()) {
	done := make(chan struct{})
	select {
	case p <- func() { defer close(done); write() }:
		<-done
	default:
		write()
	}
}

// createUnpolledFile is os.Create for writing only, without the runtime's poller, which lacks a writerPool's descriptors.
func createUnpolledFile(path string) (*os.File, error) {
	for {
		descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|unix.O_CLOEXEC, fileMode)
		if err == nil {
			return os.NewFile(uintptr(descriptor), path), nil
		}
		if !errors.Is(err, unix.EINTR) {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}
