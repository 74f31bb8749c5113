package mount

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/intent"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (fs *fileSystem) Create(_ <-chan struct{}, request *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	input := *request
	entry := fs.newEntryRequest(&input.InHeader, name, nil)
	result := fs.intents.ChangeName(intent.Change{
		Operation: proc.NameOpen, Caller: input.Caller, Names: entry.listNames(),
		CommitsUnlocked: input.Flags&syscall.O_EXCL != 0 && fs.isRemote(entry.parent),
		Validate: func() fuse.Status {
			if status := fs.checkCreateWalk(input.Pid, getAccessMode(input.Flags)); !status.Ok() {
				return status
			}
			return fs.reportEntryError(entry, "create", fs.checkWriter(input.Pid, input.Flags))
		},
		Commit: func() (intent.Result, fuse.Status) {
			for {
				result, status := fs.createFile(entry, &input)
				if status != statusStale {
					return result, status
				}
				if result, status = fs.repeatOpen(entry, &input); status != fuse.ENOENT {
					return result, status
				}
			}
		},
	}, &out.EntryOut, &out.OpenOut)
	if result.Ok() {
		fs.denials.RecordOpen(input.Pid, input.Flags, entry.parent.id, name)
	}
	return result
}

func (fs *fileSystem) createFile(request entryRequest, input *fuse.CreateIn) (intent.Result, fuse.Status) {
	attributes, err := fs.getInitialAttributes(request.parent, input.Owner, input.Mode, input.Umask)
	if err != nil {
		return intent.Result{}, fs.reportEntryError(request, "create", err)
	}
	var path string
	fs.runLocked(func() { path = fs.getVerifiedPathLocked(request.parent, request.name) })
	ctx, cancel := fs.withCaller(input.Pid)
	defer cancel()
	writer := fs.describeWriter(input.Caller, input.Flags)
	file, err := fs.client.Create(ctx, request.getLink(), attributes, fsclient.OpenOptions{
		Write:       true,
		Truncate:    input.Flags&syscall.O_TRUNC != 0,
		Exclusive:   input.Flags&syscall.O_EXCL != 0,
		Path:        path,
		UID:         input.Uid,
		Writer:      writer,
		CheckRebase: fs.checkReaders,

		NeedsContent: input.Flags&syscall.O_TRUNC == 0 && input.Flags&(syscall.O_ACCMODE|syscall.O_APPEND) != syscall.O_WRONLY|syscall.O_APPEND,
	})
	if errors.Is(err, fsclient.ErrConcurrentCreation) {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		return intent.Result{}, fs.startRetryLocked(input.Pid, getAccessMode(input.Flags))
	} else if err != nil {
		return intent.Result{}, fs.reportEntryError(request, "create", err)
	}
	handle := fs.newWriteHandle(input.Caller, input.Flags)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	n := fs.addNodeLocked(file.GetEntry())
	fs.setChildLocked(request.parent, request.name, n)
	fs.attachFileLocked(n, file, true)
	n.open.isExclusive = input.Flags&syscall.O_EXCL != 0
	handle.writer = writer
	handle.setCheckedInodeLocked(uint64(n.inode))
	fs.attachHandleLocked(handle, n.open)
	n.lookupCount++ // That of the reply. Other threads can find the node before it.
	return intent.Result{
		FillReply: func(entry *fuse.EntryOut, open *fuse.OpenOut) {
			fs.fillCreatedEntry(entry, n)
			fillOpenReply(open, handle)
		},
		Discard: func() {
			fs.discardCreation(handle)
			fs.releaseHandle(handle)
			fs.Forget(n.id, 1)
		},
	}, fuse.OK
}

// repeatOpen follows ESTALE from createFile. It opens a regular file that has taken the name, because the kernel may have no repetition left.
func (fs *fileSystem) repeatOpen(request entryRequest, input *fuse.CreateIn) (_ intent.Result, status fuse.Status) {
	defer fs.runLocked(func() {
		if status != statusStale {
			fs.endRetryLocked(input.Pid)
		}
	})
	request.out = &fuse.EntryOut{}
	if status, _ = fs.lookUpEntry(request, true); !status.Ok() {
		return intent.Result{}, status
	}
	n := fs.getNode(request.out.NodeId)
	var inode *pb.Inode
	fs.runLocked(func() { inode = n.getAttributes() })
	var opened fuse.OpenOut
	switch opener := fs.describeWriter(input.Caller, input.Flags); {
	case inode.GetType() != pb.FileType_FILE_TYPE_REGULAR:
		status = statusStale
	case !core.DecodeCredentials(opener.GetCredentials()).HasAccess(inode, opener.GetAccess()):
		status = fuse.EACCES
	default:
		status = fs.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: n.id, Caller: input.Caller}, Flags: input.Flags}, &opened)
	}
	if !status.Ok() {
		fs.Forget(n.id, 1)
		return intent.Result{}, status
	}
	return intent.Result{FillReply: func(entry *fuse.EntryOut, open *fuse.OpenOut) {
		fs.fillCreatedEntry(entry, n)
		*open = opened
	}}, fuse.OK
}

func (fs *fileSystem) fillCreatedEntry(entry *fuse.EntryOut, n *node) {
	entry.NodeId = n.id
	fs.runLocked(func() { entry.SetAttrTimeout(fs.fillAttributesLocked(n, &entry.Attr)) })
}

// discardCreation drops the new file of an open that never returned, unless another open is writing it.
func (fs *fileSystem) discardCreation(handle *fileHandle) {
	var isShared bool
	fs.runLocked(func() {
		if isShared = handle.open.countHandles(func(other *fileHandle) bool { return other.isWriter }) > 1; !isShared {
			fs.markAbandonedLocked(handle.open, errWriterKilled)
		}
	})
	if !isShared {
		handle.open.file.Discard()
	}
}
