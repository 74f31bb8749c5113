// Package faultydisk injects disk faults into a process's data directory, with no
// support from that process and no privileges.
package faultydisk

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/mount/mountpoint"
)

const backingSuffix = ".backing"

// Disk is a FUSE file system that forwards to a directory's real content.
type Disk struct {
	directory  string
	fileSystem fileSystem
	volatile   *volatileFileSystem // Only after AttachVolatile.
}

type fileSystem struct {
	fuse.RawFileSystem
	isFull, isNearlyFull atomic.Bool
	syncDelay            atomic.Int64
}

// Attach puts a Disk under directory, which must not be in use.
func Attach(directory string) (*Disk, error) { return attachDisk(&Disk{directory: directory}) }

func attachDisk(disk *Disk) (*Disk, error) {
	if err := os.Rename(disk.directory, disk.directory+backingSuffix); err != nil {
		return nil, err
	}
	if err := disk.mountFileSystem(); err != nil {
		return nil, errors.Join(err, disk.Detach())
	}
	return disk, nil
}

func (d *Disk) mountFileSystem() error {
	root, err := fs.NewLoopbackRoot(d.directory + backingSuffix)
	if err := errors.Join(err, os.Mkdir(d.directory, 0o700)); err != nil {
		return err
	}
	// The name lets package mountpoint detach it.
	options := fs.Options{MountOptions: fuse.MountOptions{Name: "shotfs", DirectMount: true, DisableXAttrs: true}}
	d.fileSystem.RawFileSystem = fs.NewNodeFS(root, &options)
	if d.volatile != nil {
		d.volatile.RawFileSystem, d.fileSystem.RawFileSystem = d.fileSystem.RawFileSystem, d.volatile
	}
	server, err := fuse.NewServer(&d.fileSystem, d.directory, &options.MountOptions)
	if err != nil {
		return err
	}
	go server.Serve()
	return server.WaitMount()
}

// Detach restores the plain directory, which must not be in use.
func (d *Disk) Detach() error {
	err := errors.Join(mountpoint.Detach(d.directory), syscall.Rename(d.directory+backingSuffix, d.directory))
	if err == nil && d.volatile != nil {
		return d.volatile.undoWrites(d.directory)
	}
	return err
}

// SetFull sets whether statfs shows no free space and writes fail with ENOSPC.
func (d *Disk) SetFull(isFull bool) { d.fileSystem.isFull.Store(isFull) }

// SetNearlyFull sets whether statfs shows no free space while writes still succeed.
func (d *Disk) SetNearlyFull(isNearlyFull bool) { d.fileSystem.isNearlyFull.Store(isNearlyFull) }

// SetSyncDelay sets the time that each fsync takes in addition.
func (d *Disk) SetSyncDelay(delay time.Duration) { d.fileSystem.syncDelay.Store(int64(delay)) }

// disablePassthrough keeps writes from bypassing Writev, which they do by default under root.
func disablePassthrough(out *fuse.OpenOut) {
	out.OpenFlags, out.BackingID = out.OpenFlags&^fuse.FOPEN_PASSTHROUGH, 0
}

func (f *fileSystem) Open(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	defer disablePassthrough(out)
	return f.RawFileSystem.Open(cancel, input, out)
}

func (f *fileSystem) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	defer disablePassthrough(&out.OpenOut)
	return f.RawFileSystem.Create(cancel, input, name, out)
}

func (f *fileSystem) Writev(cancel <-chan struct{}, input *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	if f.isFull.Load() {
		return 0, fuse.Status(syscall.ENOSPC)
	}
	return f.RawFileSystem.Writev(cancel, input, data)
}

func (f *fileSystem) StatFs(cancel <-chan struct{}, input *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	status := f.RawFileSystem.StatFs(cancel, input, out)
	if f.isFull.Load() || f.isNearlyFull.Load() {
		out.Bfree, out.Bavail = 0, 0
	}
	return status
}

func (f *fileSystem) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	time.Sleep(time.Duration(f.syncDelay.Load()))
	return f.RawFileSystem.Fsync(cancel, input)
}
