package mount

import (
	"cmp"
	"context"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/control"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file connects package stage to the node table and to package control.

// stageMount implements stage.Mount.
type stageMount struct{ fs *fileSystem }

func (m stageMount) GetInode(nodeID uint64) core.InodeID {
	if n := m.fs.getNode(nodeID); n != nil {
		return n.inode
	}
	return 0
}

func (m stageMount) PrepareLinkSource(caller fuse.Caller, nodeID uint64) (inode *pb.Inode, path string, err error) {
	fs, n := m.fs, m.fs.getNode(nodeID)
	if n == nil {
		return nil, "", syscall.EXDEV
	}
	if m.SquashCaller(&fuse.InHeader{Caller: caller}) && !(rootSquasher{intentFilter{fs}}).mayLink(nodeID) {
		return nil, "", syscall.EACCES
	}
	n = cmp.Or(n.original, n)
	fs.writeInodePages(n)
	var draft *openFile
	fs.runLocked(func() { draft = n.getDraft() })
	if draft != nil {
		if err := draft.file.SyncUnlessCutOff(fs.withLockCheck(caller.Pid)); err != nil {
			return nil, "", err
		}
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return n.getAttributes(), n.getPath(), nil
}

func (m stageMount) SquashCaller(header *fuse.InHeader) bool {
	return m.fs.endpoint.Identity().RootSquash && squashCaller(header)
}

func (m stageMount) GetCredentials(caller fuse.Caller) core.Credentials {
	return m.fs.getCredentials(caller)
}

func (m stageMount) WithCaller(thread uint32) (context.Context, context.CancelFunc) {
	return m.fs.withCaller(thread)
}

func (fs *fileSystem) startStage(ctx context.Context, caller fuse.Caller, link fsclient.Link, umask uint32) (control.StagedTree, error) {
	tree, err := fs.stages.StartTree(ctx, caller, link, umask)
	if err != nil {
		return nil, err
	}
	return tree, nil
}

// omitStagedNames removes the entries that a staged tree hides. The first page of a listing has those trees.
func (fs *fileSystem) omitStagedNames(directory core.InodeID, entries []*pb.DirectoryEntry) []*pb.DirectoryEntry {
	for _, root := range fs.stages.ListRoots(directory) {
		entries = slices.DeleteFunc(entries, func(entry *pb.DirectoryEntry) bool {
			return slices.Equal(entry.GetName(), root.GetName())
		})
	}
	return entries
}
