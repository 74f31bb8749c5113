package namespace

import (
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

// BulkEncoder produces the pairs that creating a directory, or a file of new chunks, leaves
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
func (e *BulkEncoder) EncodeEntry(id uint64, fileType pb.FileType, link *pb.Link, linkTime int64) (key, value []byte, err error) {
	key, origin, err := e.encodePair(makeEntryKey(link), &pb.StoredLinkOrigin{Time: linkTime})
	return key, encodeEntry(&inode{StoredInode: &pb.StoredInode{Type: fileType}, id: id}, origin), err
}

// EncodeChunk returns the pair in the chunk index of the chunk at offset.
func (e *BulkEncoder) EncodeChunk(id uint64, chunkID []byte, offset uint64) (key, value []byte, err error) {
	return e.encodePair(makeChunkKey(chunkID), &pb.StoredChunk{Inode: id, Extents: []*pb.StoredExtentKey{{Offset: offset}}})
}

// EncodeExtent returns the pair of a chunk other than the first.
func (e *BulkEncoder) EncodeExtent(id uint64, chunk *pb.Chunk) (key, value []byte, err error) {
	return e.encodePair(tableExtent.makeKey(id, currentVersion, chunk.GetOffset()), &pb.StoredExtent{FirstVersion: 1, Chunk: chunk})
}

// EncodeTotals returns the pair of a directory that is not empty.
func (e *BulkEncoder) EncodeTotals(id uint64, below BulkTotals) (key, value []byte) {
	e.buffer = below.sums.appendEncoding(e.buffer[:0])
	return tableUsage.makeKey(id), e.buffer
}

// EncodeRootTotals returns the pair of the root of view, once the inodes of added have been loaded below it.
func (e *BulkEncoder) EncodeRootTotals(view *View, added BulkTotals) (key, value []byte, err error) {
	sum := BulkTotals{view.readTotals(rootInode)}
	sum.AddTotals(added)
	key, value = e.EncodeTotals(rootInode, sum)
	return key, value, view.err
}

func (e *BulkEncoder) encodePair(key []byte, message proto.Message) (_, value []byte, err error) {
	e.buffer, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend(e.buffer[:0], message)
	return key, e.buffer, err
}

// SetBulkContent makes chunks the first version of a new file, as cluster version 5 stores it.
func SetBulkContent(stored *pb.StoredInode, chunks []*pb.Chunk) {
	node := inode{StoredInode: stored, content: &contentUsage{isStored: true}}
	node.VersionNumber, node.FirstExtent = 1, &pb.StoredExtent{FirstVersion: 1, Chunk: chunks[0]}
	for _, chunk := range chunks {
		node.OtherExtentCount, node.Size = node.OtherExtentCount+uint32(min(chunk.GetOffset(), 1)), chunk.GetOffset()+uint64(chunk.GetLength())
		node.content.addChunk(chunk, true, 1)
	}
	node.encodeContentUsage()
}

// BulkTotals is the sum of the inodes below a directory. The zero value is empty.
type BulkTotals struct{ sums totals }

// AddInode adds a directory without what is below it, or a file of SetBulkContent.
func (t *BulkTotals) AddInode(stored *pb.StoredInode) {
	node := &inode{StoredInode: stored}
	t.sums.addInode(node, (&View{}).getContentUsage(node))
}

// AddTotals adds the inodes of other.
func (t *BulkTotals) AddTotals(other BulkTotals) { t.sums.addTotals(other.sums, 1) }
