package mount

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	sectorSize = 512
	// maxRequestSize is the largest READ or WRITE, and the st_blksize of files.
	maxRequestSize = 1 << 20
)

// getAttributes returns the latest attributes that the mount knows.
func (n *node) getAttributes() *pb.Inode {
	if draft := n.getDraft(); draft != nil {
		return draft.file.GetEntry().Inode
	}
	return n.attributes
}

// fillAttributesLocked sets out, and returns how long the kernel may cache it.
func (fs *fileSystem) fillAttributesLocked(n *node, out *fuse.Attr) time.Duration {
	inode := n.getAttributes()
	*out = permission.ConvertAttributes(n.inode, inode)
	if n.getIntentDirectory().FillFrozenPermissionsLocked(out) {
		return 0
	}
	if n.directory != nil {
		return max(fs.startAttributeCachingLocked(n), n.startSealedCaching())
	}
	if inode.GetType() != pb.FileType_FILE_TYPE_REGULAR {
		return max(cacheTimeout, n.startSealedCaching())
	}
	out.Blksize = maxRequestSize
	if n.open != nil && n.open.shrinkingThread != 0 {
		out.Uid, out.Mode = uint32(syscall.Geteuid()), out.Mode|syscall.S_IWUSR
	}
	if draft := n.getDraft(); draft != nil {
		out.Size = inode.GetVersion().GetSize()
		out.Blocks = countSectors(out.Size)
		return n.getFileAttributeTimeout()
	}
	out.SetTimes(nil, new(time.Unix(0, n.kernelModifyTime)), nil)
	if opened := n.entry.Inode; opened.GetVersion().GetId() != inode.GetVersion().GetId() {
		out.SetTimes(nil, nil, new(time.Unix(0, opened.GetChangeTime())))
	}
	if !n.awaitsTruncation {
		version := n.entry.Inode.GetVersion()
		out.Size = version.GetSize()
		out.Blocks += core.CountSectors(version)
	}
	return max(n.getFileAttributeTimeout(), n.startSealedCaching())
}

func countSectors(size uint64) uint64 { return (size + sectorSize - 1) / sectorSize }

// getMaxAttributeAge returns how old the attributes that answer a request may be.
// A request on a file follows a LOOKUP; one on a cached directory does not.
func (n *node) getMaxAttributeAge() time.Duration {
	if n.directory != nil {
		return 0
	}
	return cacheTimeout
}

// refreshAttributes returns the attributes of n, read again if they are older than maxAge.
func (fs *fileSystem) refreshAttributes(thread uint32, n *node, maxAge time.Duration) (*pb.Inode, error) {
	fs.mutex.Lock()
	inode, isFresh := n.getAttributes(), n.getDraft() != nil || time.Since(n.attributesTime) < maxAge
	fs.mutex.Unlock()
	if isFresh || fs.hasSealedAttributes(thread, n) {
		return inode, nil
	}
	var grants attributeGrants
	fs.runLocked(func() { grants = fs.acquireAttributeGrantsLocked(n) })
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	entry, err := fs.client.GetAttributes(ctx, core.InodeID(inode.GetId()))
	if core.IsNotFound(err) {
		entry = &fsclient.Entry{Inode: proto.CloneOf(inode)}
		entry.Inode.LinkCount = 0
	} else if err != nil {
		return nil, err
	}
	fs.runLocked(func() {
		fs.storeEntryIfNewerLocked(n, entry)
		n.setAttributeGrants(grants)
	})
	return entry.Inode, nil
}

// GetAttr returns ESTALE only to a call with a path, because fstat would pass it to the application.
func (fs *fileSystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := fs.getNode(input.NodeId)
	if err := fs.refreshForGetAttr(input.Caller, n); err != nil {
		return fs.reportError(input.Pid, "stat", n, err)
	}
	if n.directory != nil {
		if status := fs.updateKernelParent(input.Pid, n); !status.Ok() {
			return status
		}
	}
	fs.waitUntilUnblocked(n)
	if n.directory != nil {
		fs.seals.WaitForRecovery()
	}
	fs.runLocked(func() {
		fs.countPermissionCheckLocked(input.Pid, n)
		out.SetTimeout(fs.fillAttributesLocked(n, &out.Attr))
	})
	fs.dropRebasedPages(n.id)
	if input.Flags()&fuse.FUSE_GETATTR_FH != 0 { // The GETATTR of a read names its handle, and that of a stat does not.
		fs.getPages(n).RecordTailRead(input.Pid)
	}
	if n.directory != nil {
		fs.denials.CheckSearch(input.Caller, n.id)
	}
	return fuse.OK
}

