package mount

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountpoint"
	"github.com/tallowmere/shotfs/internal/mount/proc"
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

// resolveDirectory returns the absolute path of a directory, without symbolic links.
// Unlike filepath.EvalSymlinks it needs no stat of that directory, so it works on a stale mount.
func resolveDirectory(path string) (string, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer func() { _ = unix.Close(descriptor) }()
	return os.Readlink(proc.GetPath(proc.Self, fmt.Sprint("fd/", descriptor)))
}

// inspectMountPoint fails unless path leads to a directory that has either no shotfs mount or a stale one.
func inspectMountPoint(path string) (realPath string, isStale bool, err error) {
	realPath, err = resolveDirectory(path)
	if err != nil {
		return "", false, core.Errorf(core.KindInvalid, "mount point %s: %w", path, err)
	}
	isMounted, err := mountpoint.IsMounted(realPath)
	if err != nil {
		return "", false, err
	}
	switch isStale = isStaleMount(realPath); {
	case isMounted && !isStale:
		return "", false, core.Errorf(core.KindExists, "shotfs is already mounted at %s", realPath)
	case isStale && !isMounted:
		return "", false, core.Errorf(core.KindInvalid, "mount point %s: %w", path, syscall.ENOTCONN)
	}
	return realPath, isStale, nil
}

// prepareMountTarget replaces a mount whose process has died. Detaching it first would let applications
// save into the local directory under it, so root covers it instead. fusermount3 refuses to do that.
func prepareMountTarget(path string, options *fuse.MountOptions) (mountTarget, error) {
	path, isStale, err := inspectMountPoint(path)
	if err != nil || !isStale {
		return mountTarget{path: path}, err
	}
	slog.Info("replacing a stale mount", "mount_point", path)
	if options.DirectMount {
		return coverStaleMount(path, options)
	}
	return mountTarget{path: path}, mountpoint.Detach(path)
}

// coverStaleMount calls mount(2) itself, because go-fuse requires a stat of path to succeed.
func coverStaleMount(path string, options *fuse.MountOptions) (mountTarget, error) {
	if err := mountpoint.DetachAbove(path, 1); err != nil { // Otherwise each crash would add a mount.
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
