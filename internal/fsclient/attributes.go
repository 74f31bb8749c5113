package fsclient

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// SetAttributes changes an inode. If this client has uncommitted writes to it,
// the change becomes part of their commit and needs no round trip.
func (c *Client) SetAttributes(ctx context.Context, id core.InodeID, change *pb.AttributeChange) (*Entry, error) {
	drafts := c.drafts.findByInode(id)
	for _, file := range slices.Backward(drafts) {
		if isFolded, err := file.foldAttributes(ctx, change); isFolded || err != nil {
			return file.GetEntry(), err
		}
	}
	operation := &pb.Mutation_SetAttributes{SetAttributes: &pb.SetAttributes{Inode: uint64(id), Attributes: change}}
	result, err := c.submitMutation(ctx, &pb.Mutation{Operation: operation})
	if err != nil {
		return nil, err
	}
	for _, file := range drafts {
		file.refreshAttributes(result.GetInode())
	}
	return overlayDrafts(drafts, &Entry{Inode: result.GetInode()}), nil
}

// SetAttributes is Client.SetAttributes for the file's inode.
func (f *File) SetAttributes(ctx context.Context, change *pb.AttributeChange) error {
	if isFolded, err := f.foldAttributes(ctx, change); isFolded || err != nil {
		return err
	}
	entry, err := f.client.SetAttributes(ctx, f.GetEntry().ID(), change)
	if err == nil {
		f.refreshAttributes(entry.Inode)
	}
	return err
}

// foldAttributes adds change to the next commit, if the file needs one anyway.
func (f *File) foldAttributes(ctx context.Context, change *pb.AttributeChange) (isFolded bool, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.backlog != nil {
		// The kernel sends the time of a write apart from its bytes, which the commit in progress may have.
		if isWriteTime := proto.Equal(change, &pb.AttributeChange{ModifyTime: change.ModifyTime}); isWriteTime || !f.backlog.IsEmpty() {
			return true, f.deferAttributes(change)
		}
		ctx, cancel := f.withOutageProbe(ctx)
		defer cancel()
		if err := f.waitForCommit(ctx); err != nil {
			return false, err
		}
	}
	if isDeleted := f.inode.GetLinkCount() == 0 && f.options.Write; !f.isDirty() && !isDeleted {
		return false, nil
	}
	defer f.publishState()
	return true, f.applyAttributes(change)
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
		f.inode = copyAttributes(inode)
		f.publishState()
	}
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