func (fs *fileSystem) SetAttr(_ <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := fs.getNode(input.NodeId)
	if fs.answerKernelUpdate(n, input, out) || fs.answerEventRequest(n, input, out) {
		return fuse.OK
	}
	change := func() fuse.Status {
		return fs.changeAttributes(input.Caller, n, func(inode *pb.Inode) (*pb.AttributeChange, error) {
			return fs.newAttributeChange(inode, input)
		})
	}
	var status fuse.Status
	if input.Valid&fuse.FATTR_SIZE != 0 {
		status = fs.truncateNode(n, input, change)
	} else {
		if input.Valid&fuse.FATTR_MTIME != 0 { // An earlier store would otherwise set the time again.
			fs.getPages(n).EvictDirty()
		}
		defer fs.dropRebasedPages(n.id)
		if status = change(); status.Ok() {
			fs.notifyFileWatches(n, syscall.IN_ATTRIB)
		}
	}
	fs.runLocked(func() {
		if status.Ok() && input.Valid&fuse.FATTR_MTIME != 0 && n.getDraft() == nil && n.attributes.GetType() == pb.FileType_FILE_TYPE_REGULAR {
			n.kernelModifyTime = convertToNanoseconds(input.Mtime, input.Mtimensec)
			fs.removeKeysLocked(n)
		}
		out.SetTimeout(fs.fillAttributesLocked(n, &out.Attr))
	})
	return status
}

// answerKernelUpdate answers the SETATTR of shrinkKernelFile, and reports whether input is that.
func (fs *fileSystem) answerKernelUpdate(n *node, input *fuse.SetAttrIn, out *fuse.AttrOut) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if n.open == nil || n.open.shrinkingThread == 0 || n.open.shrinkingThread != input.Pid {
		return false
	}
	fs.fillAttributesLocked(n, &out.Attr)
	return true
}

// changeAttributes applies the change that makeChange derives from the current attributes.
func (fs *fileSystem) changeAttributes(caller fuse.Caller, n *node, makeChange func(*pb.Inode) (*pb.AttributeChange, error)) fuse.Status {
	if fs.readOnly {
		return fuse.EROFS
	}
	thread := caller.Pid
	var isCachedDirectory bool
	// The kernel does not repeat a call on a descriptor, such as fchmod.
	fs.runLocked(func() { isCachedDirectory = n.directory != nil && n.directory.handleCount == 0 })
	if isCachedDirectory {
		if status := fs.validateDirectory(thread, n); !status.Ok() {
			return status
		}
	}
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	return fs.reportError(thread, "setattr", n, fs.applyAttributeChange(ctx, caller, n, makeChange))
}

func (fs *fileSystem) applyAttributeChange(ctx context.Context, caller fuse.Caller, n *node, makeChange func(*pb.Inode) (*pb.AttributeChange, error)) error {
	fs.mutex.Lock()
	inode, draft, isOpen := n.getAttributes(), n.getDraft(), n.open != nil
	fs.mutex.Unlock()
	change, err := makeChange(inode)
	if err != nil || proto.Size(change) == 0 {
		return err
	}
	ctx = fsclient.WithCredentials(ctx, fs.getMutationCaller(caller))
	if draft != nil {
		if err := draft.file.SetAttributes(ctx, change); err != nil {
			return err
		}
		return fs.mirrorModifyTime(ctx, draft, change)
	}
	entry, err := fs.client.SetAttributes(ctx, core.InodeID(inode.GetId()), change)
	if core.IsNotFound(err) && isOpen { // The inode has expired.
		entry = &fsclient.Entry{Inode: proto.CloneOf(inode)}
		entry.Inode.LinkCount, err = 0, core.ApplyAttributes(entry.Inode, change)
	}
	if err == nil {
		fs.runLocked(func() { n.setAttributes(entry.Inode) })
	}
	return err
}

func (fs *fileSystem) newAttributeChange(inode *pb.Inode, input *fuse.SetAttrIn) (*pb.AttributeChange, error) {
	change := &pb.AttributeChange{}
	if input.Valid&fuse.FATTR_KILL_SUIDGID != 0 {
		change = fs.newPrivilegeRemoval(input.Caller, inode)
	}
	return change, permission.AddRequestedChange(change, inode, input)
}

func convertToNanoseconds(seconds uint64, nanoseconds uint32) int64 {
	return core.ConvertToNanoseconds(int64(seconds), int64(nanoseconds))
}
