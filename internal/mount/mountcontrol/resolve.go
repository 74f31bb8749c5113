package mountcontrol

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/tallowmere/shotfs/internal/core"
)

// splitPath is a local path, divided at its deepest existing directory.
type splitPath struct {
	directory     string // Absolute, without symbolic links.
	remainder     string
	device, inode uint64 // Of directory.
	symlinkInode  uint64 // Of remainder, if that is a symbolic link which was followed.
}

// getName returns what identifies the name, whichever symbolic link has it.
func (p splitPath) getName() splitPath {
	p.symlinkInode = 0
	return p
}

func newSplitPath(directory string, names []string) (splitPath, error) {
	info, err := os.Stat(directory)
	if err != nil {
		return splitPath{}, err
	}
	status := info.Sys().(*syscall.Stat_t)
	return splitPath{directory: directory, remainder: strings.Join(names, "/"), device: status.Dev, inode: status.Ino}, nil
}

// resolvePath walks localPath as the kernel does, up to its first element that is missing or not a directory.
// It also returns the symbolic links that it followed.
func resolvePath(localPath string) (target splitPath, symlinks []splitPath, err error) {
	directory, names := "/", core.SplitPath(localPath)
	if !filepath.IsAbs(localPath) {
		if directory, err = syscall.Getwd(); err != nil { // os.Getwd returns $PWD, which may contain symbolic links.
			return splitPath{}, nil, os.NewSyscallError("getcwd", err)
		}
	}
	for len(names) > 0 {
		entryPath := filepath.Join(directory, names[0])
		info, err := os.Lstat(entryPath)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return splitPath{}, nil, err
		}
		if err != nil || info.Mode()&(os.ModeDir|os.ModeSymlink) == 0 {
			break
		}
		if info.IsDir() {
			directory, names = entryPath, names[1:]
			continue
		}
		if len(symlinks) == core.MaxSymlinkCount {
			return splitPath{}, nil, &os.PathError{Op: "resolve", Path: localPath, Err: syscall.ELOOP}
		}
		linkTarget, readErr := os.Readlink(entryPath)
		symlink, err := newSplitPath(directory, names[:1])
		if err := errors.Join(readErr, err); err != nil {
			return splitPath{}, nil, err
		}
		symlink.symlinkInode = info.Sys().(*syscall.Stat_t).Ino
		symlinks, names = append(symlinks, symlink), append(core.SplitPath(linkTarget), names[1:]...)
		if filepath.IsAbs(linkTarget) {
			directory = "/"
		}
	}
	target, err = newSplitPath(directory, names)
	return target, symlinks, err
}
