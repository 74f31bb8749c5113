package main

import (
	"os"

	"golang.org/x/sys/unix"
)

const (
	memoryDirectory = "/dev/shm"
	// minMemoryBytes is several times what the clusters of a full run store at once.
	minMemoryBytes = 48 << 30
)

// diskPackages have cluster tests that stay on disk, like the tests of single packages, so that faults meet real syncs and direct I/O.
var diskPackages = []string{"test/faults", "test/promises"}

// diskTemporaryDirectory is the temporary directory before selectTemporaryDirectory.
var diskTemporaryDirectory = os.TempDir()

// selectTemporaryDirectory keeps clusters in memory if there is enough, unless TMPDIR is set. On one
// disk, the writes of each delay the syncs of all others, by long enough to cause elections.
func selectTemporaryDirectory() error {
	var stat unix.Statfs_t
	if os.Getenv("TMPDIR") != "" || unix.Statfs(memoryDirectory, &stat) != nil || stat.Flags&unix.ST_NOEXEC != 0 || stat.Bavail*uint64(stat.Bsize) < minMemoryBytes {
		return nil
	}
	return os.Setenv("TMPDIR", memoryDirectory)
}
