package stage

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/proto/pb"
)

type treeState int

const (
	treeWritable treeState = iota
	treeFrozen             // The commit has begun.
	treeEnded
)

// Tree is the private directory of one `shotfs stage`. It is safe for concurrent use, but Commit and Close are not concurrent.
type Tree struct {
	table     *Table
	link      fsclient.Link
	path      string
	creator   uint32
	caller    *pb.Credentials
	root      *node
	directory string // Of the backing files.
	uploader  *fsclient.Uploader
	// initial allocates the inode numbers of the nodes. destination replaces it when the commit starts again.
	initial, destination *fsclient.StagedTree
	isPublished          bool

	// uploadContext ends the background uploads, and workers counts their goroutines.
	uploadContext context.Context
	stopUploads   context.CancelFunc
	workers       sync.WaitGroup
	writerClosed  core.Signal

	mutex       sync.Mutex
	state       treeState
	parentID    uint64 // The node in which the kernel last looked root up.
	entryCount  int64
	files       map[*node]struct{} // Those that may have a backing file or an upload.
	writtenNow  map[*node]struct{} // Those that have a writer.
	references  map[core.InodeID]*node
	uploadQueue []*node
	workerCount int
}

// StartTree makes link a private, empty directory of caller. The caller must call Close.
func (t *Table) StartTree(ctx context.Context, caller fuse.Caller, link fsclient.Link, umask uint32) (*Tree, error) {
	if err := core.ValidateName([]byte(link.Name)); err != nil {
		return nil, err
	}
	parent, err := t.client.Meta().GetInode(ctx, link.Parent)
	if err != nil {
		return nil, err
	}
	attributes, err := permission.NewInitialAttributes(parent, caller.Owner, syscall.S_IFDIR|permission.Bits, umask&permission.Bits)
	if err != nil {
		return nil, err
	}
	tree := &Tree{
		table: t, link: link, creator: caller.Uid, caller: t.mount.GetCredentials(caller).Encode(), uploader: t.client.NewUploader(caller.Uid, link.Parent),
		files: map[*node]struct{}{}, writtenNow: map[*node]struct{}{}, references: map[core.InodeID]*node{},
	}
	if tree.initial, err = t.client.StartTree(fsclient.WithCredentials(ctx, tree.caller), link, attributes); err != nil {
		return nil, err
	}
	tree.path, tree.destination = tree.initial.Path, tree.initial
	tree.uploadContext, tree.stopUploads = context.WithCancel(context.Background())
	tree.root, err = tree.newNode(tree.initial.Root, pb.FileType_FILE_TYPE_DIRECTORY, attributes)
	if err = errors.Join(err, os.MkdirAll(t.directory, 0o700)); err == nil {
		tree.root.nameCount = 1
		tree.directory, err = os.MkdirTemp(t.directory, "tree-")
	}
	if err == nil && !t.setVisible(tree, true) {
		err = core.Errorf(core.KindExists, "%q is already being staged on this mount", tree.path)
	}
	if err != nil {
		tree.Close()
		return nil, err
	}
	tree.workers.Go(tree.uploadGrowingFiles)
	return tree, nil
}

// Close ends the tree. Afterwards its name leads to the published tree, or to nothing. It may be repeated.
func (t *Tree) Close() {
	t.mutex.Lock()
	wasEnded, parentID := t.state == treeEnded, t.parentID
	t.table.setVisible(t, false)
	t.state = treeEnded
	t.table.entryCount.Add(-t.entryCount)
	t.entryCount = 0
	t.mutex.Unlock()
	if wasEnded {
		return
	}
	t.stopUploads()
	if parentID != 0 {
		if status := t.table.server.EntryNotify(parentID, t.link.Name); !status.Ok() && status != fuse.Status(unix.ENOENT) {
			slog.Warn("cannot drop the kernel's entry of a staged tree", "path", t.path, "error", status)
		}
	}
	go t.freeStorage()
	if !t.isPublished {
		t.destination.Abandon()
	}
}

// freeStorage follows the end of the tree. Open descriptors keep their backing files.
func (t *Tree) freeStorage() {
	t.workers.Wait()
	t.uploader.Discard(t.listUploads()...)
	if err := os.RemoveAll(t.directory); err != nil {
		slog.Warn("the backing files of a staged tree remain until the mount restarts", "error", err)
	}
}

func (t *Tree) listUploads() (uploads []*fsclient.Upload) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for n := range t.files {
		uploads = append(uploads, &n.upload)
	}
	return uploads
}
