package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/tallowmere/shotfs/internal/core"
)

// WipeDisk empties the data and state directories of target, whose processes must be stopped.
func (c *Cluster) WipeDisk(target string) error {
	return c.applyToTarget(target, func(process Process) error {
		if process.State != StateStopped {
			return newDiskInUseError(process)
		}
		return errors.Join(c.removeStateDirectory(process), os.RemoveAll(process.DataDirectory), os.MkdirAll(process.DataDirectory, 0o700))
	})
}

// BackUpDisk copies the data directories of target, replacing their previous
// backups. Its processes must be stopped or paused.
func (c *Cluster) BackUpDisk(target string) error {
	return c.applyToTarget(target, func(process Process) error {
		if process.State == StateRunning {
			return newDiskInUseError(process)
		}
		return replaceDirectory(c.getPath("backups", process.Name), process.DataDirectory)
	})
}

// RestoreDisk rolls the data directories of target back to their last
// BackUpDisk, and removes their state directories. Its processes must be stopped.
func (c *Cluster) RestoreDisk(target string) error {
	return c.applyToTarget(target, func(process Process) error {
		if process.State != StateStopped {
			return newDiskInUseError(process)
		}
		return errors.Join(c.removeStateDirectory(process), replaceDirectory(process.DataDirectory, c.getPath("backups", process.Name)))
	})
}

// DeleteBackup deletes the backups that BackUpDisk made of target.
func (c *Cluster) DeleteBackup(target string) error {
	return c.applyToTarget(target, func(process Process) error { return os.RemoveAll(c.getPath("backups", process.Name)) })
}

func (c *Cluster) removeStateDirectory(process Process) error {
	return os.RemoveAll(c.Config().GetStateDirectory(process.Name))
}

func newDiskInUseError(process Process) error {
	return core.Errorf(core.KindInvalid, "the data directory of %s is in use: the process is %s", process.Name, process.State)
}

// replaceDirectory uses cp, because os.CopyFS drops the bucket's extended attributes.
func replaceDirectory(destination, source string) error {
	if _, err := os.Stat(source); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(destination), os.MkdirAll(filepath.Dir(destination), 0o700)); err != nil {
		return err
	}
	if output, err := exec.Command("cp", "-a", source, destination).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s to %s: %w: %s", source, destination, err, output)
	}
	return nil
}
