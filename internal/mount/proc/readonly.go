package proc

import (
	"os"
	"path"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
)

// IsOnReadOnlyMount reports whether the call is known to reach filePath, a path from the root of the file system on device, through a
// read-only mount. A request does not name its mount, so that is known if thread has no other mount of the file, or if the call's path names the mount.
func (c Call) IsOnReadOnlyMount(thread uint32, device uint64, filePath string) bool {
	return RunProbe(func() bool {
		mounts, _ := mountinfo.GetMountsFromReader(strings.NewReader(readFile(thread, "mountinfo")), func(mount *mountinfo.Info) (skip, stop bool) {
			return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) != device || !core.IsWithin(filePath, mount.Root), false
		})
		localPath := c.GetLastPath()
		if !path.IsAbs(localPath) && c.Paths[1] == "" {
			startDirectory, _ := os.Readlink(GetPath(thread, c.getStartEntry()))
			localPath = path.Join(startDirectory, localPath)
		}
		isWritable := func(mount *mountinfo.Info) bool { return strings.HasPrefix(mount.Options, "rw") }
		for _, mount := range slices.Backward(mounts) { // A later mount covers an earlier one.
			if path.Join(mount.Mountpoint, filePath[len(mount.Root):]) == path.Clean(localPath) {
				return !isWritable(mount)
			}
		}
		return len(mounts) > 0 && !slices.ContainsFunc(mounts, isWritable)
	})
}
