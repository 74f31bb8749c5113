package namespace

import (
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

// BulkEncoder produces the pairs that creating a directory, or a file of one chunk, leaves
// in the store, for a loader that writes tables directly. A value is valid until the next call.
type BulkEncoder struct{ buffer []byte }

// EncodeInode returns the pair of an inode. The times of stored are absolute.
func (e *BulkEncoder) EncodeInode(id uint64, stored *pb.StoredInode) (key, value []byte, err error) {
	node := inode{StoredInode: stored}
	node.shiftTimes(-node.ChangeTime)
	defer node.shiftTimes(node.ChangeTime)
	return e.encodePair(tableInode.makeKey(id), stored)
}

// EncodeEntry returns the pair of an inode's name.
func (e *BulkEncoder) EncodeEntry(id uint64, fileType pb.FileType, link *pb.Link) (key, value []byte) {
	return makeEntryKey(link), encodeEntry(&inode{StoredInode: &pb.StoredInode{Type: fileType}, id: id}, nil)
}

// EncodeChunk returns the pair in the chunk index of a file's only chunk.
func (e *BulkEncoder) EncodeChunk(id uint64, chunkID []byte) (key, value []byte, err error) {
	return e.encodePair(makeChunkKey(chunkID), &pb.StoredChunk{Inode: id, Extents: []*pb.StoredExtentKey{{}}})
}

func (e *BulkEncoder) encodePair(key []byte, message proto.Message) (_, value []byte, err error) {
	e.buffer, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend(e.buffer[:0], message)
	return key, e.buffer, err
}
