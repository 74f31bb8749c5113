package namespace

import (
	"bytes"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const modeMask = 0o7777

func (p *planner) planSetAttributes(request *pb.SetAttributes) error {
	node, err := p.requireInode(request.GetInode())
	if err != nil {
		return err
	}
	return p.planAttributes(node, request.GetAttributes())
}

// planAttributes checks and applies each of changes that is not nil, in order.
func (p *planner) planAttributes(node *inode, changes ...*pb.AttributeChange) error {
	xattrs := node.Xattrs
	for _, change := range changes {
		if change == nil {
			continue
		}
		if err := checkXattrCondition(xattrs, change); err != nil {
			return err
		}
		xattrs = mergeXattrs(xattrs, change)
		if err := checkXattrLimits(xattrs); err != nil {
			return err
		}
		p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_SetAttributes{SetAttributes: change}})
	}
	return nil
}

func findXattr(xattrs []*pb.Xattr, name []byte) (index int, exists bool) {
	return slices.BinarySearchFunc(xattrs, name, func(xattr *pb.Xattr, name []byte) int {
		return bytes.Compare(xattr.GetName(), name)
	})
}

func checkXattrCondition(xattrs []*pb.Xattr, change *pb.AttributeChange) error {
	names := slices.Clone(change.RemoveXattrs)
	for _, xattr := range change.SetXattrs {
		names = append(names, xattr.GetName())
	}
	if len(names) > core.MaxListCount {
		return core.Errorf(core.KindTooLarge, "change names %d xattrs, the limit is %d", len(names), core.MaxListCount)
	}
	for _, name := range names {
		_, exists := findXattr(xattrs, name)
		switch {
		case len(name) == 0 || len(name) > core.MaxNameLength:
			return core.Errorf(core.KindInvalid, "xattr name has %d bytes, expected 1 to %d", len(name), core.MaxNameLength)
		case exists && change.XattrCondition == pb.XattrCondition_XATTR_CONDITION_ABSENT:
			return core.Errorf(core.KindExists, "xattr %q exists", name)
		case !exists && change.XattrCondition == pb.XattrCondition_XATTR_CONDITION_PRESENT:
			return core.Errorf(core.KindNoAttribute, "xattr %q does not exist", name)
		}
	}
	return nil
}

func checkXattrLimits(xattrs []*pb.Xattr) error {
	totalSize := 0
	for _, xattr := range xattrs {
		if size := len(xattr.GetValue()); size > core.MaxXattrValueSize {
			return core.Errorf(core.KindTooLarge, "xattr %q has %d bytes, the limit is %d", xattr.GetName(), size, core.MaxXattrValueSize)
		}
		totalSize += len(xattr.GetName()) + len(xattr.GetValue())
	}
	if totalSize > core.MaxXattrTotalSize {
		return core.Errorf(core.KindNoSpace, "xattrs total %d bytes, the limit is %d", totalSize, core.MaxXattrTotalSize)
	}
	return nil
}

func changesXattrs(change *pb.AttributeChange) bool {
	return len(change.SetXattrs)+len(change.RemoveXattrs) > 0
}

// mergeXattrs does not modify xattrs, which earlier results may share.
func mergeXattrs(xattrs []*pb.Xattr, change *pb.AttributeChange) []*pb.Xattr {
	if !changesXattrs(change) {
		return xattrs
	}
	merged := slices.Clone(xattrs)
	for _, name := range change.RemoveXattrs {
		if index, exists := findXattr(merged, name); exists {
			merged = slices.Delete(merged, index, index+1)
		}
	}
	for _, xattr := range change.SetXattrs {
		if index, exists := findXattr(merged, xattr.GetName()); exists {
			merged[index] = xattr
		} else {
			merged = slices.Insert(merged, index, xattr)
		}
	}
	return merged
}

func assignIfPresent[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

func (t *transaction) setAttributes(node *inode, change *pb.AttributeChange) {
	assignIfPresent(&node.Mode, change.Mode)
	assignIfPresent(&node.Uid, change.Uid)
	assignIfPresent(&node.Gid, change.Gid)
	assignIfPresent(&node.AccessTime, change.AccessTime)
	assignIfPresent(&node.ModifyTime, change.ModifyTime)
	node.Mode &= modeMask
	node.Xattrs = mergeXattrs(node.Xattrs, change)
	node.advanceChangeTime(t.record.Time)

	changesPermissions := change.Mode != nil || change.Uid != nil || change.Gid != nil || changesXattrs(change)
	isBeingCreated := node.Parent == 0
	if node.isDirectory() && changesPermissions && !isBeingCreated {
		t.result.ChangedDirectories = append(t.result.ChangedDirectories, core.InodeID(node.id))
	}
}
