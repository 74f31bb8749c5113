package proc

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
)

// HasLease reports whether d has a lease of F_SETLEASE.
func (d Descriptor) HasLease() bool { return strings.Contains(d.table.readInfo(d.Number), " LEASE ") }

// HasLease reports whether file has a lease of F_SETLEASE. It delays the lock requests of all processes.
func HasLease(file FileID) bool {
	name := fmt.Sprintf(" %02x:%02x:%d ", unix.Major(file.Device), unix.Minor(file.Device), file.Inode)
	for line := range strings.Lines(readFile(Self, "../locks")) {
		if strings.Contains(line, " LEASE ") && strings.Contains(line, name) {
			return true
		}
	}
	return false
}
