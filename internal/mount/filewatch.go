package mount

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/selfaccess"
	"github.com/tallowmere/shotfs/proto/pb"
)

// An inotify watch belongs to one node, and keeps the kernel from forgetting it. A change of the file mostly goes through
// another node. So the mount raises the event on each remaining one, by a system call that it answers without effect.

// notifyFileWatches raises events on the other nodes of the file of source, which may be nil. It does not wait.
// events is IN_MODIFY, IN_ATTRIB or IN_CLOSE_WRITE.
func (fs *fileSystem) notifyFileWatches(source *node, events uint32) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if source == nil || source.getAttributes().GetType() != pb.FileType_FILE_TYPE_REGULAR {
		return
	}
	for _, n := range fs.nodesByInode[core.InodeID(source.getAttributes().GetId())] {
		if n == source || n.getDraft() != nil || n.lookupCount == 0 {
			continue
		}
		// Raising IN_CLOSE_WRITE opens n for writing, which would give ETXTBSY to an execve of the current version.
		if events == unix.IN_CLOSE_WRITE && source.getAttributes().GetMode()&0o111 != 0 && slices.Contains(n.keys, newNodeKey(source.getAttributes())) {
			continue
		}
		if n.pendingEvents |= events; !n.isRaisingEvents {
			n.isRaisingEvents = true
			go fs.raisePendingEvents(n)
		}
	}
}

func (fs *fileSystem) raisePendingEvents(n *node) {
	for {
		var events uint32
		fs.runLocked(func() {
			if fs.nodes[n.id] != nil && n.getDraft() == nil {
				events = n.pendingEvents
			}
			n.pendingEvents, n.isRaisingEvents = 0, events != 0
		})
		if events == 0 {
			return
		}
		if events&unix.IN_ATTRIB != 0 { // The kernel adds IN_DELETE_SELF if the link count is zero.
			_, _ = fs.refreshAttributes(0, n, 0)
		}
		if err := <-fs.accessor.StartAccess(func() error { return fs.raiseEvents(n, events) }); err != nil {
			slog.Debug("cannot raise inotify events", "inode", n.inode, "events", events, "error", err)
		}
	}
}

// raiseEvents reaches n through a second node of the root, because the watches of the parent get the events too.
func (fs *fileSystem) raiseEvents(n *node, events uint32) error {
	defer fs.accessor.MarkThread()()
	var parent *node
	fs.runLocked(func() {
		parent = fs.addNodeLocked(fs.nodes[fuse.FUSE_ROOT_ID].entry)
		parent.lookupCount++
	})
	defer fs.Forget(parent.id, 1)
	return fs.accessor.WithHiddenName(fuse.FUSE_ROOT_ID, fs.mountPoint, parent.id, func(parentPath string) error {
		return fs.accessor.WithHiddenName(parent.id, parentPath, n.id, func(path string) (err error) {
			now, omitted := unix.Timespec{Nsec: unix.UTIME_NOW}, unix.Timespec{Nsec: unix.UTIME_OMIT}
			if events&unix.IN_MODIFY != 0 {
				err = unix.UtimesNano(path, []unix.Timespec{omitted, now})
			}
			if events&unix.IN_ATTRIB != 0 {
				err = cmp.Or(err, unix.UtimesNano(path, []unix.Timespec{now, now}))
			}
			if events&unix.IN_CLOSE_WRITE != 0 {
				err = cmp.Or(err, selfaccess.OpenAndClose(path, unix.O_WRONLY))
			}
			return err
		})
	})
}

// answerEventRequest answers a SETATTR of raiseEvents, and reports whether input is one. The kernel does not cache the reply.
func (fs *fileSystem) answerEventRequest(n *node, input *fuse.SetAttrIn, out *fuse.AttrOut) bool {
	isSelfAccess := fs.accessor.IsMarked(input.Pid)
	if isSelfAccess {
		fs.runLocked(func() { fs.fillAttributesLocked(n, &out.Attr) })
		fs.dropRebasedPages(n.id)
	}
	return isSelfAccess
}
