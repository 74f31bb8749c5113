package fsclient

import "github.com/tallowmere/shotfs/proto/pb"

// The heap that a decoded inode takes, and each element of its lists, without their variable-length fields.
const (
	decodedInodeSize   = 400
	decodedElementSize = 140
)

// EstimateInodeMemory returns the bytes that inode keeps on the heap. It is three times the encoded size of a chunk list.
func EstimateInodeMemory(inode *pb.Inode) int {
	byteCount := decodedInodeSize + len(inode.GetSymlinkTarget())
	for _, chunk := range inode.GetVersion().GetChunks() {
		byteCount += decodedElementSize + len(chunk.GetInlineData())
	}
	for _, xattr := range inode.GetXattrs() {
		byteCount += decodedElementSize + len(xattr.GetName()) + len(xattr.GetValue())
	}
	return byteCount
}
