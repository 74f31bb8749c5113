package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/control"
	"github.com/tallowmere/shotfs/internal/mount/task"
)

// This file connects package control to the node table.

func (fs *fileSystem) newControlServer() *control.Server {
	return control.NewServer(fs.ctx, control.Options{
		Endpoint: fs.endpoint, Client: fs.client, Device: fs.device, Mount: controlMount{fs}, Tasks: controlTasks{fs.tasks}, RunCommand: fs.runCommand,
		StartStage: fs.startStage,
	})
}

func (fs *fileSystem) Ioctl(interrupted <-chan struct{}, input *fuse.IoctlIn, inputBuffer []byte, out *fuse.IoctlOut, outputBuffer []byte) fuse.Status {
	handle := fs.getDirectoryHandle(input.Fh)
	if handle == nil {
		return fuse.Status(syscall.ENOTTY)
	}
	return handle.session.Ioctl(interrupted, input, inputBuffer, out, outputBuffer)
}

// controlDirectory implements control.Directory.
type controlDirectory struct {
	fs   *fileSystem
	node *node
}

func (d controlDirectory) GetInode() core.InodeID { return d.node.inode }

func (d controlDirectory) GetPath() string { return d.fs.getPath(d.node) }

func (d controlDirectory) FindSubdirectory(name string) control.Directory {
	if child := d.fs.findSubdirectory(entryRequest{parent: d.node, name: name}); child != nil {
		return controlDirectory{d.fs, child}
	}
	return nil
}

func (d controlDirectory) ExpireAttributes() { d.fs.runLocked(d.node.expireAttributes) }

func (d controlDirectory) RebaseDrafts(inode core.InodeID, link *fsclient.Link) {
	d.fs.rebaseDraftsAfterCommand(d.node, inode, link)
}

// controlMount implements control.Mount.
type controlMount struct{ fs *fileSystem }

func (m controlMount) GetCredentials(caller fuse.Caller) core.Credentials {
	return m.fs.getCredentials(caller)
}

func (m controlMount) WithLockCheck(thread uint32) context.Context { return m.fs.withLockCheck(thread) }

func (m controlMount) RefreshDirectories(ctx context.Context) error {
	return m.fs.refreshDirectories(ctx)
}

func (m controlMount) IsIntermediateCurrent(entry *fsclient.Entry) bool {
	m.fs.mutex.Lock()
	defer m.fs.mutex.Unlock()
	for _, n := range m.fs.nodesByInode[entry.ID()] {
		if draft := n.getDraft(); draft != nil && draft.file.GetEntry().DraftID == entry.DraftID {
			return draft.file.IsIntermediateCurrent()
		}
	}
	return false
}

// controlTasks implements control.Tasks.
type controlTasks struct{ table *task.Table }

func (t controlTasks) StartTask(process uint32) control.Task { return t.table.StartTask(process) }

func (t controlTasks) FindReporter(thread uint32) func(operation, path string, err error) {
	tasks := t.table.FindTasks(thread)
	return func(operation, path string, err error) { task.RecordFailure(tasks, operation, path, err) }
}
