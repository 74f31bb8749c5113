package fsclient

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A draft shows the latest committed attributes that its client has read, with its pending ones applied.

// observeAttributes takes a committed inode that was just read. It never waits for a commit.
func (f *File) observeAttributes(inode *pb.Inode) {
	for {
		previous := f.observedInode.Load()
		if !f.state.Load().isOlderThan(inode) || previous.GetId() == inode.GetId() && previous.GetChangeTime() >= inode.GetChangeTime() ||
			f.observedInode.CompareAndSwap(previous, copyAttributesWithVersionID(inode)) {
			return
		}
	}
}

// observeExpiry records that the inode no longer exists at its owner. change, which may be nil, therefore applies only to f.
func (f *File) observeExpiry(change *pb.AttributeChange) error {
	inode := copyAttributesWithVersionID(f.GetEntry().Inode)
	inode.LinkCount, inode.ChangeTime = 0, max(inode.GetChangeTime(), f.state.Load().committedChangeTime)+1
	if err := core.ApplyAttributes(inode, change); err != nil {
		return err
	}
	f.observeAttributes(inode)
	return nil
}

func copyAttributesWithVersionID(inode *pb.Inode) *pb.Inode {
	copied := copyAttributes(inode)
	copied.Version = &pb.Version{Id: inode.GetVersion().GetId()}
	return copied
}

func (s *draftState) isOlderThan(inode *pb.Inode) bool {
	return s.isNamed && inode.GetId() == s.entry.Inode.GetId() && inode.GetChangeTime() > s.committedChangeTime
}

// mergeAttributes returns the inode of s with the attributes of committed. It keeps the modification time of another version's content.
func (s *draftState) mergeAttributes(committed *pb.Inode) *pb.Inode {
	merged := copyAttributes(committed)
	merged.Version, merged.ChangeTime = s.entry.Inode.GetVersion(), max(committed.GetChangeTime(), s.entry.Inode.GetChangeTime())
	if committed.GetVersion().GetId() != merged.GetVersion().GetId() {
		merged.ModifyTime = s.entry.Inode.GetModifyTime()
	}
	_ = core.ApplyAttributes(merged, s.pendingAttributes) // The commit reports xattrs that exceed a limit.
	return merged
}

// adoptObservedAttributes needs File.operations and File.mutex.
func (f *File) adoptObservedAttributes() {
	if state, observed := f.state.Load(), f.observedInode.Load(); observed != nil && state.isOlderThan(observed) {
		f.inode, f.committedChangeTime = copyAttributes(state.mergeAttributes(observed)), observed.GetChangeTime()
		f.publishState()
	}
}
