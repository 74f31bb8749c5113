package core

import (
	"bytes"
	"slices"

	"github.com/tallowmere/shotfs/proto/pb"
)

// ModeMask selects the bits of pb.Inode.Mode.
const ModeMask = 0o7777

// ApplyAttributes applies change, which may be nil, to inode. After an error inode is unchanged.
func ApplyAttributes(inode *pb.Inode, change *pb.AttributeChange) error {
	if change == nil {
		return nil
	}
	xattrs, err := ChangeXattrs(inode.GetXattrs(), change)
	if err != nil {
		return err
	}
	assignIfPresent(&inode.Mode, change.Mode)
	assignIfPresent(&inode.Uid, change.Uid)
	assignIfPresent(&inode.Gid, change.Gid)
	assignIfPresent(&inode.AccessTime, change.AccessTime)
	assignIfPresent(&inode.ModifyTime, change.ModifyTime)
	inode.Mode, inode.Xattrs = inode.GetMode()&ModeMask, xattrs
	return nil
}

// ChangeXattrs is MergeXattrs that first checks the condition of change, and then the limits.
func ChangeXattrs(xattrs []*pb.Xattr, change *pb.AttributeChange) ([]*pb.Xattr, error) {
	if err := checkXattrCondition(xattrs, change); err != nil {
		return nil, err
	}
	merged := MergeXattrs(xattrs, change)
	return merged, checkXattrLimits(merged)
}

func findXattr(xattrs []*pb.Xattr, name []byte) (index int, exists bool) {
	return slices.BinarySearchFunc(xattrs, name, func(xattr *pb.Xattr, name []byte) int {
		return bytes.Compare(xattr.GetName(), name)
	})
}

// CheckXattrCount limits the xattrs that change names. From cluster version 5 it may set as many as fit in an inode.
func CheckXattrCount(change *pb.AttributeChange, clusterVersion uint32) error {
	count := len(change.GetRemoveXattrs())
	if clusterVersion < ClusterVersion5 || checkXattrLimits(change.GetSetXattrs()) != nil {
		count += len(change.GetSetXattrs())
	}
	if count > MaxListCount {
		return Errorf(KindTooLarge, "change names %d xattrs, the limit is %d", count, MaxListCount)
	}
	return nil
}

func checkXattrCondition(xattrs []*pb.Xattr, change *pb.AttributeChange) error {
	names := slices.Clone(change.RemoveXattrs)
	for _, xattr := range change.SetXattrs {
		names = append(names, xattr.GetName())
	}
	if err := CheckXattrCount(change, ClusterVersion5); err != nil {
		return err
	}
	for _, name := range names {
		_, exists := findXattr(xattrs, name)
		switch {
		case len(name) == 0 || len(name) > MaxNameLength:
			return Errorf(KindInvalid, "xattr name has %d bytes, expected 1 to %d", len(name), MaxNameLength)
		case exists && change.XattrCondition == pb.XattrCondition_XATTR_CONDITION_ABSENT:
			return Errorf(KindExists, "xattr %q exists", name)
		case !exists && change.XattrCondition == pb.XattrCondition_XATTR_CONDITION_PRESENT:
			return Errorf(KindNoAttribute, "xattr %q does not exist", name)
		}
	}
	return nil
}

func checkXattrLimits(xattrs []*pb.Xattr) error {
	totalSize := 0
	for _, xattr := range xattrs {
		if size := len(xattr.GetValue()); size > MaxXattrValueSize {
			return Errorf(KindTooLarge, "xattr %q has %d bytes, the limit is %d", xattr.GetName(), size, MaxXattrValueSize)
		}
		totalSize += len(xattr.GetName()) + len(xattr.GetValue())
	}
	if totalSize > MaxXattrTotalSize {
		return Errorf(KindNoSpace, "xattrs total %d bytes, the limit is %d", totalSize, MaxXattrTotalSize)
	}
	return nil
}

// MergeXattrs returns xattrs, which are ordered by name, after change. It does not modify xattrs.
func MergeXattrs(xattrs []*pb.Xattr, change *pb.AttributeChange) []*pb.Xattr {
	if len(change.GetSetXattrs())+len(change.GetRemoveXattrs()) == 0 {
		return xattrs
	}
	merged := slices.Clone(xattrs)
	for _, name := range change.RemoveXattrs {
		if index, exists := findXattr(merged, name); exists {
			merged = slices.Delete(merged, index, index+1)
		}
	}
	compareNames := func(a, b *pb.Xattr) int { return bytes.Compare(a.GetName(), b.GetName()) }
	for _, xattr := range slices.SortedStableFunc(slices.Values(change.SetXattrs), compareNames) { // No insertion then moves an earlier one.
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

// IsDirectory reports whether inode is a directory. It is false for nil.
func IsDirectory(inode *pb.Inode) bool { return inode.GetType() == pb.FileType_FILE_TYPE_DIRECTORY }
