// Package machine describes the resources that this process may use.
package machine

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadMemorySize returns the lowest of the machine's memory and the limits of this process's control groups.
func ReadMemorySize() int64 {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid pointer.
	limit := int64(system.Totalram) * int64(system.Unit)
	process, _ := procfs.Self()
	groups, _ := process.Cgroups() // Without control groups there is no other limit.
	for _, group := range groups {
		for path := filepath.Join("/sys/fs/cgroup", group.Path); path != "/"; path = filepath.Dir(path) {
			text, _ := os.ReadFile(filepath.Join(path, "memory.max"))
			if groupLimit, err := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64); err == nil {
				limit = min(limit, groupLimit)
			}
		}
	}
	return limit
}
