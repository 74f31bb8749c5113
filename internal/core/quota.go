package core

import (
	"math"

	"github.com/tallowmere/shotfs/proto/pb"
)

// MaxQuotaLimit bounds each limit of a quota, so that sums of charges cannot overflow.
const MaxQuotaLimit = 1 << 62

// MaxMachineNameLength bounds the host name of an author or of a report of load. It is Linux's HOST_NAME_MAX.
const MaxMachineNameLength = 64

// GetCharge returns what counts against the quota of tree.
func GetCharge(tree *pb.TreeUsage) *pb.Charge {
	current, retained, overdue := tree.GetCurrent(), tree.GetRetained(), tree.GetOverdue()
	return &pb.Charge{
		ByteCount: current.GetByteCount() + retained.GetByteCount() - min(retained.GetByteCount(), overdue.GetByteCount()),
		FileCount: current.GetFileCount() + retained.GetFileCount() - min(retained.GetFileCount(), overdue.GetFileCount()),
	}
}

// GetHeadroom returns the bytes and files that fit in each of trees. Without a limit, that is math.MaxInt64.
func GetHeadroom(trees ...*pb.TreeUsage) (byteCount, fileCount int64) {
	byteCount, fileCount = math.MaxInt64, math.MaxInt64
	for _, tree := range trees {
		used := GetCharge(tree)
		if limit := tree.GetQuota().GetByteLimit(); limit != 0 {
			byteCount = min(byteCount, int64(limit-min(limit, used.ByteCount)))
		}
		if limit := tree.GetQuota().GetFileLimit(); limit != 0 {
			fileCount = min(fileCount, int64(limit-min(limit, used.FileCount)))
		}
	}
	return byteCount, fileCount
}

// CheckQuota fails with KindQuotaExceeded unless tree has room for byteCount and fileCount more.
func CheckQuota(tree *pb.TreeUsage, byteCount, fileCount int64) error {
	const format = "disk quota exceeded: %q has %d of %d %s, %d of them retained, and needs %d more"
	switch freeBytes, freeFiles := GetHeadroom(tree); {
	case byteCount > freeBytes:
		return Errorf(KindQuotaExceeded, format, tree.GetPath(), GetCharge(tree).ByteCount, tree.GetQuota().GetByteLimit(), "bytes", tree.GetRetained().GetByteCount(), byteCount)
	case fileCount > freeFiles:
		return Errorf(KindQuotaExceeded, format, tree.GetPath(), GetCharge(tree).FileCount, tree.GetQuota().GetFileLimit(), "files", tree.GetRetained().GetFileCount(), fileCount)
	}
	return nil
}
