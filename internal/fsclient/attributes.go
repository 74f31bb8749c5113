package fsclient

import (
	"bytes"
	"context"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// SetAttributes changes an inode. A change of times while this client has uncommitted writes, and any change
// of a file whose name is uncommitted, becomes part of their commit and needs no round trip.
func (c *Client) SetAttributes(ctx context.Context, id core.InodeID, change *pb.AttributeChange) (*Entry, error) {
	return c.setAttributes(ctx, c.drafts.findByInode(id), func() core.InodeID { return id }, change)
}

// SetAttributes is Client.SetAttributes for the file's inode.
func (f *File) SetAttributes(ctx context.Context, change *pb.AttributeChange) error {
	others := slices.DeleteFunc(slices.Clone(f.client.drafts.findByInode(f.GetEntry().ID())), func(other *File) bool { return other == f })
	_, err := f.client.setAttributes(ctx, append(others, f), func() core.InodeID { return f.GetEntry().ID() }, change)
	if core.IsNotFound(err) && f.state.Load().isNamed {
		return f.observeExpiry(change)
	} else if err != nil {
		return err
	}
	return f.setSuccessorAttributes(ctx, change)
}

// setSuccessorAttributes applies change to the file that an overwrite by the same user has created in place of f, if any.
func (f *File) setSuccessorAttributes(ctx context.Context, change *pb.AttributeChange) error {
	if f.state.Load().isNamed || !f.truncation.isTruncated() {
		return nil
	}
	if successor := f.truncation.successor.Load(); successor.GetUid() == f.options.UID && successor.GetId() != f.GetEntry().Inode.GetId() {
		if _, err := f.client.SetAttributes(ctx, core.InodeID(successor.GetId()), change); !core.IsNotFound(err) {
			return err
		}
	}
	return nil
}

func countXattrs(change *pb.AttributeChange) int {
	return len(change.GetSetXattrs()) + len(change.GetRemoveXattrs())
}

// exceedsXattrCount reports whether the next commit would name too many xattrs if it included change.
func (f *File) exceedsXattrCount(change *pb.AttributeChange) bool {
	pending := f.state.Load().pendingAttributes
	if countXattrs(pending)+countXattrs(change) <= core.MaxListCount {
		return false
	}
	if _, err := core.ChangeXattrs(f.GetEntry().Inode.GetXattrs(), change); core.GetKind(err) == core.KindNoSpace {
		return false // The change is refused.
	}
	return core.CheckXattrCount(mergeAttributeChanges(pending, change), f.client.meta.GetClusterVersion()) != nil
}

// testsPendingXattr reports whether the condition of change is about an xattr that only the next commit will change.
func (f *File) testsPendingXattr(change *pb.AttributeChange) bool {
	return change.GetXattrCondition() != pb.XattrCondition_XATTR_CONDITION_NONE &&
		countXattrs(mergeAttributeChanges(f.pendingAttributes, change)) < countXattrs(f.pendingAttributes)+countXattrs(change)
}

// setAttributes calls getID once the commits in progress of drafts, which can change the ID, have ended.
func (c *Client) setAttributes(ctx context.Context, drafts []*File, getID func() core.InodeID, change *pb.AttributeChange) (*Entry, error) {
	for _, file := range slices.Backward(drafts) {
		if isFolded, err := file.foldAttributes(ctx, change); isFolded || err != nil {
			return file.GetEntry(), err
		}
	}
	operation := &pb.Mutation_SetAttributes{SetAttributes: &pb.SetAttributes{Inode: uint64(getID()), Attributes: change}}
	result, err := c.submitMutation(ctx, &pb.Mutation{Caller: getCredentials(ctx), Operation: operation})
	if err != nil {
		return nil, err
	}
	for _, file := range drafts {
		file.repeatInCommit(ctx, change)
		file.refreshAttributes(result.GetInode())
	}
	return overlayDrafts(drafts, &Entry{Inode: result.GetInode()}), nil
}

func hasOnlyTimes(change *pb.AttributeChange) bool {
	return change == nil || proto.Equal(change, &pb.AttributeChange{AccessTime: change.AccessTime, ModifyTime: change.ModifyTime})
}

// foldAttributes adds change to the next commit, if it must share the fate of the uncommitted content.
func (f *File) foldAttributes(ctx context.Context, change *pb.AttributeChange) (isFolded bool, err error) {
	if f.exceedsXattrCount(change) {
		if err := f.SyncUnlessCutOff(ctx); err != nil {
			return false, err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.backlog != nil {
		if hasOnlyTimes(change) && !f.backlog.IsEmpty() {
			return true, f.deferAttributes(change)
		}
		ctx, cancel := f.withOutageProbe(ctx)
		defer cancel()
		if err := f.waitForCommit(ctx); err != nil {
			return false, err
		}
	}
	isPrivate := f.base == nil || f.options.Hidden                                                   // No other caller knows the draft.
	hasNoInode := f.inode.GetLinkCount() == 0 && f.options.Write && (f.isUnlinked || f.isDirty()) || // At its owner.
		f.base == nil && f.truncation.isTruncated() && f.truncation.successor.Load().GetId() != f.inode.GetId()
	if !hasNoInode && (!f.isDirty() || !isPrivate && !hasOnlyTimes(change) && !f.testsPendingXattr(change)) {
		return false, nil
	}
	defer f.publishState()
	f.recordAttributeWriter(ctx, change)
	return true, f.applyAttributes(change)
}

// repeatInCommit adds a committed change to the next commit, if that would undo it: by its
// pending attributes, or because the owner removes setuid and setgid from a written file.
func (f *File) repeatInCommit(ctx context.Context, change *pb.AttributeChange) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := f.state.Load()
	if !state.isDirty || change.ModifyTime == nil && change.GetMode()&(syscall.S_ISUID|syscall.S_ISGID) == 0 && hasOnlyTimes(state.pendingAttributes) {
		return
	}
	f.recordAttributeWriter(ctx, change)
	unconditional := mergeAttributeChanges(nil, change)
	if f.backlog != nil {
		_ = f.deferAttributes(unconditional) // The owner has accepted it.
		return
	}
	_ = f.applyAttributes(unconditional)
	f.publishState()
}

func (f *File) applyAttributes(change *pb.AttributeChange) error {
	changed := copyAttributes(f.inode)
	if err := core.ApplyAttributes(changed, change); err != nil {
		return err
	}
	changed.ChangeTime = time.Now().UnixNano()
	f.inode, f.pendingAttributes = changed, mergeAttributeChanges(f.pendingAttributes, change)
	return nil
}

func (f *File) refreshAttributes(inode *pb.Inode) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.backlog == nil && !f.isDirty() {
		f.inode, f.committedChangeTime = copyAttributes(inode), inode.GetChangeTime()
		f.publishState()
	}
	f.observeAttributes(inode)
}

// copyAttributes returns a shallow copy of inode without its version.
func copyAttributes(inode *pb.Inode) *pb.Inode {
	return &pb.Inode{
		Id: inode.GetId(), Type: inode.GetType(), Mode: inode.GetMode(), Uid: inode.GetUid(), Gid: inode.GetGid(),
		LinkCount: inode.GetLinkCount(), Xattrs: inode.GetXattrs(), OwnerSite: inode.GetOwnerSite(), Parent: inode.GetParent(),
		AccessTime: inode.GetAccessTime(), ModifyTime: inode.GetModifyTime(), ChangeTime: inode.GetChangeTime(),
	}
}

// mergeAttributeChanges returns an unconditional change with the effect of first and then second.
func mergeAttributeChanges(first, second *pb.AttributeChange) *pb.AttributeChange {
	isOverridden := func(name []byte) bool {
		return slices.ContainsFunc(second.GetRemoveXattrs(), func(other []byte) bool { return bytes.Equal(name, other) }) ||
			slices.ContainsFunc(second.GetSetXattrs(), func(other *pb.Xattr) bool { return bytes.Equal(name, other.GetName()) })
	}
	merged := &pb.AttributeChange{}
	proto.Merge(merged, first)
	merged.SetXattrs = slices.DeleteFunc(merged.SetXattrs, func(xattr *pb.Xattr) bool { return isOverridden(xattr.GetName()) })
	merged.RemoveXattrs = slices.DeleteFunc(merged.RemoveXattrs, isOverridden)
	proto.Merge(merged, second)
	merged.XattrCondition = pb.XattrCondition_XATTR_CONDITION_NONE
	return merged
}
