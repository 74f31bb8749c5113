package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/intent"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Rename moves a directory only under the lock, so that the kernel's entry, which may be a working directory, moves with it.
func (fs *fileSystem) Rename(_ <-chan struct{}, input *fuse.RenameIn, sourceName, destinationName string) fuse.Status {
	if input.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	if input.NodeId != input.Newdir {
		fs.crossDirectoryRenameCount.Add(1)
		defer fs.crossDirectoryRenameCount.Add(-1)
	}
	options := fsclient.RenameOptions{NoReplace: input.Flags&unix.RENAME_NOREPLACE != 0, Exchange: input.Flags&unix.RENAME_EXCHANGE != 0}
	source := fs.newEntryRequest(&input.InHeader, sourceName, nil)
	destination := entryRequest{thread: input.Pid, parent: fs.getNode(input.Newdir), name: destinationName}
	replaced := fs.findSubdirectory(destination)
	movesDirectory := fs.findSubdirectory(source) != nil || replaced != nil
	for _, n := range []*node{fs.findAnsweredNode(source), fs.findAnsweredNode(destination)} {
		movesDirectory = movesDirectory || n != nil && n.directory != nil
	}
	var removal directoryRemoval
	if options.Exchange {
		replaced = nil
	} else {
		removal = fs.planDirectoryRemoval(destination)
		options.ExpectedDestination = removal.expectedInode
	}
	caller := fs.getMutationCaller(input.Caller)
	return fs.intents.ChangeName(intent.Change{
		Operation: proc.NameRename, Caller: input.Caller, Names: append(source.listNames(), destination.listNames()...),
		RemovedDirectory: replaced.getIntentDirectory(), CommitsUnlocked: !movesDirectory,
		Validate: func() fuse.Status { return fs.validateRemoval(source) },
		Commit: func() (intent.Result, fuse.Status) {
			return intent.Result{}, fs.renameEntry(caller, source, destination, options, movesDirectory, removal)
		},
	}, nil, nil)
}

func (fs *fileSystem) renameEntry(caller *pb.Credentials, source, destination entryRequest, options fsclient.RenameOptions, movesDirectory bool, removal directoryRemoval) fuse.Status {
	drafts, replacedNode := fs.findDraftNodes(source.parent, source.name), fs.findAnsweredNode(destination)
	movedNodes := append([]*node{fs.findAnsweredNode(source)}, drafts...)
	var exchangedDrafts []*node
	if options.Exchange {
		exchangedDrafts = fs.findDraftNodes(destination.parent, destination.name)
		movedNodes = append(append(movedNodes, replacedNode), exchangedDrafts...)
	}
	for _, n := range movedNodes {
		fs.writeInodePages(n) // The client commits before it renames.
	}
	ctx, cancel := fs.withCallerUnlessSaving(source.thread, len(drafts) > 0 || options.Exchange)
	defer cancel()
	err := fs.client.Rename(fsclient.WithCredentials(ctx, caller), source.getLink(), destination.getLink(), options)
	if status := fs.finishDirectoryRemoval(source.thread, removal, err); !status.Ok() {
		return status
	}
	if err != nil {
		return fs.reportEntryError(source, "rename", err)
	}
	fs.expireFileAttributes(destination, replacedNode)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, n := range exchangedDrafts {
		n.setLink(source.parent, source.name)
	}
	for _, n := range drafts {
		n.setLink(destination.parent, destination.name)
	}
	if movesDirectory {
		moved, replaced := source.parent.removeChild(source.name), destination.parent.removeChild(destination.name)
		fs.moveDirectoryLocked(moved, destination)
		if options.Exchange {
			fs.moveDirectoryLocked(replaced, source)
		}
	}
	source.parent.expireAttributes()
	destination.parent.expireAttributes()
	return fuse.OK
}

func (fs *fileSystem) moveDirectoryLocked(n *node, destination entryRequest) {
	if n != nil {
		n.setLink(destination.parent, destination.name)
		fs.blockEntryLocked(n) // The entry keeps its timeout, and its new name is not delegated.
	}
}

func (fs *fileSystem) findDraftNodes(parent *node, name string) []*node {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	var nodes []*node
	for draft := range fs.drafts {
		if draft.node.parent == parent && draft.node.name == name {
			nodes = append(nodes, draft.node)
		}
	}
	return nodes
}
