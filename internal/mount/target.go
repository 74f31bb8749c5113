package mount

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mountpoint"
)

// mountTarget is a mount point that is ready for newServer.
type mountTarget struct {
	path string // Absolute.
	// mountedDevicePath is set if a new mount already covers a stale one. It names the descriptor of /dev/fuse.
	mountedDevicePath string
}

// isStaleMount uses statfs which, unlike stat, is never answered from the kernel's cache.
func isStaleMount(path string) bool {
	return errors.Is(unix.Statfs(path, &unix.Statfs_t{}), syscall.ENOTCONN)
}

// prepareMountTarget replaces a mount whose process has died. Detaching it first would let applications
// save into the local directory under it, so root covers it instead. fusermount3 refuses to do that.
func prepareMountTarget(path string, options *fuse.MountOptions) (target mountTarget, err error) {
	if isMounted, _ := mountpoint.IsMounted(path); isMounted && isStaleMount(path) {
		slog.Info("replacing a stale mount", "mount_point", path)
		if options.DirectMount {
			return coverStaleMount(path, options)
		}
		if err := mountpoint.Detach(path); err != nil {
			return target, err
		}
	}
	target.path, err = resolveMountPoint(path)
	return target, err
}

// coverStaleMount calls mount(2) itself, because go-fuse requires a stat of path to succeed.
func coverStaleMount(path string, options *fuse.MountOptions) (mountTarget, error) {
	path, err := mountpoint.ResolveParent(path)
	if err == nil {
		err = mountpoint.DetachAbove(path, 1) // Otherwise each crash would add a mount.
	}
	if err != nil {
		return mountTarget{}, err
	}
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return mountTarget{}, fmt.Errorf("open /dev/fuse: %w", err)
	}
	parameters := fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=%d,max_read=%d,allow_other,%s",
		device, unix.S_IFDIR, os.Getegid(), options.MaxWrite, strings.Join(options.Options, ","))
	if err := unix.Mount(options.FsName, path, mountpoint.FileSystemType, unix.MS_NOSUID|unix.MS_NODEV, parameters); err != nil {
		return mountTarget{}, errors.Join(fmt.Errorf("mount %s: %w", path, err), unix.Close(device))
	}
	return mountTarget{path: path, mountedDevicePath: fmt.Sprintf("/dev/fd/%d", device)}, nil
}

// newServer mounts fs, unless the target is already mounted.
func (t mountTarget) newServer(fs fuse.RawFileSystem, options fuse.MountOptions) (*fuse.Server, error) {
	if t.mountedDevicePath == "" {
		return fuse.NewServer(fs, t.path, &options)
	}
	options.DirectMount = false // It would take the descriptor's path for a mount point.
	return fuse.NewServer(fs, t.mountedDevicePath, &options)
}

// detachUncoveredMount removes the stale mount once umount(8) has removed the one that covered it.
func (t mountTarget) detachUncoveredMount() error {
	mountCount, err := mountpoint.CountMounts(t.path)
	if t.mountedDevicePath == "" || mountCount != 1 || !isStaleMount(t.path) {
		return err
	}
	return mountpoint.Detach(t.path)
}

func resolveMountPoint(path string) (string, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return "", core.Errorf(core.KindInvalid, "mount point %s: %w", path, cmp.Or(errors.Unwrap(err), error(syscall.ENOTDIR)))
	}
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	if isMounted, err := mountpoint.IsMounted(path); isMounted || err != nil {
		return "", cmp.Or(err, core.Errorf(core.KindExists, "shotfs is already mounted at %s", path))
	}
	return filepath.Abs(path)
}
