package mount

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A lock rebases its descriptor onto the current version. The descriptor cannot leave
// its node, so the node's size and pages change, for all its handles.

// rebaseTimeout is how long a lock waits for the node's other readers to close or to lock too.
const rebaseTimeout = 2 * time.Second

var errVersionInUse = errors.New("the file has changed, and a descriptor without a lock shares the opened version; open the file again")

// keepsVersion reports whether a handle of o is promised the version that it opened.
func (o *openFile) keepsVersion() bool {
	return !o.isDraft && o.countHandles(func(handle *fileHandle) bool { return handle.lockHolders == nil }) > 0
}

// prepareLockFile returns the file that serves the node's content and the file that
// holds its locks. They differ while a lock must not rebase the content.
func (fs *fileSystem) prepareLockFile(open *openFile) (contentFile, lockFile *fsclient.File, err error) {
	open.node.openMutex.Lock()
	defer open.node.openMutex.Unlock()
	fs.mutex.Lock()
	if open.lockFile == nil {
		defer fs.startTrackingReads(open.node)
	}
	if !open.isDraft {
		fs.removeKeysLocked(open.node) // Later readers get a node of their own.
	}
	if open.lockFile == nil && !open.keepsVersion() {
		open.lockFile = open.file
	}
	contentFile, lockFile = open.file, open.lockFile
	entry := open.node.entry
	needsOwnFile := lockFile == contentFile && open.keepsVersion() // A writer has locked it, and left it to its readers.
	fs.mutex.Unlock()
	if lockFile != nil && !needsOwnFile {
		return contentFile, lockFile, nil
	}
	lockFile, err = fs.client.Open(fs.ctx, entry, fsclient.OpenOptions{})
	if core.IsNotFound(err) && entry.DraftID != 0 { // A draft that has no name has no other version either.
		fs.runLocked(func() { open.lockFile = contentFile })
		return contentFile, contentFile, nil
	}
	if err == nil {
		fs.runLocked(func() { open.lockFile, open.ownedFiles = lockFile, append(open.ownedFiles, lockFile) })
	}
	return contentFile, lockFile, err
}

// finishRebase follows a call that may have rebased lockFile. previous is the version that contentFile had before it.
func (fs *fileSystem) finishRebase(open *openFile, contentFile, lockFile *fsclient.File, previous *pb.Version, rebased bool) error {
	if lockFile != contentFile {
		rebased = !contentFile.HasVersion(lockFile.GetEntry().Inode.GetVersion().GetId())
	}
	if !rebased {
		return nil
	}
	return lockFile.FinishRebase(int64(previous.GetSize()), func(kernelSize int64) error { return fs.rebaseNode(open, kernelSize) })
}

// rebaseNode gives the kernel the size and the pages of the version that open.lockFile has.
func (fs *fileSystem) rebaseNode(open *openFile, kernelSize int64) error {
	ctx, cancel := context.WithTimeout(fs.ctx, rebaseTimeout)
	defer cancel()
	if fs.waitForHandles(ctx, func() bool { return !open.keepsVersion() }) != nil {
		return errVersionInUse
	}
	var contentFile *fsclient.File
	if fs.runLocked(func() { contentFile = open.file }); contentFile != open.lockFile {
		if err := fs.checkReaders(contentFile, open.lockFile.GetEntry().Inode); err != nil {
			return err
		}
	}
	fs.runLocked(func() {
		if !open.isDraft {
			open.file, open.node.entry, open.node.diverged = open.lockFile, open.lockFile.GetEntry(), true
			open.node.kernelModifyTime = open.node.entry.Inode.GetModifyTime()
			open.node.expireAttributes()
		}
	})
	defer open.droppedRebaseCount.Store(open.lockFile.GetRebaseCount())
	defer fs.getPages(open.node).Invalidate()
	fs.getPages(open.node).RecordChange()
	// An append or a page fault does not ask for the size, and the kernel ignores a reply that overlaps
	// a write. Storing a byte extends its size, and truncate(2) reduces it.
	switch size := getFileSize(open.lockFile); {
	case size < kernelSize:
		return fs.shrinkKernelFile(open, size)
	case size > kernelSize:
		fs.getPages(open.node).Invalidate()
		fs.getPages(open.node).Grow(fs.ctx, open.lockFile, size)
	}
	return nil
}

// dropRebasedPages precedes a reply that has the size of the node with nodeID. Until a
// rebase has dropped it, the cached last page has zeros where the new version has bytes.
func (fs *fileSystem) dropRebasedPages(nodeID uint64) {
	var rebased *node
	fs.runLocked(func() {
		if n := fs.nodes[nodeID]; n != nil && n.open != nil && n.open.file.GetRebaseCount() != n.open.droppedRebaseCount.Load() {
			rebased = n
		}
	})
	if rebased != nil {
		fs.getPages(rebased).Invalidate()
	}
}

// shrinkKernelFile calls truncate(2) on the node. answerKernelUpdate recognizes the calling
// thread and leaves the file unchanged. Meanwhile the node is writable for this process.
func (fs *fileSystem) shrinkKernelFile(open *openFile, size int64) error {
	return <-fs.accessor.StartNodeAccess(open.node.id, func(path string) error {
		fs.runLocked(func() { open.shrinkingThread = uint32(syscall.Gettid()) })
		defer fs.runLocked(func() { open.shrinkingThread = 0 })
		return os.Truncate(path, size)
	})
}
