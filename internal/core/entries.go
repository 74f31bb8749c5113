package core

import (
	"slices"

	"github.com/tallowmere/shotfs/proto/pb"
)

// ListAddressedInodes returns, in ascending order, the existing inodes that request changes.
func ListAddressedInodes(request *pb.CreateEntries) (ids []uint64) {
	for _, created := range request.GetInodes() {
		ids = append(ids, created.GetLink().GetParent())
	}
	for _, file := range request.GetFiles() {
		ids = append(ids, file.GetLink().GetParent())
	}
	for _, change := range request.GetAttributes() {
		ids = append(ids, change.GetInode())
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
