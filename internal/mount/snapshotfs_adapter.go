package mount

import (
	"context"
	"path"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/control"
	"github.com/tallowmere/shotfs/internal/mount/snapshotfs"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file connects package snapshotfs to the node table and to package control.

// addSnapshots returns the handler that serves snapshots in front of present.
func (fs *fileSystem) addSnapshots(present fuse.RawFileSystem) fuse.RawFileSystem {
	fs.snapshots = snapshotfs.New(present, fs.client, snapshotMount{fs})
	return fs.snapshots
}

// pruneSnapshotNodes is pruneNodes for the nodes of snapshots.
func (fs *fileSystem) pruneSnapshotNodes() fuse.Status {
	for nodeIDs := range slices.Chunk(fs.snapshots.SelectSurplusNodes(maxNodeCount), pruneBatchSize) {
		if status := fs.server.PruneNotify(nodeIDs); !status.Ok() {
			return status
		}
	}
	return fuse.OK
}

// snapshotMount implements snapshotfs.Mount.
type snapshotMount struct{ fs *fileSystem }

func (m snapshotMount) FindDirectory(nodeID uint64) (attributes *pb.Inode) {
	m.fs.runLocked(func() {
		if n := m.fs.nodes[nodeID]; n != nil && n.directory != nil {
			attributes = n.getAttributes()
		}
	})
	return attributes
}

func (m snapshotMount) CheckLookup(header *fuse.InHeader, name string) fuse.Status {
	if m.FindSquashedUser(header) != nil && !(rootSquasher{intentFilter{m.fs}}).hasAccess(header.NodeId, unix.X_OK) {
		return fuse.EACCES
	}
	request := m.fs.newEntryRequest(header, name, nil)
	if status := m.fs.startLookup(request); !status.Ok() {
		return status
	}
	status := m.fs.validateWalk(request.thread, request.parent, name)
	if status == statusStale {
		m.fs.startProbe(request)
	}
	m.fs.finishLookup(request.thread, status)
	return status
}

func (m snapshotMount) FindSquashedUser(header *fuse.InHeader) *core.Credentials {
	if m.fs.endpoint.Identity().RootSquash && squashCaller(new(*header)) {
		return &nobody
	}
	return nil
}

func (m snapshotMount) WithCaller(thread uint32) (context.Context, context.CancelFunc) {
	return m.fs.withCaller(thread)
}

func (m snapshotMount) ReportError(thread uint32, operation string, nodeID uint64, relativePath string, err error) fuse.Status {
	return m.fs.reportEntryError(entryRequest{thread: thread, parent: m.fs.getNode(nodeID), name: relativePath}, operation, err)
}

func (m snapshotMount) NewSession(directory snapshotfs.Directory) snapshotfs.Session {
	return m.fs.control.NewSession(snapshotDirectory{directory, m.fs})
}

// snapshotDirectory implements control.SnapshotDirectory.
type snapshotDirectory struct {
	snapshotfs.Directory
	fs *fileSystem
}

func (d snapshotDirectory) getAncestor() controlDirectory {
	nodeID, _, _ := d.GetPresentAncestor()
	return controlDirectory{d.fs, d.fs.getNode(nodeID)}
}

func (d snapshotDirectory) GetPath() string {
	_, _, relativePath := d.GetPresentAncestor()
	return path.Join(d.getAncestor().GetPath(), relativePath)
}

func (d snapshotDirectory) FindSubdirectory(name string) control.Directory {
	if child, exists := d.FindChild(name); exists {
		return snapshotDirectory{child, d.fs}
	}
	return nil
}

func (d snapshotDirectory) ExpireAttributes() { d.getAncestor().ExpireAttributes() }

// RebaseDrafts follows a restore from the snapshot into the present tree.
func (d snapshotDirectory) RebaseDrafts(inode core.InodeID, link *fsclient.Link) {
	d.getAncestor().RebaseDrafts(inode, link)
}
