package stage

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
)

const (
	// uploadConcurrency keeps a link busy with small files, each of which waits for a round trip.
	uploadConcurrency = 512
	// growthPollInterval is how often the new chunks of large open files are uploaded.
	growthPollInterval = 500 * time.Millisecond
)

// scheduleUpload requires Tree.mutex.
func (t *Tree) scheduleUpload(n *node) {
	if n.isQueued || !n.hasBackingFile() || t.state != treeWritable {
		return
	}
	n.isQueued, t.uploadQueue = true, append(t.uploadQueue, n)
	if t.workerCount < uploadConcurrency {
		t.workerCount++
		t.workers.Go(t.runUploadWorker)
	}
}

// takeQueuedNode returns nil, and counts the caller out, if there is no work.
func (t *Tree) takeQueuedNode() (n *node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.uploadQueue) == 0 || t.state != treeWritable { // The commit uploads the rest.
		t.workerCount--
		return nil
	}
	n, t.uploadQueue = t.uploadQueue[0], t.uploadQueue[1:]
	n.isQueued = false
	return n
}

func (t *Tree) runUploadWorker() {
	for n := t.takeQueuedNode(); n != nil; n = t.takeQueuedNode() {
		if err := n.uploadInBackground(); err != nil {
			slog.Debug("the upload of a staged file is left to the commit", "tree", t.path, "error", err)
		}
	}
}

// uploadGrowingFiles runs until the tree is frozen.
func (t *Tree) uploadGrowingFiles() {
	for isWritable := true; isWritable && core.Sleep(t.uploadContext, growthPollInterval) == nil; {
		t.mutex.Lock()
		isWritable = t.state == treeWritable
		for n := range t.writtenNow {
			// A file whose upload is in progress would only block another worker.
			if n.refreshIfWritten(); n.size >= core.MaxChunkSize && n.contentMutex.TryLock() {
				n.contentMutex.Unlock()
				t.scheduleUpload(n)
			}
		}
		t.mutex.Unlock()
	}
}

func (n *node) uploadInBackground() error {
	n.contentMutex.Lock()
	defer n.contentMutex.Unlock()
	t := n.tree
	t.mutex.Lock()
	file, changeCount := fsclient.LocalFile{Path: n.getPath(), Size: n.size, IsGrowing: n.writerCount > 0}, n.changeCount
	isUnreachable, isNamed := n.isUnreachable(), n.nameCount > 0
	if isUnreachable {
		delete(t.files, n)
	}
	t.mutex.Unlock()
	if isUnreachable {
		t.uploader.Discard(&n.upload)
		return os.RemoveAll(n.getBackingPath())
	}
	if !isNamed || changeCount == n.uploadedChangeCount {
		return nil
	}
	return n.storeContent(t.uploadContext, file, changeCount)
}

// storeContent requires contentMutex.
func (n *node) storeContent(ctx context.Context, file fsclient.LocalFile, changeCount uint64) (err error) {
	n.uploadedChangeCount = 0
	if file.Size == 0 {
		n.tree.uploader.Discard(&n.upload)
		n.uploadedChangeCount = changeCount
		return nil
	}
	if file.Descriptor, err = unix.Open(n.getBackingPath(), unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
		return err
	}
	err = errors.Join(n.tree.uploader.Store(ctx, &n.upload, file), unix.Close(file.Descriptor))
	if err == nil && !file.IsGrowing {
		n.uploadedChangeCount = changeCount
	}
	return err
}
