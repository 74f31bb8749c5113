package proc

import (
	"errors"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxListedThreadCount is the number of threads up to which ListDescendants, which reads a file for each, is cheap.
	maxListedThreadCount = 64
	// maxForkMarkAge is too short for the kernel to assign every process ID.
	maxForkMarkAge = time.Second
)

// openLastID avoids /proc/loadavg, which containers may emulate.
var openLastID = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/sys/kernel/ns_last_pid") })

// ForkMark is a position in the sequence of process and thread IDs.
type ForkMark struct {
	lastID uint32 // Zero if unknown.
	time   time.Time
}

// ReadForkMark returns the current position.
func ReadForkMark() ForkMark {
	var buffer [128]byte
	file, _ := openLastID()
	length, _ := file.ReadAt(buffer[:], 0)
	return ForkMark{lastID: parseNumber(strings.TrimSpace(string(buffer[:length]))), time: time.Now()}
}

// Precedes reports whether process started after m, or m is unknown.
func (m ForkMark) Precedes(process uint32) bool {
	return m.lastID == 0 || process-m.lastID-1 < ReadForkMark().lastID-m.lastID // IDs wrap around.
}

// MayHaveForkedSince reports false if the process has many threads, and no process that started after mark exists.
func (s Status) MayHaveForkedSince(mark ForkMark) bool {
	if s.ThreadCount <= maxListedThreadCount || mark.lastID == 0 || time.Since(mark.time) > maxForkMarkAge {
		return true
	}
	lastID := ReadForkMark().lastID
	if lastID < mark.lastID || lastID-mark.lastID > s.ThreadCount {
		return true
	}
	for id := int(mark.lastID) + 1; id <= int(lastID); id++ {
		if !errors.Is(unix.Tgkill(id, id, 0), unix.ESRCH) { // Signal 0 sends nothing.
			return true
		}
	}
	return false
}
