package proc

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// IsKernelOlderThan also reports true if the version is unknown.
func IsKernelOlderThan(minMajor, minMinor int) bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name)
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major < minMajor || major == minMajor && minor < minMinor
}
