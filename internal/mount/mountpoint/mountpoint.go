// Package mountpoint inspects and detaches shotfs mounts. It sends no request to
// the mount's process, so it works when that process is paused or dead.
package mountpoint

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// FileSystemType is the type of a shotfs mount in the kernel's mount table.
const FileSystemType = "fuse.shotfs"

// resolveParent returns path as the mount table lists it. Its last element must not be a symbolic link.
func resolveParent(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	parent, err := filepath.EvalSymlinks(filepath.Dir(path))
	return filepath.Join(parent, filepath.Base(path)), err
}

// IsMounted reports whether shotfs is mounted at path. The last element of path must not be a symbolic link.
func IsMounted(path string) (bool, error) {
	mountCount, err := CountMounts(path)
	return mountCount > 0, err
}

// CountMounts returns the number of shotfs mounts that are stacked at path.
func CountMounts(path string) (int, error) {
	path, err := resolveParent(path)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		return mount.Mountpoint != path || mount.FSType != FileSystemType, false
	})
	return len(mounts), err
}

// Detach removes every shotfs mount at path, even one that is in use.
// For root it also aborts the mount's connection, which fails pending calls.
func Detach(path string) error { return DetachAbove(path, 0) }

// DetachAbove is Detach that keeps the lowest keptCount mounts.
func DetachAbove(path string, keptCount int) error {
	mountCount, err := CountMounts(path)
	for ; err == nil && mountCount > keptCount; mountCount-- {
		err = unix.Unmount(path, unix.MNT_FORCE|unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
		if errors.Is(err, unix.EPERM) {
			err = detachWithHelper(path)
		}
	}
	// The process of a mount that ends also detaches the stale mounts below it.
	if remainingCount, countErr := CountMounts(path); err != nil && (countErr != nil || remainingCount > keptCount) {
		return fmt.Errorf("unmount %s: %w", path, err)
	}
	return nil
}

func detachWithHelper(path string) error {
	helper, err := findHelper()
	if err != nil {
		return err
	}
	if output, err := exec.Command(helper, "-u", "-z", "--", path).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	return nil
}

func findHelper() (string, error) {
	for _, name := range []string{"fusermount3", "fusermount"} {
		if helper, err := exec.LookPath(name); err == nil {
			return helper, nil
		}
	}
	return "", errors.New("fusermount3 is not installed (Debian package fuse3)")
}

// CheckAvailable returns an error if this user lacks a prerequisite for mounting FUSE file systems.
func CheckAvailable() error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if os.Geteuid() != 0 {
		_, err = findHelper()
	}
	return errors.Join(err, device.Close())
}
