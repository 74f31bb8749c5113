package mount

import (
	"cmp"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// An open through /proc/PID/fd, a bind-mounted file or a file handle sends no LOOKUP, so it passes no barrier and cannot reach another node.

// maxLookupAge is how long after the LOOKUP of a node its OPEN is taken for part of the same call.
const maxLookupAge = 50 * time.Millisecond

// takeOpenLookup reports, once, whether thread has just looked n up in a call that may open it.
func (t *directoryLookupTable) takeOpenLookup(thread uint32, n *node) bool {
	lookup := &t[int(thread)%len(t)]
	if lookup.thread != thread || lookup.nodeID != n.id {
		return false
	}
	lookup.nodeID = 0
	return lookup.mayPrecedeOpen && time.Since(lookup.time) < maxLookupAge
}

// adoptEntry makes entry the content that n shows while it has no draft.
func (n *node) adoptEntry(entry *fsclient.Entry) {
	n.entry, n.awaitsTruncation, n.kernelModifyTime = entry, false, entry.Inode.GetModifyTime()
	n.setAttributes(entry.Inode)
}

// refreshNodeForOpen gives n the current version if its LOOKUP may not have that. It returns
// errUnsuitableNode if another handle keeps an older version. It needs node.openMutex.
func (fs *fileSystem) refreshNodeForOpen(thread uint32, n *node, access accessMode) error {
	fs.mutex.Lock()
	r, entry, draft := fs.retriesByThread[thread], n.entry, n.getDraft()
	isSelected, isRepeated := r != nil && r.node == n, r != nil && r.access == access
	followsLookup := fs.directoryLookups.takeOpenLookup(thread, n)
	isCurrent := isSelected && (n.open != nil || !n.diverged) || !isRepeated && followsLookup
	fs.mutex.Unlock()
	if draft != nil && !isRepeated && !isSelected && access != accessTruncate {
		return fs.checkOtherAppenders(thread, draft)
	}
	if draft != nil {
		return nil
	}
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	isOutdated := access != accessTruncate && fs.client.SaveHiddenAppends(ctx, entry, nil, access == accessWrite) // A repeated open may find another appender's draft.
	if willBeRepeated := access != accessRead && !isRepeated && !isSelected; willBeRepeated || isCurrent && !isOutdated {
		return nil
	}
	current, err := fs.entries.RefreshEntry(ctx, entry)
	if core.IsNotFound(err) {
		current, err = &fsclient.Entry{Inode: proto.CloneOf(entry.Inode)}, nil
		current.Inode.LinkCount = 0
	}
	if err != nil {
		return err
	}
	committed := *cmp.Or(current.Committed, current)
	committed.Link = entry.Link
	if fs.updateNode(n, &committed) || isSelected || access == accessTruncate || access == accessRead && isReopeningDescriptor(thread) {
		return nil
	}
	return errUnsuitableNode
}

// checkOtherAppenders precedes an open that would share draft. It saves the appends
// of older drafts, which draft lacks, and then returns errUnsuitableNode.
func (fs *fileSystem) checkOtherAppenders(thread uint32, draft *openFile) error {
	var file *fsclient.File
	fs.runLocked(func() { file = draft.file })
	committed := file.GetEntry().Committed
	if committed == nil || file.IsRewritten() {
		return nil
	}
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	if fs.client.SaveHiddenAppends(ctx, committed, file, false) {
		return errUnsuitableNode
	}
	return nil
}

// updateNode reports whether n now has the version of current.
func (fs *fileSystem) updateNode(n *node, current *fsclient.Entry) bool {
	versionID := current.Inode.GetVersion().GetId()
	fs.mutex.Lock()
	hasVersion, isIdle := !n.diverged && !n.awaitsTruncation && n.entry.Inode.GetVersion().GetId() == versionID, n.open == nil
	if !isIdle {
		hasVersion = n.open.file.HasVersion(versionID)
	}
	if hasVersion || isIdle {
		n.adoptEntry(current)
		n.diverged = false
	}
	if !hasVersion {
		fs.removeKeysLocked(n)
	}
	fs.mutex.Unlock()
	if !hasVersion && isIdle {
		fs.getPages(n).ForgetTruncation()
		fs.getPages(n).Invalidate()
		_, _ = fs.getPages(n).GetKernelSize() // Its LOOKUP sets the size, for which an append would not ask.
	}
	return hasVersion || isIdle
}

// adoptOpenedVersion reports whether n can serve file. An open of entry that has waited may have found a newer version,
// and may have used the kernel's one repetition.
func (fs *fileSystem) adoptOpenedVersion(n *node, entry *fsclient.Entry, file *fsclient.File) bool {
	opened := file.GetEntry()
	return opened.Inode.GetVersion().GetId() == entry.Inode.GetVersion().GetId() || fs.updateNode(n, cmp.Or(opened.Committed, opened))
}

// isReopeningDescriptor reports whether thread opens a path such as /dev/stdin, which reads what the descriptor reads.
func isReopeningDescriptor(thread uint32) bool {
	return isDescriptorPath(proc.WaitForCall(thread).Paths[0])
}

// isDescriptorPath excludes /dev/shm, an ordinary directory in which a file can be bind-mounted.
func isDescriptorPath(path string) bool {
	return strings.HasPrefix(path, "/dev/") && !strings.HasPrefix(path, "/dev/shm/") || strings.HasPrefix(path, "/proc/")
}

// ownsOnlyReader reports whether n has one handle, a reader that the process of thread has opened or may have inherited.
func (fs *fileSystem) ownsOnlyReader(thread uint32, n *node) bool {
	var reader *fileHandle
	fs.runLocked(func() {
		if fs.retriesByThread[thread] != nil && n.open != nil && !n.open.isDraft && len(n.open.handles) == 1 {
			for handle := range n.open.handles {
				reader = handle
			}
		}
	})
	if reader == nil {
		return false
	}
	opener, process := proc.GetProcessID(reader.openerThread), proc.GetProcessID(thread)
	return opener == 0 || opener == process || proc.HasAncestor(process, opener) // Zero means that it has exited.
}

// needsPrivateNode reports whether thread opens entry with O_PATH while it has readers. Samba then reopens it, possibly for writing.
func (fs *fileSystem) needsPrivateNode(thread uint32, entry *fsclient.Entry) bool {
	var hasReaders bool
	fs.runLocked(func() {
		n := fs.nodesByKey[newNodeKey(entry.Inode)]
		hasReaders = entry.DraftID == 0 && n != nil && n.open != nil && fs.retriesByThread[thread] == nil
	})
	if !hasReaders {
		return false
	}
	flags, _ := proc.ReadOpenFlags(thread)
	return flags&unix.O_PATH != 0
}
