package mount

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/mount/task"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file connects package task to the handles and the node table.

func (fs *fileSystem) newDenialDetector() *task.DenialDetector {
	return &task.DenialDetector{Tasks: fs.tasks, Nodes: taskNodes{fs}, Device: fs.device, GetCredentials: fs.getCredentials}
}

// taskFiles implements task.Files.
type taskFiles struct{ fs *fileSystem }

func (f taskFiles) MarkInterrupted(process uint32, inodes []uint64) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	for _, handle := range f.fs.fileHandles {
		if handle.isWriter && slices.Contains(inodes, uint64(handle.open.node.inode)) {
			handle.closing.MarkInterrupted(process)
		}
	}
}

func (f taskFiles) ListUnsavedPaths(t *task.Task, includesIdleLogs bool) (paths []string) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	for _, handle := range f.fs.fileHandles {
		if handle.isWriter && !handle.isReleased && slices.Contains(handle.tasks, t) && handle.open.failure == nil &&
			handle.open.hasUnsavedState() && (includesIdleLogs || !handle.open.file.IsIntermediateCurrent()) {
			paths = append(paths, handle.open.node.getPath())
		}
	}
	return paths
}

func (f taskFiles) WaitForReleases(ctx context.Context, t *task.Task) {
	f.fs.waitForReleases(ctx, func(handle *fileHandle) bool { return slices.Contains(handle.tasks, t) })
}

func (f taskFiles) GetSaveTimeout() time.Duration {
	return time.Duration(f.fs.endpoint.Config().SaveTimeout)
}

// taskNodes implements task.Nodes.
type taskNodes struct{ fs *fileSystem }

func (t taskNodes) DescribeNode(nodeID uint64) (attributes *pb.Inode, name string) {
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	if n := t.fs.nodes[nodeID]; n != nil {
		return n.attributes, n.name
	}
	return nil, ""
}

func (t taskNodes) GetPath(nodeID uint64) string { return t.fs.getPath(t.fs.getNode(nodeID)) }

func (t taskNodes) FetchAttributes(nodeID uint64) (*pb.Inode, error) {
	return t.fs.client.Meta().GetInode(t.fs.ctx, t.fs.getNode(nodeID).inode)
}
